//! Batches: their ids, certificates, witnesses and receipts, and single batches as lone attempts.

use std::sync::Arc;

use zkpot_ledger::claims::{Ack, UnverifiedVote};
use zkpot_ledger::testing::{TestConsortium, derive_key};
use zkpot_ledger::{
    Batch, BatchAck, BatchAdmission, BatchAdmissionRequest, BatchAttempt, BatchCertificate,
    BatchError, BatchMember, BatchReceipt, BatchRequest, BatchVote, BatchVoteRequest,
    CertificateError, Committee, ConfigurationChain, Digest, DirectRequest, Ed25519, Intent,
    MAX_BATCH_LENGTH, MAX_MEMBER_COUNT, MAX_VALIDATOR_COUNT, MemberSet, Nonce, Piece, RelayPlan,
    RelayedProofs, SecretKey, SignatureScheme, SignedBatchIntent, SignedIntent, Signer,
    Transaction, TransactionId, ValidatorSet, VoteRequest,
};

const NONCE: Nonce = Nonce([7; 16]);

/// Seven validators, so f + 1 is 3 and q is 5.
struct Fixture {
    consortium: TestConsortium,
    committee: Committee,
    submitter: SecretKey,
    transactions: Vec<Transaction>,
    attempt: BatchAttempt,
}

impl Fixture {
    fn new(member_count: usize, rules_version: u32) -> Self {
        let mut consortium = TestConsortium::new(1, 7, member_count);
        consortium.settings.rules_version = rules_version;
        let committee = Committee::new(1, consortium.build_genesis(), &Ed25519);
        let sign = |index| consortium.sign_submission(index, 1, 50, vec![index as u8].into());
        let transactions: Vec<_> = (0..member_count).map(sign).collect();
        let ids = transactions.iter().map(|t| t.get_header().compute_id()).collect();
        let submitter = derive_key(1, "submitter", 0);
        let attempt = BatchAttempt::new(submitter.get_public_key(), NONCE, ids).unwrap();
        Self { consortium, committee, submitter, transactions, attempt }
    }

    fn get_batch(&self) -> &Batch {
        self.attempt.get_batch()
    }

    /// Signs the vote of validator i for the i-th pair of stored and verified members.
    fn sign_votes(&self, sets: &[(u64, u64)]) -> Vec<BatchVote> {
        let sign = |(key, &(stored, verified)): (&SecretKey, _)| {
            let (stored, verified) = (MemberSet(stored), MemberSet(verified));
            BatchVote::sign(key, &self.committee, self.get_batch(), stored, verified).unwrap()
        };
        self.consortium.validator_keys.iter().zip(sets).map(sign).collect()
    }

    fn build_certificate(&self, votes: Vec<BatchVote>) -> BatchCertificate {
        let configuration_hash = self.committee.get_configuration_hash();
        BatchCertificate { round: 1, configuration_hash, batch: self.get_batch().clone(), votes }
    }

    fn sign_acks(&self, sets: &[u64]) -> Vec<BatchAck> {
        let sign = |(key, &members): (&SecretKey, _)| {
            BatchAck::sign(key, &self.committee, self.get_batch(), MemberSet(members)).unwrap()
        };
        self.consortium.validator_keys.iter().zip(sets).map(sign).collect()
    }

    fn sign_request(&self) -> BatchVoteRequest {
        let build_member = |(index, transaction): (usize, &Transaction)| {
            let (sender, id) =
                (&self.consortium.bank_keys[index], self.get_batch().get_member_ids());
            let authorization =
                BatchMember::sign_authorization(sender, id[index], self.attempt.get_submitter());
            BatchMember::new(index, transaction.clone(), Some(authorization))
        };
        let members: Vec<_> = self.transactions.iter().enumerate().map(build_member).collect();
        let validator = self.committee.get_key(0).unwrap();
        BatchVoteRequest::sign(&self.submitter, 1, self.attempt.clone(), validator, members)
    }
}

