use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    AttemptId, Committee, Digest, Domain, Ed25519, MAX_VALIDATOR_COUNT, Piece, PieceVerifier,
    PublicKey, compute_hash, get_quorum_size, get_required_piece_count,
};
use zkpot_model::MAX_PROOF_LENGTH;

use super::*;

const NOW: Duration = Duration::from_secs(100);
const LIMITS: AssemblerLimits =
    AssemblerLimits { max_started_bytes: 1 << 20, max_early_bytes: 64 << 10 };

fn create_proof(seed: u8, length: usize) -> Bytes {
    (0..length).map(|index| ((index * index) >> 3) as u8 ^ seed).collect()
}

fn hash_proofs(proofs: &[Bytes]) -> Vec<Option<Digest>> {
    proofs.iter().map(|proof| Some(compute_hash(Domain::Proof, &proof[..]))).collect()
}

fn encode_proofs(proofs: &[Bytes], validator_count: usize) -> (RelayPlan, Vec<Piece>) {
    encode(AttemptId([1; 32]), (0..proofs.len()).collect(), proofs, validator_count)
}

fn corrupt_piece(piece: &Piece) -> Piece {
    Piece { bytes: piece.bytes.iter().map(|byte| !byte).collect(), path: piece.path.clone() }
}

/// Validator 0 of a committee.
struct Host {
    committee: Committee,
    assembler: Assembler,
    outcomes: Vec<RelayOutcome>,
}

/// One relay, as its submitter has encoded it.
struct Payload {
    job: RelayJob,
    pieces: Vec<Piece>,
    proofs: Vec<Option<Bytes>>,
}

/// The outputs of an assembler, by kind.
#[derive(Debug, Default, PartialEq)]
struct Outputs {
    sent_ids: Vec<RelayId>,
    ends: Vec<(RelayId, Vec<Option<Bytes>>)>,
    invalid_indices: Vec<usize>,
}

impl Host {
    fn new(validator_count: usize, limits: AssemblerLimits) -> Self {
        let genesis = TestConsortium::new(1, validator_count, 1).build_genesis();
        let committee = Committee::new(1, genesis, &Ed25519);
        Self {
            assembler: Assembler::new(committee.get_key(0).unwrap(), limits),
            committee,
            outcomes: Vec::new(),
        }
    }

    /// Each member is a bank's number and the length of its proof.
    fn create_payload(&self, members: &[(u8, usize)]) -> Payload {
        let proofs = Vec::from_iter(members.iter().map(|&(bank, len)| create_proof(bank, len)));
        let (plan, pieces) = encode_proofs(&proofs, self.committee.get_validator_count());
        let job = RelayJob {
            committee: self.committee.clone(),
            relay_id: plan.get_id(),
            plan,
            piece: pieces[0].clone(),
            proof_hashes: hash_proofs(&proofs),
            senders: members.iter().map(|(bank, _)| PublicKey([*bank; 32])).collect(),
            recipients: Vec::new(),
        };
        Payload { job, pieces, proofs: proofs.into_iter().map(Some).collect() }
    }

    fn start_relay(&mut self, payload: &Payload) {
        self.assembler.start_relay(payload.job.clone(), NOW);
    }

    fn add_piece(&mut self, payload: &Payload, index: usize, piece: Piece) {
        let peer = self.committee.get_key(index as u16).unwrap();
        self.assembler.add_piece(peer, payload.job.relay_id, piece, NOW);
    }

    fn add_pieces(&mut self, payload: &Payload, indices: Range<usize>) {
        indices.for_each(|index| self.add_piece(payload, index, payload.pieces[index].clone()));
    }

    fn run_tasks(&mut self) -> Outputs {
        while let Some(task) = self.assembler.take_task() {
            self.assembler.finish_task(task.run(), NOW);
        }
        let mut outputs = Outputs::default();
        while let Some(output) = self.assembler.poll_output() {
            match output {
                Output::SendPiece(job, _) => outputs.sent_ids.push(job.relay_id),
                Output::Ended { relay_id, proofs, outcome, .. } => {
                    outputs.ends.push((relay_id, proofs));
                    self.outcomes.push(outcome);
                }
                Output::InvalidPiece(_, index) => outputs.invalid_indices.push(index.into()),
            }
        }
        outputs
    }

    fn count_bytes(&self) -> usize {
        let status = self.assembler.get_status();
        status.started_bytes + status.early_bytes
    }
}

impl Payload {
    fn get_end(&self) -> (RelayId, Vec<Option<Bytes>>) {
        (self.job.relay_id, self.proofs.clone())
    }
}

