//! Requests for votes, admission certificates, and their encodings.

use zkpot_ledger::claims::{UnverifiedVote, Vote};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    AdmissionCertificate, CertificateError, Committee, DirectRequest, Ed25519, Nonce,
    SignatureScheme, Signer, VoteRequest, VoteSignature,
};

use crate::support::TestLedger;

const CLAIM: Vote = Vote {
    transaction_id: zkpot_ledger::TransactionId([1; 32]),
    attempt_id: zkpot_ledger::AttemptId([2; 32]),
};

fn build_committee(rules_version: u32) -> (TestConsortium, Committee) {
    let mut consortium = TestConsortium::new(1, 31, 1);
    consortium.settings.rules_version = rules_version;
    let committee = Committee::new(1, consortium.build_genesis(), &Ed25519);
    (consortium, committee)
}

/// Returns a certificate of 21 votes, of which the first `verified_count` are verified.
fn sign_certificate(
    consortium: &TestConsortium,
    committee: &Committee,
    verified_count: usize,
) -> AdmissionCertificate {
    let sign = |index: usize| {
        let (key, is_unverified) = (&consortium.validator_keys[index], index >= verified_count);
        let signature = match is_unverified {
            true => committee.sign_claim(key, UnverifiedVote(CLAIM)).unwrap().signature,
            false => committee.sign_claim(key, CLAIM).unwrap().signature,
        };
        VoteSignature::new(index as u16, is_unverified, signature)
    };
    let configuration_hash = committee.get_configuration_hash();
    AdmissionCertificate {
        round: 1,
        configuration_hash,
        claim: CLAIM,
        signatures: (0..21).map(sign).collect(),
    }
}

fn sign_request() -> VoteRequest {
    let ledger = TestLedger::new(4, 1);
    let validator = ledger.consortium.validator_keys[0].get_public_key();
    VoteRequest::sign(
        &ledger.consortium.bank_keys[0],
        ledger.sign_submission(0, 50),
        Nonce([5; 16]),
        validator,
    )
}

#[test]
fn a_certificate_needs_f_plus_1_verified_votes_and_all_under_rules_version_2() {
    for (rules_version, expected) in [(3, 11), (2, 21)] {
        let (consortium, committee) = build_committee(rules_version);
        let [enough, too_few] =
            [expected, expected - 1].map(|count| sign_certificate(&consortium, &committee, count));
        assert_eq!(
            AdmissionCertificate::assemble(&committee, CLAIM, enough.signatures.clone()).as_ref(),
            Some(&enough)
        );
        assert_eq!(
            AdmissionCertificate::assemble(&committee, CLAIM, too_few.signatures.clone()),
            None
        );
        assert!(enough.verify(&committee, &Ed25519).is_ok());
        let error = CertificateError::TooFewVerifiedVotes { expected, actual: expected - 1 };
        assert_eq!(too_few.verify(&committee, &Ed25519), Err(error));
    }
}

#[test]
fn an_unverified_vote_passes_neither_as_a_verified_one_nor_beside_it() {
    let (consortium, committee) = build_committee(3);
    let mut relabelled = sign_certificate(&consortium, &committee, 10);
    relabelled.signatures[10].is_unverified = false;
    assert_eq!(relabelled.verify(&committee, &Ed25519), Err(CertificateError::InvalidSignature));
    let mut repeated = sign_certificate(&consortium, &committee, 11);
    repeated.signatures[11] = sign_certificate(&consortium, &committee, 0).signatures[10];
    assert_eq!(
        AdmissionCertificate::assemble(&committee, CLAIM, repeated.signatures.clone()),
        None
    );
    assert_eq!(repeated.verify(&committee, &Ed25519), Err(CertificateError::UnorderedSigners));
}

#[test]
fn a_certificate_of_verified_votes_has_the_encoding_of_any_other_certificate() {
    let (consortium, committee) = build_committee(2);
    let expected = borsh::to_vec(&consortium.certify_claim(&committee, CLAIM)).unwrap();
    assert_eq!(borsh::to_vec(&sign_certificate(&consortium, &committee, 21)).unwrap(), expected);
}

