//! Scripted answers to the requests of a batch.

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::testing::{TestConsortium, derive_key};
use zkpot_ledger::{
    BatchAck, BatchMember, BatchRequest, BatchResponse, BatchVote, BatchVoteRequest, Committee,
    DirectRequest, DirectResponse, Ed25519, MemberRefusal, MemberSet, SecretKey, Signer,
    Transaction,
};
use zkpot_submission::SubmissionMachine;

use crate::network::{Call, Events, Network, Run, delay_events};

/// How a correct validator treats one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Treatment {
    /// It votes at once, and verifies the proof after this time.
    Verify(Duration),
    /// It neither votes nor verifies until this time has passed.
    Demote(Duration),
    Refuse(ErrorCode),
    /// It votes at once, and then finds the proof invalid.
    RejectProof,
    /// It refuses the member as late, unless the request has witnesses for it.
    RequireWitnesses,
}

pub const ACCEPT: Treatment = Treatment::Verify(Duration::ZERO);
const REJECTION_TIME: Duration = Duration::from_millis(30);

pub fn create_network(member_count: usize) -> Network {
    let consortium = TestConsortium::new(1, 31, member_count);
    let committee = Committee::new(1, consortium.build_genesis(), &Ed25519);
    Network { consortium, committee, ..Network::new(4) }
}

pub fn get_submitter_key() -> SecretKey {
    derive_key(1, "submitter", 0)
}

/// Returns the request that `call` carries, if it is no handshake.
pub fn get_request(call: &Call) -> Option<BatchRequest> {
    call.request.cloned().map(BatchRequest::from)
}

pub fn list_vote_requests(run: &Run) -> impl Iterator<Item = (usize, &BatchVoteRequest)> {
    run.requests.iter().filter_map(|(_, index, request)| match request {
        DirectRequest::Batch(BatchRequest::Vote(request)) => Some((*index, request)),
        _ => None,
    })
}

impl Network {
    /// Returns one submission of each bank.
    pub fn list_members(&self) -> Vec<Transaction> {
        let sign = |bank| self.consortium.sign_submission(bank, 1, 90, vec![0; 100].into());
        (0..self.consortium.bank_keys.len()).map(sign).collect()
    }

    pub fn create_batch_machine(&self) -> SubmissionMachine {
        let submitter = get_submitter_key().get_public_key();
        let authorize = |(transaction, key): (Transaction, &SecretKey)| {
            let id = transaction.get_header().compute_id();
            (transaction, BatchMember::sign_authorization(key, id, submitter))
        };
        let members =
            self.list_members().into_iter().zip(&self.consortium.bank_keys).map(authorize);
        let (committee, start_ms) = (self.committee.clone(), self.get_start_time_ms());
        let members = members.collect();
        SubmissionMachine::for_batch(
            submitter,
            members,
            committee,
            &self.options,
            start_ms,
            [1; 32],
        )
        .unwrap()
    }

    pub fn run_batch(&self, answer: impl FnMut(&Call) -> Events) -> Run {
        self.run_machine(self.create_batch_machine(), &get_submitter_key(), answer)
    }
}

impl Call<'_> {
    /// Answers as a correct validator that treats the member at each index as `get_treatment` says.
    pub fn answer_members(&self, get_treatment: impl Fn(usize) -> Treatment) -> Events {
        let committee = &self.network.committee;
        match get_request(self) {
            Some(BatchRequest::Vote(request)) => self.vote_for_members(&request, get_treatment),
            Some(BatchRequest::Admission(request)) => {
                let mut members = MemberSet::EMPTY;
                for admission in request.admissions.iter() {
                    let ids = admission.compute_ids();
                    admission.extract_signatures(&ids, committee).unwrap();
                    // Verifying the same signatures 31 times would only slow the tests.
                    if self.index == 30 {
                        admission.certificate.verify(committee, &Ed25519).unwrap();
                    }
                    members |=
                        ids.iter().map(|id| request.batch.find_member(id).unwrap()).collect();
                }
                self.return_ack(members)
            }
            _ => self.answer_with(Vec::new()),
        }
    }

    pub fn return_vote(&self, stored: MemberSet, verified: MemberSet) -> Events {
        let (request, key) = (get_request(self).unwrap(), self.get_key());
        let vote =
            BatchVote::sign(key, &self.network.committee, request.get_batch(), stored, verified);
        self.return_batch_response(BatchResponse { vote, ..BatchResponse::default() })
    }

    pub fn return_ack(&self, members: MemberSet) -> Events {
        let (request, key) = (get_request(self).unwrap(), self.get_key());
        let ack = BatchAck::sign(key, &self.network.committee, request.get_batch(), members);
        self.return_batch_response(BatchResponse { ack, ..BatchResponse::default() })
    }

    pub fn refuse_members(&self, members: MemberSet, code: ErrorCode) -> Events {
        let refusals = vec![MemberRefusal { members, error: ApiError::new(code, "scripted") }];
        self.return_batch_response(BatchResponse { refusals, ..BatchResponse::default() })
    }

    pub fn return_batch_response(&self, response: BatchResponse) -> Events {
        let configuration_hash = Some(self.network.committee.get_configuration_hash());
        let response = BatchResponse { configuration_hash, ..response };
        self.return_response(Ok(DirectResponse::Batch(response.into())))
    }

    fn get_key(&self) -> &SecretKey {
        &self.network.consortium.validator_keys[self.index]
    }

    fn vote_for_members(
        &self,
        request: &BatchVoteRequest,
        get_treatment: impl Fn(usize) -> Treatment,
    ) -> Events {
        let (committee, batch) = (&self.network.committee, request.attempt.get_batch());
        let mut signatures = vec![request.extract_signature()];
        let mut witnessed = MemberSet::EMPTY;
        if !request.witnesses.is_empty() {
            let votes;
            (votes, witnessed) =
                BatchVote::extract_witnesses(&request.witnesses, committee, batch).unwrap();
            signatures.extend(votes);
        }
        assert!(committee.get_scheme().are_all_valid(&signatures));
        let (mut events, mut additions) =
            (Vec::new(), BTreeMap::<_, (MemberSet, MemberSet)>::new());
        for index in request.check_indices().unwrap().iter() {
            let member = MemberSet::from_index(index);
            let treatment = match get_treatment(index) {
                Treatment::RequireWitnesses if witnessed.contains(index) => ACCEPT,
                treatment => treatment,
            };
            let (store_time, verdict_time) = match treatment {
                Treatment::Verify(time) => (Some(Duration::ZERO), Some(time)),
                Treatment::Demote(time) => (Some(time), Some(time)),
                Treatment::RejectProof => {
                    let refusal = self.refuse_members(member, ErrorCode::InvalidProof);
                    events.extend(delay_events(REJECTION_TIME, refusal));
                    (Some(Duration::ZERO), None)
                }
                Treatment::Refuse(code) => {
                    events.extend(self.refuse_members(member, code));
                    (None, None)
                }
                Treatment::RequireWitnesses => {
                    events.extend(self.refuse_members(member, ErrorCode::Late));
                    (None, None)
                }
            };
            store_time.inspect(|time| additions.entry(*time).or_default().0 |= member);
            verdict_time.inspect(|time| additions.entry(*time).or_default().1 |= member);
        }
        let (mut stored, mut verified) = (MemberSet::EMPTY, MemberSet::EMPTY);
        for (time, (new_stored, new_verified)) in additions {
            (stored, verified) = (stored | new_stored, verified | new_verified);
            events.extend(delay_events(time, self.return_vote(stored, verified)));
        }
        events
    }
}
