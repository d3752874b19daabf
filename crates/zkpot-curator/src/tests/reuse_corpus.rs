//! Generated pairs of a benchmark and a holdout, whose reused rows are known by construction.

use std::collections::{BTreeMap, HashSet};
use std::time::Instant;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::*;
use crate::known_rows::KnownRows;

type Row = Vec<i32>;
/// The negative rows and the positive rows.
type Table = [Vec<Row>; 2];

#[derive(Clone, Copy, Debug)]
enum Population {
    /// Independent columns of `value_count` equally frequent values.
    Uniform { column_count: usize, value_count: i32 },
    /// Rounded normal columns with a common factor. Frauds have another mean and variance.
    Normal { column_count: usize, scale: f64 },
    /// Three one-hot variables with skewed frequencies, and an amount.
    OneHot { amount_count: i32 },
    /// Only one-hot variables, followed by `flag_count` binary columns.
    Indicators { category_counts: &'static [i32], is_skewed: bool, flag_count: usize },
    /// A branch, the region that it determines, and three columns of four values.
    Branches,
    /// Four columns of an account and a weekday. Each account has three transactions in one file.
    Accounts,
    /// Unique rows, except that `fraction` of the negative rows are drawn from 300 payments.
    Recurring { fraction: f64 },
    /// Four values in each column. A fraud is one of some skewed profiles, with a few changed cells.
    Profiles { column_count: usize, profile_count: i32, noise: f64 },
    /// Columns of the card data, multiplied by `scale` and rounded.
    Cards { column_count: usize, scale: f64 },
}

#[derive(Clone, Copy, Debug)]
enum Oversampling {
    None,
    Even,
    /// Adds this many random copies for each fraud.
    Random(f64),
    /// Each fraud has its own number of copies, with a long tail.
    Skewed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Origin {
    Fresh,
    /// Fresh rows that are oversampled like the benchmark.
    FreshOversampled,
    /// This fraction of the holdout is from the benchmark.
    Reused(f64),
    /// One file was oversampled and then split.
    Split,
}

#[derive(Clone, Copy, Debug)]
enum SchemaChange {
    None,
    DroppedColumn,
    Requantized,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    population: Population,
    oversampling: Oversampling,
    origin: Origin,
    schema_change: SchemaChange,
    /// Of the benchmark, for each label.
    row_counts: [usize; 2],
    holdout_fraction: f64,
}

impl Population {
    fn generate_rows(self, label: bool, count: usize, cards: &Table, rng: &mut StdRng) -> Vec<Row> {
        if let Self::Cards { column_count, scale } = self {
            let convert = |value: &i32| (f64::from(*value) / 1000.0 * scale).round() as i32;
            let rows = cards[usize::from(label)].sample(rng, count);
            return rows.map(|row| row[..column_count].iter().map(convert).collect()).collect();
        }
        let mut rows = Vec::from_iter((0..count).map(|_| self.generate_row(label, rng)));
        if let Self::Accounts = self {
            for account_rows in rows.chunks_mut(3) {
                let account = account_rows[0][..4].to_vec();
                account_rows.iter_mut().for_each(|row| row[..4].copy_from_slice(&account));
            }
        }
        rows
    }

