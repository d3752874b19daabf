//! The inputs that can change while a step runs, and make its work obsolete.

use std::future::pending;
use std::sync::Arc;

use tokio::sync::watch;
use zkpot_client::Session;
use zkpot_ledger::{Round, Signer};

use super::StepContext;

/// The sessions of a bank's keys. A key file may be replaced before the first round of the new key.
#[derive(Clone)]
pub(in crate::agent) struct BankKeys {
    /// That of the key in the file.
    pub current: Arc<Session>,
    /// The one that was in use when the file was replaced, with the round that was open then.
    pub previous: Option<(Arc<Session>, Round)>,
}

impl BankKeys {
    /// Returns the previous session if only its key is a bank's in `round`, and else the current one.
    pub fn select_session(&self, round: Round) -> &Arc<Session> {
        let configuration = self.current.get_reader().get_configuration(round);
        let is_member = |session: &Session| {
            session
                .get_key()
                .is_ok_and(|key| configuration.find_bank_id(&key.get_public_key()).is_some())
        };
        match &self.previous {
            Some((previous, _)) if !is_member(&self.current) && is_member(previous) => previous,
            _ => &self.current,
        }
    }
}

/// What a bank's agent would start its steps with.
#[derive(Clone)]
pub(in crate::agent) struct StepInputs {
    pub open_round: Round,
    pub context: StepContext,
    pub keys: BankKeys,
}

impl StepInputs {
    /// Returns the context with the key for `round`.
    pub fn create_context(&self, round: Round) -> StepContext {
        let mut context = self.context.clone();
        context.bank.session = Arc::clone(self.keys.select_session(round));
        context
    }
}

/// Follows a bank's [`StepInputs`]. After its agent has ended, they never change.
#[derive(Clone)]
pub(in crate::agent) struct InputReceiver(pub watch::Receiver<StepInputs>);

impl InputReceiver {
    /// Waits for the next change, and returns the context for `round`.
    pub async fn receive_context(&mut self, round: Round) -> StepContext {
        if self.0.changed().await.is_err() {
            pending::<()>().await;
        }
        self.0.borrow_and_update().create_context(round)
    }

    /// Runs `future`, and drops it if the open round `is_obsolete` first.
    pub async fn run_until_obsolete<T>(
        mut self,
        is_obsolete: impl Fn(Round) -> bool,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let wait = async { self.0.wait_for(|inputs| is_obsolete(inputs.open_round)).await.is_ok() };
        tokio::select! {
            biased;
            output = future => Some(output),
            true = wait => None,
        }
    }
}
