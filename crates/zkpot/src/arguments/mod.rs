//! The options that several commands share.

mod config;
mod evidence;
mod range;
mod send;
mod table;

pub use self::config::ConfigArgument;
pub use self::range::RangeArguments;
pub use self::table::{TableArguments, TableReport};
pub use evidence::EvidenceArguments;
pub use send::SendArguments;
