//! A batch's exchange with one validator (rules B1 to B3 and B7). Each member has its own phase, and each
//! transition moves a set of members.

use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_ledger::{MemberSet, PublicKey, Signature, ValidatorIndex};

use self::Phase::*;
use crate::refusal::is_transient;
use crate::schedule::{MAX_CLOCK_SKEW, RENEWAL_INTERVAL, Retry, Schedule};
use crate::{RequestError, RequestKind};

/// No phase has a timeout. Only the driver can tell a dead connection from a slow validator, and a
/// repetition would add to the backlog of that validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The next request is due once there is a connection.
    Ready,
    /// The verified vote is outstanding.
    AwaitingVote,
    AwaitingAck,
    /// The validator has returned a vote, and no request is outstanding.
    Voted,
    /// It has refused the vote request as late, and there are no witnesses yet.
    Late,
    /// It lacks the relayed proof, and no quorum has needed an upload to it yet.
    Missing,
    /// The last request failed, and may be repeated.
    Failed,
    /// It has refused permanently, or sent a false signature.
    Excluded,
    Acked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Connection {
    Closed,
    Opening,
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Command {
    Connect {
        needs_notice: bool,
    },
    /// A vote request for some of these members is due, for [`Recipient::start_vote_request`].
    RequestVote(MemberSet),
    SendAdmission(MemberSet),
}

/// What the exchange with one validator depends on in the rest of the batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Context {
    pub now: Duration,
    pub schedule: Schedule,
    /// Whether a repeated vote request can omit the proofs that the validator stores.
    pub may_omit_proofs: bool,
    /// The members whose proofs are relayed.
    pub relayed: MemberSet,
    pub undecided: MemberSet,
    /// The members with a receipt, whose certificates the slower validators still get.
    pub delivered: MemberSet,
    pub certified: MemberSet,
    pub witnessed: MemberSet,
    /// The members with f + 1 votes, whose requests after the deadline can therefore succeed.
    pub with_enough_votes: MemberSet,
    /// The members with the votes of a quorum, which lack only verdicts.
    pub with_vote_quorum: MemberSet,
    /// The members for which a quorum may answer without any retry.
    pub with_pending_quorum: MemberSet,
}

/// The members for which a validator cannot simply contribute the signature that they need next.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Obstacles {
    pub needing_witnesses: MemberSet,
    pub impossible: MemberSet,
}

#[derive(Debug)]
pub(crate) struct Recipient {
    pub key: PublicKey,
    pub index: ValidatorIndex,
    pub connection: Connection,
    /// Indexed by [`Phase`]. Each member is in one set.
    phases: [MemberSet; Acked as usize + 1],
    /// The members of any vote request.
    pub requested: MemberSet,
    /// The members whose latest vote request lacks its final response, whatever their phase.
    pub unanswered: MemberSet,
    /// The members whose latest vote request it has refused.
    pub refused: MemberSet,
    /// The members that it has refused with a code that is neither transient nor `late`.
    pub rejected: MemberSet,
    /// The members that it has refused as late.
    pub late: MemberSet,
    /// The members for which it has answered `outcome_unknown`.
    pub referred: MemberSet,
    /// The members that it has voted for, and therefore stores.
    pub stored: MemberSet,
    pub verified: MemberSet,
    /// The members for which it has answered `missing_proof`, and has not voted since.
    pub missing: MemberSet,
    /// The relayed members whose proofs it gets directly.
    pub repaired: MemberSet,
    /// Those of them whose relayed request may still get a `missing_proof` or a `late`, after which the
    /// upload's own answer is outstanding.
    overtaken: MemberSet,
    /// The members whose arrival it may have recorded, which makes a repetition on time (rule A1).
    arrived: MemberSet,
    /// The members for which it has been told that the round need not wait.
    pub withdrawn: MemberSet,
    /// The members for which it has been told that they are owed no receipt.
    pub finally_withdrawn: MemberSet,
    /// Whether it has sent a response that no correct validator sends. It is still asked again.
    pub is_faulty: bool,
    /// The number of its vote requests and admissions.
    pub request_count: usize,
    /// The signatures of its vote requests without and with a piece.
    pub request_signatures: [Option<Signature>; 2],
    /// The members and the signature of its last renewal. Signing all renewals again could take a token
    /// longer than their interval.
    pub renewal: Option<(MemberSet, Signature)>,
    /// When its votes are renewed next.
    pub renewal_time: Duration,
    /// Why its last connection failed.
    pub connection_error: Option<RequestError>,
    /// When the first handshake or request after its last response or closure started.
    pub silence_start_time: Option<Duration>,
    /// When that silence has lasted for the request timeout.
    pub silence_end_time: Duration,
    /// When its last handshake or request started.
    request_time: Duration,
    /// When the members in [`Phase::Failed`] are requested again.
    retry: Retry,
    failure_count: u32,
}