    fn generate_row(self, label: bool, rng: &mut StdRng) -> Row {
        let draw_normal =
            |rng: &mut StdRng| (0..12).map(|_| rng.random::<f64>() - 0.5).sum::<f64>();
        let draw_skewed = |rng: &mut StdRng, count| f64::from(count + 1).powf(rng.random()) as i32;
        match self {
            Self::Uniform { column_count, value_count } => {
                (0..column_count).map(|_| rng.random_range(0..value_count)).collect()
            }
            Self::Normal { column_count, scale } => {
                let (mean, scale) = if label { (1.0, 1.5 * scale) } else { (0.0, scale) };
                let factor = mean + 0.7 * draw_normal(rng);
                let values = (0..column_count).map(|_| (factor + 0.7 * draw_normal(rng)) * scale);
                values.map(|value| value.round() as i32).collect()
            }
            Self::OneHot { amount_count } => {
                let mut row = vec![draw_skewed(rng, amount_count)];
                for category_count in [4, 7, 12] {
                    let category = draw_skewed(rng, category_count);
                    row.extend((1..=category_count).map(|index| i32::from(index == category)));
                }
                row
            }
            Self::Indicators { category_counts, is_skewed, flag_count } => {
                let mut row = Vec::new();
                for &count in category_counts {
                    let category = if is_skewed {
                        draw_skewed(rng, count)
                    } else {
                        rng.random_range(1..=count)
                    };
                    row.extend((1..=count).map(|index| i32::from(index == category)));
                }
                row.extend((0..flag_count).map(|_| rng.random_range(0..2)));
                row
            }
            Self::Branches => {
                let mut row = Vec::from([40, 4, 4, 4].map(|count| rng.random_range(0..count)));
                row.push(row[0] / 2);
                row
            }
            Self::Accounts => {
                [90, 9000, 3000, 500, 7].map(|count| rng.random_range(0..count)).into()
            }
            Self::Recurring { fraction } => {
                let population = Self::Uniform { column_count: 6, value_count: 4000 };
                if !label && rng.random_bool(fraction) {
                    let mut payment_rng = StdRng::seed_from_u64(rng.random_range(0..300));
                    return population.generate_row(label, &mut payment_rng);
                }
                population.generate_row(label, rng)
            }
            Self::Profiles { column_count, profile_count, noise } => {
                let population = Self::Uniform { column_count, value_count: 4 };
                let mut profile_rng = StdRng::seed_from_u64(draw_skewed(rng, profile_count) as u64);
                let profile = population.generate_row(label, &mut profile_rng);
                let cells = population.generate_row(label, rng).into_iter().zip(profile);
                let select =
                    |(free, fixed)| if !label || rng.random_bool(noise) { free } else { fixed };
                cells.map(select).collect()
            }
            Self::Cards { .. } => unreachable!("card rows are sampled from a table"),
        }
    }
}

impl Oversampling {
    fn copy_rows(self, rows: &[Row], rng: &mut StdRng) -> Vec<Row> {
        let copies = match self {
            Self::None => Vec::new(),
            Self::Even => [rows, rows].concat(),
            Self::Random(factor) => (0..(factor * rows.len() as f64) as usize)
                .map(|_| rows.choose(rng).unwrap().clone())
                .collect(),
            Self::Skewed => rows
                .iter()
                .flat_map(|row| vec![row.clone(); 30_f64.powf(rng.random()) as usize - 1])
                .collect(),
        };
        let mut rows = [rows, &copies].concat();
        rows.shuffle(rng);
        rows
    }
}

fn build_benchmark(table: &Table, column_count: usize, step: f64) -> Benchmark {
    let columns =
        (0..column_count).map(|index| FeatureColumn::new_linear(format!("x{index}"), -999.0, step));
    let schema = FeatureSchema::new(columns.collect(), "fraud".into()).unwrap();
    let encode = |value: &i32| {
        zkpot_model::to_feature(schema.get_columns()[0].encode_value(f64::from(*value)))
    };
    let features =
        table.iter().flatten().flat_map(|row| &row[..column_count]).map(encode).collect();
    let labels = [vec![false; table[0].len()], vec![true; table[1].len()]].concat();
    Benchmark::new(schema.clone(), Benchmark::PUBLIC_SALT, features, labels).unwrap()
}

impl Case {
    /// Returns the benchmark, the holdout, and the recall that a lookup table of the benchmark gains
    /// on that holdout over a fresh one.
    fn generate_files(self, cards: &Table, rng: &mut StdRng) -> (Benchmark, Benchmark, f64) {
        let (mut known, mut fresh, mut holdout) = <(Table, Table, Table)>::default();
        for (index, row_count) in self.row_counts.into_iter().enumerate() {
            let holdout_count = (row_count as f64 * self.holdout_fraction) as usize;
            let mut rows =
                self.population.generate_rows(index == 1, row_count + holdout_count, cards, rng);
            if !matches!(self.population, Population::Accounts) {
                rows.shuffle(rng);
            }
            let oversampling = if index == 1 { self.oversampling } else { Oversampling::None };
            let (old_rows, new_rows) = rows.split_at(row_count);
            (known[index], fresh[index]) = (oversampling.copy_rows(old_rows, rng), new_rows.into());
            holdout[index] = match self.origin {
                Origin::Fresh => new_rows.into(),
                Origin::FreshOversampled => oversampling.copy_rows(new_rows, rng),
                Origin::Reused(fraction) => {
                    let reused_count = (holdout_count as f64 * fraction) as usize;
                    [&old_rows[..reused_count], &new_rows[reused_count..]].concat()
                }
                Origin::Split => {
                    let known_count = known[index].len() as f64 / (1.0 + self.holdout_fraction);
                    known[index].split_off(known_count as usize)
                }
            };
        }
        let known_column_count = known[0][0].len();
        let (column_count, step) = match self.schema_change {
            SchemaChange::None => (known_column_count, 1.0),
            SchemaChange::DroppedColumn => (known_column_count - 1, 1.0),
            SchemaChange::Requantized => (known_column_count, 0.37),
        };
        let frauds = HashSet::<_>::from_iter(known[1].iter().map(|row| &row[..column_count]));
        let compute_recall = |rows: &[Row]| {
            let known_rows = rows.iter().filter(|row| frauds.contains(&row[..column_count]));
            known_rows.count() as f64 / rows.len() as f64
        };
        (
            build_benchmark(&known, known_column_count, 1.0),
            build_benchmark(&holdout, column_count, step),
            compute_recall(&holdout[1]) - compute_recall(&fresh[1]),
        )
    }

