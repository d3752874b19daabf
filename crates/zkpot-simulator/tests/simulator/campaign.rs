//! The fixed subset of the random seeds.

use std::sync::LazyLock;

use zkpot_simulator::{CampaignReport, run_campaign, run_seed};

static SMALL_COMMITTEES: LazyLock<CampaignReport> =
    LazyLock::new(|| run_campaign(0..2_000, 4..=7, 1));

fn assert_no_failure(report: &CampaignReport) {
    let failures: Vec<_> = report.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn small_committees_keep_every_promise() {
    assert_no_failure(&SMALL_COMMITTEES);
}

#[test]
fn the_seeds_reach_every_coverage_counter() {
    assert_eq!(SMALL_COMMITTEES.coverage.list_unreached(), []);
}

#[test]
fn thirty_one_validators_keep_every_promise() {
    assert_no_failure(&run_campaign(0..4, 31..=31, 1));
}

/// In the first, a request repeats an id. In the second, the peers already have the round's record.
#[test]
fn rule_s6_omits_no_acked_transaction_within_the_fault_model() {
    for seed in [41_010_348, 41_086_500] {
        assert_no_failure(&run_campaign(seed..seed + 1, 4..=4, 1));
    }
}

/// Over-limit members join a spike, and one API needs 1 s for each of 270 requests.
#[test]
fn over_limit_members_in_a_spike_break_no_promise() {
    assert_no_failure(&run_campaign(62_086..62_087, 6..=6, 1));
}

/// Its pieces are for the genesis validators, and its `retry_timeout` is zero.
#[test]
fn a_bank_without_retries_uploads_after_a_plan_for_an_outdated_committee() {
    assert_no_failure(&run_campaign(37_376..37_377, 4..=4, 1));
}

/// A validator answers `late` to the relay and to the upload that has replaced it, and then needs witnesses.
#[test]
fn a_late_answer_to_a_fallback_is_no_refusal_of_the_witnesses() {
    for seed in [55_041_985, 57_008_005] {
        assert_no_failure(&run_campaign(seed..seed + 1, 5..=5, 1));
    }
}

/// The request of a cancelled member still waits for its pieces when the round is sealed.
#[test]
fn a_withdrawn_relay_is_owed_no_vote() {
    for seed in [58_088_817, 58_091_701] {
        assert_no_failure(&run_campaign(seed..seed + 1, 5..=5, 1));
    }
}

/// The transaction is on time at two of seven validators, and has reached a third before its round opened.
#[test]
fn an_early_request_makes_no_witness() {
    assert_no_failure(&run_campaign(58_139_947..58_139_948, 7..=7, 1));
}

/// The bank starts in the last 400 ms, and its uploads arrive 1 s after the deadline.
#[test]
fn a_start_within_the_margin_gets_the_verdicts_of_its_slow_uploads() {
    assert_no_failure(&run_campaign(20_140..20_141, 4..=4, 1));
}

/// One API of an exact quorum needs over 260 s for its queue, and each round meanwhile ends at T + S.
#[test]
fn a_round_opens_after_a_long_queue() {
    assert_no_failure(&run_campaign(58_183_014..58_183_015, 6..=6, 1));
}

/// A validator that has the round's record answers a batch's certificate with `outcome_unknown`.
#[test]
fn a_final_round_does_not_delay_the_receipt_of_a_batch() {
    assert_no_failure(&run_campaign(58_153_404..58_153_405, 4..=4, 1));
}

/// Two of the four validators that the bank knows are retired, and it does not retry.
#[test]
fn refusals_of_retired_validators_do_not_end_a_submission_without_retries() {
    assert_no_failure(&run_campaign(41_034_272..41_034_273, 4..=4, 1));
}

#[test]
fn a_seed_determines_the_whole_trace() {
    let record_trace = |seed| run_seed(seed, 7, true).0.get_trace().to_owned();
    for seed in 0..8 {
        let trace = record_trace(seed);
        assert!(trace == record_trace(seed), "two runs of seed {seed} differ");
        assert!(trace != record_trace(seed + 1), "seeds {seed} and {} are the same", seed + 1);
    }
}

#[test]
fn tracing_does_not_change_a_run() {
    let [traced, untraced] = [true, false].map(|is_traced| run_seed(3, 7, is_traced).0);
    assert_eq!(traced.get_coverage(), untraced.get_coverage());
}