impl Recipient {
    pub fn new(key: PublicKey, index: ValidatorIndex, members: MemberSet) -> Self {
        let mut recipient = Self {
            key,
            index,
            connection: Connection::Closed,
            phases: Default::default(),
            requested: MemberSet::EMPTY,
            unanswered: MemberSet::EMPTY,
            refused: MemberSet::EMPTY,
            rejected: MemberSet::EMPTY,
            late: MemberSet::EMPTY,
            referred: MemberSet::EMPTY,
            stored: MemberSet::EMPTY,
            verified: MemberSet::EMPTY,
            missing: MemberSet::EMPTY,
            repaired: MemberSet::EMPTY,
            overtaken: MemberSet::EMPTY,
            arrived: MemberSet::EMPTY,
            withdrawn: MemberSet::EMPTY,
            finally_withdrawn: MemberSet::EMPTY,
            is_faulty: false,
            request_count: 0,
            request_signatures: [None; 2],
            renewal: None,
            renewal_time: Duration::ZERO,
            connection_error: None,
            silence_start_time: None,
            silence_end_time: Duration::ZERO,
            request_time: Duration::ZERO,
            retry: Retry::default(),
            failure_count: 0,
        };
        recipient.set_phase(members, Ready);
        recipient
    }

    /// Returns the members that are in any of `phases`.
    pub fn select_members<const N: usize>(&self, phases: [Phase; N]) -> MemberSet {
        phases.into_iter().fold(MemberSet::EMPTY, |set, phase| set | self.phases[phase as usize])
    }

    /// Returns the members for which it has signed, or may do so without a retry.
    pub fn select_pending(&self) -> MemberSet {
        self.select_members([Ready, AwaitingVote, AwaitingAck, Voted, Acked])
    }

    pub fn select_in_flight(&self) -> MemberSet {
        self.select_members([Ready, AwaitingVote, AwaitingAck])
    }

    /// Returns the members for which it may keep the round open.
    pub fn select_open_members(&self) -> MemberSet {
        (self.stored | self.missing) - self.select_members([Excluded])
    }

    /// Returns the members for which it has voted, or asked for a proof or for witnesses.
    pub fn select_responded(&self) -> MemberSet {
        self.stored | self.missing | self.late
    }

    /// Returns the members that may keep its announcement from being exhaustive (rule S2).
    pub fn select_unresolved(&self) -> MemberSet {
        (self.requested - self.late - self.rejected) | self.stored | self.missing
    }

    /// Returns the members with a receipt whose ack it still owes on its open connection.
    pub fn select_deliveries(&self, context: &Context) -> MemberSet {
        let members = self.select_in_flight() & context.delivered & self.requested;
        if self.connection == Connection::Open { members } else { MemberSet::EMPTY }
    }

    /// Returns the next command, if one is due.
    pub fn poll_command(&mut self, context: &Context) -> Option<Command> {
        let due = self.select_due(context);
        if due.is_empty() {
            return None;
        }
        self.set_phase(due, Ready);
        let command = match self.connection {
            Connection::Opening => return None,
            Connection::Closed => {
                self.connection = Connection::Opening;
                let needs_notice = !self.select_vote_candidates(due, context).is_empty();
                Command::Connect { needs_notice }
            }
            Connection::Open => {
                let candidates = self.select_vote_candidates(due, context);
                self.set_phase(due - candidates - context.certified, Voted);
                let admitted = due & context.certified;
                if !candidates.is_empty() {
                    Command::RequestVote(candidates)
                } else if !admitted.is_empty() {
                    self.set_phase(admitted, AwaitingAck);
                    Command::SendAdmission(admitted)
                } else {
                    return None;
                }
            }
        };
        self.request_count += usize::from(self.connection == Connection::Open);
        self.request_time = context.now;
        if self.silence_start_time.is_none() {
            self.silence_start_time = Some(context.now);
            self.silence_end_time = context.now + context.schedule.request_timeout;
        }
        Some(command)
    }

    pub fn start_vote_request(&mut self, members: MemberSet, context: &Context) {
        self.set_phase(members - context.certified, AwaitingVote);
        self.requested |= members;
        self.unanswered |= members;
        self.refused -= members;
        self.withdrawn -= members;
    }

    /// Returns those of `members` for which a vote request has a piece instead of the proof.
    pub fn select_relayed(&self, members: MemberSet, context: &Context) -> MemberSet {
        (members & context.relayed) - self.stored - self.repaired
    }

