//! What a correct validator does with requests, proofs and admissions (rules A1 to A8).

use super::rule::Rule;
use super::state::{
    Clock, Exchange, Member, Members, Piece, Request, Storage, Validator, Vote, iterate_subsets,
    select_if,
};
use super::steps::AdmissionModel;

impl AdmissionModel {
    /// Lists the choices of which `members` get their verdicts before the vote.
    pub fn iterate_verdict_choices(&self, members: Members) -> impl Iterator<Item = Members> {
        let has_unverified_votes = self.scenario.has_unverified_votes;
        iterate_subsets(members).filter(move |subset| has_unverified_votes || *subset == members)
    }

    /// Answers `request` of `batch`. The members of `verified_first` get no unverified vote.
    pub fn answer_request(
        &self,
        mut validator: Validator,
        batch: usize,
        mut request: Request,
        verified_first: Members,
    ) -> Validator {
        let parameters = self.scenario.batches[batch];
        if !self.has_rule(Rule::StampAtArrival) {
            request.stamp = validator.clock;
        }
        validator.exchanges[batch].request = None;
        let unauthorized =
            select_if(self.has_rule(Rule::MemberNeedsAuthorization), parameters.unauthorized);
        let authorized = parameters.members - unauthorized;
        let is_arrival_checked = self.has_rule(Rule::UnauthorizedMemberHasNoArrival);
        let arrived = if is_arrival_checked { authorized } else { parameters.members };
        validator.exchanges[batch].arrived |=
            select_if(self.scenario.has_final_withdrawals, arrived);
        let timely = self.record_arrival(&mut validator, batch, request, arrived) & authorized;

        let admitted = select_if(
            self.has_rule(Rule::AnswerAdmittedMember),
            authorized & validator.admissions.written,
        );
        self.answer_admitted(&mut validator, batch, admitted);
        let late = authorized - admitted - timely - request.witnessed;
        let is_closed = validator.manifest.is_some()
            || validator.announcement.is_some() && !self.has_rule(Rule::VoteAfterClosed);
        let mut accepted = select_if(!is_closed, timely - admitted);
        accepted -= self.charge_members(&mut validator, batch, accepted);
        if !self.has_rule(Rule::RefusalIsPerMember) && accepted | admitted != parameters.members {
            accepted = Members::empty();
        }
        let excluded = parameters.members - admitted - late - accepted;
        self.update_answers(&mut validator, batch, late | excluded, |exchange| {
            exchange.answers.late |= late - exchange.answers.vote.stored;
            exchange.answers.excluded |= excluded;
        });

        let may_relay = (!timely.is_empty() || self.has_rule(Rule::RelayLateRequest))
            && (excluded.is_empty() || self.has_rule(Rule::RelayDespiteExcludedMember))
            && request.stamp <= Clock::WithinSkew
            && !validator.is_over_quota;
        if parameters.is_relayed && may_relay {
            let piece = &mut validator.exchanges[batch].piece;
            *piece = Piece::Queued.max(*piece);
        }
        let absent = accepted - request.proofs - validator.transactions.written;
        self.handle_absent_proofs(&mut validator, batch, absent);
        self.handle_proofs(&mut validator, batch, accepted - absent, verified_first);
        validator
    }

    /// Rules A1 and A2. Returns those of `members` that are on time or witnessed.
    fn record_arrival(
        &self,
        validator: &mut Validator,
        batch: usize,
        Request { stamp, witnessed, .. }: Request,
        members: Members,
    ) -> Members {
        let stamped_on_time = select_if(stamp == Clock::BeforeDeadline, members);
        let stamped_within_skew = select_if(stamp <= Clock::WithinSkew, members);
        validator.on_time |= stamped_on_time;
        let mut on_time = validator.on_time | validator.transactions.written;
        if batch > 0 && !self.has_rule(Rule::ArrivalSpansBatches) {
            on_time = stamped_on_time;
        }
        let is_refusal_counted = self.has_rule(Rule::RefusedRequestIsFirstSight);
        validator.seen |=
            stamped_within_skew & if is_refusal_counted { members } else { on_time | witnessed };
        let seen = if !self.has_rule(Rule::WitnessesNeedEarlyFirstSight) {
            members
        } else if batch > 0 && !self.has_rule(Rule::FirstSightSpansBatches) {
            stamped_within_skew
        } else {
            validator.seen
        };
        members
            & (on_time | select_if(self.has_rule(Rule::WitnessesReplaceTheStamp), witnessed & seen))
    }

