//! The options that several commands share.

mod config;
mod csv;
mod evidence;
mod range;

pub use self::config::ConfigArgument;
pub use self::csv::{CsvArguments, CsvReport};
pub use self::range::RangeArguments;
pub use evidence::EvidenceArguments;
