//! The rounds and the bank that a statement or a list of payouts covers.

use std::ops::RangeInclusive;

use zkpot_api::{FormerMember, FormerMembers};
use zkpot_client::Session;
use zkpot_ledger::{BankId, Configuration, Round, Signer};

/// Why a report cannot cover what was requested.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ScopeError {
    #[error("there is no bank named {0:?}")]
    UnknownName(String),
    #[error("the key is a former member's, so the report cannot name another bank")]
    OtherBank,
    #[error("the bank's membership ended with round {last_round}, before round {first_round}")]
    AfterMembership { first_round: Round, last_round: Round },
}

/// The arguments of `zkpot_audit::treasury::write_report`.
#[derive(Clone, Debug)]
pub struct AccountScope {
    /// Final rounds.
    pub rounds: RangeInclusive<Round>,
    /// `None` selects all banks.
    pub bank_id: Option<BankId>,
}

impl AccountScope {
    /// Selects `rounds` and `bank_name`. A former member gets only itself and its own rounds.
    pub fn new(
        session: &Session,
        rounds: RangeInclusive<Round>,
        bank_name: Option<&str>,
    ) -> Result<Self, ScopeError> {
        let chain = session.get_reader().get_chain();
        let bank_id = bank_name.map(|name| find_bank(chain.get_newest(), name)).transpose()?;
        let Some(member) = find_former_membership(session) else {
            return Ok(Self { rounds, bank_id });
        };
        let (first_round, last_round) = (*rounds.start(), member.last_round.min(*rounds.end()));
        if bank_id.is_some_and(|id| id != member.bank_id) {
            return Err(ScopeError::OtherBank);
        } else if first_round > last_round {
            return Err(ScopeError::AfterMembership { first_round, last_round });
        }
        Ok(Self { rounds: first_round..=last_round, bank_id: Some(member.bank_id) })
    }
}

/// Returns the id of the present or former bank with `name`.
pub fn find_bank(configuration: &Configuration, name: &str) -> Result<BankId, ScopeError> {
    configuration.find_bank_by_name(name).ok_or_else(|| ScopeError::UnknownName(name.to_owned()))
}

/// Returns the ended membership of the key of `session`, unless that key has another role.
fn find_former_membership(session: &Session) -> Option<FormerMember> {
    let (chain, key) = (session.get_reader().get_chain(), session.get_key().ok()?.get_public_key());
    if chain.get_newest().is_participant(&key) {
        return None;
    }
    FormerMembers::from_chain(&chain).find_member(&key, chain.get_newest())
}