    /// Uploads the proofs of those of `members` that are in [`Phase::Missing`], and returns them.
    pub fn start_repair(&mut self, members: MemberSet) -> MemberSet {
        let members = members & self.select_members([Missing]);
        self.repaired |= members;
        self.set_phase(members, Ready);
        members
    }

    /// Uploads the proofs of those of `members` that it has not voted for, even while it decodes them.
    pub fn start_upload(&mut self, members: MemberSet) {
        let members = members - self.stored - self.repaired;
        self.overtaken |= members & self.select_members([AwaitingVote]);
        self.repaired |= members;
        self.set_phase(members & self.select_members([AwaitingVote, Missing]), Ready);
    }

    /// Handles a refusal with `code` for those of `members` whose uploads are under way, and returns them.
    /// The second of two `late` answers would otherwise pass for the refusal of the witnesses.
    pub fn take_overtaken(&mut self, members: MemberSet, code: Option<ErrorCode>) -> MemberSet {
        let members = members & self.overtaken;
        match code {
            Some(ErrorCode::MissingProof) => {
                self.missing |= members - self.stored;
                self.arrived |= members;
            }
            Some(ErrorCode::Late) => {}
            _ => return MemberSet::EMPTY,
        }
        self.overtaken -= members;
        members
    }

    pub fn handle_connection(&mut self) {
        if self.connection == Connection::Opening {
            (self.connection, self.connection_error) = (Connection::Open, None);
        }
    }

    pub fn handle_closure(&mut self, error: RequestError, context: &Context) {
        (self.connection, self.connection_error) = (Connection::Closed, Some(error));
        self.arrived |= self.select_members([AwaitingVote]);
        (self.unanswered, self.overtaken) = Default::default();
        // A voter needs a connection for the renewal of its vote.
        self.record_failure(
            self.select_in_flight() | self.select_members([Voted, Missing]),
            context,
        );
    }

    pub fn handle_vote(&mut self, stored: MemberSet, verified: MemberSet) {
        // The pieces have arrived after all.
        self.set_phase(stored & self.select_members([Missing]), AwaitingVote);
        self.missing -= stored;
        self.stored |= stored;
        self.arrived |= stored;
        self.verified |= verified;
        self.unanswered -= verified;
        self.set_phase(verified & self.select_members([AwaitingVote]), Voted);
    }

    pub fn handle_ack(&mut self, members: MemberSet) {
        self.set_phase(members & self.select_members([AwaitingAck]), Acked);
    }

    /// Handles the `error` with which a request of this `kind` has failed for `members`.
    pub fn handle_error(
        &mut self,
        kind: RequestKind,
        members: MemberSet,
        error: &RequestError,
        context: &Context,
    ) {
        let is_vote = kind == RequestKind::Vote;
        let members =
            members & self.select_members([if is_vote { AwaitingVote } else { AwaitingAck }]);
        let code = error.get_code();
        // A validator records the arrival before any temporary refusal, so only `late` ends the repetitions.
        if !code.is_some_and(ErrorCode::is_refusal)
            || (code.is_some_and(is_transient) && !context.schedule.deadline.is_zero())
        {
            self.arrived |= members;
        }
        match code {
            Some(ErrorCode::Late) if is_vote => {
                self.set_phase(members, Late);
                self.set_phase(members & self.late & context.witnessed, Excluded);
                self.late |= members;
            }
            // The relay has failed or was for another committee, or it has lost its disk since its vote.
            Some(ErrorCode::MissingProof) => {
                let missing = if is_vote { members } else { MemberSet::EMPTY };
                // The upload after a discarded plan is no retry, so `retry_timeout` must not prevent it.
                let unrelayed = missing - context.relayed - self.stored - self.repaired;
                self.stored -= members;
                if self.select_open_members().is_empty() {
                    self.renewal_time = context.now + RENEWAL_INTERVAL;
                }
                self.missing |= missing;
                self.arrived |= missing;
                let relayed = self.select_relayed(missing, context);
                self.set_phase(relayed | unrelayed, Missing);
                self.start_repair(unrelayed);
                self.record_failure(members - relayed - unrelayed, context);
            }
            Some(code) if !is_transient(code) => self.set_phase(members, Excluded),
            _ => self.record_failure(members, context),
        }
    }

    pub fn handle_false_signature(&mut self) {
        self.is_faulty = true;
        self.set_phase(self.select_members([AwaitingVote, AwaitingAck, Voted, Acked]), Excluded);
    }

