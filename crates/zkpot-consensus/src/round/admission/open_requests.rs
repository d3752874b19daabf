//! The requests for votes that have no final response yet, and when each gets its next one (rule A5).

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use zkpot_ledger::{AttemptId, Batch, MemberSet, TransactionId};

use super::open_votes::OpenVotes;
use crate::context::Context;
use crate::event::{Effect, RequestId};
use crate::refusal::Refusal;
use crate::response::{MemberAnswers, MemberClaim, Requester, Response};
use crate::round_scope::RoundScope;

/// The most requests that wait for one transaction's verdict. A further one replaces the oldest.
pub(super) const MAX_WAITING_REQUEST_COUNT: usize = 4;

/// The requests for one batch are adjacent.
pub(super) type RequestKey = (AttemptId, RequestId);

/// The members that a vote has as stored, and those that it has as verified.
#[derive(Clone, Copy, Debug, Default)]
struct VotedMembers {
    stored: MemberSet,
    verified: MemberSet,
}

#[derive(Debug)]
pub(super) struct OpenRequest {
    pub requester: Requester,
    /// The monotonic time at which the replica got it, or the last proof that it waited for.
    pub opened_at: Duration,
    /// The members that await their pieces or their verdicts.
    pub pending: MemberSet,
    /// The certificates and refusals that no response has had.
    pub answers: MemberAnswers,
    /// The members whose votes will not keep the round open.
    withdrawn: MemberSet,
    /// The members that it has refused with `missing_proof`.
    pub missing: MemberSet,
    vote: VotedMembers,
    sent_vote: VotedMembers,
    /// When the next response is due, if the verdicts do not end the request before.
    response_time: Option<Duration>,
}

impl OpenRequest {
    pub fn new(requester: Requester, answers: MemberAnswers, opened_at: Duration) -> Self {
        Self {
            requester,
            opened_at,
            pending: MemberSet::EMPTY,
            answers,
            withdrawn: MemberSet::EMPTY,
            missing: MemberSet::EMPTY,
            vote: VotedMembers::default(),
            sent_vote: VotedMembers::default(),
            response_time: None,
        }
    }

    pub fn get_key(&self) -> RequestKey {
        (self.requester.batch.get_id(), self.requester.request_id)
    }

    pub fn get_batch(&self) -> &Batch {
        &self.requester.batch
    }

    /// Returns whether a member can be refused in one response, and get a vote in a later one. A single
    /// batch's refusal is that of its whole request.
    pub fn can_outlast_refusal(&self) -> bool {
        self.requester.stream_id.is_some() && !self.get_batch().is_single()
    }

    pub fn add_verified_vote(&mut self, index: usize) {
        self.vote.stored.insert(index);
        self.vote.verified.insert(index);
    }

    /// Rule A4. The writes of `members` have been issued.
    pub fn add_unverified_votes(&mut self, members: MemberSet) {
        self.vote.stored |= members;
    }

    /// Rule S2 [M]: the round stays open for the upload of the member at `index`, as it would for its vote.
    pub fn refuse_missing_proof(&mut self, index: usize, votes: &mut OpenVotes, context: &Context) {
        self.answers.add_refusal(index, Refusal::MissingProof);
        if !(self.withdrawn | self.missing).contains(index) {
            votes.insert_missing(self.get_batch().get_claim(index), context.clock.get_time());
        }
        self.missing.insert(index);
    }

    /// Returns the pending members that have no vote.
    pub fn get_unvoted_members(&self) -> MemberSet {
        self.pending - self.vote.stored
    }

    /// Returns whether a response would tell the submitter anything.
    pub fn has_unsent_answer(&self) -> bool {
        !(self.answers.is_empty() && self.get_unsent_votes().is_empty())
    }

    /// Sends what no response has had, and returns the members whose new votes keep the round open. The
    /// response is final if no member is pending.
    pub fn send_response(&mut self, scope: &RoundScope, context: &mut Context) -> MemberSet {
        let (new_members, request_id) = (self.get_unsent_votes(), self.requester.request_id);
        let mut answers = mem::take(&mut self.answers);
        answers.pending = self.pending;
        if !new_members.is_empty() {
            let VotedMembers { stored, verified } = self.vote;
            let claim = MemberClaim::Vote { stored, verified };
            answers.claim = Some((scope.get_committee().clone(), claim));
        }
        let draft = match answers.is_empty() {
            true => Response::Superseded.into(),
            false => self.requester.build_draft(answers),
        };
        let has_sent_vote = !mem::replace(&mut self.sent_vote, self.vote).stored.is_empty();
        // Rule D1 [M]: a vote leaves only once its transactions are durable, and no response overtakes it.
        match (has_sent_vote, new_members.is_empty()) {
            (false, true) => context.effects.emit_effect(Effect::Respond(request_id, draft)),
            (false, false) if draft.is_final() => {
                context.effects.respond_when_durable(request_id, draft);
            }
            _ => context.effects.emit_when_durable(Effect::Respond(request_id, draft)),
        }
        new_members - self.withdrawn
    }

