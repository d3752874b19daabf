//! Quorum counting and signature binding.

use zkpot_ledger::claims::{Ack, Finalize, Notarize};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Certificate, CertificateError, Committee, Digest, Ed25519, PublicKey, QuorumCollector,
    RecordHash, Signature, SignatureScheme, Signed, SignedDigest, TransactionId, get_fault_limit,
    get_quorum_size,
};

use crate::support::TestLedger;

const ACK: Ack = Ack { transaction_id: TransactionId([1; 32]) };
const OTHER_ACK: Ack = Ack { transaction_id: TransactionId([2; 32]) };

fn verify_edited(edit: impl FnOnce(&mut Certificate<Ack>)) -> Result<(), CertificateError> {
    let ledger = TestLedger::new(31, 0);
    let mut certificate = ledger.consortium.certify_claim(&ledger.get_committee(), ACK);
    edit(&mut certificate);
    ledger.get_committee().verify_certificate(certificate).map(drop)
}

#[test]
fn two_quorums_share_a_correct_validator() {
    assert_eq!((get_fault_limit(31), get_quorum_size(31)), (10, 21));
    assert_eq!(TestLedger::new(31, 0).get_committee().get_fault_limit(), 10);
    for count in 1..=256 {
        assert!(2 * get_quorum_size(count) > count + get_fault_limit(count), "{count}");
    }
}

#[test]
fn accepts_21_of_31_signatures() {
    assert_eq!(verify_edited(|certificate| assert_eq!(certificate.signatures.len(), 21)), Ok(()));
}

#[test]
fn rejects_20_signatures() {
    let expected = CertificateError::TooFewSignatures { expected: 21, actual: 20 };
    assert_eq!(verify_edited(|certificate| certificate.signatures.truncate(20)), Err(expected));
}

#[test]
fn rejects_21_signatures_of_20_signers() {
    for index in [1, 20] {
        let result = verify_edited(|c| c.signatures[index] = c.signatures[0]);
        assert_eq!(result, Err(CertificateError::UnorderedSigners));
    }
}

#[test]
fn rejects_signer_index_31() {
    let expected = CertificateError::UnknownSigner { signer: 31, validator_count: 31 };
    assert_eq!(verify_edited(|certificate| certificate.signatures[20].signer = 31), Err(expected));
}

#[test]
fn rejects_one_invalid_signature_at_any_index() {
    for index in 0..21 {
        let result =
            verify_edited(|certificate| certificate.signatures[index].signature.0[40] ^= 1);
        assert_eq!(result, Err(CertificateError::InvalidSignature));
    }
}

#[test]
fn rejects_another_claim_round_or_configuration() {
    assert_eq!(verify_edited(|c| c.claim = OTHER_ACK), Err(CertificateError::InvalidSignature));
    let expected = CertificateError::WrongRound { expected: 1, actual: 2 };
    assert_eq!(verify_edited(|certificate| certificate.round = 2), Err(expected));
    let result = verify_edited(|certificate| certificate.configuration_hash.0[0] ^= 1);
    assert!(matches!(result, Err(CertificateError::WrongConfiguration { .. })));
}

#[test]
fn a_signature_covers_type_round_and_configuration() {
    let ledger = TestLedger::new(4, 0);
    let (committee, record_hash) = (ledger.get_committee(), RecordHash([3; 32]));
    let key = &ledger.consortium.validator_keys[2];
    let signed = committee.sign_claim(key, Notarize { view: 0, record_hash }).unwrap().into_inner();
    assert!(committee.verify_signed(signed.clone()).is_ok());

    let invalid = Some(CertificateError::InvalidSignature);
    let claim = Finalize { view: 0, record_hash };
    let retyped = Signed { round: 1, claim, signer: 2, signature: signed.signature };
    assert_eq!(committee.verify_signed(retyped).err(), invalid);
    let next_round = Committee::new(2, committee.get_configuration().clone(), &Ed25519);
    assert_eq!(next_round.verify_signed(Signed { round: 2, ..signed.clone() }).err(), invalid);
    assert!(next_round.verify_signed(signed.clone()).is_err());
    assert_eq!(TestLedger::new(4, 1).get_committee().verify_signed(signed).err(), invalid);
}

#[test]
fn a_non_member_cannot_sign() {
    let committee = TestLedger::new(4, 0).get_committee();
    assert_eq!(committee.sign_claim(&derive_key(1, "outsider", 0), ACK), None);
}

#[test]
fn a_collector_counts_each_signer_once_and_completes_once() {
    let ledger = TestLedger::new(7, 0);
    let (committee, mut collector) = (ledger.get_committee(), QuorumCollector::default());
    let mut add_claim = |index: usize, claim| {
        let signed = committee.sign_claim(&ledger.consortium.validator_keys[index], claim);
        collector.add_claim(&committee, signed.unwrap())
    };
    for (index, claim) in
        [(6, OTHER_ACK), (6, ACK), (3, ACK), (3, ACK), (2, ACK), (1, ACK), (0, ACK)]
    {
        assert_eq!(add_claim(index, claim), None);
    }
    let certificate = add_claim(4, ACK).unwrap();
    assert_eq!((add_claim(4, ACK), add_claim(5, ACK)), (None, None));

    assert_eq!(collector.iter().count(), 7);
    assert_eq!(collector.get_claim(6).unwrap().claim, OTHER_ACK);
    assert!(certificate.signatures.iter().map(|entry| entry.signer).eq(0..5));
    assert!(committee.verify_certificate(certificate.into_inner()).is_ok());
}

/// With a small-order key and `R`, and `s = 0`, ZIP 215 accepts; with `s` not reduced, it rejects.
#[test]
fn single_and_batch_verification_agree_on_small_order_points() {
    let points = curve25519_dalek::constants::EIGHT_TORSION.map(|point| point.compress().0);
    for (key, nonce) in points.iter().flat_map(|key| points.map(|nonce| (PublicKey(*key), nonce))) {
        assert!(!key.is_well_formed());
        for (response, expected) in [([0; 32], true), ([0xff; 32], false)] {
            let signature = Signature([nonce, response].concat().try_into().unwrap());
            assert_eq!(Ed25519.is_valid(&Digest([7; 32]), &key, &signature), expected);
            let entry = SignedDigest { digest: Digest([7; 32]), key, signature };
            assert_eq!(Ed25519.are_all_valid(&[entry; 3]), expected);
        }
    }
}
