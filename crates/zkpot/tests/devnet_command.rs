//! `zkpot devnet`, with real validator processes.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use zkpot_files::{FileFormat, IfExists};
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

/// Returns the process, and the first line of its output.
fn start_devnet(directory: &Path, options: &str) -> (Child, String) {
    let mut process = Command::new(env!("CARGO_BIN_EXE_zkpot"))
        .args(["devnet", "--directory", "net"])
        .args(options.split(' '))
        .current_dir(directory)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut line = String::new();
    BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    (process, line)
}

#[test]
fn starts_stops_and_resumes_but_refuses_other_settings() {
    let directory = tempfile::tempdir().unwrap();
    let population = SyntheticPopulation::new(1, 4).unwrap();
    for (name, salt) in [("public", Benchmark::PUBLIC_SALT), ("holdout", [1; 32])] {
        let benchmark = population.generate_benchmark(0, 64, salt).unwrap();
        benchmark.write_file(&directory.path().join(name), IfExists::Fail).unwrap();
    }
    let options = "--benchmark public --holdout 3=holdout --validators 4 --banks 2";
    for options in [options, options, "--banks 2"] {
        let (mut process, line) = start_devnet(directory.path(), options);
        Command::new("sh").args(["-c", &format!("kill {}", process.id())]).status().unwrap();
        assert!(process.wait().unwrap().success());
        assert!(line.starts_with("ready: 4 validators, 2 banks"), "{line}");
    }
    let (mut process, line) = start_devnet(directory.path(), "--json --banks 3");
    assert!(line.contains("--banks was 2"), "{line}");
    assert!(!process.wait().unwrap().success());
}