    fn get_unsent_votes(&self) -> MemberSet {
        (self.vote.stored - self.sent_vote.stored) | (self.vote.verified - self.sent_vote.verified)
    }
}

/// Each request has a pending member, so [`MAX_WAITING_REQUEST_COUNT`] bounds their number.
#[derive(Debug, Default)]
pub(super) struct OpenRequests {
    requests: BTreeMap<RequestKey, Box<OpenRequest>>,
    /// The requests in which each transaction is pending, oldest first, with its index there.
    waiters: BTreeMap<TransactionId, Vec<(RequestKey, usize)>>,
    /// The transactions in `waiters` whose proofs this validator lacks.
    undecoded_ids: BTreeSet<TransactionId>,
    response_times: BTreeSet<(Duration, RequestKey)>,
}

impl OpenRequests {
    pub fn is_awaiting_verdict(&self) -> bool {
        self.waiters.len() > self.undecoded_ids.len()
    }

    /// Notes that the transaction `id` awaits its pieces. A request in which it is pending must follow.
    pub fn mark_undecoded(&mut self, id: TransactionId) {
        self.undecoded_ids.insert(id);
    }

    /// Returns the requests that wait for the pieces of the transaction `id`, with its index in each.
    pub fn list_undecoded_waiters(&self, id: &TransactionId) -> Vec<(RequestKey, usize)> {
        let waiters = self.undecoded_ids.get(id).and_then(|id| self.waiters.get(id));
        waiters.cloned().unwrap_or_default()
    }

    /// Notes that the proof of the transaction `id` has arrived at the monotonic time `arrival`. The requests
    /// that waited for it continue as if they had arrived then (rule A5).
    pub fn mark_decoded(&mut self, id: &TransactionId, arrival: Duration, context: &Context) {
        for (key, _) in self.list_undecoded_waiters(id) {
            self.get_request(&key).opened_at = context.clock.get_time();
            self.schedule_response(key, arrival + context.parameters.verdict_timeout);
        }
        self.undecoded_ids.remove(id);
    }

    pub fn count_transactions(&self) -> usize {
        self.waiters.len()
    }

    pub fn count_waiters(&self) -> usize {
        self.waiters.values().map(Vec::len).sum()
    }

    pub fn list_transactions(&self) -> Vec<TransactionId> {
        self.waiters.keys().copied().collect()
    }

    /// Keeps `request`, and returns the members of older requests that it replaces.
    pub fn insert_request(&mut self, request: OpenRequest) -> Vec<(RequestKey, usize)> {
        let (key, mut replaced) = (request.get_key(), Vec::new());
        for index in request.pending.iter() {
            let waiters =
                self.waiters.entry(request.get_batch().get_member_ids()[index]).or_default();
            waiters.push((key, index));
            replaced.extend((waiters.len() > MAX_WAITING_REQUEST_COUNT).then(|| waiters.remove(0)));
        }
        self.requests.insert(key, request.into());
        replaced
    }

    /// Returns the requests in which the transaction `id` is pending. The caller must answer it in each.
    pub fn take_waiters(&mut self, id: &TransactionId) -> Vec<(RequestKey, usize)> {
        self.undecoded_ids.remove(id);
        self.waiters.remove(id).unwrap_or_default()
    }

    pub fn get_request(&mut self, key: &RequestKey) -> &mut OpenRequest {
        self.requests.get_mut(key).expect("key is that of an open request")
    }

    pub fn remove_request(&mut self, key: &RequestKey) -> Box<OpenRequest> {
        let request = self.requests.remove(key).expect("key is that of an open request");
        request.response_time.inspect(|time| _ = self.response_times.remove(&(*time, *key)));
        request
    }

    pub fn withdraw_members(&mut self, batch_id: AttemptId, members: MemberSet) {
        let requests = self.requests.range_mut((batch_id, 0)..=(batch_id, RequestId::MAX));
        requests.for_each(|(_, request)| request.withdrawn |= members);
    }

    /// Makes a response due at `time`, unless one is scheduled. Only a stream takes several responses.
    pub fn schedule_response(&mut self, key: RequestKey, time: Duration) {
        let request = self.get_request(&key);
        if request.requester.stream_id.is_some() && request.response_time.is_none() {
            request.response_time = Some(time);
            self.response_times.insert((time, key));
        }
    }

    pub fn get_next_response_time(&self) -> Option<Duration> {
        self.response_times.first().map(|(time, _)| *time)
    }

    /// Returns the request whose response is due first, and removes it from the schedule.
    pub fn pop_scheduled_request(&mut self) -> Option<&mut OpenRequest> {
        let (_, key) = self.response_times.pop_first()?;
        let request = self.get_request(&key);
        request.response_time = None;
        Some(request)
    }
}
