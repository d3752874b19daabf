//! Rolling holdouts, which curators announce and release with no configuration change.
//!
//! The round that records an announcement is the holdout's cut-off round. Its release is admitted
//! from two rounds later, and it is used from two rounds after that.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::scoring::Headers;
use crate::{
    ACTIVATION_DELAY, BenchmarkDigest, Body, Configuration, Digest, Evaluation, PublicKey, Round,
    ScheduledBenchmark, TransactionId,
};

/// The most holdouts of one curator that are announced but not yet in use. A new holdout in every
/// round needs four; the others bridge an outage of the curator.
pub const MAX_PENDING_HOLDOUT_COUNT: usize = 8;

/// A curator's commitment to rows that are still secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Announcement {
    /// The digest of the salted benchmark.
    pub digest: BenchmarkDigest,
    /// Its feature schema, which must be that of the transaction's round.
    pub schema_digest: Digest,
    /// Orders the announcements of one round.
    pub sequence_number: u64,
}

/// A curator's request to use an announced holdout. A validator votes for it only if it holds the
/// rows, so a recorded release shows that a quorum does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Release {
    /// The announced digest.
    pub digest: BenchmarkDigest,
}

/// A rolling holdout that is in use or still to be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct AnnouncedHoldout {
    /// The digest of the salted benchmark.
    pub digest: BenchmarkDigest,
    /// The key that announced it.
    pub curator: PublicKey,
    /// The round of the announcement.
    pub cutoff_round: Round,
    /// The first round that uses it, once its release is recorded.
    pub first_round: Option<Round>,
}

impl AnnouncedHoldout {
    /// Returns it as an entry of a schedule. Before its release, the first round is the earliest
    /// possible one.
    pub fn to_scheduled(self) -> ScheduledBenchmark {
        let Self { digest, curator, cutoff_round, first_round } = self;
        let first_round = first_round.unwrap_or(cutoff_round.saturating_add(2 * ACTIVATION_DELAY));
        ScheduledBenchmark {
            first_round,
            digest,
            evaluation: Evaluation::Holdout { cutoff_round, curator },
        }
    }
}

/// The rolling holdouts in order of announcement. The released ones precede the others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct HoldoutQueue(pub Vec<AnnouncedHoldout>);

impl HoldoutQueue {
    /// Returns the holdout with `digest`.
    pub fn find_holdout(&self, digest: BenchmarkDigest) -> Option<AnnouncedHoldout> {
        self.0.iter().copied().find(|holdout| holdout.digest == digest)
    }

    /// Returns the benchmark of `round`: the scheduled or rolling one that started last. An expired
    /// rolling holdout gives way to no older benchmark, because banks know those rows.
    pub(crate) fn select_benchmark(
        &self,
        configuration: &Configuration,
        round: Round,
    ) -> Option<ScheduledBenchmark> {
        let scheduled = configuration.get_benchmark(round);
        let rolling = self.find_started_index(round).map(|index| self.0[index].to_scheduled());
        let is_newer = |rolling: &ScheduledBenchmark| {
            scheduled.is_none_or(|entry| entry.first_round < rolling.first_round)
        };
        match rolling.filter(|rolling| configuration.has_curators() && is_newer(rolling)) {
            Some(rolling) if configuration.has_expired(rolling.first_round, round) => None,
            rolling => rolling.or(scheduled),
        }
    }

    /// Applies the releases and announcements of `round`, and returns the ids that took effect. None
    /// of `withdrawn_digests` joins the queue.
    pub(crate) fn apply_headers(
        &mut self,
        configuration: &Configuration,
        round: Round,
        headers: &Headers,
        withdrawn_digests: &[BenchmarkDigest],
    ) -> Vec<TransactionId> {
        let mut effective_ids = self.apply_releases(round, headers);
        self.remove_obsolete_holdouts(configuration, round);
        let announcements = headers.iter().filter_map(|(&id, header)| match header.body {
            Body::Announcement(body) => {
                Some(((body.sequence_number, id), (body.digest, header.sender)))
            }
            _ => None,
        });
        for ((_, id), (digest, curator)) in BTreeMap::from_iter(announcements) {
            let is_pending = |holdout: &&AnnouncedHoldout| {
                holdout.curator == curator && holdout.first_round.is_none_or(|first| first > round)
            };
            if self.0.iter().filter(is_pending).count() < MAX_PENDING_HOLDOUT_COUNT
                && self.find_holdout(digest).is_none()
                && !withdrawn_digests.contains(&digest)
                && configuration.schedule.iter().all(|entry| entry.digest != digest)
            {
                self.0.push(AnnouncedHoldout {
                    digest,
                    curator,
                    cutoff_round: round,
                    first_round: None,
                });
                effective_ids.push(id);
            }
        }
        effective_ids
    }

    /// Gives each released holdout at least one round, in order of announcement.
    fn apply_releases(&mut self, round: Round, headers: &Headers) -> Vec<TransactionId> {
        let (mut effective_ids, mut first_free_round) = (Vec::new(), round + ACTIVATION_DELAY);
        for holdout in &mut self.0 {
            let release = Body::Release(Release { digest: holdout.digest });
            if holdout.first_round.is_none()
                && let Some((&id, _)) = headers
                    .iter()
                    .find(|(_, header)| header.body == release && header.sender == holdout.curator)
            {
                holdout.first_round = Some(first_free_round);
                effective_ids.push(id);
            }
            first_free_round =
                first_free_round.max(holdout.first_round.map_or(0, |first| first + 1));
        }
        effective_ids
    }

    /// Removes the holdouts that a later one has replaced, and the unreleased ones that a later
    /// release has overtaken, that have expired, or whose curator has been removed.
    fn remove_obsolete_holdouts(&mut self, configuration: &Configuration, round: Round) {
        let current_index = self.find_started_index(round + 1);
        let last_released_index = self.find_started_index(Round::MAX);
        let is_needed = |(index, holdout): &(usize, AnnouncedHoldout)| match holdout.first_round {
            Some(_) => Some(*index) >= current_index && configuration.has_curators(),
            None => {
                Some(*index) > last_released_index
                    && configuration.is_curator(&holdout.curator)
                    && !configuration.has_expired(holdout.cutoff_round + ACTIVATION_DELAY, round)
            }
        };
        self.0 = self
            .0
            .iter()
            .copied()
            .enumerate()
            .filter(is_needed)
            .map(|(_, holdout)| holdout)
            .collect();
    }

    /// Returns the index of the last holdout whose first round is at most `round`.
    fn find_started_index(&self, round: Round) -> Option<usize> {
        self.0.iter().rposition(|holdout| holdout.first_round.is_some_and(|first| first <= round))
    }
}

impl Configuration {
    /// Returns whether rounds can use rolling holdouts.
    pub fn has_curators(&self) -> bool {
        !self.curators.is_empty()
    }

    /// Returns whether `key` announces and releases rolling holdouts.
    pub fn is_curator(&self, key: &PublicKey) -> bool {
        self.curators.iter().any(|curator| curator.public_key == *key)
    }

    /// Returns whether `round` opens `max_benchmark_age_seconds` or more after `first_round`.
    fn has_expired(&self, first_round: Round, round: Round) -> bool {
        let age_ms =
            round.saturating_sub(first_round).saturating_mul(self.timing.round_duration_ms);
        age_ms >= u64::from(self.get_max_benchmark_age_seconds()) * 1000
    }
}