#[test]
fn a_batch_id_covers_the_submitter_the_nonce_and_the_order_of_the_members() {
    let [first, second] = [0, 1].map(|index| derive_key(1, "submitter", index).get_public_key());
    let compute_id = |key, nonce, bytes: &[u8]| {
        let ids = bytes.iter().map(|byte| TransactionId([*byte; 32])).collect();
        BatchAttempt::new(key, Nonce([nonce; 16]), ids).unwrap().get_batch().get_id()
    };
    let ids = std::collections::BTreeSet::from([
        compute_id(first, 0, &[1, 2]),
        compute_id(second, 0, &[1, 2]),
        compute_id(first, 1, &[1, 2]),
        compute_id(first, 0, &[2, 1]),
        compute_id(first, 0, &[1]),
    ]);
    assert_eq!(ids.len(), 5);
}

#[test]
fn a_batch_with_no_too_many_or_repeated_members_is_neither_built_nor_decoded() {
    let key = derive_key(1, "submitter", 0).get_public_key();
    let list_ids = |count| (0..count).map(|byte| TransactionId([byte; 32])).collect::<Vec<_>>();
    let cases = [
        (list_ids(0), BatchError::WrongMemberCount { max: 64, actual: 0 }),
        (list_ids(65), BatchError::WrongMemberCount { max: 64, actual: 65 }),
        ([list_ids(3), list_ids(1)].concat(), BatchError::RepeatedMember(TransactionId([0; 32]))),
    ];
    for (ids, expected) in cases {
        let bytes = borsh::to_vec(&(false, key, NONCE, &ids)).unwrap();
        assert!(borsh::from_slice::<BatchAttempt>(&bytes).is_err());
        assert!(borsh::from_slice::<Batch>(&borsh::to_vec(&(false, key, &ids)).unwrap()).is_err());
        assert_eq!(BatchAttempt::new(key, NONCE, ids), Err(expected));
    }
    for (count, is_valid) in [(1, true), (2, false)] {
        let bytes = borsh::to_vec(&(true, key, NONCE, list_ids(count))).unwrap();
        assert_eq!(borsh::from_slice::<BatchAttempt>(&bytes).is_ok(), is_valid);
        let bytes = borsh::to_vec(&(true, key, list_ids(count))).unwrap();
        assert_eq!(borsh::from_slice::<Batch>(&bytes).is_ok(), is_valid);
    }
}

#[test]
fn a_member_is_certified_by_a_quorum_of_votes_of_which_f_plus_one_are_verified() {
    let fixture = Fixture::new(4, 4);
    // Member 0 is certified by signers 0 to 4, and member 1 by signers 1 to 5. Member 2 has only four
    // votes, and member 3 only two verified ones.
    let sets = [(13, 13), (15, 15), (15, 7), (15, 2), (11, 0), (2, 0), (8, 0)];
    let (votes, all) = (fixture.sign_votes(&sets), fixture.get_batch().get_members());
    let assemble = |members| {
        BatchCertificate::assemble(&fixture.committee, fixture.get_batch(), members, votes.clone())
    };
    let (certificate, members) = assemble(all).unwrap();
    assert_eq!((members, &certificate.votes[..]), (MemberSet(3), &votes[..6]));
    assert_eq!(certificate.verify(&fixture.committee, &Ed25519), Ok(MemberSet(3)));
    assert_eq!(assemble(MemberSet(2)).unwrap().0.votes, votes[1..6]);
    assert_eq!(assemble(MemberSet(12)), None);

    let admission = BatchAdmission { certificate: Arc::new(certificate), headers: Vec::new() };
    let ids = fixture.get_batch().get_member_ids();
    let check = |ids: &[_]| admission.extract_signatures(ids, &fixture.committee).map(drop);
    assert_eq!(check(&ids[..2]), Ok(()));
    assert_eq!(
        check(&ids[..3]),
        Err(CertificateError::TooFewSignatures { expected: 5, actual: 4 })
    );
    let expected = CertificateError::TooFewVerifiedVotes { expected: 3, actual: 2 };
    assert_eq!(check(&ids[3..]), Err(expected));
    for id in [ids[0], TransactionId([9; 32])] {
        assert_eq!(check(&[ids[0], id]), Err(CertificateError::UnknownMember(id)));
    }
}

