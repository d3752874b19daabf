//! The memory that counts as available after a proof. This binary has one test, because it measures its process.
#![cfg(target_env = "gnu")]

#[allow(dead_code, reason = "the client's tests use the other behaviours")]
#[path = "../../zkpot-client/tests/client/mock.rs"]
mod mock;

use std::hint::black_box;

use procfs_core::FromRead;
use procfs_core::process::Status;
use zkpot_bank::Bank;

#[tokio::test]
async fn freed_blocks_do_not_count_as_used() {
    let (cluster, directory) = (mock::MockCluster::start(1).await, tempfile::tempdir().unwrap());
    cluster.open_session(&directory);
    let _bank = Bank::open(&directory.path().join("bank.toml")).unwrap();
    let read_used_mib = || Status::from_file("/proc/self/status").unwrap().vmdata.unwrap() >> 10;
    let initial_mib = read_used_mib();
    for length in [24 << 20, 20 << 20] {
        drop(black_box(vec![1_u8; length]));
    }
    let final_mib = read_used_mib();
    assert!(final_mib < initial_mib + 8, "from {initial_mib} MiB to {final_mib} MiB");
}
