//! Who sends what and when, drawn from the seed before any proof is made.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use zkpot_ledger::{Round, ValidatorIndex};

use crate::scenario::{Scenario, ZipfSampler, assign_shares, create_rng};
use crate::shard::Shard;
use crate::workload::{Traffic, TrafficKind, Workload};

/// Each non-member needs a proof of its own, so a few of them send all `unknown_bank` traffic.
const NON_MEMBER_COUNT: usize = 4;
/// How often the sender of a duplicate is drawn, to find one that has sent its original.
const MAX_DRAW_COUNT: usize = 100;

/// Why a request is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A bank's one honest submission of the round.
    Honest,
    /// A bank's holdout registration.
    Registration,
    /// An entry of `[[traffic]]`.
    Extra(TrafficKind),
}

impl Purpose {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Honest => "honest",
            Self::Registration => "registration",
            Self::Extra(kind) => kind.into(),
        }
    }
}

/// Identifies a real proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProofSpec {
    pub round: Round,
    pub bank: usize,
    pub key_generation: usize,
    pub model_variant: u64,
}

/// One request of one bank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduledRequest {
    pub purpose: Purpose,
    pub round: Round,
    /// Microseconds from the opening of round 1.
    pub offset_us: i64,
    pub bank: usize,
    pub key_generation: usize,
    /// The validator of a request that goes to only one.
    pub validator: ValidatorIndex,
    /// The proof that the request carries, or that it is derived from.
    pub proof: Option<ProofSpec>,
    pub is_flood: bool,
    /// Makes forgeries distinct, and selects the round of a read.
    pub nonce: u32,
}

impl ScheduledRequest {
    /// Returns whether the bank makes the proof during the run.
    pub fn is_proved_live(&self, workload: &Workload) -> bool {
        self.purpose == Purpose::Honest && self.bank < workload.proving_bank_count
    }
}

/// Returns the proofs of `schedule` that are made before the run.
pub fn list_cached_proofs(
    workload: &Workload,
    schedule: &[ScheduledRequest],
) -> BTreeSet<ProofSpec> {
    let requests = schedule.iter().filter(|request| !request.is_proved_live(workload));
    requests.filter_map(|request| request.proof).collect()
}

/// Returns all requests in the order of sending.
pub fn build_schedule(scenario: &Scenario) -> Vec<ScheduledRequest> {
    let workload = &scenario.workload;
    let mut requests = Vec::new();
    for round in 1..=workload.last_round {
        let honest_requests = draw_honest_requests(scenario, round);
        if let Some(holdout) = workload.holdout.filter(|each| each.get_cutoff_round() == round) {
            // Halfway between the round's opening and the submission, so that none is late.
            let opening_us = workload.get_offset_us(round - 1, 0.0);
            let lead_us = holdout.lead_seconds.map(|lead| workload.get_offset_us(round, -lead));
            // Any proof of the model has its commitment, so one that the run needs anyway is used.
            let select_proof = |spec: ProofSpec| {
                let is_shared =
                    !holdout.has_submissions(round) && spec.bank >= workload.proving_bank_count;
                ProofSpec { round: if is_shared { holdout.first_round } else { round }, ..spec }
            };
            requests.extend(honest_requests.iter().map(|request| ScheduledRequest {
                proof: request.proof.map(select_proof),
                purpose: Purpose::Registration,
                offset_us: lead_us.unwrap_or(opening_us.midpoint(request.offset_us)),
                ..*request
            }));
        }
        if workload.holdout.is_some_and(|holdout| !holdout.has_submissions(round)) {
            continue;
        }
        let mut generator =
            TrafficGenerator { scenario, round, honest_requests, variant_counts: BTreeMap::new() };
        for (index, traffic) in workload.traffic.iter().enumerate() {
            requests.extend(generator.draw_requests(index, traffic));
        }
        requests.extend(generator.honest_requests);
    }
    requests.sort_by_key(|request| request.offset_us);
    requests
}

