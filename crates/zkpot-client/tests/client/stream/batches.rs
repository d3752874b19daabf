//! How a processor's submitter collects concurrent calls into batches.

use zkpot_api::AdmissionProof;
use zkpot_client::{SubmitReport, verify_admission};
use zkpot_ledger::{BatchRequest, MAX_BATCH_LENGTH, Transaction};

use super::*;

const WINDOW: Duration = Duration::from_millis(25);

async fn connect_processor(rules_version: u32, remaining_ms: u64) -> (Arc<Network>, Submitter) {
    let mut consortium = TestConsortium::new(1, VALIDATOR_COUNT, 100);
    consortium.settings.rules_version = rules_version;
    let (network, submitter) = Network::connect_consortium(consortium, remaining_ms).await;
    (network, Submitter::for_processor(submitter.get_reader().clone()))
}

impl Network {
    fn sign_member(&self, bank: usize, proof_length: usize) -> Transaction {
        self.consortium.sign_submission(bank, 1, 90, vec![0; proof_length].into())
    }

    /// Submits the transaction of `bank`, and checks its receipt.
    async fn submit_member(
        &self,
        submitter: &Submitter,
        bank: usize,
        proof_length: usize,
        options: &SubmitOptions,
    ) -> SubmitReport {
        let (key, transaction) =
            (&self.consortium.bank_keys[bank], self.sign_member(bank, proof_length));
        let report = submitter.submit(key, &transaction, options).await.unwrap();
        let SubmitOutcome::Saved(proof) = &report.outcome else { panic!("{report:?}") };
        let chain = submitter.get_reader().get_chain();
        assert_eq!(verify_admission(&chain, proof), Ok(transaction.get_header()));
        report
    }

    async fn submit_small_member(&self, submitter: &Submitter, bank: usize) -> SubmitReport {
        self.submit_member(submitter, bank, 100, &SubmitOptions::default()).await
    }

