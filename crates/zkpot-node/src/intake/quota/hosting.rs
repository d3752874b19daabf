//! Lets one client carry many banks' transactions, on those banks' own quotas.
//!
//! A bank that has authorized a member *sponsors* the client that delivered it, until it sponsors another.
//! That client may use what the bank leaves of its quota, but never the last half of a burst. So no set of
//! members gets more than the sum of their quotas, and no client can get a bank's own requests refused. See
//! `journal/batched-admission.md`.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use zkpot_consensus::TokenBucket;
use zkpot_ledger::PublicKey;

use super::{MAX_QUEUED_REQUEST_COUNT, MemberQuotas, Quota, REQUEST_RATE, Rate, VOTE_REQUEST_RATE};

/// How many sponsors one request asks before it fails.
const MAX_ASKED_SPONSOR_COUNT: usize = 4;
/// The limit on a client's unpaid members, as the time that its rate takes to pay for them.
const MAX_VOTE_DEFICIT: Duration = Duration::from_secs(60);

/// One quota's part in both roles. A bank sponsors one client, so all entries together are at most one a bank.
#[derive(Debug, Default)]
pub(super) struct Hosting {
    sponsored_client: Mutex<Weak<Quota>>,
    sponsors: Mutex<Sponsors>,
}

#[derive(Debug, Default)]
struct Sponsors {
    quotas: BTreeMap<PublicKey, Weak<Quota>>,
    last_asked_key: Option<PublicKey>,
}

impl Sponsors {
    /// Returns the next sponsor in rotation.
    fn select_sponsor(&mut self) -> Option<Arc<Quota>> {
        let start = self.last_asked_key.map_or(Bound::Unbounded, Bound::Excluded);
        let (key, quota) =
            self.quotas.range((start, Bound::Unbounded)).chain(&self.quotas).next()?;
        self.last_asked_key = Some(*key);
        quota.upgrade()
    }
}

impl MemberQuotas {
    /// Charges each member of a checked vote request to its sender, which then sponsors `client`. `client`
    /// pays for its own members, and for those without a sender or beyond their sender's rate. A request
    /// that has failed as a whole has no `senders`, and counts as one member.
    pub fn charge_members(&self, client: &Arc<Quota>, senders: &[Option<PublicKey>]) {
        let hosted_keys = senders.iter().flatten().filter(|key| Some(**key) != client.member_key);
        let is_paid = |key: &&PublicKey| {
            let bank = self.get_quota(**key);
            bank.sponsor_client(**key, client);
            bank.try_lend(&bank.vote_requests, VOTE_REQUEST_RATE)
        };
        let unpaid_count = senders.len().max(1) - hosted_keys.filter(is_paid).count();
        let cost = VOTE_REQUEST_RATE.get_cost() * unpaid_count as u32;
        let (age, now) = client.get_backlog_age_and_time();
        client.vote_requests.lock().charge_cost(cost, MAX_VOTE_DEFICIT + age, now - age);
    }
}

impl Quota {
    /// Returns the number of banks that sponsor this client.
    pub fn count_sponsors(&self) -> usize {
        self.hosting.sponsors.lock().quotas.len()
    }

    /// Counts a request against the rate of a sponsor, and returns whether one had room for it.
    pub(super) fn charge_sponsor(&self) -> bool {
        self.iterate_sponsors().any(|bank| bank.try_lend(&bank.requests, REQUEST_RATE))
    }

    /// Returns a sponsor's slot in the queue for the replica.
    pub(super) fn borrow_queue_slot(&self) -> Option<OwnedSemaphorePermit> {
        let slots = self.iterate_sponsors().map(|bank| Arc::clone(&bank.queue_slots));
        let mut slots =
            slots.filter(|slots| slots.available_permits() > MAX_QUEUED_REQUEST_COUNT / 2);
        slots.find_map(|slots| slots.try_acquire_owned().ok())
    }

    fn iterate_sponsors(&self) -> impl Iterator<Item = Arc<Self>> {
        let sponsors = std::iter::from_fn(|| self.hosting.sponsors.lock().select_sponsor());
        sponsors.take(MAX_ASKED_SPONSOR_COUNT)
    }

