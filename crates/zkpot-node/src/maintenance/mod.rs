//! The background jobs that keep the data directory complete, intact and small.

pub(crate) mod archive;
pub(crate) mod confirmations;
mod deadline_pause;
pub(crate) mod mailbox;
mod member_log;
pub(crate) mod origin;
mod peer_requests;
pub(crate) mod repair;
pub(crate) mod states;
