//! Builds the vote requests and the admissions.

use std::sync::Arc;

use zkpot_ledger::{
    BatchAdmission, BatchAdmissionRequest, BatchMember, BatchRequest, BatchVoteRequest, MemberSet,
    Signer,
};

use super::SubmissionMachine;
use crate::recipient::{Command, Context};
use crate::{Action, RequestRecord};

/// The content of the latest request of one kind, which the requests to other validators share.
#[derive(Debug)]
pub(super) struct SharedList<K, T>(Option<(K, Arc<[T]>)>);

impl<K, T> Default for SharedList<K, T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<K: PartialEq, T> SharedList<K, T> {
    /// Returns the list for `key`, and consumes `items` only if that differs from the previous key.
    fn get_or_collect(&mut self, key: K, items: impl Iterator<Item = T>) -> Arc<[T]> {
        self.0.take_if(|(previous, _)| *previous != key);
        Arc::clone(&self.0.get_or_insert_with(|| (key, items.collect())).1)
    }
}

impl SubmissionMachine {
    pub(super) fn execute_command(
        &mut self,
        recipient_index: usize,
        command: Command,
        submitter: Option<&dyn Signer>,
        context: &Context,
    ) -> Action {
        let validator = self.recipients[recipient_index].key;
        let request = match command {
            Command::Connect { needs_notice } => {
                let notice = needs_notice.then(|| self.attempt.compute_notice(validator));
                return Action::Connect { validator, notice };
            }
            Command::RequestVote(candidates) => {
                let submitter = submitter.expect("only an undecided member needs a vote");
                self.build_vote_request(recipient_index, candidates, submitter, context)
            }
            Command::SendAdmission(members) => self.build_admission_request(members),
        };
        Action::Send { validator, request: request.into() }
    }

    /// Returns a request for those of `candidates` that need the same witnesses, or none.
    fn build_vote_request(
        &mut self,
        recipient_index: usize,
        candidates: MemberSet,
        submitter: &dyn Signer,
        context: &Context,
    ) -> BatchRequest {
        let recipient = &mut self.recipients[recipient_index];
        let late = candidates & recipient.late;
        let (members, witnesses) =
            match self.witnesses.iter().find(|(members, _)| !(*members & late).is_empty()) {
                Some((members, witnesses)) => (*members & late, witnesses.clone()),
                None => (candidates, Vec::new()),
            };
        self.disclosure.record_votes(&witnesses, &self.committee);
        recipient.start_vote_request(members, context);
        let (round, attempt, validator) =
            (self.committee.get_round(), self.attempt.clone(), recipient.key);
        let record = RequestRecord::new(validator, !witnesses.is_empty(), context.now);
        self.requests.add_request(members, record);

        let relayed = recipient.select_relayed(members, context);
        let relay = self.relay.as_ref().filter(|_| !relayed.is_empty());
        let relay = relay.map(|relay| relay.build_relayed_proofs(recipient));
        let stored = if context.may_omit_proofs { recipient.stored } else { MemberSet::EMPTY };
        let omitted = stored | relayed;
        let select_member = |index: usize| {
            let member = &self.members[index];
            let proof = member.proof.clone().filter(|_| !omitted.contains(index));
            BatchMember { proof, ..member.clone() }
        };
        let (key, items) = ((members, omitted & members), members.iter().map(select_member));
        let members = self.shared_members.get_or_collect(key, items);
        let known_signature = &mut recipient.request_signatures[usize::from(relay.is_some())];
        let request = match *known_signature {
            Some(signature) => {
                let relay = relay.map(Box::new);
                BatchVoteRequest { round, attempt, validator, signature, witnesses, members, relay }
            }
            None => BatchVoteRequest {
                witnesses,
                ..BatchVoteRequest::sign_relayed(
                    submitter, round, attempt, validator, members, relay,
                )
            },
        };
        *known_signature = Some(request.signature);
        BatchRequest::Vote(request)
    }

    fn build_admission_request(&mut self, members: MemberSet) -> BatchRequest {
        let groups = self.certificates.iter().map(|(group, each)| (*group & members, each));
        let admissions =
            groups.filter(|(group, _)| !group.is_empty()).map(|(group, certificate)| {
                let headers =
                    group.iter().map(|index| self.members[index].signed_header.header.clone());
                BatchAdmission { certificate: Arc::clone(certificate), headers: headers.collect() }
            });
        BatchRequest::Admission(BatchAdmissionRequest {
            round: self.committee.get_round(),
            batch: self.attempt.get_batch().clone(),
            admissions: self.shared_admissions.get_or_collect(members, admissions),
        })
    }
}
