//! The curator publishes a `--schema-from` benchmark only if the validators have none of its schema.

use std::fs;

use super::wait_for_event;
use crate::cluster::{Cluster, Workspace, wait_until};
use crate::holdout::CURATOR;
use crate::rolling::list_events;

/// The validators name different benchmarks, so the query for one that f + 1 name fails.
#[test]
fn a_failed_read_publishes_no_benchmark() {
    let workspace = Workspace::with_generated_data();
    fs::create_dir(workspace.get_path("incoming")).unwrap();
    let text = fs::read_to_string(workspace.get_path("holdout.csv")).unwrap();
    let digests = [0, 1, 2, 3, 4].map(|index| {
        let lines = text.split_inclusive('\n').take(900 + index);
        workspace.write_text("rows.csv", String::from_iter(lines));
        let command =
            format!("benchmark create rows.csv --schema-from public --output rows-{index}");
        workspace.run_command(command).unwrap()["digest"].as_str().unwrap().to_owned()
    });
    let mut cluster = Cluster::create_with(workspace, 4, |consortium| {
        consortium.appoint_curator();
        consortium.settings.schedule.clear();
    });
    let config_paths = [0, 1, 2, 3].map(|index| {
        let path = cluster.devnet.get_layout().get_validator_config_path(index);
        let text = fs::read_to_string(&path).unwrap();
        let lines = text.split_inclusive('\n').filter(|line| !line.starts_with("benchmarks"));
        let text = format!("benchmarks = ['../rows-{index}']\n{}", String::from_iter(lines));
        fs::write(&path, text).unwrap();
        path
    });
    cluster.start_validators();

    let curator = cluster
        .spawn_command(format!("curator {CURATOR} --directory incoming --schema-from rows-4"));
    let is_stored = |digest: &str| {
        let name = format!("data/benchmarks/{digest}");
        config_paths.iter().any(|path| path.with_file_name(&name).exists())
    };
    assert!(is_stored(&digests[0]));
    wait_until("the curator has decided", || {
        is_stored(&digests[4]) || !list_events(&curator, "error").is_empty()
    });
    assert!(!is_stored(&digests[4]));
    wait_for_event(&curator, "error", "only 1 of 4 validators");
}
