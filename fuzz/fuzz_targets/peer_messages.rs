//! Decodes a sequence of peer messages and feeds it to a replica, for which every signature is
//! valid. The encoding must be canonical, and the replica must not panic.
#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use borsh::BorshDeserialize;
use libfuzzer_sys::fuzz_target;
use zkpot_consensus::{
    Effect, Event, Identity, MemoryStorage, Message, Parameters, Replica, Timestamp, Verdict,
};
use zkpot_fuzz::AcceptAll;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{BootId, Configuration};

static FIXTURE: LazyLock<(TestConsortium, Arc<Configuration>)> = LazyLock::new(|| {
    let consortium = TestConsortium::new(1, 4, 2);
    let genesis = consortium.build_genesis();
    (consortium, genesis)
});

fuzz_target!(|input: &[u8]| {
    let (consortium, genesis) = &*FIXTURE;
    let signer = Arc::new(consortium.validator_keys[0].clone());
    let identity = Identity { signer, scheme: &AcceptAll, boot_id: BootId([0; 16]) };
    let (mut storage, mut now) = (MemoryStorage::new(genesis.clone()), Timestamp::default());
    let mut replica = Replica::new(identity, Parameters::default(), storage.load_state(), now);

    let mut remainder = input;
    while let Ok(step @ (peer_index, delay_seconds, _)) =
        &<(u8, u8, Message)>::deserialize(&mut remainder)
    {
        let consumed = &input[..input.len() - remainder.len()];
        assert!(consumed.ends_with(&borsh::to_vec(step).unwrap()));
        now.monotonic += Duration::from_secs((*delay_seconds).into());
        now.wall_ms += 1000 * u64::from(*delay_seconds);
        let peer = genesis.validators[1 + usize::from(*peer_index) % 3].public_key;
        replica.handle_event(now, Event::Message(peer, step.2.clone()));
        replica.handle_timeout(now);
        while let Some(effect) = replica.poll_effect() {
            match effect {
                Effect::Write(writes) => {
                    writes.into_iter().for_each(|write| storage.apply_write(write));
                    replica.handle_event(now, Event::WriteCompleted);
                }
                Effect::Read(read) => {
                    replica.handle_event(now, Event::ReadCompleted(read.execute(&storage)));
                }
                Effect::Verify(job) => {
                    replica.handle_event(
                        now,
                        Event::ProofVerified(job.transaction_id, Verdict::Valid),
                    );
                }
                _ => {}
            }
        }
    }
});
