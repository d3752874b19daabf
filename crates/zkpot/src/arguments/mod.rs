//! The options that several commands share.

mod audit;
mod config;
mod range;
mod send;
mod table;

pub use self::config::ConfigArgument;
pub use self::range::RangeArguments;
pub use self::table::TableArguments;
pub use audit::AuditArguments;
pub use send::SendArguments;
