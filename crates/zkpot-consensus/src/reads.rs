//! The reads and checks that a replica asks its host to run on another thread.

mod replies;

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::BorshSerialize;
use bytes::Bytes;
use zkpot_ledger::{
    CertifiedState, Configuration, FinalHeader, Header, LedgerState, PublicKey, Round,
    SignatureScheme, StateSnapshot, Transaction, TransactionId,
};

pub(crate) use self::replies::EarlierRecord;
pub use self::replies::{HistoryPage, find_committee_change};
use self::replies::{build_history_page, build_snapshot, check_history_page, list_recent_hashes};
use crate::fork_search::{HeaderComparison, compare_header};
use crate::storage::{
    HistoryReader, MAX_RECORDS_PER_READ, MissingIds, collect_reply, compute_ids, list_transactions,
    read_round_settings,
};
use crate::{Message, StateQuery};

/// A read of the [`HistoryReader`], which may block and so runs outside the replica.
#[derive(Clone, Debug)]
pub struct Read(pub(crate) Query);

#[derive(Clone, Debug)]
pub(crate) enum Query {
    Records {
        peer: PublicKey,
        rounds: RangeInclusive<Round>,
    },
    Transactions {
        peer: PublicKey,
        round: Round,
        ids: Vec<TransactionId>,
        is_final: bool,
    },
    OwnTransactions {
        round: Round,
        ids: Vec<TransactionId>,
    },
    OwnHeaders {
        round: Round,
        ids: Vec<TransactionId>,
    },
    NextTransactions {
        first_round: Round,
        last_round: Round,
    },
    StateSummary {
        peer: PublicKey,
        query: StateQuery,
        last_round: Round,
    },
    Snapshot {
        peer: PublicKey,
        state: Box<LedgerState>,
        known_round: Round,
    },
    History {
        peer: PublicKey,
        rounds: RangeInclusive<Round>,
    },
    Validators {
        round: Round,
    },
    CompareHeader {
        peer: PublicKey,
        header: Box<FinalHeader>,
        scheme: &'static dyn SignatureScheme,
    },
    CheckSnapshot {
        peer: PublicKey,
        snapshot: Bytes,
        known: Arc<Configuration>,
        scheme: &'static dyn SignatureScheme,
    },
    CheckHistory {
        peer: PublicKey,
        page: Bytes,
        rounds: RangeInclusive<Round>,
        scheme: &'static dyn SignatureScheme,
    },
}

/// The result of a [`Read`].
#[derive(Clone, Debug)]
pub struct ReadResult(pub(crate) QueryResult);

#[derive(Clone, Debug)]
pub(crate) enum QueryResult {
    Reply(PublicKey, Box<Message>),
    /// The peer gets no reply, and repeats its request.
    Failed(PublicKey),
    OwnTransactions(Vec<(TransactionId, Transaction)>),
    OwnHeaders(Round, Vec<(TransactionId, Header)>),
    /// The transactions of a round, before which the scanned rounds are empty. `None` if the first
    /// record could not be read.
    NextTransactions(Option<(Round, MissingIds)>),
    /// The validators of a final round, if they can be read.
    Validators(Round, Option<Vec<PublicKey>>),
    /// The comparison of a peer's header of a round with the stored one, if that can be read.
    ComparedHeader(PublicKey, Round, Option<HeaderComparison>),
    /// A peer's snapshot, if it is valid.
    CheckedSnapshot(PublicKey, Option<Box<CertifiedState>>),
    /// The records of a peer's page, or none if it is invalid.
    CheckedHistory(PublicKey, Vec<EarlierRecord>),
}

