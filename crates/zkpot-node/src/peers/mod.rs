//! What `zkpot-transport` needs from the validator: its peers, its ledger, and the handlers of messages.

pub(crate) mod discovery;
pub(crate) mod dispatcher;
pub(crate) mod fork_detection;