#[test]
fn a_certificate_with_an_edited_repeated_or_malformed_vote_is_invalid() {
    let fixture = Fixture::new(2, 4);
    let verify = |votes| fixture.build_certificate(votes).verify(&fixture.committee, &Ed25519);
    let votes = fixture.sign_votes(&[(1, 1); 5]);
    assert_eq!(verify(votes.clone()), Ok(MemberSet(1)));
    let edit_votes = |edit: fn(&mut BatchVote)| {
        let mut votes = votes.clone();
        edit(&mut votes[4]);
        verify(votes).unwrap_err()
    };
    assert_eq!(edit_votes(|vote| vote.stored.insert(1)), CertificateError::InvalidSignature);
    assert_eq!(edit_votes(|vote| vote.verified.remove(0)), CertificateError::InvalidSignature);
    assert_eq!(edit_votes(|vote| vote.signer = 3), CertificateError::UnorderedSigners);
    assert_eq!(edit_votes(|vote| vote.stored.insert(2)), CertificateError::InvalidMemberSet);
    assert_eq!(edit_votes(|vote| vote.verified.insert(1)), CertificateError::InvalidMemberSet);

    let several_of_one_signer = [&votes[..4], &fixture.sign_votes(&[(3, 3)])].concat();
    let (committee, batch) = (&fixture.committee, fixture.get_batch());
    assert_eq!(
        BatchCertificate::assemble(committee, batch, MemberSet(1), several_of_one_signer),
        None
    );
}

#[test]
fn rules_version_3_admit_no_certificate_or_receipt_of_a_batch() {
    let fixture = Fixture::new(1, 3);
    let certificate = fixture.build_certificate(fixture.sign_votes(&[(1, 1); 5]));
    let expected = CertificateError::BatchNotAdmitted(3);
    assert_eq!(certificate.verify(&fixture.committee, &Ed25519), Err(expected.clone()));
    let (header, acks) = (fixture.transactions[0].get_header(), fixture.sign_acks(&[1; 5]));
    let receipt = BatchReceipt::assemble(&fixture.committee, fixture.get_batch(), header, acks);
    assert_eq!(receipt.unwrap().verify(&fixture.committee), Err(expected));
}

#[test]
fn witnesses_count_for_the_members_that_f_plus_one_of_them_include() {
    let fixture = Fixture::new(3, 4);
    let (committee, batch) = (&fixture.committee, fixture.get_batch());
    let votes = fixture.sign_votes(&[(3, 0), (3, 0), (5, 0), (1, 0)]);
    let (witnesses, members) =
        BatchVote::select_witnesses(committee, batch.get_members(), votes.clone()).unwrap();
    assert_eq!((witnesses.len(), members), (3, MemberSet(1)));
    let (signatures, members) = BatchVote::extract_witnesses(&votes, committee, batch).unwrap();
    assert!(members == MemberSet(1) && Ed25519.are_all_valid(&signatures));
    let expected = CertificateError::TooFewSignatures { expected: 3, actual: 2 };
    assert_eq!(BatchVote::extract_witnesses(&votes[..2], committee, batch), Err(expected));
}

#[test]
fn each_members_receipt_verifies_alone_and_for_no_other_member() {
    for member_count in [1, 2, 5, MAX_MEMBER_COUNT] {
        let fixture = Fixture::new(member_count, 4);
        let (committee, batch) = (&fixture.committee, fixture.get_batch());
        let chain = ConfigurationChain::new(committee.get_configuration().clone(), &Ed25519);
        let acks = fixture.sign_acks(&[batch.get_members().0; 6]);
        for transaction in &fixture.transactions {
            let header = transaction.get_header();
            let receipt = BatchReceipt::assemble(committee, batch, header, acks.clone()).unwrap();
            assert_eq!((receipt.acks.len(), chain.verify_batch_receipt(&receipt)), (5, Ok(())));
            let json = serde_json::to_string(&receipt).unwrap();
            assert_eq!(serde_json::from_str::<BatchReceipt>(&json).unwrap(), receipt);
            let other = fixture.consortium.sign_submission(0, 1, 51, Default::default());
            let forged = BatchReceipt { header: other.signed_header.header, ..receipt };
            assert!(chain.verify_batch_receipt(&forged).is_err());
        }
    }
}

