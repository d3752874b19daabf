//! Which client sends a request, and what the other load generators send over the same uplinks.
//!
//! A hosted bank runs the same client as an independent one, and shares only its processor's uplink.
//! A client that serves several banks belongs in [`Senders::select_client`], with all banks of a
//! processor on one generator by [`Shard::find_generator`].

use std::collections::BTreeMap;

use tokio::time::Instant;
use zkpot_client::Submitter;
use zkpot_ledger::{Configuration, VoteSignature, get_quorum_size};

use super::agent::Agent;
use super::{Session, Shard};
use crate::clock::get_duration_until;
use crate::network::WriteTimes;
use crate::requests::Request;
use crate::scenario::Scenario;
use crate::schedule::{Purpose, build_schedule};
use crate::workload::Connections;

/// The bytes of a request besides its proof or its votes.
const REQUEST_OVERHEAD_LENGTH: usize = 400;

#[derive(Default)]
pub struct Senders {
    /// By bank and key generation.
    flooders: BTreeMap<(usize, usize), Submitter>,
}

impl Senders {
    /// Returns the client of `request`, with its write times unless the request is extra traffic.
    pub fn select_client(
        &mut self,
        session: &Session,
        Request { scheduled, key, .. }: &Request,
    ) -> (Submitter, Option<WriteTimes>) {
        let bank = Some(scheduled.bank);
        if scheduled.is_flood {
            let entry = self.flooders.entry((scheduled.bank, scheduled.key_generation));
            return (entry.or_insert_with(|| session.create_client(bank, key)).clone(), None);
        }
        if let Purpose::Extra(_) = scheduled.purpose {
            return (session.create_client(bank, key), None);
        }
        let agent = session.get_agent(scheduled.bank, scheduled.round);
        let Agent { client, write_times, .. } = match session.scenario.workload.connections {
            Connections::Connected => agent,
            Connections::New => {
                session.create_returning_client(scheduled.bank, scheduled.round, &agent.counter)
            }
        };
        (client, Some(write_times))
    }
}

/// Returns, for each processor, when its banks on the other generators send how many bytes. That is
/// each honest submission and its certificate, once to every validator, and no retry.
pub fn list_other_uploads(
    scenario: &Scenario,
    genesis: &Configuration,
    shard: Shard,
) -> Vec<Vec<(Instant, usize)>> {
    let Scenario { workload, topology, .. } = scenario;
    let (mut uploads, count) =
        (vec![Vec::new(); topology.processor_sites.len()], workload.validator_count);
    let certificate_length = get_quorum_size(count) * size_of::<VoteSignature>();
    for request in build_schedule(scenario) {
        if let Some(processor) = topology.get_site(Some(request.bank)).processor
            && request.purpose == Purpose::Honest
            && shard.find_generator(request.bank) != shard.index
        {
            let time_us =
                (genesis.timing.start_time_ms * 1000).saturating_add_signed(request.offset_us);
            let time = Instant::now() + get_duration_until(time_us);
            let lengths = [scenario.get_max_proof_length(request.bank), certificate_length];
            let times = [time, time + topology.get_max_bank_round_trip()];
            let lengths = lengths.map(|length| count * (length + REQUEST_OVERHEAD_LENGTH));
            uploads[processor].extend(times.into_iter().zip(lengths));
        }
    }
    uploads
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::parse_workload;

    #[test]
    fn lists_the_uploads_of_the_hosted_banks_of_other_generators() {
        let scenario =
            Scenario::new(parse_workload("processors = [{ share = 0.4 }]").unwrap()).unwrap();
        let genesis = scenario.consortium.build_genesis().unwrap();
        let count_uploads =
            |index, count| list_other_uploads(&scenario, &genesis, Shard { index, count })[0].len();
        // 40 banks send a proof and a certificate in each of 3 rounds.
        assert_eq!((count_uploads(0, 1), count_uploads(0, 2) + count_uploads(1, 2)), (0, 240));
    }
}
