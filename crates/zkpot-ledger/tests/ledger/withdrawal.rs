//! Withdrawals of rolling holdouts.

use zkpot_ledger::{
    BenchmarkDigest, Body, Edit, HeaderError, LedgerState, MAX_WITHDRAWN_DIGEST_COUNT, Outcome,
    RecordHeader, Signer, Transaction, UpcomingBenchmarks, Withdrawal,
};

use crate::rolling::{PUBLIC, create_ledger, get_curator_key};
use crate::support::{TestLedger, get_outcome};

fn describe_withdrawal(digest_byte: u8) -> Withdrawal {
    Withdrawal { digest: [digest_byte; 32].into(), source_id: Some([!digest_byte; 32].into()) }
}

impl TestLedger {
    pub fn sign_withdrawal(&self, curator_index: usize, digest_byte: u8) -> Transaction {
        let body = Body::Withdrawal(describe_withdrawal(digest_byte));
        self.sign_body(&get_curator_key(curator_index), body)
    }

    /// Settles a round, and returns whether each of `transactions` took effect.
    fn settle_curated<const N: usize>(&mut self, transactions: [Transaction; N]) -> [bool; N] {
        let record = self.settle_round(&transactions).record;
        transactions.map(|transaction| {
            get_outcome(&record, &transaction) == Outcome::Curated { is_effective: true }
        })
    }
}

/// Returns a ledger whose open round admits the release of curator 0's holdout 10.
fn create_ledger_with_announcement() -> TestLedger {
    let mut ledger = create_ledger();
    ledger.settle_round(&[ledger.sign_announcement(0, 10)]);
    ledger.settle_round(&[]);
    ledger
}

#[test]
fn a_withdrawal_prevents_a_release_of_the_same_round_and_of_every_later_one() {
    let mut ledger = create_ledger_with_announcement();
    let transactions = [ledger.sign_withdrawal(0, 10), ledger.sign_release(0, 10)];
    assert_eq!(ledger.settle_curated(transactions), [true, false]);
    // Admission to this round was fixed before the withdrawal.
    let transactions = [ledger.sign_release(0, 10), ledger.sign_announcement(0, 10)];
    assert_eq!(ledger.settle_curated(transactions), [false, false]);
    for _ in 0..3 {
        let result = ledger.check_admission(&ledger.sign_release(0, 10));
        assert_eq!(result, Err(HeaderError::NotAnnounced([10; 32].into())));
        assert_eq!(ledger.list_benchmarks(), [PUBLIC]);
    }
}

#[test]
fn no_key_can_announce_a_holdout_that_was_withdrawn_before_its_announcement() {
    let mut ledger = create_ledger();
    let transactions = [ledger.sign_withdrawal(0, 10), ledger.sign_announcement(0, 10)];
    assert_eq!(ledger.settle_curated(transactions), [true, false]);
    let transactions = [
        ledger.sign_announcement(1, 10),
        ledger.sign_withdrawal(0, 10),
        ledger.sign_announcement(1, 11),
    ];
    assert_eq!(ledger.settle_curated(transactions), [false, false, true]);
}

#[test]
fn a_withdrawal_does_not_affect_a_released_holdout() {
    let mut ledger = create_ledger_with_announcement();
    ledger.settle_round(&[ledger.sign_release(0, 10)]);
    assert_eq!(ledger.settle_curated([ledger.sign_withdrawal(0, 10)]), [false]);
    assert_eq!(ledger.list_benchmarks(), [10]);
}

