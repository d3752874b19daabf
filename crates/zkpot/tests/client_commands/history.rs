//! Audits of pruned rounds, with validator processes that lie, lose their disks and change.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde_json::Value;
use zkpot_devnet::KeySource;
use zkpot_devnet::testing::wait_for_value;
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{Round, Signer, get_fault_limit, get_quorum_size, get_required_spare_count};
use zkpot_node::{ArchiveDecorator, ArchiveRequest, Environment, Node, ValidatorConfig};

use crate::agent::wait_for_event;
use crate::cluster::{AUDITOR, Cluster, Workspace, select_bank};
use crate::governance::{OPERATOR, approve_change, format_validator};
use crate::holdout::CURATOR;

/// The holdout applies to this round and the next three.
const FIRST_HOLDOUT_ROUND: Round = 5;
const LAST_AUDITED_ROUND: Round = 8;
const PERIOD_ROUND_COUNT: u32 = 4;
const TIMEOUT: Duration = Duration::from_secs(600);

/// Claims its shards, and inverts every byte of them.
struct Liar;

impl ArchiveDecorator for Liar {
    fn decorate_reply(
        &self,
        request: ArchiveRequest,
        value: Option<Bytes>,
    ) -> Option<Option<Bytes>> {
        let mask = if matches!(request, ArchiveRequest::Inventory(_)) { 0 } else { u8::MAX };
        Some(value.map(|bytes| bytes.iter().map(|byte| byte ^ mask).collect()))
    }
}

struct HistoryCluster {
    /// They run in this process, because the `zkpot` binary cannot lie.
    liars: BTreeMap<usize, Node>,
    cluster: Cluster,
    /// The result of an audit of the rounds up to [`LAST_AUDITED_ROUND`], before any was pruned.
    expected_audit: Value,
}

impl HistoryCluster {
    /// Creates rounds with proofs from round 1 on. No validator prunes them yet.
    fn start(validator_count: usize, round_seconds: u64) -> Self {
        let workspace = Workspace::with_generated_data();
        let holdout = workspace.read_benchmark("holdout");
        let mut cluster = Cluster::create_with(workspace, validator_count, |consortium| {
            consortium.schedule_holdout(&holdout, FIRST_HOLDOUT_ROUND, FIRST_HOLDOUT_ROUND - 2);
            let settings = &mut consortium.settings;
            let public = settings.schedule[0];
            let first_round = LAST_AUDITED_ROUND + 1;
            settings.schedule.push(zkpot_ledger::ScheduledBenchmark { first_round, ..public });
            settings.period_round_count = Some(PERIOD_ROUND_COUNT);
            settings.timing.round_duration_ms = 1_000 * round_seconds;
            settings.timing.start_time_ms += 1_000 * validator_count as u64;
        });
        cluster.start_validators();
        let agents = [0, 1].map(|index| {
            cluster.spawn_command(format!("agent {} --model model-{index}", select_bank(index)))
        });
        cluster.run_command(format!("benchmark release holdout {CURATOR} --wait")).unwrap();
        wait_for_event(&agents[0], "result", LAST_AUDITED_ROUND);
        drop(agents);
        let mut fixture = Self { liars: BTreeMap::new(), cluster, expected_audit: Value::Null };
        fixture.expected_audit = fixture.run_audit();
        let rounds = FIRST_HOLDOUT_ROUND..=LAST_AUDITED_ROUND;
        assert!(rounds.into_iter().any(|round| fixture.has_proof(round)), "no holdout was used");
        fixture
    }

    fn has_proof(&self, round: Round) -> bool {
        let record = self.cluster.read_record(round);
        record["entries"].as_array().unwrap().iter().any(|entry| entry["accuracy"].is_number())
    }