/// Returns the requests of one load generator. Generator 0 keeps all reads, because the history numbers
/// their answers.
pub fn build_shard_schedule(scenario: &Scenario, shard: Shard) -> Vec<ScheduledRequest> {
    let mut requests = build_schedule(scenario);
    requests.retain(|request| {
        shard.index
            == request.proof.map_or(0, |_| shard.find_generator(&scenario.topology, request.bank))
    });
    requests
}

fn draw_seconds(from: f64, to: f64, rng: &mut ChaCha8Rng) -> f64 {
    from + (to - from) * rng.random::<f64>()
}

/// Returns one request per bank, indexed by bank.
fn draw_honest_requests(scenario: &Scenario, round: Round) -> Vec<ScheduledRequest> {
    let workload = &scenario.workload;
    let mut rng = create_rng(workload.seed, "arrivals", round);
    let shares: Vec<_> = workload.arrivals.iter().map(|arrival| arrival.share).collect();
    let arrival_indexes = assign_shares(workload.get_submitting_bank_count(), &shares, &mut rng);
    let requests = arrival_indexes.into_iter().enumerate().map(|(bank, index)| {
        let arrival = workload.arrivals[index];
        let key_generation = scenario.get_key_generation(bank, round);
        ScheduledRequest {
            purpose: Purpose::Honest,
            round,
            offset_us: workload
                .get_offset_us(round, draw_seconds(arrival.from, arrival.to, &mut rng)),
            bank,
            key_generation,
            validator: scenario.gateways[bank],
            proof: Some(ProofSpec { round, bank, key_generation, model_variant: 0 }),
            is_flood: false,
            nonce: 0,
        }
    });
    requests.collect()
}

/// Draws the extra requests of one round.
struct TrafficGenerator<'a> {
    scenario: &'a Scenario,
    round: Round,
    honest_requests: Vec<ScheduledRequest>,
    /// The number of additional models that each bank has submitted.
    variant_counts: BTreeMap<usize, u64>,
}

