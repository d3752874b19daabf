//! Which of a bank's registrations counts.

use std::cmp::{Reverse, max_by_key};
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_model::decode_bounded;

use crate::scoring::Headers;
use crate::{
    BankId, Body, Configuration, Digest, Domain, HeaderError, MAX_BANK_COUNT, Registration,
    TransactionId, compute_hash,
};

/// Each bank's current registration, with the id of the transaction that made it.
#[derive(Clone, Debug, Default, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Registrations {
    #[borsh(deserialize_with = "decode_bounded::<MAX_BANK_COUNT, _>")]
    by_bank: BTreeMap<BankId, (TransactionId, Registration)>,
    #[borsh(skip)]
    cached_hash: OnceLock<Digest>,
}

impl Registrations {
    pub fn get(&self, bank_id: &BankId) -> Option<&(TransactionId, Registration)> {
        self.by_bank.get(bank_id)
    }

    /// Replaces the registration of each bank that has one in `newer`.
    pub fn merge_table(&mut self, newer: &Self) {
        self.by_bank.extend(&newer.by_bank);
        self.cached_hash.take();
    }

    pub fn get_hash(&self) -> Digest {
        *self.cached_hash.get_or_init(|| compute_hash(Domain::Registrations, self))
    }
}

impl PartialEq for Registrations {
    fn eq(&self, other: &Self) -> bool {
        self.by_bank == other.by_bank
    }
}

/// Updates `registrations` with those that `select_body` finds among one round's `headers`.
pub(crate) fn apply_registrations(
    registrations: &mut Arc<Registrations>,
    configuration: &Configuration,
    headers: &Headers,
    select_body: impl Fn(&Body) -> Option<Registration>,
) -> Result<(), HeaderError> {
    let get_precedence = |(id, registration): &(TransactionId, Registration)| {
        (registration.sequence_number, Reverse(*id))
    };
    let mut winners = Registrations::default();
    for (&id, header) in headers {
        let Some(registration) = select_body(&header.body) else { continue };
        let bank_id = configuration.get_sender_id(header)?;
        // Under version 1, a registration also competes with that of an earlier round.
        let earlier = registrations.get(&bank_id).filter(|_| !configuration.has_version_2_rules());
        let winner =
            winners.by_bank.entry(bank_id).or_insert(*earlier.unwrap_or(&(id, registration)));
        *winner = max_by_key(*winner, (id, registration), get_precedence);
    }
    if !winners.by_bank.is_empty() {
        Arc::make_mut(registrations).merge_table(&winners);
    }
    Ok(())
}