    /// Makes validator `index` prune each period at once, from its next start on.
    fn shorten_retention(&self, index: usize) {
        let path = self.cluster.devnet.get_layout().get_validator_config_path(index);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("log_retention_seconds = 0\nscrub_interval_seconds = 5\n{text}"))
            .unwrap();
    }

    fn prune_history(&mut self) {
        let validator_count = self.cluster.devnet.get_validators().len();
        (0..validator_count).for_each(|index| self.shorten_retention(index));
        self.cluster
            .devnet
            .supervisor
            .kill_validators(&Vec::from_iter(0..validator_count))
            .unwrap();
        self.cluster.start_validators();
        self.wait_for_shards(0..validator_count);
    }

    fn fetch_status(&self) -> Value {
        self.cluster.run_command(format!("status {AUDITOR}")).unwrap_or_else(|report| report)
    }

    /// Waits until the members `indexes` hold the audited rounds only as their shard of the
    /// current committee's code.
    fn wait_for_shards(&mut self, indexes: Range<usize>) {
        wait_for_value("the validators hold only their shards", TIMEOUT, || {
            self.cluster.devnet.supervisor.check_processes().unwrap();
            let status = self.fetch_status();
            let rows = status["validators"].as_array()?;
            let holds_only_shards = |index: usize| {
                let directory = self.cluster.devnet.get_layout().get_data_directory(index);
                let list_names = |name| {
                    let entries =
                        fs::read_dir(directory.join(name)).into_iter().flatten().flatten();
                    entries.map(|entry| entry.file_name().into_string().unwrap())
                };
                let mut shards: Vec<_> = list_names("packs").collect();
                shards.retain(|name| {
                    name.starts_with("000000.shard") || name.starts_with("000001.shard")
                });
                shards.sort();
                let expected = [0, 1].map(|p| format!("00000{p}.shard-{index}-of-{}", rows.len()));
                let holdout = self.cluster.devnet.get_genesis().schedule[1].digest.to_string();
                rows.get(index).and_then(|row| row["history"]["pruned_round"].as_u64())
                    >= Some(LAST_AUDITED_ROUND)
                    && shards == expected
                    && list_names("benchmarks").all(|name| name != holdout)
            };
            indexes.clone().all(holds_only_shards).then_some(())
        });
    }

    fn run_audit(&self) -> Value {
        // The auditor keeps nothing from its earlier audits.
        let directory = tempfile::tempdir_in(self.cluster.get_path("")).unwrap();
        let config = "genesis = '../genesis.zkc'\nkey = '../auditor/auditor.key'";
        fs::write(directory.path().join("auditor.toml"), config).unwrap();
        let path = directory.path().join("auditor.toml");
        let command =
            format!("audit --config {} --last-round {LAST_AUDITED_ROUND}", path.display());
        let report = self.cluster.run_command(command).unwrap();
        let fields = ["record_hash", "proof_count", "transaction_count"].into_iter();
        fields.map(|field| Some(report[field].clone()).filter(|v| !v.is_null()).unwrap()).collect()
    }

    fn wipe_validators(&mut self, indexes: Range<usize>) {
        indexes.for_each(|index| self.cluster.devnet.supervisor.wipe_validator(index).unwrap());
    }

    /// Audits while f of `validator_count` validators lie and half as many are wiped. The wiped ones
    /// then repair themselves among the liars.
    fn audit_with_faults(&mut self, validator_count: usize) {
        let liar_count = get_fault_limit(validator_count);
        let wiped = liar_count..get_required_spare_count(validator_count);
        for index in 0..liar_count {
            self.cluster.devnet.supervisor.kill_validators(&[index]).unwrap();
            let path = self.cluster.devnet.get_layout().get_validator_config_path(index);
            let environment =
                Environment { archive_decorator: Some(Arc::new(Liar)), ..Environment::default() };
            let node = Node::start(&ValidatorConfig::read_file(&path).unwrap(), environment);
            self.liars.insert(index, node.unwrap());
            self.wait_until_ready(index..index + 1);
        }
        self.wipe_validators(wiped.clone());
        assert_eq!(self.run_audit(), self.expected_audit);
        let expected = validator_count - wiped.len() - liar_count - 1;
        wait_for_value("the status shows the margin", TIMEOUT, || {
            (self.fetch_status()["history"]["spare_count"] == expected).then_some(())
        });

        let supervisor = &mut self.cluster.devnet.supervisor;
        wiped.clone().for_each(|index| supervisor.start_validator(index).unwrap());
        self.wait_for_shards(wiped);
        while let Some((index, liar)) = self.liars.pop_first() {
            liar.stop().unwrap();
            self.cluster.devnet.supervisor.start_validator(index).unwrap();
            self.wait_until_ready(index..index + 1);
        }
    }

    fn wait_until_ready(&mut self, indexes: Range<usize>) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(self.cluster.devnet.wait_until_ready(indexes, TIMEOUT)).unwrap();
    }

    /// Returns the edits that remove the validators `indexes`.
    fn describe_removals(indexes: Range<usize>) -> String {
        indexes
            .map(|i| format!("[[edits]]\nremove_validator = {{ name = 'validator-{i}' }}\n"))
            .collect()
    }

    /// Asserts that the commands refuse to replace all validators, although nothing is pruned.
    fn assert_replacement_refused(&self, validator_count: usize) {
        let describe_edit = |index: usize| {
            let mut validator = self.cluster.devnet.get_validators()[index].clone();
            validator.public_key = derive_key(0, "replacement", index).get_public_key();
            format!("[[edits]]\nreplace_validator = {}\n", format_validator(&validator))
        };
        self.cluster
            .write_text("all.toml", String::from_iter((0..validator_count).map(describe_edit)));
        let refusal =
            self.cluster.get_failure(format!("change propose all.toml {OPERATOR} --output all"));
        assert!(
            refusal.contains("0 running validators would hold the unpruned rounds"),
            "{refusal}"
        );
    }

    fn apply_change(&self, name: &str, edits: &str, validator_count: usize) {
        approve_change(&self.cluster, name, edits, get_quorum_size(validator_count));
        let applied = self.cluster.run_command(format!("change submit {name} {OPERATOR} --wait"));
        self.cluster.read_record(&applied.unwrap()["activation_round"]);
    }
}

