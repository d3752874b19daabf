//! Checks the stored values of one final round, and replaces the damaged ones with a peer's.
//!
//! No peer is trusted. A record must have the hash that this validator's later records link to, so
//! retired keys cannot replace it either. A transaction must have an id that its record lists.
//! That id covers the proof, which was verified before it was first stored.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use zkpot_consensus::{HistoryPage, Message, WIRE_VERSION, get_transaction_limits};
use zkpot_ledger::{
    ACTIVATION_DELAY, Committee, Configuration, ConfigurationChain, ConfigurationTransition,
    Ed25519, FinalRecord, PublicKey, Record, RecordHash, Round, Transaction, TransactionId,
};
use zkpot_storage::Repair;
use zkpot_transport::PeerMessage;

use super::Repairer;
use crate::StorageError;
use crate::maintenance::mailbox::HistorySender;
use crate::maintenance::peer_requests::RequestChannel;
use crate::storage_service::report_damage;

const TRANSACTIONS_PER_COMMIT: usize = 32;
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// A peer answers 100 requests a second (rule R7).
const REQUEST_INTERVAL: Duration = Duration::from_millis(12);

impl Repairer {
    /// Returns the record of `round` and the length of its values, once all of them are intact.
    pub(super) fn repair_round(&mut self, round: Round) -> Option<(Record, u64)> {
        let record = match self.read_record(round) {
            Ok(record) => record?,
            Err(error) => self.repair_record(round, &error)?,
        };
        let (mut damaged_ids, mut first_error) = (BTreeSet::new(), None);
        let mut length = borsh::object_length(&record).ok()?;
        let is_backfilled = self.store.is_backfilled(round);
        for id in record.entries.iter().map(|entry| entry.header.compute_id()) {
            let error = match self.store.read_transaction(round, id) {
                Ok(Some(transaction)) => {
                    length += borsh::object_length(&transaction).ok()?;
                    continue;
                }
                // The replica fetches it, and verifies its proof.
                Ok(None) if !is_backfilled => continue,
                Ok(None) => self.store.report_missing_transaction(round),
                Err(error @ StorageError::DamagedLog { .. }) => error,
                Err(StorageError::PrunedProof { .. }) => continue,
                Err(error) => {
                    self.report_failure(&error);
                    return None;
                }
            };
            damaged_ids.insert(id);
            first_error.get_or_insert(error);
        }
        if let Some(error) = first_error {
            report_damage(&error, &self.metrics);
            self.replace_transactions(round, &damaged_ids)
                .or_else(|| self.decode_transactions(round, &damaged_ids))?;
        }
        Some((record, length as u64))
    }

    /// Like [`Self::repair_round`], but the archive job replaces a damaged pack. It needs the
    /// configurations for that, so they are repaired first.
    pub(super) fn check_packed_round(&mut self, round: Round) -> Option<(Record, u64)> {
        let activation_round = round + ACTIVATION_DELAY;
        if self.store.get_activation_rounds().contains(&activation_round)
            && let Err(error) =
                self.store.read_transition::<ConfigurationTransition>(activation_round)
        {
            self.repair_record(round, &error)?;
        }
        let result = self.store.get_packs().verify_round(round).and_then(|length| {
            Ok(self.store.read_record(round)?.map(|stored| (stored.record, length)))
        });
        result.inspect_err(|error| self.report_failure(error)).ok()?
    }

    /// Writes the record of `round` again, unless the read failed with a transient `error`.
    fn repair_record(&mut self, round: Round, error: &StorageError) -> Option<Record> {
        self.report_failure(error);
        if error.is_transient() {
            return None;
        }
        // After an adopted state, the backfill of the earlier configurations may need this record.
        let configuration = match self.store.list_activation_rounds_after(0) {
            Some(_) => self.load_configuration(round)?,
            None => self.fetch_configuration(round)?,
        };
        Some(self.replace_record(round, configuration)?.0)
    }

    /// Returns the record of `round` if all that was written with it is intact too.
    fn read_record(&self, round: Round) -> Result<Option<Record>, StorageError> {
        let Some(FinalRecord { record, .. }) = self.store.read_record(round)? else {
            return Ok(None);
        };
        self.store.read_header(round)?;
        self.store.has_transaction(round, TransactionId([0; 32]))?;
        if record.header.scheduled_configuration_hash.is_some() {
            self.store.read_transition::<ConfigurationTransition>(round + ACTIVATION_DELAY)?;
        }
        Ok(Some(record))
    }

