//! Damage to the files of a running validator process.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zkpot_audit::{Source, audit_rounds};
use zkpot_client::{LedgerReader, Session};

use crate::agent::wait_for_event;
use crate::cluster::{Cluster, select_bank, wait_until};

fn flip_bits(path: &Path, bit_count: usize, generator: &mut StdRng) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    for _ in 0..bit_count {
        let (offset, mut byte) = (generator.random_range(0..file.metadata().unwrap().len()), [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ (1 << generator.random_range(0..8))], offset).unwrap();
    }
}

/// Waits until validator 0 has made two more scrubs and has no damage left. It reads no ledger data.
fn wait_for_repair(cluster: &Cluster, reader: &LedgerReader, runtime: &tokio::runtime::Runtime) {
    let endpoint = reader.get_connections().get_endpoint(&cluster.devnet.get_validators()[0]);
    let read_metric = |name: &str| -> u64 {
        let text = runtime.block_on(endpoint.fetch_metrics()).unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(name));
        value.unwrap().trim().parse().unwrap()
    };
    let scrub_count = read_metric("zkpot_scrubs_total");
    wait_until("validator 0 has no damage", || {
        read_metric("zkpot_scrubs_total") >= scrub_count + 2
            && read_metric("zkpot_damaged_rounds") == 0
    });
}

#[test]
fn an_audit_of_only_the_repaired_validator_passes() {
    let mut cluster = Cluster::start();
    let path = cluster.devnet.get_layout().get_validator_config_path(0);
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("scrub_interval_seconds = 1\n{text}")).unwrap();
    // With three of four validators, every receipt needs the damaged one.
    cluster.devnet.supervisor.kill_validators(&[0, 3]).unwrap();
    cluster.devnet.supervisor.start_validator(0).unwrap();
    let agents = [0, 1].map(|index| {
        cluster.spawn_command(format!("agent {} --model model-{index}", select_bank(index)))
    });
    wait_for_event(&agents[0], "result", 2);

    let session = Session::open(&cluster.devnet.get_layout().get_auditor_config_path()).unwrap();
    let (reader, runtime) = (session.get_reader(), tokio::runtime::Runtime::new().unwrap());
    let directory = cluster.devnet.get_layout().get_data_directory(0);
    let digest = cluster.devnet.get_genesis().schedule[0].digest;
    let [log, benchmark, index] = ["log/000000.log", &format!("benchmarks/{digest}"), "index.redb"]
        .map(|name| directory.join(name));
    let halve_file = |path: &Path| {
        let file = File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    };
    let mut generator = StdRng::seed_from_u64(1);
    let damages: [&mut dyn FnMut(); 3] = [
        &mut || [&log, &benchmark].into_iter().for_each(|path| fs::remove_file(path).unwrap()),
        &mut || [&log, &benchmark, &index].into_iter().for_each(|path| halve_file(path)),
        &mut || {
            [&log, &benchmark].into_iter().for_each(|path| flip_bits(path, 200, &mut generator))
        },
    ];
    for damage in damages {
        damage();
        wait_for_event(&agents[0], "result", cluster.get_open_round() + 1);
        wait_for_repair(&cluster, reader, &runtime);
    }
    let last_round = cluster.get_open_round();
    drop(agents);
    let (genesis, source) =
        (Arc::clone(cluster.devnet.get_genesis()), Source::Network(reader.clone()));
    let record = cluster.read_record(last_round);
    wait_for_repair(&cluster, reader, &runtime);
    runtime.block_on(reader.fetch_final_round()).unwrap();

    cluster.devnet.supervisor.check_processes().unwrap();
    cluster.devnet.supervisor.kill_validators(&[1, 2]).unwrap();
    let summary = runtime.block_on(audit_rounds(genesis, source, 1..=last_round, |_| {})).unwrap();
    assert_eq!(summary.record_hash.to_string(), record["record_hash"]);
    assert!(summary.proof_count >= 8, "{summary:?}");
}
