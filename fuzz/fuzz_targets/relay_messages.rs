//! Feeds an assembler the messages of faulty peers, mixed with true pieces and with the starts and ends of
//! relays. The encoding must be canonical, memory must stay bounded, no correct peer may be blamed, and no
//! relay may decode to another proof.
#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use borsh::BorshDeserialize;
use libfuzzer_sys::fuzz_target;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{AttemptId, Committee, Domain, Ed25519, MemberSet, Piece, compute_hash};
use zkpot_relay::{Assembler, AssemblerLimits, Output, RelayJob, RelayOutcome};
use zkpot_transport::RelayMessage;

const VALIDATOR_COUNT: u8 = 7;
/// Validator 0 runs the assembler.
const FAULTY_INDICES: [u8; 2] = [1, 2];
const LIMITS: AssemblerLimits =
    AssemblerLimits { max_started_bytes: 4 << 10, max_early_bytes: 2 << 10 };

/// Each job with all its pieces.
static RELAYS: LazyLock<[(RelayJob, Vec<Piece>); 4]> = LazyLock::new(|| {
    let genesis = TestConsortium::new(1, VALIDATOR_COUNT.into(), 1).build_genesis();
    let committee = Committee::new(1, genesis, &Ed25519);
    [1, 7, 8, 300].map(|length| {
        let proof = Vec::from_iter((0..length).map(|index| index as u8));
        let proof_hashes = vec![Some(compute_hash(Domain::Proof, &proof[..]))];
        let (batch_id, count) = (AttemptId([0; 32]), VALIDATOR_COUNT.into());
        let (plan, pieces) =
            zkpot_relay::encode(batch_id, MemberSet::FIRST, &[proof.into()], count);
        let job = RelayJob {
            committee: committee.clone(),
            relay_id: plan.get_id(),
            plan,
            piece: pieces[0].clone(),
            proof_hashes,
            senders: vec![committee.get_key(0).unwrap()],
            recipients: Vec::new(),
        };
        (job, pieces)
    })
});

fuzz_target!(|input: &[u8]| {
    let get_key = |index: u8| RELAYS[0].0.committee.get_key(index.into()).unwrap();
    let (mut assembler, mut now) = (Assembler::new(get_key(0), LIMITS), Duration::ZERO);
    let (mut remainder, mut results) = (input, Vec::new());
    while let Ok([action, relay_index, peer_index]) = <[u8; 3]>::deserialize(&mut remainder) {
        let (job, pieces) = &RELAYS[usize::from(relay_index) % RELAYS.len()];
        let faulty_peer = get_key(FAULTY_INDICES[usize::from(peer_index) % 2]);
        match action % 8 {
            0 => assembler.start_relay(job.clone(), now),
            1 => drop(assembler.end_relay(job.relay_id)),
            2 => {
                let index = 1 + peer_index % (VALIDATOR_COUNT - 1);
                let piece = pieces[usize::from(index)].clone();
                assembler.add_piece(get_key(index), job.relay_id, piece, now);
            }
            3 | 4 => {
                let encoding = remainder;
                let Ok(message) = RelayMessage::deserialize(&mut remainder) else { return };
                assert!(encoding.starts_with(&borsh::to_vec(&message).unwrap()));
                if let RelayMessage::Piece(relay_id, piece) = message {
                    let relay_id = if action % 8 == 3 { job.relay_id } else { relay_id };
                    assembler.add_piece(faulty_peer, relay_id, piece, now);
                }
            }
            5 => results.extend(assembler.take_task().map(|task| task.run())),
            6 if !results.is_empty() => {
                assembler.finish_task(results.remove(usize::from(peer_index) % results.len()), now);
            }
            _ => {
                now += Duration::from_millis(100) * peer_index.into();
                assembler.discard_expired(now);
            }
        }
        let status = assembler.get_status();
        assert!(status.started_bytes <= LIMITS.max_started_bytes);
        assert!(status.early_bytes <= LIMITS.max_early_bytes);
        assert!(status.open_count > 0 || status.started_bytes == 0);
        while let Some(output) = assembler.poll_output() {
            match output {
                Output::Ended { outcome, .. } => assert_ne!(outcome, RelayOutcome::Mismatched),
                Output::InvalidPiece(_, index) => assert!(FAULTY_INDICES.contains(&(index as u8))),
                Output::SendPiece(..) => {}
            }
        }
    }
});
