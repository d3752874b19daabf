//! Every reason for which a replica wakes up without an input.

/// A timer. Only the first five can decide whether a submission is recorded; the others decide how
/// fast something ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    /// A round's deadline, T (rule S1).
    Deadline,
    /// The expiry of the last vote that has no admission (rule S2).
    VoteExpiry,
    /// The cutoff of the wait for slow submitters (rule S7).
    SubmitterTimeout,
    /// The end of the settlement interval, T + S (rules S2 and S4).
    Settlement,
    /// A peer has been silent for too long (rule F2).
    Suspicion,
    /// The end of the wait for validators whose `Closed` can add no admission (rule S4).
    Straggler,
    /// A vote stops waiting for its verdict (rule A5).
    Verdict,
    /// The pieces of a relay are overdue, or it is abandoned (rule A10).
    Relay,
    /// The next heartbeats (rule F1).
    Heartbeat,
    /// The current view times out (rule C6).
    View,
    /// A proposer stops waiting for a notarized view to become final (rule C3).
    Proposal,
    /// A round's state is sent again (rules C8 and R1).
    Resend,
    /// A request for missing data is due, or has timed out (rules R1, R2, R6, R11 and R12).
    Fetch,
    /// A recovery stops waiting for absent validators (rule R9).
    Recovery,
    /// A jump of the wall clock may have been adopted or undone (rule W3).
    ClockJump,
}