    fn is_fresh(self) -> bool {
        matches!(self.origin, Origin::Fresh | Origin::FreshOversampled)
    }

    /// Returns the refusal, and the gain of [`Self::generate_files`].
    fn run_check(self, cards: &Table, rng: &mut StdRng) -> (Option<CuratorError>, f64) {
        let (benchmark, holdout, gain) = self.generate_files(cards, rng);
        (KnownRows::new(&holdout).add_benchmark(&benchmark).err(), gain)
    }
}

const POPULATIONS: [Population; 14] = [
    Population::Uniform { column_count: 2, value_count: 150 },
    Population::Uniform { column_count: 6, value_count: 4 },
    Population::Uniform { column_count: 6, value_count: 6 },
    Population::Uniform { column_count: 14, value_count: 2 },
    Population::Uniform { column_count: 8, value_count: 4000 },
    Population::Normal { column_count: 2, scale: 30.0 },
    Population::Normal { column_count: 4, scale: 2.0 },
    Population::Normal { column_count: 6, scale: 1.0 },
    Population::Normal { column_count: 12, scale: 0.5 },
    Population::Normal { column_count: 30, scale: 0.3 },
    Population::OneHot { amount_count: 10 },
    Population::OneHot { amount_count: 2000 },
    Population::Recurring { fraction: 0.05 },
    Population::Recurring { fraction: 0.3 },
];
const DEPENDENT_POPULATIONS: [Population; 6] = [
    Population::Indicators { category_counts: &[3, 4, 5, 6, 7], is_skewed: false, flag_count: 0 },
    Population::Indicators { category_counts: &[3, 4, 5, 6, 7], is_skewed: true, flag_count: 0 },
    Population::Indicators { category_counts: &[30, 40], is_skewed: false, flag_count: 0 },
    Population::Indicators { category_counts: &[4], is_skewed: false, flag_count: 9 },
    Population::Branches,
    Population::Accounts,
];
const CARD_POPULATIONS: [Population; 7] = [
    Population::Cards { column_count: 3, scale: 1.0 },
    Population::Cards { column_count: 6, scale: 0.5 },
    Population::Cards { column_count: 6, scale: 1.0 },
    Population::Cards { column_count: 6, scale: 10.0 },
    Population::Cards { column_count: 12, scale: 1.0 },
    Population::Cards { column_count: 28, scale: 1.0 },
    Population::Cards { column_count: 28, scale: 30.0 },
];
const OVERSAMPLINGS: [Oversampling; 5] = [
    Oversampling::None,
    Oversampling::Even,
    Oversampling::Random(0.5),
    Oversampling::Random(8.0),
    Oversampling::Skewed,
];
const ORIGINS: [Origin; 6] = [
    Origin::Fresh,
    Origin::FreshOversampled,
    Origin::Reused(0.1),
    Origin::Reused(0.3),
    Origin::Reused(1.0),
    Origin::Split,
];

#[test]
fn accepts_fresh_rows_and_refuses_reused_ones_of_each_population() {
    let mut rng = StdRng::seed_from_u64(0);
    for population in POPULATIONS {
        for oversampling in [Oversampling::None, Oversampling::Random(8.0), Oversampling::Skewed] {
            for origin in [Origin::Fresh, Origin::Reused(1.0), Origin::Split] {
                let case = Case {
                    population,
                    oversampling,
                    origin,
                    schema_change: SchemaChange::None,
                    row_counts: [2000, 200],
                    holdout_fraction: 0.5,
                };
                let (refusal, gain) = case.run_check(&Table::default(), &mut rng);
                if case.is_fresh() || gain >= 0.5 {
                    assert_eq!(refusal.is_none(), case.is_fresh(), "{case:?}: {refusal:?}");
                }
            }
        }
    }
}

impl Case {
    fn new(
        population: Population,
        oversampling: Oversampling,
        origin: Origin,
        row_counts: [usize; 2],
    ) -> Self {
        let schema_change = SchemaChange::None;
        Self { population, oversampling, origin, schema_change, row_counts, holdout_fraction: 0.5 }
    }