    /// Rule A8. Charges `members` in the batch's order, and returns those that are over the limit.
    fn charge_members(&self, validator: &mut Validator, batch: usize, members: Members) -> Members {
        let mut over_limit = members & validator.over_limit;
        let initial_exchanges = validator.exchanges;
        for member in select_if(self.scenario.has_shared_sender, members - over_limit) {
            let is_per_member = self.has_rule(Rule::LimitCountsEachMember);
            let exchanges = if is_per_member { validator.exchanges } else { initial_exchanges };
            let other_charges =
                select_if(self.has_rule(Rule::LimitSpansBatches), exchanges[1 - batch].charged);
            let repeated = select_if(self.has_rule(Rule::LimitChargesIdOnce), member.into());
            if (exchanges[batch].charged - member).is_empty() && other_charges.is_subset(repeated) {
                validator.exchanges[batch].charged |= member;
            } else {
                over_limit |= member;
            }
        }
        over_limit
    }

    /// Rule A6: answers `members`, whose admissions `validator` holds.
    fn answer_admitted(&self, validator: &mut Validator, batch: usize, members: Members) {
        self.update_answers(validator, batch, members, |e| e.answers.certified |= members);
    }

    /// Handles accepted `members` whose proofs are omitted, relayed, or have another hash.
    fn handle_absent_proofs(&self, validator: &mut Validator, batch: usize, members: Members) {
        let parameters = self.scenario.batches[batch];
        let rule =
            if parameters.is_relayed { Rule::VoteAfterDecoding } else { Rule::VoteNeedsProof };
        if !self.has_rule(rule) {
            self.send_vote(validator, batch, Vote { stored: members, ..Vote::default() });
        }
        let exchange = &mut validator.exchanges[batch];
        // It collects the pieces of a batch only if it relays its own.
        if exchange.piece != Piece::Absent {
            exchange.decoding |= members - exchange.overdue;
            self.send_missing(validator, batch, members & validator.exchanges[batch].overdue);
        } else if parameters.is_faulty && !self.has_rule(Rule::MismatchIsNoVerdict) {
            validator.rejected |= members;
        } else {
            self.send_missing(validator, batch, members);
        }
    }

    pub fn send_missing(&self, validator: &mut Validator, batch: usize, members: Members) {
        let exchange = &mut validator.exchanges[batch];
        exchange.overdue |= exchange.decoding & members;
        exchange.decoding -= members;
        exchange.open |= select_if(self.has_rule(Rule::MissingMemberIsOpen), members);
        self.update_answers(validator, batch, members, |e| e.answers.missing |= members);
    }

    /// Rules A3 to A5, for accepted `members` whose proofs `validator` has.
    pub fn handle_proofs(
        &self,
        validator: &mut Validator,
        batch: usize,
        members: Members,
        verified_first: Members,
    ) {
        validator.exchanges[batch].decoding -= members;
        validator.exchanges[batch].overdue -= members;
        let demoted = members & self.scenario.demoted;
        let is_blocked = !demoted.is_empty() && !self.has_rule(Rule::VotesAreCumulative);
        let waiting = if is_blocked { members } else { demoted };
        validator.exchanges[batch].verifying |= waiting;
        if is_blocked {
            return;
        }
        let unverified = members - waiting - verified_first;
        self.store_and_vote(validator, batch, Vote { stored: unverified, ..Vote::default() });
        validator.exchanges[batch].verifying |=
            select_if(self.has_rule(Rule::VerdictFollowsUnverifiedVote), unverified);
        self.send_verdicts(validator, batch, (members - waiting) & verified_first);
    }

    /// Lists the members whose verdicts can arrive.
    pub fn get_verifiable(&self, exchange: &Exchange) -> Members {
        let is_blocked = !exchange.verifying.is_disjoint(self.scenario.demoted)
            && !self.has_rule(Rule::VotesAreCumulative);
        select_if(!is_blocked, exchange.verifying - self.scenario.demoted)
    }

