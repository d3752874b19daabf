//! The steps of the demo, against real validator processes.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use rand::RngExt;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use zkpot_audit::{Source, audit_rounds};
use zkpot_client::{
    ConnectionSet, LedgerReader, SubmitOptions, SubmitOutcome, Submitter, get_time_ms,
    upload_benchmark,
};
use zkpot_devnet::{ApiScheme, Consortium, Devnet, KeySource, Launcher, Layout};
use zkpot_ledger::{
    AnnouncedHoldout, Announcement, Body, Release, Round, SecretKey, Signer, Timing, Transaction,
};

use super::Arguments;
use super::banks::{Banks, Cheat, Dataset, Request};
use super::plan::{CUTOFF_ROUND, Plan, RELEASE_ROUND};
use super::report::{Report, Response, RoundReport};
use crate::runtime::get_program_path;
use crate::terminal::create_progress_bar;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);
const FINALITY_TIMEOUT: Duration = Duration::from_secs(120);
/// The share of the banks that send in the second half of the round.
const BURST_SHARE: f64 = 0.8;
/// An honest bank sends at least this long before the deadline; the late one this long after it.
const DEADLINE_MARGIN_MS: u64 = 1_000;

/// Runs the demo with its files in `directory`, and fails if a promise is broken.
pub async fn run_scenario(arguments: Arguments, directory: &Path) -> anyhow::Result<Report> {
    let (plan, mut consortium, banks) = spawn_blocking(move || prepare_banks(arguments)).await??;
    let banks = Arc::new(banks);
    let mut requests = Vec::new();
    if !plan.is_holdout {
        requests = prove_rounds(&banks, &plan).await?;
    }

    eprintln!("Starting {} validator processes", plan.validator_count);
    consortium.settings.timing.start_time_ms =
        get_time_ms() + plan.startup_duration.as_millis() as u64;
    let (layout, launcher) = (Layout::new(directory), Launcher::new(get_program_path()?));
    let mut devnet =
        Devnet::create_without_clients(layout, &consortium, ApiScheme::Http, launcher)?;
    devnet.start_validators()?;
    devnet.wait_until_ready(0..plan.validator_count, STARTUP_TIMEOUT).await?;
    let genesis = devnet.get_genesis().clone();
    let reader = LedgerReader::new(genesis.clone(), ConnectionSet::new(None));
    let sender = Sender {
        submitter: Submitter::new(reader.clone()),
        banks: banks.clone(),
        timing: genesis.timing,
    };

    if plan.is_holdout {
        eprintln!("Round {CUTOFF_ROUND}: the curator announces a holdout, and the banks register");
        let (key, digest) = (&consortium.curator_key, banks.get_benchmark().get_digest().into());
        let announcement =
            Announcement { digest, schema_digest: genesis.schema_digest, sequence_number: 0 };
        sender.send_body(key, CUTOFF_ROUND, Body::Announcement(announcement)).await?;
        sender.settle_round(CUTOFF_ROUND, banks.sign_registrations(CUTOFF_ROUND), true).await?;
        eprintln!("Round {CUTOFF_ROUND} is final: the curator uploads the rows");
        let curator = key.get_public_key();
        let holdout =
            AnnouncedHoldout { digest, curator, cutoff_round: CUTOFF_ROUND, first_round: None };
        upload_benchmark(&reader, key, banks.get_benchmark(), holdout.to_scheduled()).await?;
        let first_round = *plan.scored_rounds.start();
        let release = async {
            sender.send_body(key, RELEASE_ROUND, Body::Release(Release { digest })).await?;
            eprintln!(
                "Round {RELEASE_ROUND}: the curator releases the holdout for round {first_round}"
            );
            Ok(())
        };
        requests = tokio::try_join!(prove_rounds(&banks, &plan), release)?.0;
        sleep_until_ms(genesis.timing.get_deadline_ms(first_round - 1)).await;
    }

    let mut rounds = Vec::new();
    for (round, requests) in plan.scored_rounds.clone().zip(requests) {
        eprintln!("Round {round}: the banks submit, most of them in its second half");
        let settlement = sender.settle_round(round, requests, plan.is_holdout);
        let failure = kill_validators(&mut devnet, &plan, round);
        rounds.push(tokio::try_join!(settlement, failure)?.0);
    }
    devnet.supervisor.check_processes()?;

    eprintln!("Auditing the ledger from the genesis");
    let audited_rounds = 1..=*plan.scored_rounds.end();
    let audit = audit_rounds(genesis, Source::Network(reader), audited_rounds, |_| {}).await?;
    Ok(Report::new(&plan, rounds, audit))
}

fn prepare_banks(arguments: Arguments) -> anyhow::Result<(Plan, Consortium, Banks)> {
    let dataset = Dataset::generate(arguments.rows as usize, !arguments.public)?;
    let plan = Plan::measure(arguments, &dataset)?;
    eprintln!("{plan}");
    let mut consortium = Consortium::generate(
        KeySource::Random,
        plan.validator_count,
        plan.bank_count,
        plan.round_duration,
        dataset.benchmark.clone(),
    );
    if plan.is_holdout {
        consortium.appoint_curator();
    }
    let banks =
        Banks::train_models(dataset, consortium.bank_keys.clone(), consortium.build_genesis()?)?;
    Ok((plan, consortium, banks))
}