#[test]
fn any_quorum_of_any_committee_restores_the_proofs() {
    let proofs = [create_proof(1, 1), create_proof(2, 2_001), create_proof(3, 700)];
    for count in 1..=MAX_VALIDATOR_COUNT {
        let ((plan, pieces), required_count) =
            (encode_proofs(&proofs, count), get_required_piece_count(count));
        assert!(required_count <= get_quorum_size(count));
        assert!(pieces.iter().enumerate().all(|(i, piece)| check_piece(&plan, count, i, piece)));
        let last_pieces = pieces.into_iter().map(|piece| piece.bytes).enumerate().rev();
        let mut last_pieces = BTreeMap::from_iter(last_pieces.take(required_count));
        let hashes = hash_proofs(&proofs);
        assert_eq!(decode(&plan, count, &last_pieces, &hashes), proofs.clone().map(Some));
        last_pieces.pop_first();
        assert_eq!(decode(&plan, count, &last_pieces, &hashes), [None, None, None]);
    }
}

#[test]
fn assembles_the_longest_proof_within_the_least_limits() {
    for count in [1, 2, 3, 4, 100, MAX_VALIDATOR_COUNT] {
        let mut host = Host::new(count, AssemblerLimits::derive(0));
        let payload = host.create_payload(&[(1, MAX_PROOF_LENGTH)]);
        host.add_pieces(&payload, count.div_ceil(3)..count);
        host.start_relay(&payload);
        assert!(host.run_tasks().ends == [payload.get_end()], "{count} validators");
    }
}

/// Validators of different releases must agree on the pieces, whatever the version of the library.
#[test]
fn the_pieces_of_a_payload_never_change() {
    let (plan, _) = encode_proofs(&[create_proof(1, 20_000)], 100);
    let expected = "2c35c05fb067ebd41eecca78d989fef813da48a6491235bd5d8c575f4d3313a2";
    assert_eq!(plan.root.to_string(), expected);
}

#[test]
fn a_piece_is_valid_only_with_its_own_bytes_path_and_index() {
    let (plan, pieces) = encode_proofs(&[create_proof(1, 500)], 7);
    let short_path = Piece { path: pieces[1].path[1..].to_vec(), ..pieces[1].clone() };
    for piece in [&corrupt_piece(&pieces[1]), &short_path, &pieces[2]] {
        assert!(!check_piece(&plan, 7, 1, piece));
    }
    assert!(!check_piece(&plan, 7, 7, &pieces[6]));
}

#[test]
fn a_shared_verifier_accepts_exactly_the_true_bytes_in_any_order() {
    for count in 1..=40 {
        let (plan, pieces) = encode_proofs(&[create_proof(1, 5_000)], count);
        let forged_bytes = Vec::from_iter(pieces.iter().map(|piece| corrupt_piece(piece).bytes));
        let (_, forged_pieces) = Piece::commit_all(forged_bytes);
        let mut verifier = PieceVerifier::new(plan.root, count);
        for index in (0..count).map(|step| step * 41 % count) {
            // A refused path must leave no node behind, or the second pass would accept it.
            for other in (0..count).chain(0..count) {
                assert!(!verifier.verify_piece(other, &forged_pieces[other]));
            }
            let piece = &pieces[index];
            assert!(
                !verifier.verify_piece(index, &Piece { path: Vec::new(), ..corrupt_piece(piece) })
            );
            assert!(!verifier.verify_piece(count, piece));
            assert!(verifier.verify_piece(index, piece), "piece {index} of {count}");
        }
    }
}

#[test]
fn sends_the_own_piece_at_once_and_hashes_only_k_pieces() {
    let mut host = Host::new(100, LIMITS);
    let payload = host.create_payload(&[(1, 20_000), (2, 15_001)]);
    host.add_pieces(&payload, 90..100);
    host.start_relay(&payload);
    host.start_relay(&payload);
    assert_eq!(host.run_tasks().sent_ids, [payload.job.relay_id]);
    host.add_pieces(&payload, 42..100);
    assert_eq!(host.run_tasks(), Outputs::default());
    host.add_pieces(&payload, 34..42);
    assert_eq!(host.run_tasks(), Outputs { ends: vec![payload.get_end()], ..Outputs::default() });
    host.add_pieces(&payload, 1..34);
    assert_eq!((host.run_tasks(), host.count_bytes()), (Outputs::default(), 0));
    let status = host.assembler.get_status();
    assert_eq!((status.hashed_count, status.open_count), (60, 0));
    assert_eq!(host.outcomes, [RelayOutcome::Decoded]);
}

#[test]
fn each_invalid_piece_names_its_sender_and_costs_at_most_one_hash() {
    let mut host = Host::new(100, LIMITS);
    let payload = host.create_payload(&[(1, 20_000)]);
    host.start_relay(&payload);
    host.add_piece(&payload, 1, Piece { bytes: Bytes::new(), path: Vec::new() });
    for index in (2..34).chain(2..34) {
        host.add_piece(&payload, index, corrupt_piece(&payload.pieces[index]));
    }
    host.add_pieces(&payload, 1..92);
    let outputs = host.run_tasks();
    assert_eq!((outputs.invalid_indices, outputs.ends), ((1..34).collect(), Vec::new()));
    host.add_pieces(&payload, 92..100);
    assert_eq!(host.run_tasks(), Outputs { ends: vec![payload.get_end()], ..Outputs::default() });
    assert_eq!(host.assembler.get_status().hashed_count, 60 + 32);
}

