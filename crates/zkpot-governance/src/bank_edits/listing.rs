//! The banks of a configuration, with their status.

use serde::Serialize;
use zkpot_client::Session;
use zkpot_ledger::{Bank, BankId, Configuration, PublicKey, Round};

/// Whether a bank can take part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display, strum::EnumString)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum BankStatus {
    /// Its key counts.
    Active,
    /// Its key is barred.
    Frozen,
    /// It has no key.
    Former,
}

/// Selects the banks that match each given field.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "the fields are those of `ListedBank`")]
pub struct BankFilter {
    pub name: Option<String>,
    pub registrar: Option<String>,
    pub group: Option<String>,
    pub status: Option<BankStatus>,
}

/// One bank of the newest configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs, reason = "the other fields are those of `Bank`")]
pub struct ListedBank {
    pub bank_id: BankId,
    pub name: String,
    pub status: BankStatus,
    /// Whether the open round still has another entry for it, or none.
    pub is_pending: bool,
    pub public_key: Option<PublicKey>,
    pub recovery_key: Option<PublicKey>,
    pub registrar: Option<String>,
    /// Its registrar's group, or else its own.
    pub group: Option<String>,
    pub delegate: Option<String>,
}

/// The selected banks, in order of id.
#[derive(Clone, Debug, Serialize)]
pub struct BankListing {
    /// The open round.
    pub round: Round,
    /// The banks.
    pub banks: Vec<ListedBank>,
}

impl BankListing {
    /// Lists the banks of the newest configuration that `session` knows.
    pub fn new(session: &Session, filter: &BankFilter) -> Self {
        let (reader, round) = (session.get_reader(), session.get_next_round());
        let (current, chain) = (reader.get_configuration(round), reader.get_chain());
        let matches = |expected: &Option<String>, actual: Option<&String>| {
            expected.is_none() || expected.as_ref() == actual
        };
        let is_selected = |bank: &ListedBank| {
            matches(&filter.name, Some(&bank.name))
                && matches(&filter.registrar, bank.registrar.as_ref())
                && matches(&filter.group, bank.group.as_ref())
                && filter.status.is_none_or(|status| status == bank.status)
        };
        let ids = 0..chain.get_newest().banks.len() as BankId;
        let banks = ids.map(|id| ListedBank::new(id, chain.get_newest(), &current));
        Self { round, banks: banks.filter(is_selected).collect() }
    }
}

impl ListedBank {
    fn new(bank_id: BankId, newest: &Configuration, current: &Configuration) -> Self {
        let bank = &newest.banks[bank_id as usize];
        let Bank { name, public_key, delegate, recovery_key, registrar, is_frozen, .. } =
            bank.clone();
        let status = match (public_key, is_frozen) {
            (None, _) => BankStatus::Former,
            (_, true) => BankStatus::Frozen,
            _ => BankStatus::Active,
        };
        let is_pending = current.banks.get(bank_id as usize) != Some(bank);
        let group = newest.get_group(bank_id).map(str::to_owned);
        Self {
            bank_id,
            name,
            status,
            is_pending,
            public_key,
            recovery_key,
            registrar,
            group,
            delegate,
        }
    }
}
