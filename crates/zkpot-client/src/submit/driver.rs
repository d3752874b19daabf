//! Performs the actions of a [`SubmissionMachine`] over HTTP, each in a task of its own.

use std::collections::HashMap;
use std::time::Duration;

use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until};
use zkpot_api::{ApiError, ErrorCode};
use zkpot_ledger::{
    ConfigurationHash, DirectRequest, DirectResponse, InclusionProof, Progress, PublicKey, Round,
    Signer, TransactionId,
};

use crate::admission::{Action, POLL_INTERVAL, Reply, Request, SubmissionMachine, is_invalid};
use crate::connection::Connection;
use crate::{Answer, Client, Endpoint, RequestError, SubmitOutcome, SubmitReport};

/// The result of one task.
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
enum Completion {
    /// A successful probe also yields its connection.
    Reply(PublicKey, Result<Reply, RequestError>, Option<Connection>),
    Record(Option<Box<InclusionProof>>),
}

/// One submission. Dropping it closes the connections of the requests in flight.
pub(super) struct Driver {
    client: Client,
    machine: SubmissionMachine,
    transaction_id: TransactionId,
    /// The client's newest configuration when the machine's committee was last updated.
    newest_configuration_hash: ConfigurationHash,
    start_time: Instant,
    tasks: JoinSet<Completion>,
    /// The task of each validator's request in flight.
    requests: HashMap<PublicKey, AbortHandle>,
    /// The connection that has each validator's notice, until the next request. It is never pooled
    /// with an unused notice, for whose attempt the validator would wait.
    probed_connections: HashMap<PublicKey, Connection>,
    is_settled_by_record: bool,
}

impl Driver {
    pub(super) fn new(
        client: Client,
        machine: SubmissionMachine,
        transaction_id: TransactionId,
    ) -> Self {
        Self {
            newest_configuration_hash: machine.get_committee().get_configuration_hash(),
            client,
            machine,
            transaction_id,
            start_time: Instant::now(),
            tasks: JoinSet::new(),
            requests: HashMap::new(),
            probed_connections: HashMap::new(),
            is_settled_by_record: false,
        }
    }

    /// Runs the machine until it finishes or `should_stop` holds.
    pub(super) async fn obtain_outcome(
        &mut self,
        sender: &dyn Signer,
        should_stop: impl Fn(&SubmissionMachine) -> bool,
    ) -> SubmitOutcome {
        while !should_stop(&self.machine) {
            match self.machine.poll_action(sender, self.start_time.elapsed()) {
                Action::Finish(outcome) => return outcome,
                action => self.perform_action(action).await,
            }
        }
        SubmitOutcome::Unknown { refusal: None }
    }

    /// Sends the certificate to the validators that were slower than the quorum.
    pub(super) async fn deliver_certificate(mut self) {
        while let Some(action) = self.machine.poll_delivery(self.start_time.elapsed()) {
            self.perform_action(action).await;
        }
    }

    pub(super) fn build_report(&self, outcome: SubmitOutcome) -> SubmitReport {
        let (end_time, mut attempts) =
            (self.start_time.elapsed(), self.machine.get_attempts().to_vec());
        for attempt in attempts.iter_mut().filter(|attempt| attempt.answer == Answer::Cancelled) {
            attempt.end_time = end_time;
        }
        SubmitReport {
            outcome,
            is_settled_by_record: self.is_settled_by_record,
            start_time: self.start_time.into_std(),
            certificate_time: self.machine.get_certificate_time(),
            end_time,
            attempts,
        }
    }

    async fn perform_action(&mut self, action: Action) {
        match action {
            Action::Send { validator, request } => self.start_request(validator, request),
            Action::Cancel { validator } => {
                self.requests.remove(&validator).inspect(AbortHandle::abort);
            }
            Action::ReadRecord => {
                let (client, round, id) =
                    (self.client.clone(), self.get_round(), self.transaction_id);
                self.tasks.spawn(async move {
                    Completion::Record(wait_for_entry(&client, round, id).await)
                });
            }
            Action::Wait(time) => self.wait_for_completion(time).await,
            Action::Finish(_) => {}
        }
    }

    fn start_request(&mut self, validator: PublicKey, request: Request) {
        let committee = self.machine.get_committee();
        let index = committee.find_index(&validator).expect("requests go to members");
        let endpoint =
            self.client.get_endpoint(&committee.get_configuration().validators[usize::from(index)]);
        let connection = self.probed_connections.remove(&validator);
        let deadline = self.start_time + self.machine.get_deadline();
        let task = match request {
            Request::Probe(notice) => self.tasks.spawn(async move {
                match endpoint.probe_connection(notice, deadline).await {
                    Ok(connection) => {
                        Completion::Reply(validator, Ok(Reply::Reachable), Some(connection))
                    }
                    Err(error) => Completion::Reply(validator, Err(error), None),
                }
            }),
            Request::Direct(request) => {
                let client = self.client.clone();
                self.tasks.spawn(async move {
                    let result = send_request(&client, &endpoint, &request, connection).await;
                    Completion::Reply(validator, result.map(Reply::Direct), None)
                })
            }
        };
        self.requests.insert(validator, task);
    }

