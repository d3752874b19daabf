//! No weight, blinding factor or training row leaves the bank's model files and training file.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use aho_corasick::AhoCorasick;
use zkpot_devnet::{Launcher, Supervisor};
use zkpot_files::FileFormat;
use zkpot_proof::testing::encode_model_blindings;
use zkpot_tables::Dataset;
use zkpot_train::{ModelFile, SyntheticPopulation};

use crate::cluster::{AUDITOR, Cluster, PROGRAM, find_entry, select_bank};

const VALIDATOR_INDEXES: [usize; 4] = [0, 1, 2, 3];
/// A pattern with fewer distinct bytes, such as the weights of a dead unit, occurs by chance.
const MIN_DISTINCT_BYTE_COUNT: usize = 6;

/// The byte strings that would reveal a secret, each with the name of the secret and its encoding.
#[derive(Default)]
struct Secrets(Vec<(String, Vec<u8>)>);

impl Secrets {
    fn collect_secrets(model: &ModelFile, rows: Dataset, population: &SyntheticPopulation) -> Self {
        let (mut secrets, private_model) = (Self::default(), model.get_private_model());
        secrets.add_values("blinding seed", &private_model.blinding_seed, u8::to_le_bytes);
        for factor in encode_model_blindings(private_model, 0) {
            secrets.add_values("blinding factor", &factor, u8::to_le_bytes);
        }
        for layer in private_model.model.expect_network().get_layers() {
            for weights in layer.weights.chunks_exact(8) {
                secrets.add_values("weights", weights, |weight| (weight as i8).to_le_bytes());
            }
            for biases in layer.biases.chunks_exact(4) {
                secrets.add_values("biases", biases, i64::to_le_bytes);
            }
        }
        for &weight in
            model.get_float_model().unwrap().get_layers().iter().flat_map(|layer| &layer.weights)
        {
            secrets.add_values("float weight", &[weight], f64::to_le_bytes);
        }
        for row in rows.features.rows() {
            secrets.add_values("training row", &row.to_vec(), f64::to_le_bytes);
        }
        for row in rows.quantize_rows(population.get_schema()).features.rows() {
            secrets.add_values("quantized row", &row.to_vec(), i16::to_le_bytes);
        }
        secrets
    }

    /// Adds the encodings that Borsh, `hex`, JSON or CSV, and `Debug` produce.
    fn add_values<T: Copy + Display, const N: usize>(
        &mut self,
        name: &str,
        values: &[T],
        encode_value: fn(T) -> [u8; N],
    ) {
        let bytes: Vec<u8> = values.iter().copied().flat_map(encode_value).collect();
        if BTreeSet::from_iter(&bytes).len() < MIN_DISTINCT_BYTE_COUNT {
            return;
        }
        let decimals: Vec<String> = values.iter().map(T::to_string).collect();
        let texts = [
            ("hex", hex::encode(&bytes)),
            ("JSON", decimals.join(",")),
            ("Debug", decimals.join(", ")),
        ];
        let texts = texts.map(|(encoding, text)| (format!("{name} as {encoding}"), text.into()));
        self.0.extend(texts.into_iter().chain([(format!("{name} as bytes"), bytes)]));
    }

    /// Returns each file under `directory` that contains a secret, with the name of that secret.
    fn search_directory(&self, directory: &Path) -> BTreeSet<(PathBuf, &str)> {
        let automaton = AhoCorasick::new(self.0.iter().map(|(_, pattern)| pattern)).unwrap();
        let mut findings = BTreeSet::new();
        for (path, bytes) in read_files(directory) {
            let names = automaton.find_overlapping_iter(&bytes).map(|m| &*self.0[m.pattern()].0);
            findings.extend(names.map(|name| (path.clone(), name)));
        }
        findings
    }
}

fn read_files(path: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    if path.is_symlink() {
        return Vec::new();
    } else if !path.is_dir() {
        return vec![(path.to_owned(), fs::read(path).unwrap())];
    }
    fs::read_dir(path).unwrap().flat_map(|entry| read_files(&entry.unwrap().path())).collect()
}

