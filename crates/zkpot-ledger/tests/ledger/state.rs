//! What a header commits to besides its entries: the state, and the banks with a submission.

use zkpot_ledger::{Edit, LedgerState, RankedBanks, ScheduledSchema};

use crate::rolling::{NEW_SCHEMA, create_ledger};
use crate::support::TestLedger;

#[test]
fn a_state_with_any_bit_altered_fails_the_check_against_its_header() {
    let mut ledger = create_ledger();
    let schema = ScheduledSchema { first_round: 20, schema_digest: NEW_SCHEMA };
    ledger.settle_round(&[ledger.sign_edits(vec![Edit::ScheduleSchema(schema)])]);
    ledger.settle_round(&[ledger.sign_announcement(0, 10), ledger.sign_registration(1, None)]);
    // After this round, every field of the state has a value, and the round is a cut-off round.
    let record = ledger.settle_round(&[
        ledger.sign_announcement(0, 11),
        ledger.sign_registration(2, None),
        ledger.sign_registration(3, Some(NEW_SCHEMA)),
        ledger.sign_submission(1, 50),
        ledger.sign_edits(vec![Edit::SetMaxBenchmarkAgeSeconds(600)]),
    ]);
    let (header, bytes) = (record.record.header, borsh::to_vec(&ledger.state).unwrap());
    assert_eq!(ledger.state.verify_commitment(&header), Ok(()));
    let mut decoded_count = 0;
    for (index, bit) in (0..bytes.len()).flat_map(|index| [(index, 1), (index, 0x80)]) {
        let mut altered = bytes.clone();
        altered[index] ^= bit;
        if let Ok(state) = borsh::from_slice::<LedgerState>(&altered) {
            assert!(state.verify_commitment(&header).is_err(), "byte {index}, bit {bit}");
            decoded_count += 1;
        }
    }
    assert!(decoded_count > bytes.len() / 2, "{decoded_count} of {}", bytes.len());
}

#[test]
fn headers_commit_to_the_state_from_the_first_round_of_rules_version_3() {
    let mut ledger = TestLedger::with_settings(4, 1, |settings| settings.rules_version = 2);
    let mut transactions = vec![ledger.sign_edits(vec![Edit::SetRulesVersion(3)])];
    for round in 1..=3 {
        let header = ledger.settle_round(&std::mem::take(&mut transactions)).record.header;
        assert_eq!(ledger.state.verify_commitment(&header).is_ok(), round == 3);
        assert_eq!(serde_json::to_string(&header).unwrap().contains("state_hash"), round == 3);
        assert_eq!(borsh::from_slice(&borsh::to_vec(&header).unwrap()).ok(), Some(header));
    }
}

#[test]
fn a_header_commits_to_the_banks_with_a_submission() {
    let mut ledger = TestLedger::new(4, 17);
    let mut transactions = Vec::from([0, 9, 16].map(|bank| ledger.sign_submission(bank, 0)));
    transactions.push(ledger.sign_submission(9, 50));
    let header = ledger.settle_round(&transactions).record.header;
    let banks = RankedBanks(vec![1, 2, 1]);
    assert_eq!(header.commitments.unwrap().ranked_banks_hash, banks.compute_hash());
    assert_eq!(Vec::from_iter((0..99).filter(|id| banks.contains_bank(*id))), [0, 9, 16]);
}