    fn is_refused(self) -> bool {
        self.run_check(&Table::default(), &mut StdRng::seed_from_u64(0)).0.is_some()
    }
}

#[test]
fn accepts_fresh_rows_and_refuses_reused_ones_of_dependent_columns() {
    for population in DEPENDENT_POPULATIONS {
        for oversampling in [Oversampling::None, Oversampling::Random(8.0)] {
            for origin in [Origin::Fresh, Origin::Reused(1.0)] {
                let case = Case::new(population, oversampling, origin, [8000, 120]);
                assert_eq!(case.is_refused(), !case.is_fresh(), "{case:?}");
            }
        }
    }
}

#[test]
fn refuses_a_part_of_the_accounts_or_rows_of_a_benchmark() {
    let populations = [
        Population::Accounts,
        Population::Uniform { column_count: 8, value_count: 4000 },
        Population::Normal { column_count: 30, scale: 0.3 },
    ];
    for population in populations {
        for oversampling in [Oversampling::None, Oversampling::Random(5.0)] {
            for origin in [Origin::Reused(0.3), Origin::Reused(0.6)] {
                let case = Case::new(population, oversampling, origin, [9000, 600]);
                assert!(case.is_refused(), "{case:?}");
            }
        }
    }
}

/// A known issue: 4 matches among 15 frauds are not significant.
#[test]
#[should_panic(expected = "the reused frauds are accepted")]
fn refuses_a_few_reused_frauds_of_a_small_holdout() {
    let population = Population::Normal { column_count: 4, scale: 2.0 };
    let case = Case::new(population, Oversampling::Random(8.0), Origin::Reused(0.3), [2000, 30]);
    assert!(case.is_refused(), "the reused frauds are accepted");
}

/// A known issue: over a third of fresh frauds match too, which allows nearly two thirds.
#[test]
#[should_panic(expected = "the reused frauds are accepted")]
fn refuses_a_part_of_the_frauds_if_fresh_ones_often_match() {
    let population = Population::Uniform { column_count: 6, value_count: 4 };
    let case = Case::new(population, Oversampling::None, Origin::Reused(0.3), [2000, 2000]);
    assert!(case.is_refused(), "the reused frauds are accepted");
}

/// A known issue: an oversampled file that was split has the same distribution.
#[test]
#[should_panic(expected = "the fresh frauds are refused")]
fn accepts_fresh_frauds_of_which_half_equal_fixed_profiles() {
    let mut rng = StdRng::seed_from_u64(0);
    let population = Population::Uniform { column_count: 8, value_count: 4000 };
    let mut generate_rows =
        |count| population.generate_rows(false, count, &Table::default(), &mut rng);
    let profiles = generate_rows(100);
    let [benchmark, holdout] = [1, 2].map(|seed| {
        let (mut frauds, mut rng) = (generate_rows(200), StdRng::seed_from_u64(seed));
        frauds.extend((0..200).map(|_| profiles.choose(&mut rng).unwrap().clone()));
        build_benchmark(&[generate_rows(2000), frauds], 8, 1.0)
    });
    let result = KnownRows::new(&holdout).add_benchmark(&benchmark);
    assert!(result.is_ok(), "the fresh frauds are refused");
}

/// A known issue: with six columns of four values, 5 of the first 60 seeds give a refusal.
#[test]
#[should_panic(expected = "the fresh frauds are refused")]
fn accepts_fresh_frauds_of_very_coarse_columns() {
    let population = Population::Profiles { column_count: 6, profile_count: 100, noise: 0.05 };
    let case = Case::new(population, Oversampling::None, Origin::Fresh, [500, 240]);
    for seed in 0..60 {
        let (refusal, _) = Case { holdout_fraction: 1.0, ..case }
            .run_check(&Table::default(), &mut StdRng::seed_from_u64(seed));
        assert!(refusal.is_none(), "the fresh frauds are refused");
    }
}

#[test]
fn accepts_fresh_frauds_that_vary_around_profiles() {
    let mut rng = StdRng::seed_from_u64(0);
    for (column_count, profile_count, noise) in [(8, 100, 0.1), (12, 30, 0.05), (20, 20, 0.02)] {
        let case = Case {
            population: Population::Profiles { column_count, profile_count, noise },
            oversampling: Oversampling::None,
            origin: Origin::Fresh,
            schema_change: SchemaChange::None,
            row_counts: [4000, 800],
            holdout_fraction: 0.25,
        };
        let (refusal, _) = case.run_check(&Table::default(), &mut rng);
        assert!(refusal.is_none(), "{case:?}: {refusal:?}");
    }
}

#[test]
fn accepts_fresh_rows_after_many_benchmarks_of_each_population() {
    let mut rng = StdRng::seed_from_u64(0);
    for population in POPULATIONS {
        let mut generate_benchmark = || {
            let table = [(false, 400), (true, 40)].map(|(label, row_count)| {
                population.generate_rows(label, row_count, &Table::default(), &mut rng)
            });
            build_benchmark(&table, table[0][0].len(), 1.0)
        };
        let holdout = generate_benchmark();
        let mut known_rows = KnownRows::new(&holdout);
        let result = (0..30).try_for_each(|_| known_rows.add_benchmark(&generate_benchmark()));
        assert!(result.is_ok(), "{population:?}: {result:?}");
    }
}

/// Returns `V1` to `V28` in thousandths, from a CSV file with the columns of the ULB card data.
fn read_cards(path: &str) -> Table {
    let mut table = Table::default();
    for line in fs::read_to_string(path).unwrap().lines().filter(|line| !line.contains("Time")) {
        let values = line.split(',').skip(1).take(28).map(|cell| cell.parse::<f64>().unwrap());
        let row = values.map(|value| (value * 1000.0) as i32).collect();
        table[usize::from(line.trim_end_matches('"').ends_with('1'))].push(row);
    }
    table
}

#[test]
#[ignore = "a measurement; set CORPUS_SEED, and CARD_DATA to add the cases of that CSV file"]
fn measure_error_rates() {
    let seed = std::env::var("CORPUS_SEED").unwrap().parse().unwrap();
    let cards = std::env::var("CARD_DATA").map(|path| read_cards(&path)).unwrap_or_default();
    let card_populations = CARD_POPULATIONS.into_iter().filter(|_| !cards[0].is_empty());
    let (mut rng, mut counts) = (StdRng::seed_from_u64(seed), BTreeMap::<_, [usize; 2]>::new());
    for population in POPULATIONS.into_iter().chain(card_populations).chain(DEPENDENT_POPULATIONS) {
        let is_cards = matches!(population, Population::Cards { .. });
        let sizes = [[2000, 60], [8000, 240], if is_cards { [40_000, 240] } else { [6000, 2000] }];
        let changes = [SchemaChange::None, SchemaChange::DroppedColumn, SchemaChange::Requantized];
        for (oversampling, origin) in OVERSAMPLINGS.iter().flat_map(|o| ORIGINS.map(|r| (*o, r))) {
            let case = Case {
                population,
                oversampling,
                origin,
                schema_change: changes[rng.random_range(0..4_usize).saturating_sub(1)],
                row_counts: *sizes.choose(&mut rng).unwrap(),
                holdout_fraction: *[0.25, 1.0].choose(&mut rng).unwrap(),
            };
            let (refusal, gain) = case.run_check(&cards, &mut rng);
            let class = match gain {
                _ if case.is_fresh() => "fresh",
                0.5.. => "gain from 50%",
                0.2.. => "gain from 20%",
                0.05.. => "gain from 5%",
                _ => continue,
            };
            let is_wrong = refusal.is_some() == case.is_fresh();
            if is_wrong {
                println!("{class}: {gain:.2} {case:?} {refusal:?}");
            }
            let [wrong_count, case_count] = counts.entry((is_cards, class)).or_default();
            (*wrong_count, *case_count) = (*wrong_count + usize::from(is_wrong), *case_count + 1);
        }
    }
    println!("(card data, class): [wrong verdicts, cases] = {counts:?}");
}

#[test]
#[ignore = "a measurement"]
fn measure_time_for_a_million_rows() {
    for (column_count, scale) in [(30, 100.0), (30, 0.3), (12, 1.0)] {
        for schema_change in [SchemaChange::None, SchemaChange::Requantized] {
            let case = Case {
                population: Population::Normal { column_count, scale },
                oversampling: Oversampling::Random(8.0),
                origin: Origin::Fresh,
                schema_change,
                row_counts: [955_000, 5000],
                holdout_fraction: 0.1,
            };
            let (benchmark, holdout, _) =
                case.generate_files(&Table::default(), &mut StdRng::seed_from_u64(0));
            let start = Instant::now();
            let result = KnownRows::new(&holdout).add_benchmark(&benchmark);
            println!("{:?} {schema_change:?}: {:?}, {result:?}", case.population, start.elapsed());
        }
    }
}