impl TrafficGenerator<'_> {
    fn draw_requests(&mut self, index: usize, traffic: &Traffic) -> Vec<ScheduledRequest> {
        let workload = &self.scenario.workload;
        let mut rng = create_rng(workload.seed, &format!("traffic/{index}"), self.round);
        let sender_count = match traffic.kind {
            TrafficKind::RetiredKey => {
                let changes = workload.iterate_active_changes(self.round);
                changes.map(|change| change.rotate_bank_keys).max().unwrap_or(0)
            }
            _ => workload.bank_count,
        };
        let sender_count = sender_count.min(workload.get_submitting_bank_count());
        if sender_count == 0 {
            return Vec::new();
        }
        // All tables share one ranking, so the same few banks are the busiest in each.
        let rank_rng = create_rng(workload.seed, "bank ranks", 0);
        let top_count = traffic.flooding_bank_count.unwrap_or(sender_count).min(sender_count);
        let senders = ZipfSampler::new(sender_count, top_count, traffic.bank_zipf, rank_rng);
        let requests = (0..traffic.count).map(|_| {
            let seconds = draw_seconds(traffic.from, traffic.to, &mut rng);
            let offset_us = workload.get_offset_us(self.round, seconds);
            let mut draw_original = || self.honest_requests[senders.draw_value(&mut rng)];
            let is_suitable = |original: &ScheduledRequest| {
                traffic.kind != TrafficKind::Duplicate || original.offset_us <= offset_us
            };
            let original = (0..MAX_DRAW_COUNT).map(|_| draw_original()).find(is_suitable);
            let original = original.unwrap_or_else(draw_original);
            let request = ScheduledRequest {
                purpose: Purpose::Extra(traffic.kind),
                offset_us,
                is_flood: traffic.flooding_bank_count.is_some(),
                nonce: rng.random(),
                ..original
            };
            self.apply_kind(traffic.kind, request, &mut rng)
        });
        requests.collect()
    }

    /// Turns a copy of the sender's honest request into one of `kind`.
    fn apply_kind(
        &mut self,
        kind: TrafficKind,
        mut request: ScheduledRequest,
        rng: &mut ChaCha8Rng,
    ) -> ScheduledRequest {
        use TrafficKind::*;
        let workload = &self.scenario.workload;
        let ScheduledRequest { round, bank, key_generation, .. } = request;
        let mut proof = ProofSpec { round, bank, key_generation, model_variant: 0 };
        match kind {
            Resubmission | SingleValidator | CrashedBank | RestartedBank | WithheldCertificate
            | StallingBank => {
                let variant_count = self.variant_counts.entry(bank).or_default();
                *variant_count += 1;
                proof.model_variant = *variant_count;
            }
            CopiedProof => {
                proof.bank =
                    (bank + rng.random_range(1..workload.bank_count)) % workload.bank_count;
                proof.key_generation = self.scenario.get_key_generation(proof.bank, round);
            }
            ReplayedRound => {
                proof.round = if round > 1 { round - 1 } else { round + 1 };
                proof.key_generation = self.scenario.get_key_generation(bank, proof.round);
            }
            UnknownBank => {
                proof.bank = workload.bank_count + bank % NON_MEMBER_COUNT;
                (request.bank, request.key_generation) = (proof.bank, proof.key_generation);
            }
            RetiredKey => {
                request.key_generation -= 1;
                proof.key_generation -= 1;
            }
            Duplicate | InflatedScore | CorruptProof | Read | Poll => {}
        }
        if matches!(kind, Duplicate | SingleValidator | Read | Poll) {
            request.validator = rng.random_range(0..workload.validator_count) as ValidatorIndex;
        }
        ScheduledRequest { proof: (!matches!(kind, Read | Poll)).then_some(proof), ..request }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::parse_workload;

    fn build_requests(more_keys: &str, purpose: Purpose) -> Vec<ScheduledRequest> {
        let scenario = Scenario::new(parse_workload(more_keys).unwrap()).unwrap();
        build_schedule(&scenario).into_iter().filter(|request| request.purpose == purpose).collect()
    }

    #[test]
    fn splits_each_round_exactly_by_the_arrival_shares() {
        let requests = build_requests("", Purpose::Honest);
        let count_between = |from: i64, to: i64| {
            let range = from * 1_000_000..to * 1_000_000;
            requests.iter().filter(|request| range.contains(&request.offset_us)).count()
        };
        assert_eq!((requests.len(), count_between(65, 90), count_between(90, 120)), (300, 20, 80));
    }

    #[test]
    fn keeps_the_honest_requests_when_traffic_is_added() {
        let traffic = "traffic = [{ kind = 'read', count = 9, from = -9, to = 0 }]";
        assert_eq!(build_requests("", Purpose::Honest), build_requests(traffic, Purpose::Honest));
    }

    #[test]
    fn sends_a_flood_from_the_stated_number_of_banks() {
        let traffic = "traffic = [{ kind = 'poll', count = 99, from = -9, to = 0, banks = 3 }]";
        let requests = build_requests(traffic, Purpose::Extra(TrafficKind::Poll));
        assert_eq!(requests.iter().map(|request| request.bank).collect::<BTreeSet<_>>().len(), 3);
    }

    #[test]
    fn uses_a_retired_key_only_after_the_rotation() {
        let keys = "traffic = [{ kind = 'retired_key', count = 1, from = -9, to = 0 }]\n\
            changes = [{ round = 1, at = -1, rotate_bank_keys = 1 }]";
        let requests = build_requests(keys, Purpose::Extra(TrafficKind::RetiredKey));
        let actual: Vec<_> = requests.iter().map(|r| (r.round, r.bank, r.key_generation)).collect();
        assert_eq!(actual, [(3, 0, 0)]);
    }
}
