//! Links every record that is read to the newest verified one.
//!
//! A certificate is only as trustworthy as the keys of its round, which may have been retired and
//! leaked since. So an old record counts only if `previous_hash` leads to it from the latest record,
//! and the latest record only if it leads to the one that this client verified before.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use futures::{StreamExt, stream};
use zkpot_api::MAX_PAGE_LENGTH;
use zkpot_files::{Access, FileFormat, IfExists};
use zkpot_ledger::{
    ACTIVATION_DELAY, Configuration, FinalHeader, RecordHash, RecordHeader, Round, Verified,
    get_fault_limit, get_quorum_size,
};

use crate::config::get_directory;
use crate::files::create_directory;
use crate::reads::{BULK_HEDGE_DELAY, check_answer};
use crate::record_hashes::RecordHashes;
use crate::{Client, Endpoint, QuorumRead, ReadError, RecordReference};

const CONCURRENT_PAGE_COUNT: usize = 8;
/// A header determines the next two rounds.
const RECENT_HEADER_COUNT: usize = 3;

/// A client's linked hashes.
#[derive(Debug)]
pub(crate) struct Links {
    hashes: Mutex<RecordHashes>,
    /// Held while `hashes` is extended, so that concurrent reads download each header once.
    extension_lock: tokio::sync::Mutex<()>,
    path: OnceLock<PathBuf>,
    /// The last few headers that were the newest linked one.
    recent_headers: Mutex<BTreeMap<Round, Verified<FinalHeader>>>,
    /// The round that was open when a quorum was last asked for its configuration changes.
    synchronized_round: AtomicU64,
}

impl Links {
    pub fn new(trusted: &Configuration) -> Self {
        let hashes = Mutex::new(RecordHashes::new(trusted.chain_id));
        Self {
            hashes,
            extension_lock: Default::default(),
            path: OnceLock::new(),
            recent_headers: Mutex::default(),
            synchronized_round: AtomicU64::new(0),
        }
    }

    pub fn record_synchronization(&self, round: Round) {
        self.synchronized_round.fetch_max(round, Ordering::Relaxed);
    }

    pub fn is_synchronized_since(&self, round: Round) -> bool {
        self.synchronized_round.load(Ordering::Relaxed) >= round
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
}

impl Client {
    /// Returns the newest verified record, to which all earlier reads are linked.
    pub fn get_newest_record(&self) -> Option<RecordReference> {
        self.links.lock_hashes().get_newest()
    }

    /// Returns the known hashes that more than f validators have confirmed, oldest first.
    pub fn list_confirmed_records(&self) -> Vec<RecordReference> {
        self.links.lock_hashes().list_confirmed().collect()
    }

    /// Returns whether at most f validators supplied the newest verified record.
    pub fn is_newest_record_provisional(&self) -> bool {
        let hashes = self.links.lock_hashes();
        hashes.get_newest() != hashes.get_confirmed()
    }

    /// Returns whether keys that have been retired since `round` can sign a certificate for it.
    pub fn has_retired_quorum(&self, round: Round) -> bool {
        // The last rounds of a configuration become final while its successor's are open.
        let settled_round = self.get_open_round().saturating_sub(ACTIVATION_DELAY).max(round);
        can_retired_keys_sign(
            &self.get_configuration(round),
            &self.get_configuration(settled_round),
        )
    }

    /// Returns the header of the latest final round, or `None` before round 1 is final.
    pub async fn fetch_latest_header(
        &self,
    ) -> Result<QuorumRead<Option<Verified<FinalHeader>>>, ReadError> {
        let read = self.query_latest_header().await?;
        if let Some(latest) = &read.value {
            let _guard = self.links.extension_lock.lock().await;
            self.link_latest(latest, read.is_confirmed()).await?;
        }
        Ok(read)
    }

    /// Returns the hash that the newest verified record implies for the final `round`.
    pub async fn fetch_record_hash(&self, round: Round) -> Result<RecordHash, ReadError> {
        self.get_chain().get_committee(round)?;
        loop {
            let descendant = self.links.lock_hashes().find_descendant(round);
            match descendant {
                Some(known) if known.round == round => return Ok(known.hash),
                Some(_) => {
                    let _guard = self.links.extension_lock.lock().await;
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
    pub(crate) async fn link_polled_header(
        &self,
        header: Verified<FinalHeader>,
    ) -> Result<Option<Verified<FinalHeader>>, ReadError> {
        let (round, open_round) = (header.header.round, self.get_open_round());
        self.record_finality(&header);
        if open_round <= round.saturating_add(ACTIVATION_DELAY)
            && self.links.is_synchronized_since(round.max(open_round.saturating_sub(1)))
            && self.get_configuration(round).get_hash() == header.header.configuration_hash
        {
            let _guard = self.links.extension_lock.lock().await;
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
        let _guard = self.links.extension_lock.lock().await;
        let round = header.header.round;
        let is_covered = || self.links.lock_hashes().find_descendant(round).is_some();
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
        let header = self.get_chain().verify_header(header.into_inner())?;
        self.check_signers(round, 1, read.validator_count)?;
        self.link_latest(&header, read.is_confirmed()).await
    }

    /// Checks that a record of `round`, which `answer_count` validators supplied, can count as the
    /// latest. If retired keys can have signed it, a correct validator must be among those.
    pub(crate) fn check_signers(
        &self,
        round: Round,
        answer_count: usize,
        validator_count: usize,
    ) -> Result<(), ReadError> {
        if self.has_retired_quorum(round) {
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
        self.links.store_recent_header(final_header);
        let header = &final_header.header;
        let latest = RecordReference::from(header);
        let confirmed = self.links.lock_hashes().get_confirmed();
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
            let mut hashes = self.links.lock_hashes();
            hashes.set_newest(latest, is_confirmed);
            hashes.add_ancestors(ancestors);
        }
        if is_confirmed {
            self.links.store_file();
        }
        Ok(())
    }

    /// Links `round` to its nearest known descendant, if it has one. The caller holds
    /// `extension_lock`.
    async fn link_ancestor(&self, round: Round) -> Result<Option<RecordReference>, ReadError> {
        let Some(descendant) = self.links.lock_hashes().find_descendant(round) else {
            return Ok(None);
        };
        let ancestors = self.fetch_ancestors(descendant, round).await?;
        let oldest = ancestors.last().copied();
        let stored_count =
            |links: &Links| links.lock_hashes().select_stored().list_confirmed().count();
        let previous_count = stored_count(&self.links);
        self.links.lock_hashes().add_ancestors(ancestors);
        if stored_count(&self.links) > previous_count {
            self.links.store_file();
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
        self.query_existing(resource, BULK_HEDGE_DELAY, fetch).await
    }
}

/// Returns whether the keys that `current` has retired and f others are a quorum of `earlier`.
pub fn can_retired_keys_sign(earlier: &Configuration, current: &Configuration) -> bool {
    let (validators, validator_count) = (earlier.validators.iter(), earlier.validators.len());
    let retired = validators.filter(|v| current.find_validator_index(&v.public_key).is_none());
    earlier.activation_round < current.activation_round
        && retired.count() + get_fault_limit(validator_count) >= get_quorum_size(validator_count)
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
pub(crate) fn check_same_record(
    first: RecordReference,
    second: RecordReference,
) -> Result<(), ReadError> {
    if first != second {
        return Err(ReadError::Fork { round: first.round, first: first.hash, second: second.hash });
    }
    Ok(())
}