    async fn wait_for_completion(&mut self, time: Duration) {
        let result = tokio::select! {
            biased;
            Some(result) = self.tasks.join_next_with_id() => result,
            () = sleep_until(self.start_time + time) => return,
        };
        let now = self.start_time.elapsed();
        match result {
            // A task can complete just before it is cancelled.
            Ok((id, Completion::Reply(validator, ..)))
                if self.requests.get(&validator).is_none_or(|task| task.id() != id) => {}
            Ok((_, Completion::Reply(validator, result, connection))) => {
                self.probed_connections.extend(connection.map(|value| (validator, value)));
                self.requests.remove(&validator);
                self.update_committee();
                self.machine.handle_reply(validator, result, now);
            }
            Ok((_, Completion::Record(entry))) => {
                self.is_settled_by_record = true;
                self.machine.handle_record(entry.map(|entry| *entry), now);
            }
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => {}
        }
    }

    /// Passes the round's committee to the machine, if a request has learned a configuration.
    fn update_committee(&mut self) {
        let chain = self.client.get_chain();
        let hash = chain.get_newest().get_hash();
        if std::mem::replace(&mut self.newest_configuration_hash, hash) != hash
            && let Ok(committee) = chain.get_committee(self.get_round())
        {
            self.machine.set_committee(committee);
        }
    }

    fn get_round(&self) -> Round {
        self.machine.get_committee().get_round()
    }
}

/// Sends `request`. If the answer suggests that another configuration governs the round, it first
/// learns that from the same validator, so a false hash delays only that validator's answer.
async fn send_request(
    client: &Client,
    endpoint: &Endpoint,
    request: &DirectRequest,
    connection: Option<Connection>,
) -> Result<DirectResponse, RequestError> {
    let (result, newest_hash) = endpoint.send_after_probe(request, connection).await;
    let round = request.get_round();
    if let Some(hash) = result.as_ref().map_or(newest_hash, find_signed_configuration)
        && !client.is_known_configuration(hash)
    {
        // Without the configuration, the machine rejects what is signed under it.
        let _ = Box::pin(client.follow_configurations(endpoint, hash)).await;
    }
    let result = result.map_err(|error| match error {
        RequestError::Api(error) if error.code == ErrorCode::Unauthorized => {
            ApiError { code: ErrorCode::UnknownBank, ..error }.into()
        }
        error => error,
    });
    match result {
        // Such a validator may be correct, and yet not know the sender or the benchmark.
        Err(RequestError::Api(error))
            if (is_invalid(error.code) || error.code == ErrorCode::UnknownBank)
                && newest_hash.is_some_and(|hash| is_outdated(client, hash, round)) =>
        {
            let message = format!("the validator lacks the configuration of round {round}");
            Err(ApiError::new(ErrorCode::Recovering, message).into())
        }
        Err(RequestError::Api(error))
            if error.code == ErrorCode::NotFound && newest_hash.is_none() =>
        {
            let message = "the validator runs release 0.1; use that release until one is upgraded";
            Err(ApiError::new(error.code, message).into())
        }
        result => result,
    }
}

fn find_signed_configuration(response: &DirectResponse) -> Option<ConfigurationHash> {
    Some(match response {
        DirectResponse::Progress(Progress::Pending) => return None,
        DirectResponse::Progress(
            Progress::Vote { configuration_hash, .. } | Progress::Ack { configuration_hash, .. },
        ) => *configuration_hash,
        DirectResponse::Progress(Progress::Admitted(certificate)) => certificate.configuration_hash,
        DirectResponse::Saved(certificate) => certificate.configuration_hash,
        DirectResponse::Included(proof) => proof.final_header.certificate.configuration_hash,
    })
}

/// Returns whether `hash` is that of a configuration before the one of `round`.
fn is_outdated(client: &Client, hash: ConfigurationHash, round: Round) -> bool {
    let chain = client.get_chain();
    let changes = chain.get_history().iterate_hashes().take_while(|(first, _)| *first <= round);
    let hashes =
        std::iter::once(chain.get_trusted().get_hash()).chain(changes.map(|(_, hash)| hash));
    hashes.skip_while(|known| *known != hash).count() > 1
}

/// Waits, without a timeout, for the final record of `round`, and returns the entry of `id` in it.
async fn wait_for_entry(
    client: &Client,
    round: Round,
    id: TransactionId,
) -> Option<Box<InclusionProof>> {
    loop {
        if client.wait_for_round(round).await.is_ok()
            && let Ok(entry) = client.fetch_inclusion_proof(round, id).await
        {
            return entry.map(|entry| entry.into_inner().into());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