    /// `key` is this quota's member.
    fn sponsor_client(self: &Arc<Self>, key: PublicKey, client: &Arc<Self>) {
        let mut sponsored_client = self.hosting.sponsored_client.lock();
        if sponsored_client.as_ptr() == Arc::as_ptr(client) {
            return;
        }
        if let Some(previous) = sponsored_client.upgrade() {
            previous.hosting.sponsors.lock().quotas.remove(&key);
        }
        client.hosting.sponsors.lock().quotas.insert(key, Arc::downgrade(self));
        *sponsored_client = Arc::downgrade(client);
    }

    /// Charges `bucket`, which is this quota's, unless that leaves less than half of its burst.
    fn try_lend(&self, bucket: &Mutex<TokenBucket>, rate: Rate) -> bool {
        self.try_take(bucket, rate.get_cost(), rate.get_capacity() / 2)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn create_key(index: usize) -> PublicKey {
        PublicKey(std::array::from_fn(|byte_index| (index >> (8 * (byte_index % 2))) as u8))
    }

    /// Sends vote requests with `senders` until one is refused, and returns how many were not.
    fn count_requests(
        quotas: &MemberQuotas,
        client: &Arc<Quota>,
        senders: impl Iterator<Item = Vec<Option<PublicKey>>>,
    ) -> usize {
        let accepted = senders.take_while(|_| client.check_vote_rate().is_ok());
        accepted.map(|senders| quotas.charge_members(client, &senders)).count()
    }

    /// Returns how many tokens of `rate` a bucket of `quota` can have gained since its creation.
    fn count_refills(quota: &Quota, rate: Rate) -> usize {
        (quota.origin.elapsed().as_secs_f64() * f64::from(rate.per_second)) as usize + 1
    }

    #[test]
    fn a_client_carries_5_000_banks_at_once_in_batches_of_any_size() {
        for size in [1, 10, 64] {
            let quotas = MemberQuotas::default();
            let client = quotas.get_quota(create_key(0));
            let senders: Vec<_> = (0..5_000).map(|index| Some(create_key(index))).collect();
            let mut slots = Vec::new();
            for members in senders.chunks(size) {
                assert!(client.check_vote_rate().is_ok());
                quotas.charge_members(&client, members);
                assert!((0..10).all(|_| client.charge_request()));
                slots.extend(client.acquire_queue_slot().now_or_never());
            }
            assert_eq!(client.count_sponsors(), 4_999);
            assert!(slots.len() > senders.len() / size / 2, "{} slots", slots.len());
        }
    }

    #[test]
    fn a_batch_gives_a_client_no_more_members_than_its_lone_requests_would() {
        for sender in [Some(create_key(0)), None] {
            let quotas = MemberQuotas::default();
            let client = quotas.get_quota(create_key(0));
            let count = count_requests(&quotas, &client, std::iter::repeat(vec![sender; 64]));
            let max_count = 128 + 64 + count_refills(&client, VOTE_REQUEST_RATE);
            assert!((128..=max_count).contains(&(count * 64)), "{count} requests");
        }
    }

    #[test]
    fn a_client_leaves_its_sponsor_half_of_each_limit() {
        let quotas = MemberQuotas::default();
        let [client, bank] = [0, 1].map(|index| quotas.get_quota(create_key(index)));
        let count = count_requests(&quotas, &client, std::iter::repeat(vec![Some(create_key(1))]));
        assert!((192..=192 + 2 * count_refills(&client, VOTE_REQUEST_RATE)).contains(&count));
        let count = std::iter::repeat(()).take_while(|()| client.charge_request()).count();
        assert!((384..=384 + 2 * count_refills(&client, REQUEST_RATE)).contains(&count));
        let slots =
            Vec::from_iter((0..9).filter_map(|_| client.acquire_queue_slot().now_or_never()));
        assert_eq!((slots.len(), bank.queue_slots.available_permits()), (6, 2));
        assert!(count_requests(&quotas, &bank, std::iter::repeat(vec![Some(create_key(1))])) >= 64);
        assert!((0..128).all(|_| bank.charge_request()));
    }

    #[test]
    fn a_bank_sponsors_only_the_last_client_that_delivered_its_member() {
        let quotas = MemberQuotas::default();
        let clients = [0, 1].map(|index| quotas.get_quota(create_key(index)));
        clients.iter().for_each(|client| quotas.charge_members(client, &[Some(create_key(2))]));
        assert_eq!(clients.map(|client| client.count_sponsors()), [0, 1]);
    }
}