fn check_history(mut fixture: HistoryCluster, grown_count: usize) {
    let validator_count = fixture.cluster.devnet.get_validators().len();
    let start_time = Instant::now();
    let report_step = |step| eprintln!("{:.0?}: {step}", start_time.elapsed());
    fixture.assert_replacement_refused(validator_count);
    fixture.prune_history();
    fixture.audit_with_faults(validator_count);
    report_step("audited with liars and wiped validators");

    let group_size = get_fault_limit(validator_count).div_ceil(2);
    for first_index in (0..validator_count).step_by(group_size) {
        let group = first_index..validator_count.min(first_index + group_size);
        fixture.wipe_validators(group.clone());
        fixture.cluster.start_validators();
        fixture.wait_for_shards(group);
    }
    fixture.audit_with_faults(validator_count);
    report_step("audited after every validator was wiped and repaired");

    let mut edits = String::new();
    for index in validator_count..grown_count {
        let devnet = &mut fixture.cluster.devnet;
        devnet.add_validator(&KeySource::Random.create_validator_keys(index)).unwrap();
        edits += &format!(
            "[[edits]]\nadd_validator = {}\n",
            format_validator(&devnet.get_validators()[index])
        );
        fixture.shorten_retention(index);
    }
    fixture.cluster.start_validators();
    fixture.apply_change("growth", &edits, validator_count);
    fixture.wait_for_shards(0..grown_count);
    fixture.audit_with_faults(grown_count);
    report_step("audited after the committee grew");

    fixture.cluster.write_text(
        "halving.toml",
        HistoryCluster::describe_removals(grown_count / 2 + 1..grown_count),
    );
    let refusal = fixture
        .cluster
        .get_failure(format!("change propose halving.toml {OPERATOR} --output halving"));
    assert!(refusal.contains("pruned proofs would survive"), "{refusal}");
    let shrunk_count = grown_count - get_fault_limit(grown_count).div_ceil(2);
    fixture.apply_change(
        "shrinking",
        &HistoryCluster::describe_removals(shrunk_count..grown_count),
        grown_count,
    );
    fixture.wipe_validators(shrunk_count..grown_count);
    fixture.wait_for_shards(0..shrunk_count);
    fixture.audit_with_faults(shrunk_count);
    report_step("audited after the committee shrank");
}

#[test]
fn pruned_rounds_pass_an_audit_after_lies_lost_disks_and_changes_of_the_committee() {
    check_history(HistoryCluster::start(4, 3), 7);
}

#[test]
#[ignore = "starts 40 validators; see .ci/checks/client-commands.sh"]
fn round_1_passes_an_audit_with_10_of_31_lying_and_5_wiped_and_after_31_become_40() {
    let fixture = HistoryCluster::start(31, 10);
    assert!(fixture.has_proof(1));
    check_history(fixture, 40);
}