impl Read {
    /// Performs the read.
    pub fn execute(self, history: &impl HistoryReader) -> ReadResult {
        ReadResult(match self.0 {
            Query::Records { peer, rounds } => {
                let records = rounds.map_while(|r| history.read_record(r));
                let records = records.take(MAX_RECORDS_PER_READ).map(Arc::unwrap_or_clone);
                QueryResult::Reply(peer, Box::new(Message::Records(collect_reply(records))))
            }
            Query::Transactions { peer, round, ids, is_final } => {
                let mut has_failed = false;
                let transactions = collect_reply(ids.into_iter().filter_map(|id| {
                    let result = history.try_read_transaction(round, id);
                    has_failed |= result.is_err();
                    result.ok()?
                }));
                // Rule S6 takes an empty reply for an active round as evidence that they are not stored.
                if has_failed && !is_final && transactions.is_empty() {
                    QueryResult::Failed(peer)
                } else {
                    QueryResult::Reply(peer, Box::new(Message::Transactions(round, transactions)))
                }
            }
            Query::OwnTransactions { round, ids } => {
                let read = |id| Some((id, history.read_transaction(round, id)?));
                QueryResult::OwnTransactions(ids.into_iter().filter_map(read).collect())
            }
            Query::OwnHeaders { round, ids } => {
                let read =
                    |id| Some((id, history.read_transaction(round, id)?.get_header().clone()));
                QueryResult::OwnHeaders(round, ids.into_iter().filter_map(read).collect())
            }
            Query::NextTransactions { first_round, last_round } => QueryResult::NextTransactions(
                find_next_transactions(history, first_round, last_round),
            ),
            Query::StateSummary { peer, query, last_round } => {
                let hashes = list_recent_hashes(history, query, last_round);
                QueryResult::Reply(peer, Box::new(Message::StateSummary(query.challenge, hashes)))
            }
            Query::Snapshot { peer, state, known_round } => {
                let snapshot = build_snapshot(history, *state, known_round).map(encode_reply);
                QueryResult::Reply(peer, Box::new(Message::Snapshot(snapshot.unwrap_or_default())))
            }
            Query::History { peer, rounds } => {
                let page = encode_reply(build_history_page(history, rounds));
                QueryResult::Reply(peer, Box::new(Message::History(page)))
            }
            Query::Validators { round } => {
                let validators = read_round_settings(history, round).map(|s| s.validators);
                let keys = validators.map(|entries| entries.iter().map(|v| v.public_key).collect());
                QueryResult::Validators(round, keys)
            }
            Query::CompareHeader { peer, header, scheme } => {
                let round = header.header.round;
                QueryResult::ComparedHeader(peer, round, compare_header(history, *header, scheme))
            }
            Query::CheckSnapshot { peer, snapshot, known, scheme } => {
                let verify = |snapshot: StateSnapshot| {
                    let result = snapshot.verify_from(&known, scheme);
                    result
                        .inspect_err(|error| tracing::warn!(%peer, %error, "discarded a snapshot"))
                        .ok()
                };
                let certified = borsh::from_slice(&snapshot).ok().and_then(verify);
                QueryResult::CheckedSnapshot(peer, certified.map(Box::new))
            }
            Query::CheckHistory { peer, page, rounds, scheme } => {
                let records = check_history_page(history, &page, rounds, scheme);
                QueryResult::CheckedHistory(peer, records.unwrap_or_default())
            }
        })
    }
}

fn encode_reply(content: impl BorshSerialize) -> Bytes {
    borsh::to_vec(&content).expect("ledger types have a total Borsh encoding").into()
}

fn find_next_transactions(
    history: &impl HistoryReader,
    first_round: Round,
    last_round: Round,
) -> Option<(Round, MissingIds)> {
    let mut result = None;
    for round in (first_round..=last_round).take(MAX_RECORDS_PER_READ) {
        let Some(final_record) = history.read_record(round) else { break };
        let record = &final_record.record;
        let ids: MissingIds = list_transactions(record, &compute_ids(record)).collect();
        if !ids.is_empty() {
            return Some((round, ids));
        }
        result = Some((round, ids));
    }
    result
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::{FinalRecord, Settings};

    use super::*;
    use crate::TransientReadError;

    /// Holds nothing, and fails every read of a transaction of round 1.
    struct FailingHistory;

    impl HistoryReader for FailingHistory {
        fn read_record(&self, _: Round) -> Option<Arc<FinalRecord>> {
            None
        }

        fn read_header(&self, _: Round) -> Option<FinalHeader> {
            None
        }

        fn list_activation_rounds(&self) -> Vec<Round> {
            Vec::new()
        }

        fn read_settings(&self, _: Round) -> Option<Settings> {
            None
        }

        fn read_transaction(&self, _: Round, _: TransactionId) -> Option<Transaction> {
            None
        }

        fn try_read_transaction(
            &self,
            round: Round,
            _: TransactionId,
        ) -> Result<Option<Transaction>, TransientReadError> {
            if round == 1 { Err(TransientReadError) } else { Ok(None) }
        }
    }

    #[test]
    fn a_transient_failure_denies_no_transaction() {
        let has_reply = |(round, is_final)| {
            let (peer, ids) = (PublicKey([1; 32]), vec![TransactionId([2; 32])]);
            let result =
                Read(Query::Transactions { peer, round, ids, is_final }).execute(&FailingHistory);
            matches!(result.0, QueryResult::Reply(..))
        };
        assert_eq!([(1, false), (1, true), (2, false)].map(has_reply), [false, true, true]);
    }
}
