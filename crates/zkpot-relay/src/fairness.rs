//! The order in which relays are served while they compete for a link, a thread or memory.

use std::collections::{BTreeMap, HashMap};

use zkpot_ledger::{PublicKey, Round};

use crate::RelayJob;

/// Banks whose relayed bytes differ by less than this count alike, so ordinary proofs are served in order.
const SHARE_UNIT_LENGTH: usize = 32 << 10;
/// A replica admits to at most two rounds at a time.
const MAX_ROUND_COUNT: usize = 2;

/// A relay with a lower value is served first. No two relays of one [`Assembler`](crate::Assembler) are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RelayPriority {
    /// The mean of the bytes that its banks have relayed in its round, including it, in units of 32 KiB.
    pub share: usize,
    /// The number of relays that were started before it.
    pub sequence_number: u64,
}

/// The bytes that each bank has relayed in the newest rounds.
#[derive(Default)]
pub(crate) struct BankShares {
    byte_counts: BTreeMap<Round, HashMap<PublicKey, usize>>,
    relay_count: u64,
}

impl BankShares {
    /// Divides the payload of `job` among its senders. The mean keeps one member from delaying its whole batch.
    pub fn charge_job(&mut self, job: &RelayJob) -> RelayPriority {
        let byte_counts = self.byte_counts.entry(job.committee.get_round()).or_default();
        let sender_count = job.senders.len().max(1);
        let length = job.plan.get_payload_length() / sender_count;
        let charge_sender = |sender: &PublicKey| {
            *byte_counts.entry(*sender).and_modify(|count| *count += length).or_insert(length)
        };
        let mean_count = job.senders.iter().map(charge_sender).sum::<usize>() / sender_count;
        if self.byte_counts.len() > MAX_ROUND_COUNT {
            self.byte_counts.pop_first();
        }
        self.relay_count += 1;
        RelayPriority {
            share: mean_count / SHARE_UNIT_LENGTH,
            sequence_number: self.relay_count - 1,
        }
    }
}
