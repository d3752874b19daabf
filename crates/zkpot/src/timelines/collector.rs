//! Collects the validators' timelines, without waiting long for a silent one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};
use zkpot_api::{ErrorCode, MAX_TIMELINE_PAGE_LENGTH, RoundTimeline};
use zkpot_client::{Endpoint, LedgerReader, RequestError};
use zkpot_ledger::{PublicKey, Round, Threshold, Validator};
use zkpot_timeline::RoundTimelines;

/// It includes the name look-up, which takes 5 s if the first name server is down.
const FETCH_TIMEOUT: Duration = Duration::from_secs(8);
/// How long the others have once a quorum has answered, unless the quorum took longer.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(2_500);

/// Fetches the timelines of consecutive rounds from all their validators.
pub struct TimelineCollector<'a> {
    reader: &'a LedgerReader,
    /// The validators that missed their last request. They are asked again, but a quorum suffices.
    silent_keys: BTreeSet<PublicKey>,
    /// The name of each validator whose last request failed, and the error.
    pub(super) errors: BTreeMap<PublicKey, (String, String)>,
    /// If it is `Some`, each fetch is followed by a timed request on the connection that it has opened.
    pub(super) response_times: Option<BTreeMap<PublicKey, Duration>>,
}

impl<'a> TimelineCollector<'a> {
    pub fn new(reader: &'a LedgerReader) -> Self {
        Self { reader, silent_keys: BTreeSet::new(), errors: BTreeMap::new(), response_times: None }
    }

    /// Returns the name of each validator whose last request failed, and the error.
    pub fn list_failures(&self) -> impl Iterator<Item = &(String, String)> {
        self.errors.values()
    }

    /// Calls `visit` with the timelines of each of `rounds`, and holds only one page at a time.
    pub async fn visit_rounds(
        &mut self,
        rounds: RangeInclusive<Round>,
        mut visit: impl FnMut(&RoundTimelines),
    ) -> anyhow::Result<()> {
        for first_round in rounds.clone().step_by(MAX_TIMELINE_PAGE_LENGTH as usize) {
            let last_round = first_round.saturating_add((MAX_TIMELINE_PAGE_LENGTH - 1).into());
            for timelines in self.fetch_page(first_round..=last_round.min(*rounds.end())).await? {
                visit(&timelines);
            }
        }
        Ok(())
    }

    pub(super) async fn fetch_page(
        &mut self,
        rounds: RangeInclusive<Round>,
    ) -> anyhow::Result<Vec<RoundTimelines>> {
        let chain = self.reader.get_chain();
        let page = rounds.map(|round| chain.get_committee(round).map(RoundTimelines::new));
        let mut page = page.collect::<Result<Vec<_>, _>>()?;
        self.update_page(&mut page).await;
        Ok(page)
    }

    /// Adds the timelines that arrive in time to `page`, whose rounds are consecutive.
    pub(super) async fn update_page(&mut self, page: &mut [RoundTimelines]) {
        let first_round = page[0].get_committee().get_round();
        let rounds = first_round..=page[page.len() - 1].get_committee().get_round();
        let endpoints = self.list_endpoints(page);
        let fetch_timelines = async |key: PublicKey| {
            Step::Fetched(key, endpoints[&key].fetch_timelines(rounds.clone()).await)
        };
        let time_request = async |key: PublicKey| {
            let start_time = Instant::now();
            let result = endpoints[&key].fetch_gateway_status().await;
            Step::Timed(key, result.ok().map(|_| start_time.elapsed()))
        };
        let mut steps: FuturesUnordered<_> =
            endpoints.keys().map(|key| Either::Left(fetch_timelines(*key))).collect();
        let mut pending_keys: BTreeSet<_> = endpoints.keys().copied().collect();
        let (start_time, mut answer_count) = (Instant::now(), 0);
        let mut end_time = start_time + FETCH_TIMEOUT;
        let has_quorum = |answer_count| Threshold::Quorum.is_reached(answer_count, endpoints.len());
        while !(has_quorum(answer_count) && pending_keys.is_subset(&self.silent_keys))
            && let Ok(Some(step)) = timeout_at(end_time, steps.next()).await
        {
            match step {
                Step::Fetched(key, result) => {
                    answer_count += usize::from(!is_unanswered(&result));
                    if has_quorum(answer_count) {
                        end_time = end_time
                            .min(Instant::now() + STRAGGLER_TIMEOUT.max(start_time.elapsed()));
                    }
                    match self.response_times.is_some() && !is_unanswered(&result) {
                        true => steps.push(Either::Right(time_request(key))),
                        false => _ = pending_keys.remove(&key),
                    }
                    self.store_result(endpoints[&key].get_validator(), result, page);
                }
                Step::Timed(key, time) => {
                    pending_keys.remove(&key);
                    self.response_times
                        .iter_mut()
                        .for_each(|times| times.extend(time.map(|time| (key, time))));
                }
            }
        }
        let error = format!("no answer within {:.1} s", start_time.elapsed().as_secs_f64());
        for key in &pending_keys {
            self.errors
                .entry(*key)
                .or_insert((endpoints[key].get_validator().name.clone(), error.clone()));
        }
        self.silent_keys = pending_keys;
    }

    /// Returns the validators of `page`, each at its latest known address.
    fn list_endpoints(&self, page: &[RoundTimelines]) -> BTreeMap<PublicKey, Arc<Endpoint>> {
        let current = self.reader.get_configuration(self.reader.get_open_round());
        let validators =
            page.iter().flat_map(|each| &each.get_committee().get_configuration().validators);
        let mut validators: BTreeMap<_, _> =
            validators.map(|entry| (entry.public_key, entry)).collect();
        for entry in &current.validators {
            validators.entry(entry.public_key).and_modify(|known| *known = entry);
        }
        let connections = self.reader.get_connections();
        validators.into_iter().map(|(key, entry)| (key, connections.get_endpoint(entry))).collect()
    }

    fn store_result(
        &mut self,
        validator: &Validator,
        result: FetchResult,
        page: &mut [RoundTimelines],
    ) {
        let (key, first_round) = (validator.public_key, page[0].get_committee().get_round());
        self.errors.remove(&key);
        let timelines = result.unwrap_or_else(|error| {
            let error = match error.get_code() {
                Some(ErrorCode::NotFound) => "its release records no timelines".to_owned(),
                _ => error.to_string(),
            };
            self.errors.insert(key, (validator.name.clone(), error));
            Vec::new()
        });
        for timeline in timelines {
            let index =
                timeline.round.checked_sub(first_round).and_then(|i| usize::try_from(i).ok());
            if let Some(entry) = index.and_then(|index| page.get_mut(index)) {
                entry.insert_timeline(&key, timeline);
            }
        }
    }
}

type FetchResult = Result<Vec<RoundTimeline>, RequestError>;

/// A request to one validator that has ended.
enum Step {
    Fetched(PublicKey, FetchResult),
    Timed(PublicKey, Option<Duration>),
}

fn is_unanswered(result: &FetchResult) -> bool {
    result.as_ref().is_err_and(|error| error.get_code().is_none())
}