#[test]
fn an_invalid_own_piece_is_not_sent_and_the_peers_pieces_still_decode() {
    let mut host = Host::new(4, LIMITS);
    let mut payload = host.create_payload(&[(1, 999)]);
    payload.job.piece = corrupt_piece(&payload.job.piece);
    host.start_relay(&payload);
    host.add_pieces(&payload, 2..4);
    assert_eq!(host.run_tasks(), Outputs { ends: vec![payload.get_end()], ..Outputs::default() });
}

#[test]
fn only_the_members_with_another_hash_or_without_one_are_missing() {
    let mut host = Host::new(4, LIMITS);
    let mut payload = host.create_payload(&[(1, 100), (2, 101), (3, 102), (4, 103)]);
    payload.job.proof_hashes[..2].copy_from_slice(&[Some(Digest([0; 32])), None]);
    payload.proofs[..2].fill(None);
    host.start_relay(&payload);
    host.add_pieces(&payload, 3..4);
    let outputs = host.run_tasks();
    assert_eq!((outputs.ends, outputs.invalid_indices), (vec![payload.get_end()], Vec::new()));
    assert_eq!(host.outcomes, [RelayOutcome::Mismatched]);
}

#[test]
fn an_ended_relay_still_sends_the_own_piece_but_reports_nothing() {
    let mut host = Host::new(4, LIMITS);
    let payloads = [1, 2].map(|bank| host.create_payload(&[(bank, 999)]));
    host.start_relay(&payloads[0]);
    host.add_pieces(&payloads[0], 1..4);
    let tasks = Vec::from_iter(std::iter::from_fn(|| host.assembler.take_task()));
    host.start_relay(&payloads[1]);
    host.add_pieces(&payloads[1], 1..4);
    let sent_ids = Vec::from_iter(payloads.iter().map(|payload| payload.job.relay_id));
    assert!(sent_ids.iter().all(|id| host.assembler.end_relay(*id)));
    tasks.into_iter().for_each(|task| host.assembler.finish_task(task.run(), NOW));
    assert_eq!(host.run_tasks(), Outputs { sent_ids, ..Outputs::default() });
    assert_eq!(host.count_bytes(), 0);
}

#[test]
fn a_flood_of_early_pieces_displaces_only_its_senders_own() {
    let mut host = Host::new(4, LIMITS);
    let payload = host.create_payload(&[(1, 20_000)]);
    host.add_pieces(&payload, 1..2);
    for bank in 2..50 {
        host.add_pieces(&host.create_payload(&[(bank, 9_000)]), 2..3);
        assert!(host.count_bytes() <= LIMITS.max_early_bytes);
    }
    host.start_relay(&payload);
    assert_eq!(host.run_tasks().ends, [payload.get_end()]);
    host.assembler.discard_expired(NOW + EARLY_PIECE_TIMEOUT / 2);
    assert!(host.count_bytes() > 0);
    host.assembler.discard_expired(NOW + EARLY_PIECE_TIMEOUT);
    assert_eq!(host.count_bytes(), 0);
}

#[test]
fn a_backlog_serves_the_banks_that_have_relayed_least_first() {
    let mut host = Host::new(4, LIMITS);
    let hosted_members = Vec::from_iter((10..20).map(|bank| (bank, 20_000)));
    let payloads = [&[(1, 120_000)], &[(2, 30_000)], &[(2, 29_000)], &hosted_members[..]]
        .map(|members| host.create_payload(members));
    for payload in &payloads {
        host.start_relay(payload);
        host.add_pieces(payload, 1..3);
    }
    assert_eq!(host.assembler.measure_backlog(3 * NOW), 2 * NOW);
    let (outputs, expected) = (host.run_tasks(), [1, 3, 2, 0].map(|index| &payloads[index]));
    assert_eq!(outputs.sent_ids, expected.map(|payload| payload.job.relay_id));
    assert!(outputs.ends == expected.map(Payload::get_end));
    assert_eq!(host.assembler.measure_backlog(3 * NOW), Duration::ZERO);
}

#[test]
fn without_memory_the_relay_of_the_heaviest_bank_fails() {
    let mut host = Host::new(7, AssemblerLimits { max_started_bytes: 100_000, ..LIMITS });
    let payloads = [(1, 120_000), (2, 20_000)].map(|member| host.create_payload(&[member]));
    payloads.iter().for_each(|payload| host.start_relay(payload));
    host.add_pieces(&payloads[0], 1..4);
    host.add_pieces(&payloads[1], 1..4);
    assert!(host.count_bytes() <= 100_000);
    let expected = [(payloads[0].job.relay_id, vec![None]), payloads[1].get_end()];
    assert!(host.run_tasks().ends == expected);
    assert_eq!(host.outcomes, [RelayOutcome::Evicted, RelayOutcome::Decoded]);
}
