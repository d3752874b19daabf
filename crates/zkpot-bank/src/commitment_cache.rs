//! The commitments of the models in use. The time to compute one, or to decode its model, depends on a
//! forest's secret size, so it must not precede each submission.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use zkpot_ledger::{BankId, Commitment};
use zkpot_model::PrivateModel;
use zkpot_proof::compute_commitment;

/// The configured model and its predecessor, and those that the open and the next round admit.
const MAX_ENTRY_COUNT: usize = 4;

type Entries = VecDeque<(BankId, PrivateModel, Commitment)>;

/// The most recently used entry comes first.
#[derive(Default)]
pub(crate) struct CommitmentCache(Mutex<Entries>);

impl CommitmentCache {
    pub fn get_or_compute(&self, bank_id: BankId, model: &PrivateModel) -> Commitment {
        let mut entries = self.lock_entries();
        let index = entries.iter().position(|(id, known, _)| *id == bank_id && known == model);
        let entry = index.and_then(|index| entries.remove(index)).unwrap_or_else(|| {
            (bank_id, model.clone(), Commitment(compute_commitment(model, bank_id)))
        });
        entries.push_front(entry);
        entries.truncate(MAX_ENTRY_COUNT);
        entries[0].2
    }

    pub fn find_model(&self, commitment: Commitment) -> Option<PrivateModel> {
        let entries = self.lock_entries();
        entries.iter().find(|(.., known)| *known == commitment).map(|(_, model, _)| model.clone())
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().expect("the lock is never held across a panic")
    }
}

#[cfg(test)]
#[allow(dead_code, reason = "the client's tests use the other behaviours")]
#[path = "../../zkpot-client/tests/client/mock.rs"]
pub(crate) mod mock;

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::derive_key;
    use zkpot_ledger::{Participant, Signer};
    use zkpot_train::SyntheticPopulation;

    use super::mock::MockCluster;
    use super::*;
    use crate::{Bank, SendOptions};

    #[test]
    fn a_known_model_is_not_committed_again() {
        let file = SyntheticPopulation::new(3, 2).unwrap().train_bank_model(0, &[], 0).unwrap();
        let (cache, model, marker) =
            (CommitmentCache::default(), file.get_private_model(), Commitment([7; 32]));
        cache.get_or_compute(0, model);
        cache.lock_entries()[0].2 = marker;
        assert_eq!(cache.get_or_compute(1, model), Commitment(compute_commitment(model, 1)));
        assert_eq!(cache.get_or_compute(0, model), marker);
    }

    #[tokio::test]
    async fn a_submission_fills_the_cache_before_any_validator_answers() {
        // With a curator, a submission must read a record before it needs the commitment.
        let cluster = MockCluster::start_with(5, |consortium| {
            let public_key = derive_key(1, "curator", 0).get_public_key();
            consortium.settings.curators.push(Participant { name: "curator".into(), public_key });
        })
        .await;
        let directory = tempfile::tempdir().unwrap();
        cluster.open_session(&directory);
        let bank = Bank::open(&directory.path().join("bank.toml")).unwrap();
        let file = SyntheticPopulation::new(3, 2).unwrap().train_bank_model(0, &[], 0).unwrap();
        let (model, options) = (file.get_private_model(), SendOptions::default());
        // The validators share this thread, so they cannot answer during the first poll.
        let mut submission = Box::pin(bank.submit_model(model, &options));
        assert!(futures::poll!(&mut submission).is_pending());
        assert!(bank.commitments.find_model(Commitment(compute_commitment(model, 0))).is_some());
    }
}