fn restart_with_trace_logs(cluster: &mut Cluster) {
    cluster.devnet.supervisor.kill_validators(&VALIDATOR_INDEXES).unwrap();
    let arguments = ["RUST_LOG=trace", PROGRAM, "validator", "--config"].map(Into::into).into();
    let launcher = Launcher { program: "env".into(), arguments };
    cluster.devnet.supervisor =
        Supervisor::new(cluster.devnet.get_layout().clone(), launcher).unwrap();
    cluster.start_validators();
}

/// Registers, proves and submits `model`, exports the ledger, and keeps each command's report.
fn settle_round(cluster: &Cluster) {
    let bank = select_bank(0);
    cluster.wait_for_next_round();
    let registered = cluster.run_command(format!("model register model {bank}")).unwrap();
    let round = cluster.get_open_round() + 2;
    let command = format!("prove {bank} --model model --round {round} --output submission");
    let proved = cluster.run_command(command).unwrap();
    cluster.wait_until_open(round);
    let submitted = cluster.run_command(format!("submit {bank} --submission submission")).unwrap();
    let record = cluster.read_record(round);
    assert!(find_entry(&record, &submitted).is_some());
    let range = format!("--first-round 1 --last-round {round}");
    cluster.run_command(format!("ledger export {AUDITOR} {range} --output export")).unwrap();
    cluster.write_text("reports.json", format!("{registered}{proved}{submitted}{record}"));
}

#[test]
fn submissions_disks_and_logs_contain_no_secret() {
    let mut cluster = Cluster::start();
    restart_with_trace_logs(&mut cluster);
    let population = SyntheticPopulation::new(3, 8).unwrap();
    let rows = population.generate_bank_rows(2);
    rows.write_csv(File::create(cluster.get_path("rows.csv")).unwrap()).unwrap();
    cluster
        .run_command("model train rows.csv --benchmark public --hidden 16 --output model")
        .unwrap();
    let model = ModelFile::read_file(&cluster.get_path("model")).unwrap();
    let secrets = Secrets::collect_secrets(&model, rows, &population);
    settle_round(&cluster);
    cluster.devnet.supervisor.kill_validators(&VALIDATOR_INDEXES).unwrap();

    let layout = cluster.devnet.get_layout();
    let mut expected = BTreeSet::from([(cluster.get_path("rows.csv"), "training row as JSON")]);
    // `model register` keeps a copy of the model, because a registered model cannot be replaced.
    let (model_copy, _) = read_files(&cluster.get_path("bank-0/state/banks/0/models")).remove(0);
    for path in [cluster.get_path("model"), model_copy] {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        let names = [
            "biases as bytes",
            "blinding seed as bytes",
            "float weight as bytes",
            "weights as bytes",
        ];
        expected.extend(names.map(|name| (path.clone(), name)));
    }
    assert_eq!(secrets.search_directory(layout.get_directory()), expected);

    // The search can read what validators store: it finds the end of the proof on a quorum's disks.
    let submission = fs::read(cluster.get_path("submission")).unwrap();
    let proof_part = Secrets(vec![("proof".into(), submission.rchunks(64).nth(2).unwrap().into())]);
    let holds_proof =
        |&index: &usize| !proof_part.search_directory(&layout.get_data_directory(index)).is_empty();
    assert!(VALIDATOR_INDEXES.into_iter().filter(holds_proof).count() >= 3);

    // It also finds a planted copy of each secret in each encoding.
    let names: BTreeSet<&str> = secrets.0.iter().map(|(name, _)| &**name).collect();
    assert_eq!(names.len(), 7 * 4);
    let copies = names.iter().map(|name| &secrets.0.iter().rfind(|(n, _)| n == name).unwrap().1);
    let copies: Vec<u8> = copies.flatten().copied().collect();
    let (data_file, _) = read_files(&layout.get_data_directory(1)).remove(0);
    for path in [cluster.get_path("submission"), layout.get_log_path(0), data_file] {
        fs::write(&path, [fs::read(&path).unwrap(), copies.clone()].concat()).unwrap();
        expected.extend(names.iter().map(|&name| (path.clone(), name)));
    }
    assert_eq!(secrets.search_directory(layout.get_directory()), expected);
}
