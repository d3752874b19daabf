//! The options that several commands share.

mod audit;
mod comparison;
mod config;
mod passphrase;
mod range;
mod send;
mod since_round;
mod table;

pub use self::config::ConfigArgument;
pub use self::passphrase::{EncryptArgument, PassphraseArgument, get_keyring, read_model_file};
pub use self::range::RangeArguments;
pub use self::table::TableArguments;
pub use audit::{AuditArguments, ScopeArgument, StartArgument};
pub use comparison::ComparisonArgument;
pub use send::SendArguments;
pub use since_round::SinceRoundArgument;
