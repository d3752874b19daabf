//! Links every record that is read to the newest verified one.
//!
//! A certificate is only as trustworthy as the keys of its round, which may have been retired and
//! leaked since. So an old record counts only if `previous_hash` leads to it from the latest record,
//! and the latest record only if it leads to the one that this client verified before.

mod certified_headers;
mod hashes;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use futures::{StreamExt, stream};
use zkpot_api::MAX_PAGE_LENGTH;
use zkpot_files::{Access, FileFormat, IfExists};
use zkpot_ledger::{ACTIVATION_DELAY, FinalHeader, RecordHash, RecordHeader, Round, Verified};

pub(crate) use self::certified_headers::check_round;
pub(crate) use self::hashes::RecordHashes;
pub use self::hashes::RecordReference;
use crate::configurations::ConfigurationTracker;
use crate::files::{create_directory, get_directory};
use crate::query::BULK_HEDGE_DELAY;
use crate::read_error::check_answer;
use crate::{Endpoint, QuorumRead, ReadError};

const CONCURRENT_PAGE_COUNT: usize = 8;
/// A header determines the next two rounds.
const RECENT_HEADER_COUNT: usize = 3;

/// The hashes of the verified records, and the reads that extend them.
#[derive(Debug)]
pub(crate) struct RecordLinker {
    configurations: ConfigurationTracker,
    hashes: Mutex<RecordHashes>,
    /// Held while `hashes` is extended, so that concurrent reads download each header once.
    extension_lock: tokio::sync::Mutex<()>,
    path: OnceLock<PathBuf>,
    /// The last few headers that were the newest linked one.
    recent_headers: Mutex<BTreeMap<Round, Verified<FinalHeader>>>,
    /// The latest round that a read has proven to be final.
    final_round: AtomicU64,
}

impl RecordLinker {
    pub fn new(configurations: ConfigurationTracker) -> Self {
        let hashes =
            Mutex::new(RecordHashes::new(configurations.get_chain().get_trusted().chain_id));
        Self {
            configurations,
            hashes,
            extension_lock: Default::default(),
            path: OnceLock::new(),
            recent_headers: Mutex::default(),
            final_round: AtomicU64::new(0),
        }
    }

    /// Returns the header of `round`, if it is in memory and still linked.
    pub fn find_recent_header(&self, round: Round) -> Option<Verified<FinalHeader>> {
        let header = self.lock_recent_headers().get(&round)?.clone();
        let linked = self.lock_hashes().find_descendant(round)?;
        (linked == RecordReference::from(&header.header)).then_some(header)
    }

    fn store_recent_header(&self, header: &Verified<FinalHeader>) {
        let mut headers = self.lock_recent_headers();
        headers.insert(header.header.round, header.clone());
        if headers.len() > RECENT_HEADER_COUNT {
            headers.pop_first();
        }
    }