async fn prove_rounds(banks: &Arc<Banks>, plan: &Plan) -> anyhow::Result<Vec<Vec<Request>>> {
    let (banks, rounds) = (banks.clone(), plan.scored_rounds.clone());
    spawn_blocking(move || rounds.map(|round| banks.prove_round(round)).collect()).await?
}

/// Kills f validators in the middle of the first burst. They stay down.
async fn kill_validators(devnet: &mut Devnet, plan: &Plan, round: Round) -> anyhow::Result<()> {
    if round == *plan.scored_rounds.start() && plan.get_fault_count() > 0 {
        let timing = devnet.get_genesis().timing;
        sleep_until_ms(timing.get_deadline_ms(round) - timing.round_duration_ms / 4).await;
        let (validator_count, fault_count) = (plan.validator_count, plan.get_fault_count());
        let mut indexes =
            rand::seq::index::sample(&mut rand::rng(), validator_count, fault_count).into_vec();
        indexes.sort_unstable();
        devnet.supervisor.kill_validators(&indexes)?;
        eprintln!("\nKilled validators {indexes:?}");
    }
    Ok(())
}

/// Sends the banks' requests through the real client.
#[derive(Clone)]
struct Sender {
    submitter: Submitter,
    banks: Arc<Banks>,
    timing: Timing,
}

impl Sender {
    /// Sends each request at its own time, and checks the answers against the final record.
    async fn settle_round(
        &self,
        round: Round,
        mut requests: Vec<Request>,
        is_holdout: bool,
    ) -> anyhow::Result<RoundReport> {
        let benchmark = self.submitter.get_reader().fetch_round_benchmark(round).await?;
        let cutoff_record_hash = benchmark.and_then(|benchmark| benchmark.cutoff_record_hash);
        for Request { bank_id, transaction, .. } in &mut requests {
            let key = &self.banks.keys[*bank_id as usize];
            *transaction = transaction.clone().bind_to_cutoff(key, cutoff_record_hash);
        }
        let progress_bar = create_progress_bar(requests.len() as u64, "answer");
        let responses = try_join_all(requests.into_iter().map(|request| {
            let task = tokio::spawn(self.clone().send_request(round, request));
            async { task.await?.inspect(|_| progress_bar.inc(1)) }
        }));
        let (responses, finality_ms) = tokio::try_join!(responses, self.wait_for_finality(round))?;
        let record = self.submitter.get_reader().fetch_record(round).await?;
        RoundReport::check_responses(&record.record, &responses, finality_ms, is_holdout)
    }

    /// Sends a transaction of the curator once `round` has opened.
    async fn send_body(&self, key: &SecretKey, round: Round, body: Body) -> anyhow::Result<()> {
        sleep_until_ms(self.timing.get_deadline_ms(round - 1)).await;
        let chain_id = self.submitter.get_reader().get_configuration(round).chain_id;
        let transaction = Transaction::sign(key, chain_id, round, body, Default::default());
        let outcome =
            self.submitter.submit(key, &transaction, &SubmitOptions::default()).await?.outcome;
        ensure!(
            matches!(outcome, SubmitOutcome::Saved(_)),
            "the curator has no receipt: {outcome:?}"
        );
        Ok(())
    }

    async fn send_request(self, round: Round, request: Request) -> anyhow::Result<Response> {
        sleep_until_ms(self.choose_send_time_ms(round, request.cheat)).await;
        let (key, start_time) = (&self.banks.keys[request.bank_id as usize], Instant::now());
        let report =
            self.submitter.submit(key, &request.transaction, &SubmitOptions::default()).await?;
        Ok(Response { request, outcome: report.outcome, duration: start_time.elapsed() })
    }

    fn choose_send_time_ms(&self, round: Round, cheat: Option<Cheat>) -> u64 {
        let (opening_ms, deadline_ms) =
            (self.timing.get_deadline_ms(round - 1), self.timing.get_deadline_ms(round));
        let (middle_ms, mut rng) = (opening_ms.midpoint(deadline_ms), rand::rng());
        match cheat {
            Some(Cheat::Late) => deadline_ms + DEADLINE_MARGIN_MS,
            None if !rng.random_bool(BURST_SHARE) => rng.random_range(opening_ms..middle_ms),
            _ => rng.random_range(middle_ms..deadline_ms - DEADLINE_MARGIN_MS),
        }
    }

    /// Returns the milliseconds from the deadline until the client holds a finality certificate.
    async fn wait_for_finality(&self, round: Round) -> anyhow::Result<u64> {
        let deadline_ms = self.timing.get_deadline_ms(round);
        sleep_until_ms(deadline_ms).await;
        timeout(FINALITY_TIMEOUT, self.submitter.get_reader().wait_for_round(round))
            .await
            .with_context(|| format!("round {round} is not final after {FINALITY_TIMEOUT:?}"))??;
        Ok(get_time_ms().saturating_sub(deadline_ms))
    }
}

async fn sleep_until_ms(time_ms: u64) {
    sleep(Duration::from_millis(time_ms.saturating_sub(get_time_ms()))).await;
}
