//! Histories with a rolling holdout that is announced in round 1 and used in round 5.

use zkpot_ledger::{Announcement, Participant, Release, SecretKey, Withdrawal};

use super::*;

const ROLLING_DIGEST: BenchmarkDigest = BenchmarkDigest([4; 32]);

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::with_settings(|_| {});
    let (key, settings) = (&SecretKey::from_seed([9; 32]), &mut fixture.consortium.settings);
    settings.curators =
        vec![Participant { name: "curator".into(), public_key: key.get_public_key() }];
    settings.schedule.pop();
    let (chain_id, schema_digest, digest) =
        (settings.chain_id, settings.schema_digest, ROLLING_DIGEST);
    fixture.history = History::new(fixture.consortium.build_genesis(), 5);
    let announcement = Announcement { digest, schema_digest, sequence_number: 0 };
    for (round, body) in
        [(1, Body::Announcement(announcement)), (3, Body::Release(Release { digest }))]
    {
        let transaction = Transaction::sign(key, chain_id, round, body, Bytes::new());
        fixture.add_call(transaction.get_header().clone(), round * 60 - 30, AttemptAnswer::Saved);
    }
    fixture
}

#[test]
fn detects_rows_that_were_accepted_in_the_round_of_their_announcement() {
    let mut fixture = create_fixture().finalize_rounds();
    for (second, expected) in [(61, &[][..]), (59, &[Promise::HoldoutCutoff])] {
        let time = create_time(second, second);
        fixture.history.releases.push(ReleaseEvent { digest: ROLLING_DIGEST, time });
        fixture.assert_broken(expected);
    }
}

#[test]
fn detects_a_holdout_that_is_used_too_early() {
    let mut fixture = create_fixture();
    let mut records = fixture.build_records();
    records[3].header.benchmark = records[4].header.benchmark;
    fixture.serve_records(&records);
    fixture.assert_reported("the terms are");
}

#[test]
fn detects_a_holdout_that_is_used_although_it_was_withdrawn_by_the_round_of_its_release() {
    let released = create_fixture().build_records()[4].header.benchmark;
    for round in 1..=4 {
        let create_withdrawal_fixture = || {
            let mut fixture = create_fixture();
            let body = Body::Withdrawal(Withdrawal { digest: ROLLING_DIGEST, source_id: None });
            let (key, chain_id) =
                (SecretKey::from_seed([9; 32]), fixture.consortium.settings.chain_id);
            let transaction = Transaction::sign(&key, chain_id, round, body, Bytes::new());
            fixture.add_call(
                transaction.get_header().clone(),
                round * 60 - 20,
                AttemptAnswer::Saved,
            );
            fixture
        };
        create_withdrawal_fixture().finalize_rounds().assert_broken(&[]);
        let mut fixture = create_withdrawal_fixture();
        let mut records = fixture.build_records();
        assert_eq!(records[4].header.benchmark == released, round == 4);
        if round < 4 {
            records[4].header.benchmark = released;
            fixture.serve_records(&records);
            fixture.assert_reported("the terms are");
        }
    }
}