#[test]
fn a_receipt_needs_a_quorum_of_acks_that_include_its_member() {
    let fixture = Fixture::new(2, 4);
    let (committee, batch) = (&fixture.committee, fixture.get_batch());
    let [first, second] = [0, 1].map(|index| fixture.transactions[index].get_header());
    let acks = fixture.sign_acks(&[3, 3, 3, 3, 1]);
    assert_eq!(BatchReceipt::assemble(committee, batch, second, [&acks[..], &acks].concat()), None);
    let receipt = BatchReceipt::assemble(committee, batch, first, acks).unwrap();
    let path = vec![zkpot_ledger::Digest(first.compute_id().0)];
    let mut forged = BatchReceipt { header: second.clone(), member_index: 1, path, ..receipt };
    assert_eq!(forged.verify(committee), Err(CertificateError::UnknownMember(second.compute_id())));
    forged.acks[4].members.insert(1);
    assert_eq!(forged.verify(committee), Err(CertificateError::InvalidSignature));
    forged.acks[4] = forged.acks[3];
    assert_eq!(forged.verify(committee), Err(CertificateError::UnorderedSigners));
    forged.acks = fixture.sign_acks(&[2; 5]);
    assert_eq!(forged.verify(committee), Ok(()));
}

#[test]
fn a_request_is_bound_to_its_validator_and_a_member_to_its_submitter() {
    let fixture = Fixture::new(3, 4);
    let mut request = fixture.sign_request();
    assert!(Ed25519.are_all_valid(&[request.extract_signature()]));
    let (id, other_key) =
        (fixture.get_batch().get_member_ids()[1], fixture.committee.get_key(1).unwrap());
    let is_authorized = |member: &BatchMember, submitter| {
        let signatures = member.extract_signatures(id, submitter);
        signatures.is_some_and(|signatures| Ed25519.are_all_valid(&signatures.collect::<Vec<_>>()))
    };
    let (member, submitter) = (&mut request.members[1].clone(), fixture.attempt.get_submitter());
    assert!(is_authorized(member, submitter) && !is_authorized(member, other_key));
    member.authorization = None;
    assert!(!is_authorized(member, submitter));
    assert!(is_authorized(member, member.signed_header.header.sender));

    request.validator = other_key;
    assert!(!Ed25519.are_all_valid(&[request.extract_signature()]));
    request.members = request.members[1..].into();
    assert_eq!(request.check_indices(), Ok(MemberSet(6)));
    for indices in [&[2, 1][..], &[1, 1], &[1, 3], &[]] {
        let members = indices.iter().map(|&index| BatchMember { index, ..member.clone() });
        request.members = members.collect();
        assert_eq!(
            request.check_indices(),
            Err(BatchError::InvalidMemberIndices { member_count: 3 })
        );
    }
}

