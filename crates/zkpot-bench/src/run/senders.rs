//! Which client sends a request.

use std::collections::BTreeMap;

use zkpot_client::Submitter;

use super::Session;
use super::agent::Agent;
use crate::network::WriteTimes;
use crate::requests::Request;
use crate::schedule::Purpose;
use crate::workload::Connections;

#[derive(Default)]
pub struct Senders {
    /// By bank and key generation.
    flooders: BTreeMap<(usize, usize), Submitter>,
}

impl Senders {
    /// Returns the client of `request`, with its write times if it is an independent bank's honest one.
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
        // A hosted bank's invalid and repeated transactions share batches with honest ones.
        if scheduled.proof.is_some() && session.scenario.topology.get_site(bank).processor.is_some()
        {
            return (session.get_agent(scheduled.bank, scheduled.round).client, None);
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