    /// Returns the configuration of `round`, after replacing any that it is derived from.
    fn load_configuration(&mut self, round: Round) -> Option<Arc<Configuration>> {
        let mut configuration = Arc::clone(self.store.get_genesis());
        let mut damaged_rounds = Vec::new();
        let activation_rounds = self.store.get_activation_rounds().into_iter().rev();
        for activation_round in activation_rounds.skip_while(|other| *other > round) {
            match self.store.read_transition::<ConfigurationTransition>(activation_round) {
                Ok(transition) => {
                    configuration = transition.configuration;
                    break;
                }
                Err(StorageError::DamagedIndex(_)) => return None,
                Err(error) if error.is_transient() => return None,
                Err(_) => damaged_rounds.push(activation_round - ACTIVATION_DELAY),
            }
        }
        (damaged_rounds.into_iter().rev())
            .try_fold(configuration, |parent, round| self.replace_record(round, parent)?.1)
    }

    /// Returns a peer's copy of the configuration that the header of `round` names.
    fn fetch_configuration(&mut self, round: Round) -> Option<Arc<Configuration>> {
        let record_hash = self.find_record_hash(round)?;
        self.ask_peers(Message::HistoryRequest(round, round), |reply| {
            let Message::History(page) = reply else { return None };
            let HistoryPage { records, configurations } = borsh::from_slice(&page).ok()?;
            let header = &records.first()?.record.header;
            // The configuration of the first record precedes any other.
            let configuration = Configuration::try_from(configurations.into_iter().next()?).ok()?;
            (header.compute_hash() == record_hash
                && configuration.get_hash() == header.configuration_hash)
                .then(|| Arc::new(configuration))
        })
    }

    /// Writes the record of `round` again, and returns it with the configuration that it schedules.
    fn replace_record(
        &mut self,
        round: Round,
        configuration: Arc<Configuration>,
    ) -> Option<(Record, Option<Arc<Configuration>>)> {
        let final_record = match self.store.read_record(round) {
            Ok(final_record) => final_record?,
            Err(StorageError::DamagedIndex(_) | StorageError::Io(_)) => return None,
            Err(_) => {
                let hash = self.find_record_hash(round)?;
                let committee = Committee::new(round, Arc::clone(&configuration), &Ed25519);
                self.fetch_record(round, hash, |record| {
                    committee.verify_record(record).ok().map(|verified| verified.into_inner())
                })?
            }
        };
        let record = final_record.record.clone();
        let chain = ConfigurationChain::new(configuration, &Ed25519);
        let transition =
            final_record.prove_applied_change().map(|proof| proof.verify_under(&chain));
        let scheduled =
            transition.transpose().ok()?.map(|(transition, _)| transition.configuration);
        self.commit_repair(Repair::Record(Box::new(final_record), scheduled.clone()))?;
        self.record_hashes.remove(&round);
        self.metrics.repairs.inc();
        tracing::info!(round, "repaired a record");
        Some((record, scheduled))
    }

    /// Follows `previous_hash` back to `round`, from the nearest record whose hash is known.
    fn find_record_hash(&mut self, round: Round) -> Option<RecordHash> {
        let (last_round, last_hash) = self.store.get_last_record();
        let read_header = |repairer: &Self, round| repairer.store.read_header(round).ok().flatten();
        let find_hash = |round| {
            let stored = || read_header(self, round).map(|stored| stored.header.compute_hash());
            Some((round, self.record_hashes.get(&round).copied().or_else(stored)?))
        };
        let (known_round, mut hash) =
            (round..last_round).find_map(find_hash).unwrap_or((last_round, last_hash));
        for later_round in (round + 1..=known_round).rev() {
            hash = match read_header(self, later_round) {
                Some(stored) => stored.header.previous_hash,
                None => self.fetch_record(later_round, hash, Some)?.record.header.previous_hash,
            };
            self.record_hashes.insert(later_round - 1, hash);
        }
        Some(hash)
    }