#[test]
fn the_longest_batch_fits_a_request_and_survives_its_encoding() {
    let mut fixture = Fixture::new(MAX_MEMBER_COUNT, 4);
    let length: usize = fixture.transactions.iter().map(BatchMember::measure_length).sum();
    fixture.transactions[0].proof = vec![0; 1 + MAX_BATCH_LENGTH - length].into();
    let mut request = fixture.sign_request();
    request.witnesses = vec![fixture.sign_votes(&[(1, 0)])[0]; MAX_VALIDATOR_COUNT];
    // With one validator, the piece is the whole payload.
    let mut members = request.members.to_vec();
    let bytes = members[0].proof.take().unwrap();
    let (batch_id, root) = (fixture.get_batch().get_id(), Digest([0; 32]));
    let proof_lengths = vec![bytes.len() as u32];
    let plan = RelayPlan { batch_id, members: MemberSet::FIRST, proof_lengths, root };
    let piece =
        Piece { bytes, path: vec![root; MAX_VALIDATOR_COUNT.next_power_of_two().ilog2() as usize] };
    (request.members, request.relay) = (members.into(), Some(RelayedProofs { plan, piece }.into()));
    let request = DirectRequest::from(BatchRequest::Vote(request));
    let bytes = borsh::to_vec(&request).unwrap();
    assert!((0..256).contains(&(DirectRequest::MAX_ENCODED_LENGTH - bytes.len())));
    assert_eq!(borsh::from_slice::<DirectRequest>(&bytes).unwrap(), request);
}

#[test]
fn a_single_batch_has_the_signatures_and_encodings_of_a_lone_attempt() {
    let mut fixture = Fixture::new(1, 3);
    let (bank, transaction) =
        (fixture.consortium.bank_keys[0].clone(), fixture.transactions[0].clone());
    let (validator, header) = (fixture.committee.get_key(0).unwrap(), transaction.get_header());
    let lone_request = VoteRequest::sign(&bank, transaction.clone(), NONCE, validator);
    let (attempt, claim) =
        (lone_request.compute_attempt(), lone_request.compute_attempt().compute_claim());
    fixture.attempt = attempt.into();
    let (committee, batch) = (&fixture.committee, fixture.get_batch());
    assert_eq!(fixture.attempt.compute_notice(validator), attempt.compute_notice(validator));

    let votes = fixture.sign_votes(&[(1, 1), (1, 0), (1, 1), (1, 1), (1, 0)]);
    let keys = &fixture.consortium.validator_keys;
    assert_eq!(votes[0].signature, committee.sign_claim(&keys[0], claim).unwrap().signature);
    let unverified_vote = committee.sign_claim(&keys[1], UnverifiedVote(claim)).unwrap();
    assert_eq!(votes[1].signature, unverified_vote.signature);
    let certificate = Arc::new(fixture.build_certificate(votes));
    let admission = BatchAdmission { certificate, headers: vec![header.clone()] };

    let members = vec![BatchMember::new(0, transaction.clone(), None)];
    let vote_request = BatchVoteRequest::sign(&bank, 1, attempt.into(), validator, members);
    let mut intent = SignedBatchIntent::sign(
        &bank,
        1,
        attempt.into(),
        MemberSet::FIRST,
        validator,
        Intent::Renew,
    );
    let pairs = [
        (BatchRequest::Vote(vote_request), DirectRequest::Vote(lone_request)),
        (
            BatchRequest::Intent(intent.clone()),
            DirectRequest::Intent(SignedIntent::sign(&bank, 1, attempt, validator, Intent::Renew)),
        ),
        (
            BatchRequest::Admission(BatchAdmissionRequest {
                round: 1,
                batch: batch.clone(),
                admissions: [admission.clone()].into(),
            }),
            DirectRequest::Admission(admission.to_single().unwrap()),
        ),
    ];
    for (request, lone_request) in pairs {
        assert_eq!(DirectRequest::from(request.clone()), lone_request);
        assert_eq!(BatchRequest::from(lone_request), request);
    }
    let answered: ValidatorSet = [0, 9].into_iter().collect();
    assert_eq!([0, 1, 9, 999].map(|index| answered.contains(index)), [true, false, true, false]);
    intent.answered = Some(answered);
    assert!(matches!(BatchRequest::Intent(intent).into(), DirectRequest::Batch(_)));

    let receipt = BatchReceipt::assemble(committee, batch, header, fixture.sign_acks(&[1; 7]));
    let expected =
        fixture.consortium.certify_claim(committee, Ack { transaction_id: claim.transaction_id });
    assert_eq!(receipt.unwrap().into_single().certificate, expected);
}