#[test]
fn a_request_is_bound_to_its_validator_nonce_and_transaction() {
    let is_valid = |request: &VoteRequest| Ed25519.are_all_valid(&[request.extract_signature()]);
    let request = sign_request();
    let mut edited = [(); 3].map(|()| request.clone());
    edited[0].validator = request.compute_attempt().sender;
    edited[1].nonce.0[0] ^= 1;
    edited[2].transaction.signed_header.header.round += 1;
    assert!(is_valid(&request) && !edited.iter().any(is_valid));
}

#[test]
fn a_vote_request_has_tag_3_and_the_reserved_tags_do_not_decode() {
    let mut request = sign_request();
    request.witnesses.push(VoteSignature::new(255, true, request.signature));
    let VoteRequest { validator, nonce, signature, witnesses, transaction } = &request;
    let mut bytes =
        borsh::to_vec(&(3u8, validator, nonce, signature, witnesses, transaction)).unwrap();
    let request = DirectRequest::Vote(request);
    assert_eq!(borsh::to_vec(&request).unwrap(), bytes);
    assert_eq!(borsh::from_slice::<DirectRequest>(&bytes).unwrap(), request);
    for tag in [0, 1] {
        bytes[0] = tag;
        assert!(borsh::from_slice::<DirectRequest>(&bytes).is_err());
    }
}

#[test]
fn the_settlement_interval_needs_rules_version_3_and_is_at_most_half_a_round() {
    let build = |rules_version, round_seconds: u64, seconds| {
        let mut settings = TestConsortium::new(1, 4, 1).settings;
        (settings.rules_version, settings.settlement_interval_seconds) = (rules_version, seconds);
        settings.timing.round_duration_ms = 1_000 * round_seconds;
        let configuration = zkpot_ledger::Configuration::try_from(settings).ok()?;
        let decoded: zkpot_ledger::Configuration =
            borsh::from_slice(&borsh::to_vec(&configuration).unwrap()).unwrap();
        assert_eq!(decoded, configuration);
        Some(configuration.get_settlement_interval_ms())
    };
    let actual = [
        build(3, 600, None),
        build(2, 5, None),
        build(3, 600, Some(300)),
        build(3, 600, Some(301)),
        build(2, 600, Some(9)),
    ];
    assert_eq!(actual, [Some(60_000), Some(2_500), Some(300_000), None, None]);
}

#[test]
fn the_submitter_timeout_needs_rules_version_4_and_is_at_most_the_settlement_interval() {
    let build = |rules_version, settlement_seconds, seconds| {
        let mut settings = TestConsortium::new(1, 4, 1).settings;
        (settings.rules_version, settings.timing.round_duration_ms) = (rules_version, 600_000);
        settings.settlement_interval_seconds = settlement_seconds;
        settings.submitter_timeout_seconds = seconds;
        let configuration = zkpot_ledger::Configuration::try_from(settings).ok()?;
        let decoded: zkpot_ledger::Configuration =
            borsh::from_slice(&borsh::to_vec(&configuration).unwrap()).unwrap();
        assert_eq!(decoded, configuration);
        Some(configuration.get_submitter_timeout_ms())
    };
    for (rules_version, settlement_seconds, seconds, expected) in [
        (4, None, None, Some(Some(10_000))),
        (4, Some(3), None, Some(Some(3_000))),
        (4, Some(3), Some(3), Some(Some(3_000))),
        (4, None, Some(5), Some(Some(5_000))),
        (4, Some(90), Some(90), Some(Some(90_000))),
        (3, None, None, Some(None)),
        (4, None, Some(4), None),
        (4, None, Some(61), None),
        (3, None, Some(10), None),
    ] {
        let actual = build(rules_version, settlement_seconds, seconds);
        assert_eq!(actual, expected, "{rules_version}, {settlement_seconds:?}, {seconds:?}");
    }
}