    pub fn send_verdicts(&self, validator: &mut Validator, batch: usize, members: Members) {
        let invalid = members & (self.scenario.invalid | validator.rejected);
        validator.exchanges[batch].verifying -= members;
        validator.exchanges.iter_mut().for_each(|exchange| exchange.open -= invalid);
        self.update_answers(validator, batch, invalid, |e| e.answers.invalid |= invalid);
        let valid = members - invalid;
        self.store_and_vote(validator, batch, Vote { stored: valid, verified: valid });
    }

    fn store_and_vote(&self, validator: &mut Validator, batch: usize, vote: Vote) {
        self.start_write(&mut validator.transactions, vote.stored, Rule::VoteAfterWrite);
        validator.exchanges[batch].open |= vote.stored;
        self.send_vote(validator, batch, vote);
    }

    fn send_vote(&self, validator: &mut Validator, batch: usize, vote: Vote) {
        if self.scenario.batches[batch].is_faulty {
            validator.exchanges[batch].disclosed_vote.add_members(vote);
        }
        self.update_answers(validator, batch, vote.stored, |e| e.answers.vote.add_members(vote));
    }

    /// Replaces the refusals of `members` by `update`, if the submitter of `batch` is correct.
    fn update_answers(
        &self,
        validator: &mut Validator,
        batch: usize,
        members: Members,
        update: impl FnOnce(&mut Exchange),
    ) {
        if !self.scenario.batches[batch].is_faulty {
            validator.exchanges[batch].answers.remove_refusals(members);
            update(&mut validator.exchanges[batch]);
        }
    }

    /// An answer waits for the write, so the model makes both one step unless `rule` is removed.
    fn start_write(&self, storage: &mut Storage, members: Members, rule: Rule) {
        storage.written |= members;
        storage.durable |= select_if(self.has_rule(rule), members);
    }

    /// Stores the admission of `member`, and answers the requests that wait for it.
    pub fn store_admission(&self, validator: &mut Validator, member: Member) {
        if validator.admissions.written.contains(member) {
            return;
        }
        self.start_write(&mut validator.admissions, member.into(), Rule::AckAfterWrite);
        let is_per_member = self.has_rule(Rule::AdmissionEndsOnlyOwnWait);
        let ended = if is_per_member { member.into() } else { Members::all() };
        for batch in 0..validator.exchanges.len() {
            let exchange = &mut validator.exchanges[batch];
            let waiting = (exchange.verifying | exchange.get_undecoded()) & member;
            exchange.verifying -= waiting;
            exchange.decoding -= waiting;
            exchange.overdue -= waiting;
            exchange.open -= ended;
            if self.has_rule(Rule::AnswerAdmittedMember) {
                self.answer_admitted(validator, batch, waiting);
            }
        }
    }

    /// Rule A7.
    pub fn send_ack(&self, validator: &mut Validator, batch: usize, member: Member) {
        self.store_admission(validator, member);
        let is_listed = validator.manifest.is_none_or(|manifest| manifest.contains(member));
        if is_listed || !self.has_rule(Rule::AckOnlyIfListed) {
            validator.exchanges[batch].answers.acked |= member;
        }
    }

    /// Discards all that is not on the disk. The peers keep the `Closed` and the relayed pieces.
    pub fn lose_power(&self, validator: &mut Validator) {
        validator.transactions.written = validator.transactions.durable;
        validator.admissions.written = validator.admissions.durable;
        (validator.on_time, validator.seen, validator.rejected) = Default::default();
        let restored =
            select_if(self.has_rule(Rule::LimitSurvivesRestart), validator.transactions.durable);
        for exchange in &mut validator.exchanges {
            *exchange = Exchange {
                piece: if exchange.piece == Piece::Relayed {
                    Piece::Relayed
                } else {
                    Piece::Absent
                },
                charged: exchange.charged & restored,
                answers: exchange.answers,
                disclosed_vote: exchange.disclosed_vote,
                ..Exchange::default()
            };
        }
    }
}