    /// Returns the number of members of each vote request to the first validator, in descending order. A
    /// lone request counts as zero.
    fn list_batch_sizes(&self) -> Vec<usize> {
        let connections = self.lock_connections();
        let frames = connections.iter().filter(|c| c.validator_index == 0).flat_map(|c| &c.frames);
        let mut sizes = Vec::from_iter(frames.filter_map(|frame| match frame {
            ClientFrame::Request(_, DirectRequest::Batch(BatchRequest::Vote(request))) => {
                Some(request.members.len())
            }
            ClientFrame::Request(_, DirectRequest::Vote(_)) => Some(0),
            _ => None,
        }));
        sizes.sort_by(|left, right| right.cmp(left));
        sizes
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_batch_is_sent_at_once_and_the_rest_after_the_window() {
    let (network, submitter) = connect_processor(4, ROUND_DURATION_MS).await;
    let reports =
        join_all((0..100).map(|bank| network.submit_small_member(&submitter, bank))).await;
    submitter.wait_for_deliveries().await;
    assert_eq!(network.list_batch_sizes(), [64, 36]);
    assert_eq!([63, 64].map(|bank| reports[bank].end_time), [Duration::ZERO, WINDOW]);
    assert!(matches!(reports[0].outcome, SubmitOutcome::Saved(AdmissionProof::BatchReceipt(_))));
}

#[tokio::test(start_paused = true)]
async fn rules_version_3_gets_lone_requests() {
    let (network, submitter) = connect_processor(3, ROUND_DURATION_MS).await;
    join_all((0..3).map(|bank| network.submit_small_member(&submitter, bank))).await;
    submitter.wait_for_deliveries().await;
    assert_eq!(network.list_batch_sizes(), [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_transaction_other_limits_and_the_byte_limit_each_start_another_batch() {
    let default = SubmitOptions::default();
    for (second_bank, proof_length, second_options, expected) in [
        (1, 100, &default, &[2][..]),
        (0, 100, &default, &[1, 1]),
        (1, 100, &COMMAND_OPTIONS, &[1, 1]),
        (1, MAX_BATCH_LENGTH / 2, &default, &[1, 1]),
    ] {
        let (network, submitter) = connect_processor(4, ROUND_DURATION_MS).await;
        tokio::join!(
            network.submit_member(&submitter, 0, proof_length, &default),
            network.submit_member(&submitter, second_bank, proof_length, second_options),
        );
        submitter.wait_for_deliveries().await;
        assert_eq!(network.list_batch_sizes(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_just_before_the_deadline_does_not_wait_for_a_window() {
    // The wall clock decides the deadline, and does not advance with virtual time.
    let (network, submitter) = connect_processor(4, 390).await;
    let is_before_deadline = || submitter.get_reader().get_open_round() == 1;
    let report = network.submit_small_member(&submitter, 0).await;
    assert!(report.end_time.is_zero() || !is_before_deadline(), "{:?}", report.end_time);
}

#[tokio::test(start_paused = true)]
async fn a_dropped_call_harms_no_other() {
    // The call is dropped within the window, or while the batch waits for spare connections.
    for (drop_time, expected_size) in [(WINDOW / 2, 1), (Duration::from_secs(1), 2)] {
        let (network, submitter) = connect_processor(4, ROUND_DURATION_MS).await;
        submitter.open_connections(1);
        sleep(Duration::from_millis(1)).await;
        network.lock_connections().iter_mut().for_each(|connection| connection.is_silent = true);
        let dropped = tokio::time::timeout(drop_time, network.submit_small_member(&submitter, 0));
        let (result, _) = tokio::join!(dropped, network.submit_small_member(&submitter, 1));
        assert!(result.is_err());
        assert_eq!(network.list_batch_sizes()[0], expected_size);
    }
}

#[tokio::test(start_paused = true)]
async fn a_hosted_bank_signs_once() {
    let (network, submitter) = connect_processor(4, ROUND_DURATION_MS).await;
    let key = network.consortium.bank_keys[0].clone();
    let signer = SlowSigner { key, delay: Duration::ZERO, signature_count: 0.into() };
    let report = submitter.submit(&signer, &network.sign_member(0, 100), &COMMAND_OPTIONS).await;
    assert!(matches!(report.unwrap().outcome, SubmitOutcome::Saved(_)));
    assert_eq!(signer.signature_count.into_inner(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_inside_a_batch_response_has_no_control_characters() {
    let (network, submitter) = connect_processor(4, ROUND_DURATION_MS).await;
    network.late_validator_count.store(VALIDATOR_COUNT, Relaxed);
    network.lock_connections().iter().for_each(|connection| connection.task.abort());
    sleep(WINDOW).await;
    let (key, transaction) = (&network.consortium.bank_keys[0], network.sign_member(0, 100));
    let report = submitter.submit(key, &transaction, &COMMAND_OPTIONS).await.unwrap();
    let SubmitOutcome::Refused(error) = report.outcome else { panic!("{report:?}") };
    assert_eq!(error.message, "the round has closed  [8m");
}

#[tokio::test(start_paused = true)]
async fn batches_without_an_outcome_make_further_ones_larger() {
    let (network, submitter) = connect_processor(4, ROUND_DURATION_MS).await;
    let options = SubmitOptions { retry_timeout: None, timeout: Some(Duration::from_secs(25)) };
    submitter.open_connections(1);
    sleep(Duration::from_secs(5)).await;
    // The validators answer only pings, so that no stream is replaced.
    network.ignores_requests.store(true, Relaxed);
    let submit = async |index: u32| {
        sleep(WINDOW * 2 * index).await;
        let bank = index as usize % 100;
        let transaction = network.consortium.sign_submission(bank, 1, index / 100, vec![0].into());
        submitter.submit(&network.consortium.bank_keys[bank], &transaction, &options).await
    };
    let calls = join_all((0..400).map(submit));
    assert!(tokio::time::timeout(Duration::from_secs(21), calls).await.is_err());
    let connections = network.lock_connections();
    let frames = connections.iter().filter(|c| c.validator_index == 0).flat_map(|c| &c.frames);
    let notices = frames.filter_map(|frame| match frame {
        ClientFrame::Notice(notice) => Some(*notice),
        _ => None,
    });
    let count = std::collections::HashSet::<_>::from_iter(notices).len();
    assert!((256..280).contains(&count), "{count} batches");
}
