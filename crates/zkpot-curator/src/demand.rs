//! Finds out from the final records whether any bank would be scored on a new holdout.

use zkpot_client::{LedgerReader, ReadError};
use zkpot_ledger::{Body, Entry, Outcome, Record, RecordHeader, Round, ScheduledSchema};

/// The most records that a start reads. Banks may have been active before them.
const MAX_SCANNED_ROUND_COUNT: Round = 256;

/// The new holdouts that banks can use.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    /// An earlier cut-off would admit no bank that is known to be active.
    pub min_cutoff_round: Round,
    /// Whether they need one in every round. Otherwise each must be used before the next follows.
    pub is_continuous: bool,
}

/// The rounds in which banks have been active.
#[derive(Default)]
pub(crate) struct Activity {
    scanned_round: Round,
    last_submission_round: Option<Round>,
    last_benchmark_round: Option<Round>,
    /// In ascending order, after the cut-off of the current benchmark.
    registration_rounds: Vec<Round>,
    /// The last schema change whose advance registrations were searched, and whether it may have any.
    advance_search: Option<(ScheduledSchema, bool)>,
}

impl Activity {
    /// Reads the records that it needs up to `latest`, and returns the demand after that round. There
    /// is none if no bank has used the current benchmark, or has registered since its cut-off.
    pub async fn fetch_demand(
        &mut self,
        reader: &LedgerReader,
        latest: &RecordHeader,
    ) -> Result<Option<Demand>, ReadError> {
        // The queue still has an expired holdout.
        let queue = latest.upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0);
        let mut started =
            queue.filter(|holdout| holdout.first_round.is_some_and(|first| first <= latest.round));
        let current =
            latest.benchmark.or(started.next_back().map(|holdout| holdout.to_scheduled()));
        let cutoff_round = current.and_then(|benchmark| benchmark.get_cutoff_round());
        let latest_record = &reader.fetch_record(latest.round).await?.record;
        if cutoff_round.is_some() && has_submission(latest_record) {
            return Ok(Some(Demand { min_cutoff_round: 0, is_continuous: true }));
        }

        let first_round = self.scanned_round.max(cutoff_round.unwrap_or(0)) + 1;
        let first_readable_round = (reader.get_chain().get_trusted().activation_round)
            .max(latest.round.saturating_sub(MAX_SCANNED_ROUND_COUNT));
        if first_round < first_readable_round {
            self.last_submission_round = Some(first_readable_round - 1);
        }
        for round in first_round.max(first_readable_round)..latest.round {
            self.add_round(&reader.fetch_record(round).await?.record);
        }
        self.add_round(latest_record);
        self.registration_rounds.retain(|round| Some(*round) > cutoff_round);
        let advance_round = self.find_advance_round(reader, latest.round, cutoff_round).await?;

        // A round without a benchmark does not show that banks have stopped.
        if latest.benchmark.is_none()
            && self.last_benchmark_round.is_some()
            && self.last_benchmark_round == self.last_submission_round
        {
            return Ok(Some(Demand { min_cutoff_round: 0, is_continuous: true }));
        }
        let is_used =
            self.last_submission_round >= Some(current.map_or(0, |current| current.first_round));
        let registration_rounds = self.registration_rounds.iter().copied().chain(advance_round);
        if let Some(first_round) = registration_rounds.clone().min() {
            let has_stopped =
                cutoff_round.is_some() && self.last_submission_round >= registration_rounds.max();
            // A bank that has used this holdout is admitted by every later cut-off.
            let min_cutoff_round = if is_used && cutoff_round.is_some() { 0 } else { first_round };
            return Ok(Some(Demand { min_cutoff_round, is_continuous: !has_stopped }));
        }
        // Banks that return do not register again, so only a holdout in force can reveal them.
        let has_expired = current.is_some() && latest.benchmark.is_none();
        // Nor can they submit on a benchmark whose rows were never released.
        let is_needed = match latest.benchmark {
            Some(benchmark) if !is_used => !reader.is_benchmark_stored(benchmark.digest).await?,
            _ => has_expired || is_used,
        };
        Ok(is_needed.then_some(Demand { min_cutoff_round: 0, is_continuous: false }))
    }

    /// Returns the first round of the open round's schema, if it follows `cutoff_round` and a bank may
    /// have registered for it in advance. That counts as a registration of this round.
    async fn find_advance_round(
        &mut self,
        reader: &LedgerReader,
        final_round: Round,
        cutoff_round: Option<Round>,
    ) -> Result<Option<Round>, ReadError> {
        let configuration = reader.get_configuration(final_round + 1);
        let mut changes = configuration.schema_changes.iter().copied();
        let change = changes.rfind(|change| change.first_round <= final_round + 1);
        let Some(change) = change.filter(|change| Some(change.first_round) > cutoff_round) else {
            return Ok(None);
        };
        if self.advance_search.is_none_or(|(searched, _)| searched != change) {
            let has_registration = search_advance_registrations(reader, change).await?;
            self.advance_search = Some((change, has_registration));
        }
        Ok((self.advance_search == Some((change, true))).then_some(change.first_round))
    }

    fn add_round(&mut self, record: &Record) {
        let round = record.header.round;
        self.scanned_round = round;
        if record.header.benchmark.is_some() {
            self.last_benchmark_round = Some(round);
        }
        if has_submission(record) {
            self.last_submission_round = Some(round);
        }
        let mut registrations = record.entries.iter().filter(is_registration);
        if registrations.any(|entry| matches!(entry.header.body, Body::Registration(_))) {
            self.registration_rounds.push(round);
        }
    }
}

/// Returns whether a record has an advance registration for `change`, or one that is too old to read may.
async fn search_advance_registrations(
    reader: &LedgerReader,
    change: ScheduledSchema,
) -> Result<bool, ReadError> {
    let first_readable_round = (reader.get_chain().get_trusted().activation_round)
        .max(change.first_round.saturating_sub(MAX_SCANNED_ROUND_COUNT));
    for round in (1..change.first_round).rev() {
        if round < first_readable_round {
            return Ok(true);
        }
        if reader.get_configuration(round).get_next_schema(round).is_none() {
            break;
        }
        let record = &reader.fetch_record(round).await?.record;
        if record.entries.iter().filter(is_registration).any(|entry| {
            matches!(entry.header.body, Body::AdvanceRegistration(body) if body.schema_digest == change.schema_digest)
        }) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn is_registration(entry: &&Entry) -> bool {
    matches!(entry.outcome, Outcome::Registered { .. })
}

fn has_submission(record: &Record) -> bool {
    record.entries.iter().any(|entry| matches!(entry.outcome, Outcome::Scored { .. }))
}
