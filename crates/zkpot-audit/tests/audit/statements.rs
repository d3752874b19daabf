//! One bank's statement, which must equal the one from whole records.

use bytes::Bytes;
use zkpot_audit::treasury::{ReportKind, ReportWriter, TreasuryError, write_report};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{BankEvidence, BankId, BankResult, Edit, RankedBanks, Round, Signer};

use crate::mock::Behaviour::{Failing, Forging, Honest, Stale, Substituting};
use crate::mock::{MockCluster, sign_change};

/// More than one page.
const ROUND_COUNT: Round = 300;

/// Bank 0 has no submission in every third round, two in every fifth, and no reward in most. Nine
/// banks join after round 100, which lengthens the bitmap.
async fn start_cluster(rules_version: u32) -> MockCluster {
    let cluster = MockCluster::start_with(ROUND_COUNT + 1, |consortium| {
        consortium.settings.rules_version = rules_version;
        consortium.settings.reward_rule.rank_weights = Some(vec![1]);
    })
    .await;
    let consortium = cluster.get_consortium();
    for round in 1..=ROUND_COUNT {
        let sign = |bank, score| consortium.sign_submission(bank, round, score, Bytes::new());
        let mut transactions = vec![sign(1, 95)];
        transactions.extend((round % 3 > 0).then(|| sign(0, 90 + round as u32 % 7)));
        transactions.extend((round % 15 == 5).then(|| sign(0, 80)));
        if round == 100 {
            let add_bank = |index| Edit::AddBank {
                name: format!("new-{index}"),
                public_key: derive_key(9, "bank", index).get_public_key(),
                delegate: None,
            };
            let (operators, edits) = (&consortium.validator_keys, (0..9).map(add_bank).collect());
            transactions.push(sign_change(&cluster.genesis, &operators[0], operators, 100, edits));
        }
        cluster.lock_ledger().append_round(&transactions);
    }
    cluster
}

/// Compares the report on `bank_id` with the one that the whole records give.
async fn check_report(
    cluster: &MockCluster,
    kind: ReportKind,
    bank_id: BankId,
) -> Result<(), TreasuryError> {
    let (reader, mut actual, mut expected) = (cluster.create_reader(), Vec::new(), Vec::new());
    let totals = write_report(&reader, kind, 2..=ROUND_COUNT, Some(bank_id), &mut actual, drop);
    let totals = totals.await?;
    let name = reader.get_configuration(ROUND_COUNT).banks[bank_id as usize].name.clone();
    let mut writer = ReportWriter::new(kind, Some(name), &mut expected)?;
    for final_record in &cluster.lock_ledger().records[1..] {
        let record = &final_record.record;
        writer.add_record(&reader.get_configuration(record.header.round), record)?;
    }
    assert_eq!(totals, writer.finish_report()?);
    assert_eq!(String::from_utf8(actual), String::from_utf8(expected));
    Ok(())
}

#[tokio::test]
async fn reads_a_record_only_for_an_absence_under_old_rules() {
    for (rules_version, expected_count) in [(3, 0), (2, 100)] {
        let cluster = start_cluster(rules_version).await;
        for kind in [ReportKind::Statement, ReportKind::Payouts] {
            check_report(&cluster, kind, 0).await.unwrap();
        }
        assert_eq!(cluster.lock_ledger().read_records.len(), expected_count);
        check_report(&cluster, ReportKind::Payouts, 11).await.unwrap();
    }
}

#[tokio::test]
async fn is_complete_despite_forged_stale_and_substituted_pages() {
    let cluster = start_cluster(3).await;
    for behaviours in [[Forging, Substituting], [Stale(200), Forging]] {
        cluster.set_behaviours(&behaviours);
        for _ in 0..8 {
            check_report(&cluster, ReportKind::Statement, 0).await.unwrap();
        }
    }
}

#[tokio::test]
async fn no_validator_can_omit_or_replace_a_row() {
    let cluster = start_cluster(3).await;
    // In round 35, bank 0 has a ranked submission without a reward, and a worse one.
    let [record, other_record] = [34, 4].map(|index| cluster.lock_ledger().records[index].clone());
    let entries = &record.record.entries;
    let worse = entries.iter().find(|entry| !entry.is_ranked_for(0) && !entry.is_ranked_for(1));
    let worse = record.prove_inclusion(worse.unwrap().header.compute_id()).unwrap();
    let header = &record.record.header;
    let mut other_header = header.clone();
    let other_bitmap = RankedBanks(vec![0b10]);
    other_header.commitments.as_mut().unwrap().ranked_banks_hash = other_bitmap.compute_hash();
    let (entry, entry_index, path) = (Box::new(worse.entry), worse.entry_index, worse.path);
    let forgeries = [
        (header, BankEvidence::Unproven),
        (header, BankEvidence::Absent(RankedBanks::from_entries(entries, 3))),
        (header, BankEvidence::Absent(other_bitmap.clone())),
        (&other_header, BankEvidence::Absent(other_bitmap)),
        (header, BankEvidence::Ranked { entry, entry_index, path }),
        (header, record.prove_bank_result(1, 3).evidence),
        (header, other_record.prove_bank_result(0, 3).evidence),
    ];
    cluster.set_behaviours(&[Honest, Failing, Failing, Failing, Failing]);
    for (header, evidence) in forgeries {
        let forgery = BankResult { header: header.clone(), evidence };
        cluster.lock_ledger().replaced_result = Some(forgery.clone());
        let result = check_report(&cluster, ReportKind::Statement, 0).await;
        assert!(matches!(result, Err(TreasuryError::Read(_))), "{forgery:?}");
    }
}