    /// Even a validator that refused the vote request acknowledges a certificate (rule B3).
    pub fn handle_certificate(&mut self, members: MemberSet) {
        let mut waiting = self.select_members([AwaitingVote, Voted, Late, Missing, Excluded]);
        if self.connection == Connection::Open {
            waiting |= self.select_members([Failed]);
        }
        self.set_phase(members & waiting, Ready);
    }

    /// Forgets the signatures that it has given under another committee.
    pub fn discard_signatures(&mut self) {
        (self.stored, self.verified) = Default::default();
        self.set_phase(self.select_members([Voted, Acked, AwaitingAck]), Ready);
    }

    /// Forgets the connection to an address that the validator has left.
    pub fn abandon_connection(&mut self) {
        self.arrived |= self.select_members([AwaitingVote]);
        (self.connection, self.connection_error, self.silence_start_time) =
            (Connection::Closed, None, None);
        self.set_phase(self.select_pending() | self.select_members([Missing, Failed]), Ready);
    }

    /// Rule B5: returns whether it has not answered, within the timeout, what was on time by any correct
    /// clock. If it is only slow, it keeps the round open itself (rule S2), so no renewal has to.
    /// Until `first_contact_end_time`, a delayed request can still arrive and need witnesses (rule A2).
    pub fn is_silent(&self, context: &Context) -> bool {
        let Context { now, ref schedule, .. } = *context;
        now >= schedule.first_contact_end_time
            && self.silence_start_time.is_some_and(|time| {
                schedule.is_on_time_at(time + MAX_CLOCK_SKEW) && now >= self.silence_end_time
            })
    }

    /// Returns when the handshake or request that it has not answered has lasted for the request timeout.
    pub fn find_silence_end(&self) -> Option<Duration> {
        self.silence_start_time.and(Some(self.silence_end_time))
    }

    pub fn find_obstacles(&self, context: &Context) -> Obstacles {
        let (Context { now, ref schedule, .. }, failed) = (*context, self.select_members([Failed]));
        let (mut impossible, mut needing_witnesses) =
            (self.select_members([Excluded]), self.select_members([Late]));
        if now >= schedule.retry_end_time {
            impossible |= failed;
        } else if now >= schedule.deadline {
            let lapsed = failed - self.arrived - context.certified;
            if now >= schedule.first_contact_end_time {
                impossible |= lapsed - self.requested;
            }
            needing_witnesses |= lapsed - impossible;
        }
        Obstacles { needing_witnesses, impossible }
    }

    /// Returns the failed members that are worth a retry, and when that is due.
    pub fn find_retry(&self, context: &Context) -> Option<(MemberSet, Duration)> {
        let failed = Some(self.select_members([Failed]) & context.undecided);
        let failed = failed.filter(|members| !members.is_empty())?;
        let Obstacles { needing_witnesses, impossible } = self.find_obstacles(context);
        let members = failed - impossible - (needing_witnesses - context.with_enough_votes);
        let is_postponed = context.with_pending_quorum.contains_all(members);
        let time = if is_postponed { self.retry.postponed_time } else { self.retry.time };
        (!members.is_empty()).then_some((members, time))
    }

    fn select_due(&self, context: &Context) -> MemberSet {
        let retry = self.find_retry(context).filter(|(_, time)| context.now >= *time);
        let ready = self.select_members([Ready]);
        let due = ready
            | self.select_members([Late]) & context.witnessed
            | (self.select_members([Voted]) - self.verified) & context.with_vote_quorum
            | retry.map_or(MemberSet::EMPTY, |(members, _)| members);
        due & context.undecided | ready & self.select_deliveries(context)
    }

    /// Returns those of `members` whose next request is a vote request. A voter is asked again, in case
    /// it has restarted, unless that would repeat a proof and more than verdicts is missing. With a
    /// certificate, one request still precedes the admission, because the validator must verify the proof
    /// before it reports the round.
    fn select_vote_candidates(&self, members: MemberSet, context: &Context) -> MemberSet {
        let answered = match context.may_omit_proofs {
            true => MemberSet::EMPTY,
            false => self.stored - (context.with_vote_quorum - self.verified),
        };
        members - (answered - context.certified) - (self.requested & context.certified)
    }

    fn set_phase(&mut self, members: MemberSet, phase: Phase) {
        self.phases.iter_mut().for_each(|set| *set -= members);
        self.phases[phase as usize] |= members;
    }

    /// Members that fail while a retry is planned join that retry.
    fn record_failure(&mut self, members: MemberSet, context: &Context) {
        self.set_phase(members, Failed);
        if !members.is_empty() && self.retry.time <= context.now {
            self.failure_count += 1;
            let latency = context.now - self.request_time;
            self.retry = context.schedule.plan_retry(self.failure_count, latency, context.now);
        }
    }
}
