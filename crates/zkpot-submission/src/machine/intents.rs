//! Rule B5: renews the votes for members that expect a certificate, and withdraws the others, so that
//! the round does not wait for them.

use std::time::Duration;

use zkpot_ledger::{
    BatchRequest, Intent, MemberSet, PublicKey, SignedBatchIntent, Signer, Threshold, VOTE_TIMEOUT,
    ValidatorSet,
};

use super::SubmissionMachine;
use super::outcome::Prospects;
use crate::Action;
use crate::recipient::{Connection, Context, Obstacles, Recipient};
use crate::schedule::RENEWAL_INTERVAL;

impl SubmissionMachine {
    pub(super) fn send_intents(
        &mut self,
        submitter: &dyn Signer,
        prospects: Prospects,
        context: &Context,
    ) {
        let uncertified = self.attempt.get_batch().get_members() - context.certified;
        let ended = uncertified - (context.undecided - prospects.infeasible);
        if !prospects.unlikely.is_empty()
            && self.committee.get_configuration().has_version_3_rules()
        {
            // Rule B5 [M]: f liars can make a member look unlikely while f slow validators have it on time.
            self.waived |= prospects.unlikely - self.select_guaranteed(context);
        }
        let abandoned = ended | uncertified & prospects.unlikely;
        if !(abandoned | self.waived).is_empty() {
            self.send_final_withdrawals(submitter, ended | uncertified & self.waived);
            self.send_withdrawals(submitter, abandoned, ended);
        }
        self.send_renewals(submitter, uncertified - abandoned - self.waived, context);
    }

    /// Returns the members that may be on time at f + 1 correct validators, and thus be owed a receipt.
    fn select_guaranteed(&self, context: &Context) -> MemberSet {
        let members = self.select_uncertified();
        self.select_members(Threshold::OneCorrect, |recipient| {
            let Obstacles { needing_witnesses, impossible } = recipient.find_obstacles(context);
            match recipient.is_faulty {
                true => MemberSet::EMPTY,
                false => recipient.stored | (members - needing_witnesses - impossible),
            }
        })
    }

    pub(super) fn list_renewal_times(&self, context: &Context) -> impl Iterator<Item = Duration> {
        let members = context.undecided - context.certified;
        let is_open = move |r: &&Recipient| !(r.select_open_members() & members).is_empty();
        self.recipients.iter().filter(is_open).map(|recipient| recipient.renewal_time)
    }

    /// Withdraws the votes for `members`, and for those that have `ended` also the votes that may follow.
    fn send_withdrawals(&mut self, submitter: &dyn Signer, members: MemberSet, ended: MemberSet) {
        let mut withdrawals = Vec::new();
        for recipient in &mut self.recipients {
            let members = (recipient.select_open_members() & members
                | recipient.unanswered & ended)
                - recipient.withdrawn;
            if recipient.connection == Connection::Open && !members.is_empty() {
                recipient.withdrawn |= members;
                withdrawals.push((recipient.key, members));
            }
        }
        self.queue_intents(submitter, Intent::Withdraw, withdrawals);
    }

    /// States that `members` are owed no receipt, so that no validator waits for its slow peers because of them.
    /// The ordinary withdrawals still follow, because the driver omits these for an older validator.
    fn send_final_withdrawals(&mut self, submitter: &dyn Signer, members: MemberSet) {
        if !self.committee.get_configuration().has_version_3_rules() {
            return;
        }
        let mut withdrawals = Vec::new();
        for recipient in &mut self.recipients {
            let members = (recipient.select_unresolved() & members)
                - self.invalid
                - recipient.finally_withdrawn;
            if recipient.connection == Connection::Open && !members.is_empty() {
                recipient.finally_withdrawn |= members;
                withdrawals.push((recipient.key, members));
            }
        }
        self.queue_intents(submitter, Intent::WithdrawFinally, withdrawals);
    }

    fn queue_intents(
        &mut self,
        submitter: &dyn Signer,
        intent: Intent,
        members_by_validator: Vec<(PublicKey, MemberSet)>,
    ) {
        for (validator, members) in members_by_validator {
            let (round, attempt) = (self.committee.get_round(), self.attempt.clone());
            let signed =
                SignedBatchIntent::sign(submitter, round, attempt, members, validator, intent);
            let request = BatchRequest::Intent(signed).into();
            self.actions.push_back(Action::Send { validator, request });
        }
    }

    fn send_renewals(&mut self, submitter: &dyn Signer, members: MemberSet, context: &Context) {
        let is_due = |recipient: &Recipient, members| {
            !(recipient.select_open_members() & members).is_empty()
                && recipient.connection == Connection::Open
                && context.now >= recipient.renewal_time
        };
        if !self.recipients.iter().any(|recipient| is_due(recipient, members)) {
            return;
        }
        let (members, answered) = self.select_renewal(members, context);
        for recipient in self.recipients.iter_mut().filter(|r| is_due(r, members)) {
            let (round, attempt, validator) =
                (self.committee.get_round(), self.attempt.clone(), recipient.key);
            let (members, intent) = (recipient.select_open_members() & members, Intent::Renew);
            let signed = match recipient.renewal.filter(|(signed, _)| *signed == members) {
                Some((_, signature)) => SignedBatchIntent {
                    round,
                    attempt,
                    members,
                    validator,
                    intent,
                    signature,
                    answered,
                },
                None => SignedBatchIntent {
                    answered,
                    ..SignedBatchIntent::sign(submitter, round, attempt, members, validator, intent)
                },
            };
            recipient.renewal = Some((members, signed.signature));
            recipient.renewal_time = context.now + RENEWAL_INTERVAL;
            recipient.withdrawn -= members;
            let request = BatchRequest::Intent(signed).into();
            self.actions.push_back(Action::Send { validator, request });
        }
    }

    /// Returns those of `members` that are renewed, and the validators that the renewal names as having
    /// answered. With those, a validator can tell that the members wait for a suspected peer (rule S7).
    fn select_renewal(
        &self,
        members: MemberSet,
        context: &Context,
    ) -> (MemberSet, Option<ValidatorSet>) {
        let is_starved = self.starvation.is_starved(context.now);
        let awaited = self.select_members(Threshold::Quorum, |recipient| {
            match recipient.is_silent(context) && !is_starved {
                true => MemberSet::EMPTY,
                false => members - recipient.find_obstacles(context).impossible,
            }
        });
        if !self.committee.get_configuration().has_version_4_rules() {
            return (awaited, None);
        }
        let is_progressing = self.vote_time.is_some_and(|time| context.now < time + VOTE_TIMEOUT)
            || !awaited.is_empty() && !is_starved;
        let has_answered =
            |r: &&Recipient| is_progressing && !(r.select_responded() & members).is_empty();
        (members, Some(self.recipients.iter().filter(has_answered).map(|r| r.index).collect()))
    }
}
