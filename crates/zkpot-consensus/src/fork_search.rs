//! Finds the evidence of a fork whose histories have different configurations (rule R10).
//!
//! The other history's later certificates cannot be checked here. But the first round that differs
//! has the same configuration in both, so a binary search over the peer's records finds one that can.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use zkpot_ledger::{ConfigurationChain, FinalHeader, PublicKey, Round, SignatureScheme};

use crate::HistoryReader;
use crate::storage::read_round_settings;

/// How a peer's header relates to the stored one of its round.
#[derive(Clone, Debug)]
pub enum HeaderComparison {
    /// It is the same, whatever its certificate.
    Equal,
    /// It differs, and the stored configuration of the round does not certify it.
    Unverified,
    /// It differs, and is certified.
    Conflicting(Arc<FinalHeader>),
}

/// Returns `None` if the round of `other` cannot be read. It blocks.
pub fn compare_header(
    history: &dyn HistoryReader,
    other: FinalHeader,
    scheme: &'static dyn SignatureScheme,
) -> Option<HeaderComparison> {
    let round = other.header.round;
    if history.read_header(round)?.header == other.header {
        return Some(HeaderComparison::Equal);
    }
    let configuration = Arc::new(read_round_settings(history, round)?.try_into().ok()?);
    Some(match ConfigurationChain::new(configuration, scheme).verify_header(other) {
        Ok(other) => HeaderComparison::Conflicting(Arc::new(other.into_inner())),
        Err(_) => HeaderComparison::Unverified,
    })
}

/// For each peer with another configuration, the rounds that can be the first to differ.
#[derive(Debug, Default)]
pub(crate) struct ForkSearch(BTreeMap<PublicKey, Range<Round>>);

impl ForkSearch {
    /// Starts a search up to `final_round`, unless one is under way.
    pub fn start_search(&mut self, peer: PublicKey, final_round: Round) {
        if self.get_probed_round(&peer).is_none() {
            self.0.insert(peer, 1..final_round + 1);
        }
    }

    /// Returns the round whose record to request from `peer`.
    pub fn get_probed_round(&self, peer: &PublicKey) -> Option<Round> {
        let rounds = self.0.get(peer).filter(|rounds| !rounds.is_empty())?;
        Some(rounds.start.midpoint(rounds.end))
    }

    /// Narrows the search, and returns whether `round` was the probed one.
    pub fn record_result(&mut self, peer: PublicKey, round: Round, is_different: bool) -> bool {
        let is_probed = self.get_probed_round(&peer) == Some(round);
        match self.0.get_mut(&peer).filter(|_| is_probed) {
            Some(rounds) if is_different => rounds.end = round,
            Some(rounds) => rounds.start = round + 1,
            None => {}
        }
        is_probed
    }
}
