//! What a validator says about its own limits.

use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{Edit, Signer};

use super::cluster::TestCluster;
use super::wait_until;
use crate::ApiAccess;

/// Returns the available and the required uplink, if the status lists it as too low.
fn find_low_uplink(cluster: &TestCluster) -> Option<(u64, u64)> {
    let status = cluster.runtime.block_on(cluster.connect_to(0).fetch_status()).unwrap();
    let limit = status.low_limits.into_iter().find(|limit| limit.resource == "uplink")?;
    Some((limit.available, limit.required))
}

fn wait_for_metric(cluster: &TestCluster, line: &str) {
    wait_until(|| cluster.fetch_text("/metrics").1.lines().any(|other| other == line));
}

#[test]
fn reports_a_limit_with_both_numbers_once_a_change_adds_too_many_banks() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.configs[0].uplink_mbit_s = 6.try_into().ok();
    cluster.start_nodes([0]);
    wait_for_metric(&cluster, "zkpot_resource_required{resource=\"uplink\"} 6");
    wait_for_metric(&cluster, "zkpot_resource_available{resource=\"uplink\"} 6");
    assert_eq!(find_low_uplink(&cluster), None);

    let add_bank = |index| {
        let public_key = derive_key(7, "new bank", index).get_public_key();
        Edit::AddBank { name: format!("new-{index}"), public_key, delegate: None }
    };
    cluster.submit_to(0, &cluster.sign_change(1, (0..100).map(add_bank).collect())).unwrap();
    cluster.finalize_round(1);
    wait_until(|| find_low_uplink(&cluster) == Some((6, 7)));
    wait_for_metric(&cluster, "zkpot_resource_required{resource=\"uplink\"} 7");
    let expected = 4_096 + 3 * (cluster.consortium.bank_keys.len() + 100);
    wait_for_metric(
        &cluster,
        &format!("zkpot_resource_required{{resource=\"open_files\"}} {expected}"),
    );
    wait_for_metric(&cluster, "zkpot_evictions_total{budget=\"connections\"} 0");
}

#[cfg(target_os = "linux")]
#[test]
fn compares_the_settings_of_the_running_kernel() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.start_nodes([0]);
    for (setting, path) in
        [("net.core.somaxconn", "core/somaxconn"), ("net.ipv4.tcp_rmem", "ipv4/tcp_rmem")]
    {
        let text = std::fs::read_to_string(format!("/proc/sys/net/{path}")).unwrap();
        let value = text.split_whitespace().last().unwrap();
        wait_for_metric(
            &cluster,
            &format!("zkpot_resource_available{{resource=\"{setting}\"}} {value}"),
        );
    }
}
