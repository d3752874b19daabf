//! Which of a bank's registrations counts.

use std::cmp::{Reverse, max_by_key};
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::scoring::Headers;
use crate::{BankId, Body, Configuration, HeaderError, Registration, TransactionId};

/// Each bank's current registration, with the id of the transaction that made it.
pub(crate) type Registrations = BTreeMap<BankId, (TransactionId, Registration)>;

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
    let mut winners = Registrations::new();
    for (&id, header) in headers {
        let Some(registration) = select_body(&header.body) else { continue };
        let bank_id = configuration.get_sender_id(header)?;
        // Under version 1, a registration also competes with that of an earlier round.
        let earlier = registrations.get(&bank_id).filter(|_| !configuration.has_version_2_rules());
        let winner = winners.entry(bank_id).or_insert(*earlier.unwrap_or(&(id, registration)));
        *winner = max_by_key(*winner, (id, registration), get_precedence);
    }
    if !winners.is_empty() {
        Arc::make_mut(registrations).extend(winners);
    }
    Ok(())
}
