//! What lies between a client's socket and the replica: arrival stamps, quotas, the signature checks
//! of requests, and the consensus thread's queues.

pub(crate) mod arrival;
pub(crate) mod clock;
pub(crate) mod inbox;
pub(crate) mod quota;
pub(crate) mod requests;
pub(crate) mod signatures;