    fn lock_recent_headers(&self) -> MutexGuard<'_, BTreeMap<Round, Verified<FinalHeader>>> {
        self.recent_headers.lock().expect("the lock is never held across a panic")
    }

    pub fn lock_hashes(&self) -> MutexGuard<'_, RecordHashes> {
        self.hashes.lock().expect("the lock is never held across a panic")
    }

    /// Loads the file at `path`, and keeps it up to date from now on. A file that is damaged or of
    /// another chain is replaced.
    pub fn attach_file(&self, path: PathBuf) {
        let mut hashes = self.lock_hashes();
        if let Ok(stored) = RecordHashes::read_file(&path)
            && stored.chain_id == hashes.chain_id
        {
            *hashes = stored;
        }
        self.path.get_or_init(|| path);
    }

    /// A failure is ignored, because reads must work with a read-only state directory.
    fn store_file(&self) {
        let Some(path) = self.path.get() else { return };
        let stored = self.lock_hashes().select_stored();
        let _ = create_directory(get_directory(path), Access::OwnerOnly)
            .and_then(|()| stored.write_file(path, IfExists::Replace));
    }

    /// Returns the header of the latest final round, or `None` before round 1 is final.
    pub async fn fetch_latest_header(
        &self,
    ) -> Result<QuorumRead<Option<Verified<FinalHeader>>>, ReadError> {
        let read = self.query_latest_header().await?;
        if let Some(latest) = &read.value {
            let _guard = self.extension_lock.lock().await;
            self.link_latest(latest, read.is_confirmed()).await?;
        }
        Ok(read)
    }

    /// Returns the hash that the newest verified record implies for the final `round`.
    pub async fn fetch_record_hash(&self, round: Round) -> Result<RecordHash, ReadError> {
        self.configurations.get_chain().get_committee(round)?;
        loop {
            let descendant = self.lock_hashes().find_descendant(round);
            match descendant {
                Some(known) if known.round == round => return Ok(known.hash),
                Some(_) => {
                    let _guard = self.extension_lock.lock().await;
                    self.link_ancestor(round).await?;
                }
                None => self.link_new_header(self.fetch_certified_header(round).await?).await?,
            }
        }
    }

    /// Links a `header` that one validator has supplied. Returns `None` if its round has another one.
    ///
    /// No other validator is asked if the round is too recent for its keys to have been retired, and
    /// a quorum has lately confirmed which keys those are.
    pub async fn link_polled_header(
        &self,
        header: Verified<FinalHeader>,
    ) -> Result<Option<Verified<FinalHeader>>, ReadError> {
        let (round, open_round) = (header.header.round, self.configurations.get_open_round());
        self.record_finality(&header);
        if open_round <= round.saturating_add(ACTIVATION_DELAY)
            && self.configurations.is_synchronized_since(round.max(open_round.saturating_sub(1)))
            && self.configurations.get_configuration(round).get_hash()
                == header.header.configuration_hash
        {
            let _guard = self.extension_lock.lock().await;
            self.link_latest(&header, true).await?;
        } else {
            Box::pin(self.link_new_header(header.clone())).await?;
        }
        let hash = Box::pin(self.fetch_record_hash(round)).await?;
        Ok((hash == header.header.compute_hash()).then_some(header))
    }

    /// Extends the linked hashes to the round of `header`. The header itself is used only if the
    /// validators that answer first have not reported its round yet.
    async fn link_new_header(&self, header: Verified<FinalHeader>) -> Result<(), ReadError> {
        let _guard = self.extension_lock.lock().await;
        let round = header.header.round;
        let is_covered = || self.lock_hashes().find_descendant(round).is_some();
        if is_covered() {
            return Ok(());
        }
        let read = self.query_latest_header().await?;
        if let Some(latest) = &read.value {
            self.link_latest(latest, read.is_confirmed()).await?;
        }
        if is_covered() {
            return Ok(());
        }
        // The query may have learned that another configuration governs `round`.
        let header = self.configurations.get_chain().verify_header(header.into_inner())?;
        self.check_signers(round, 1, read.validator_count)?;
        self.link_latest(&header, read.is_confirmed()).await
    }

    /// Checks that a record of `round`, which `answer_count` validators supplied, can count as the
    /// latest. If retired keys can have signed it, a correct validator must be among those.
    fn check_signers(
        &self,
        round: Round,
        answer_count: usize,
        validator_count: usize,
    ) -> Result<(), ReadError> {
        if self.configurations.has_retired_quorum(round) {
            QuorumRead { value: (), answer_count, validator_count }.require_confirmation()?;
        }
        Ok(())
    }

    /// Checks that `header` and the confirmed record are on one hash chain, and makes the later one
    /// the newest. The caller holds `extension_lock`.
    async fn link_latest(
        &self,
        final_header: &Verified<FinalHeader>,
        is_confirmed: bool,
    ) -> Result<(), ReadError> {
        self.store_recent_header(final_header);
        let header = &final_header.header;
        let latest = RecordReference::from(header);
        let confirmed = self.lock_hashes().get_confirmed();
        let mut ancestors = Vec::new();
        if let Some(confirmed) = confirmed {
            if latest.round <= confirmed.round {
                let known = self.link_ancestor(latest.round).await?;
                return known.map_or(Ok(()), |known| check_same_record(known, latest));
            }
            let parent = RecordReference { round: latest.round - 1, hash: header.previous_hash };
            ancestors = self.fetch_ancestors(parent, confirmed.round).await?;
            check_same_record(confirmed, *ancestors.last().expect("the list starts with parent"))?;
        }
        {
            let mut hashes = self.lock_hashes();
            hashes.set_newest(latest, is_confirmed);
            hashes.add_ancestors(ancestors);
        }
        if is_confirmed {
            self.store_file();
        }
        Ok(())
    }

    /// Links `round` to its nearest known descendant, if it has one. The caller holds
    /// `extension_lock`.
    async fn link_ancestor(&self, round: Round) -> Result<Option<RecordReference>, ReadError> {
        let Some(descendant) = self.lock_hashes().find_descendant(round) else {
            return Ok(None);
        };
        let ancestors = self.fetch_ancestors(descendant, round).await?;
        let oldest = ancestors.last().copied();
        let stored_count = || self.lock_hashes().select_stored().list_confirmed().count();
        let previous_count = stored_count();
        self.lock_hashes().add_ancestors(ancestors);
        if stored_count() > previous_count {
            self.store_file();
        }
        Ok(oldest)
    }

    /// Returns `descendant` and its ancestors back to `first_round`, newest first.
    async fn fetch_ancestors(
        &self,
        mut descendant: RecordReference,
        first_round: Round,
    ) -> Result<Vec<RecordReference>, ReadError> {
        let page_length = Round::from(MAX_PAGE_LENGTH);
        let last_rounds = (first_round + 1..=descendant.round).rev().step_by(page_length as usize);
        // A page's hash is known only after the later page, so pages are downloaded unchecked.
        let mut pages = stream::iter(last_rounds)
            .map(|last_round| async move {
                let rounds =
                    last_round.saturating_sub(page_length).max(first_round) + 1..=last_round;
                (rounds.clone(), self.fetch_page(rounds, None).await)
            })
            .buffered(CONCURRENT_PAGE_COUNT);
        let mut ancestors = vec![descendant];
        while let Some((rounds, page)) = pages.next().await {
            let mut page = page?;
            if let Some(unlinked) = find_unlinked_header(&page, descendant.hash) {
                page = match self.fetch_page(rounds, Some(descendant.hash)).await {
                    Ok(page) => page,
                    Err(error) => return Err(self.diagnose_link(unlinked, error).await),
                };
            }
            for header in page.iter().rev() {
                descendant =
                    RecordReference { round: header.round - 1, hash: header.previous_hash };
                ancestors.push(descendant);
            }
        }
        Ok(ancestors)
    }

    /// Replaces the `error` of a failed search for a linked page if `unlinked` has a certificate.
    async fn diagnose_link(&self, unlinked: &RecordHeader, error: ReadError) -> ReadError {
        match self.fetch_certified_header(unlinked.round).await {
            Ok(certified) if certified.header == *unlinked => {
                ReadError::BrokenLink { round: unlinked.round + 1 }
            }
            _ => error,
        }
    }

    /// Returns one page of the headers from `min_round` on that ends in the verified record `last`.
    /// Their hashes authenticate them, also before a checkpoint.
    pub async fn fetch_linked_headers(
        &self,
        last: RecordReference,
        min_round: Round,
    ) -> Result<Vec<RecordHeader>, ReadError> {
        let first_round = min_round.max(last.round.saturating_sub(MAX_PAGE_LENGTH.into()) + 1);
        self.fetch_page(first_round..=last.round, Some(last.hash)).await
    }

    /// Returns the headers of `rounds`, which form a hash chain that ends in any `last_hash`.
    async fn fetch_page(
        &self,
        rounds: RangeInclusive<Round>,
        last_hash: Option<RecordHash>,
    ) -> Result<Vec<RecordHeader>, ReadError> {
        let rounds = &rounds;
        let fetch = |endpoint: Arc<Endpoint>| async move {
            let page = endpoint.fetch_uncertified_headers(rounds.clone()).await?;
            let has_rounds = page.iter().map(|header| header.round).eq(rounds.clone());
            check_answer(has_rounds, "the headers of other rounds")?;
            let is_linked =
                last_hash.is_none_or(|hash| find_unlinked_header(&page, hash).is_none());
            check_answer(is_linked, UNLINKED_RECORD).map(|()| page)
        };
        let resource = format!("the headers of rounds {} to {}", rounds.start(), rounds.end());
        self.configurations.get_validators().query_existing(resource, BULK_HEDGE_DELAY, fetch).await
    }
}

/// Describes an answer that contradicts the linked hashes.
pub(crate) const UNLINKED_RECORD: &str = "a record that the newest record does not link to";

/// Returns the newest header of `page` that is not on the hash chain that ends in `last_hash`.
pub(crate) fn find_unlinked_header<'a>(
    page: impl IntoIterator<Item = &'a RecordHeader, IntoIter: DoubleEndedIterator>,
    mut last_hash: RecordHash,
) -> Option<&'a RecordHeader> {
    page.into_iter().rfind(|header| {
        header.compute_hash() != std::mem::replace(&mut last_hash, header.previous_hash)
    })
}

/// Checks that two certified records of one round are equal.
fn check_same_record(first: RecordReference, second: RecordReference) -> Result<(), ReadError> {
    if first != second {
        return Err(ReadError::Fork { round: first.round, first: first.hash, second: second.hash });
    }
    Ok(())
}
