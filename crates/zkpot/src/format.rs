//! The text form of values that several reports contain.

use comfy_table::{Table, presets};
use zkpot_ledger::{Evaluation, RewardRule, ScheduledBenchmark};

/// Returns `rows` in aligned columns below `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    table.trim_fmt()
}

pub fn format_benchmark(benchmark: &ScheduledBenchmark) -> String {
    let ScheduledBenchmark { first_round, digest, evaluation } = benchmark;
    let evaluation = match evaluation {
        Evaluation::Public => "public".to_owned(),
        Evaluation::Holdout { cutoff_round, curator } => {
            format!("holdout with cut-off round {cutoff_round} and curator {curator}")
        }
    };
    format!("{digest} from round {first_round}, {evaluation}")
}

pub fn format_reward_rule(RewardRule { metric, reward_pool, rank_weights }: &RewardRule) -> String {
    let weights = rank_weights.as_ref().map_or("default".to_owned(), |w| format!("{w:?}"));
    format!("{reward_pool} per round, ranked by {metric}, with {weights} rank weights")
}