#[test]
fn another_curator_can_withdraw_a_queued_holdout_only_once_its_announcer_is_removed() {
    let mut ledger = create_ledger_with_announcement();
    let result = ledger.check_admission(&ledger.sign_withdrawal(2, 10));
    assert_eq!(result, Err(HeaderError::UnknownCurator(get_curator_key(2).get_public_key())));
    let mut forged = ledger.sign_withdrawal(0, 10);
    forged.signed_header.signature.0[0] ^= 1;
    assert_eq!(ledger.check_admission(&forged), Err(HeaderError::InvalidSignature));
    let removal = Edit::RemoveCurator { name: "curator-0".into() };
    ledger.settle_round(&[ledger.sign_edits(vec![removal])]);
    for expected in [false, true] {
        assert_eq!(ledger.settle_curated([ledger.sign_withdrawal(1, 10)]), [expected]);
    }
}

#[test]
fn rules_version_3_admits_a_withdrawal_only_once_version_4_is_active() {
    let mut ledger = TestLedger::with_settings(4, 2, |settings| {
        settings.curators = create_ledger().consortium.settings.curators;
        settings.rules_version = 3;
    });
    for edits in [vec![Edit::SetRulesVersion(4)], vec![Edit::SetMaxBenchmarkAgeSeconds(600)]] {
        let result = ledger.check_admission(&ledger.sign_withdrawal(0, 10));
        assert_eq!(result, Err(HeaderError::WithdrawalNotAdmitted(3)));
        ledger.settle_round(&[ledger.sign_edits(edits)]);
    }
    assert_eq!(ledger.settle_curated([ledger.sign_withdrawal(0, 10)]), [true]);
}

#[test]
fn the_header_lists_the_effective_withdrawals_and_commits_to_the_withdrawn_digests() {
    let mut ledger = create_ledger_with_announcement();
    let transactions = [ledger.sign_withdrawal(1, 10), ledger.sign_withdrawal(1, 11)];
    let mut record = ledger.settle_round(&transactions).record;
    assert_eq!(record.header.get_withdrawals(), [describe_withdrawal(11)]);
    let encoding = borsh::to_vec(&record.header).unwrap();
    assert_eq!(borsh::from_slice::<RecordHeader>(&encoding).unwrap(), record.header);

    let mut encoding = borsh::to_vec(&ledger.state).unwrap();
    let index = encoding.windows(32).position(|bytes| bytes == [11; 32]).unwrap();
    encoding[index] ^= 1;
    let forged_state: LedgerState = borsh::from_slice(&encoding).unwrap();
    assert!(forged_state.verify_commitment(&record.header).is_err());

    record.header.upcoming.as_mut().unwrap().withdrawals.clear();
    assert!(ledger.state.get_configuration().check_record(&record).is_err());
}

#[test]
fn an_empty_list_of_withdrawals_has_only_the_encoding_of_rules_version_3() {
    let upcoming = create_ledger().settle_round(&[]).record.header.upcoming.unwrap();
    let encoding = borsh::to_vec(&upcoming).unwrap();
    let fields = (upcoming.next_round, upcoming.round_after_next, upcoming.holdouts);
    assert_eq!(encoding, borsh::to_vec(&fields).unwrap());
    let marked_encoding = [&[2, 0, 0, 0, 0], &encoding[..]].concat();
    assert!(borsh::from_slice::<UpcomingBenchmarks>(&marked_encoding).is_err());
}

#[test]
fn the_state_keeps_only_the_latest_withdrawn_digests() {
    let mut ledger = create_ledger();
    for digest_byte in [10, 11] {
        ledger.settle_round(&[ledger.sign_withdrawal(0, digest_byte)]);
    }
    let transactions = (1..MAX_WITHDRAWN_DIGEST_COUNT).map(|index| {
        let mut digest = BenchmarkDigest([0; 32]);
        digest.0[..8].copy_from_slice(&index.to_le_bytes());
        let body = Body::Withdrawal(Withdrawal { digest, source_id: None });
        ledger.sign_body(&get_curator_key(0), body)
    });
    ledger.settle_round(&Vec::from_iter(transactions));
    let announcements = [10, 11].map(|digest_byte| ledger.sign_announcement(0, digest_byte));
    assert_eq!(ledger.settle_curated(announcements), [true, false]);
}