    /// Returns a record whose header has the `expected` hash, and that passes `verify`.
    fn fetch_record(
        &mut self,
        round: Round,
        expected: RecordHash,
        verify: impl Fn(FinalRecord) -> Option<FinalRecord>,
    ) -> Option<FinalRecord> {
        self.ask_peers(Message::RecordRequest(round), |reply| {
            let Message::Records(records) = reply else { return None };
            let has_hash = |first: &FinalRecord| first.record.header.compute_hash() == expected;
            records.into_iter().next().filter(has_hash).and_then(&verify)
        })
    }

    /// Writes the transactions `ids` again, as far as peers have them.
    fn replace_transactions(&mut self, round: Round, ids: &BTreeSet<TransactionId>) -> Option<()> {
        let mut result = Some(());
        for ids in Vec::from_iter(ids.iter().copied())
            .chunks(get_transaction_limits(WIRE_VERSION).max_item_count)
        {
            let mut ids = ids.to_vec();
            while !ids.is_empty() {
                let request = Message::TransactionRequest(round, ids.clone());
                let Some(transactions) = self.ask_peers(request, |reply| {
                    let Message::Transactions(_, transactions) = reply else { return None };
                    let transactions = transactions.into_iter().take(ids.len());
                    let transactions = transactions.map(|t| (t.get_header().compute_id(), t));
                    let authentic = transactions
                        .filter(|(id, t)| ids.contains(id) && t.is_authentic(*id, &Ed25519));
                    Some(Vec::from_iter(authentic)).filter(|authentic| !authentic.is_empty())
                }) else {
                    result = None;
                    break;
                };
                ids.retain(|id| transactions.iter().all(|(other, _)| other != id));
                self.commit_transactions(round, transactions)?;
            }
        }
        result
    }

    /// Writes the transactions `ids` again from shards, for when the peers have pruned `round`.
    fn decode_transactions(&mut self, round: Round, ids: &BTreeSet<TransactionId>) -> Option<()> {
        let mut transactions = self.archive.decode_transactions(round)?;
        transactions.retain(|id, _| ids.contains(id));
        (Vec::from_iter(transactions).chunks(TRANSACTIONS_PER_COMMIT))
            .try_for_each(|chunk| self.commit_transactions(round, chunk.to_vec()))
    }

    fn commit_transactions(
        &mut self,
        round: Round,
        transactions: Vec<(TransactionId, Transaction)>,
    ) -> Option<()> {
        let count = transactions.len();
        self.commit_repair(Repair::Transactions(round, transactions))?;
        self.metrics.repairs.inc_by(count as u64);
        tracing::info!(round, count, "repaired transactions");
        Some(())
    }

    /// Sends `request` to the unsuspected peers, until `accept_reply` returns a value.
    fn ask_peers<T>(
        &self,
        request: Message,
        accept_reply: impl Fn(Message) -> Option<T>,
    ) -> Option<T> {
        let (status, request) = (self.view.get_status(), PeerMessage::Consensus(request));
        let peers = status.peers.iter().filter(|peer| !peer.is_suspected);
        let candidates = peers.map(|peer| (peer.public_key, ())).collect();
        let (sender, receiver) = mpsc::channel();
        let mut channel =
            HistoryChannel { repairer: self, request, sender, receiver, accept_reply };
        let values = self.fetchers.fetch_values(candidates, 1, &mut channel);
        self.mailbox.cancel_history_replies();
        values?.pop()
    }
}

struct HistoryChannel<'a, F> {
    repairer: &'a Repairer,
    request: PeerMessage,
    sender: HistorySender,
    receiver: mpsc::Receiver<(PublicKey, Option<Message>)>,
    accept_reply: F,
}

impl<T, F: Fn(Message) -> Option<T>> RequestChannel<()> for HistoryChannel<'_, F> {
    type Value = T;

    fn send_request(&mut self, peer: PublicKey, (): ()) -> Option<()> {
        self.repairer.mailbox.sleep_for(REQUEST_INTERVAL)?;
        self.repairer.mailbox.await_history_reply(peer, self.sender.clone());
        self.repairer.transport.send_message(&[peer], &self.request);
        Some(())
    }

    fn receive_reply(&mut self, deadline: Instant) -> Option<(PublicKey, (), Option<T>)> {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let (peer, reply) = self.receiver.recv_timeout(timeout).ok()?;
        Some((peer, (), reply.and_then(&self.accept_reply)))
    }

    fn get_timeout(&self, _: PublicKey, (): ()) -> Duration {
        REPLY_TIMEOUT
    }
}
