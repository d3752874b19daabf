//! The curator of rolling holdouts. It turns each labelled file of a directory into a salted
//! benchmark, announces its digest, and releases the rows once that round is final.
//!
//! Every step follows from its database and the latest final record, so it can be killed at any
//! point.

mod curator;
mod error;
mod event;
mod intake;
mod publication;
mod store;

pub use curator::Curator;
pub use error::CuratorError;
pub use event::Event;
pub use intake::Intake;
