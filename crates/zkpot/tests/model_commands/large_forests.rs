//! Imports of LightGBM forests that need cutting, and the estimates in their reports.

use std::fmt::Display;
use std::fs;

use serde_json::json;

use crate::Workspace;

fn join_values<T: Display>(values: impl Iterator<Item = T>) -> String {
    Vec::from_iter(values.map(|value| value.to_string())).join(" ")
}

/// Returns a chain on column `a`. Its leaves are on the left, and alternate between -1 and 1. With
/// `has_sets`, split `k` sends every 20th of 480 categories from `k` left, and else the values up to `k`.
fn format_chain(depth: i32, has_sets: bool) -> String {
    let splits = 0..depth;
    let build_word = |split: i32, word: i32| -> u32 {
        (0..32).filter(|bit| (32 * word + bit) % 20 == split).map(|bit| 1 << bit).sum()
    };
    let sets = format!(
        "cat_boundaries={}\ncat_threshold={}\n",
        join_values((0..=depth).map(|split| 15 * split)),
        join_values(
            splits.clone().flat_map(|split| (0..15).map(move |word| build_word(split, word)))
        ),
    );
    format!(
        "num_leaves={}\nnum_cat={}\nsplit_feature={}\nthreshold={}\ndecision_type={}\nleft_child={}\n\
         right_child={}\nleaf_value={}\n{}",
        depth + 1,
        if has_sets { depth } else { 0 },
        join_values(splits.clone().map(|_| 0)),
        join_values(
            splits.clone().map(|split| f64::from(split) + if has_sets { 0.0 } else { 0.5 })
        ),
        join_values(splits.clone().map(|_| if has_sets { 1 } else { 2 })),
        join_values(splits.clone().map(|split| !split)),
        join_values((1..depth).chain([!depth])),
        join_values((0..=depth).map(|leaf| leaf % 2 * 2 - 1)),
        if has_sets { &sets } else { "" },
    )
}

impl Workspace {
    /// Has `model.txt` with `trees`, and `rows.csv` in which the odd values of `a` are positive.
    fn with_chains(trees: &[String], row_count: usize) -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        let trees = trees.iter().enumerate().map(|(index, tree)| format!("Tree={index}\n{tree}\n"));
        let text = format!(
            "tree\nversion=v4\nnum_class=1\nnum_tree_per_iteration=1\nlabel_index=0\nmax_feature_idx=0\n\
             objective=binary sigmoid:1\nfeature_names=a\nfeature_infos=[0:480]\n\n{}end of trees\n",
            String::from_iter(trees),
        );
        fs::write(workspace.get_path("model.txt"), text).unwrap();
        let lines = (0..row_count).map(|value| format!("{value},{}\n", value % 2));
        fs::write(workspace.get_path("rows.csv"), format!("a,label\n{}", String::from_iter(lines)))
            .unwrap();
        workspace
    }

    fn import_chains(&self, benchmark_options: &str) -> Result<serde_json::Value, String> {
        _ = fs::remove_file(self.get_path("public"));
        _ = fs::remove_file(self.get_path("public.values"));
        self.run_command(&format!(
            "benchmark create rows.csv --label-column label --output public{benchmark_options}"
        ))?;
        self.run_command("model import model.txt --benchmark public --output model")
    }
}

#[test]
fn a_deep_tree_is_cut_without_changing_a_prediction_and_the_report_describes_its_proof() {
    let workspace = Workspace::with_chains(&[format_chain(300, false)], 301);
    let report = workspace.import_chains("").unwrap();
    assert_eq!((&report["accuracy"], &report["forest"]["depth"]), (&json!(1.0), &json!(64)));
    workspace.assert_evaluation_is_provable("model");

    let evaluation = workspace.run_command("model evaluate model --benchmark public").unwrap();
    for proof in [&report["proof"], &evaluation["proof"]] {
        let get_number = |key: &str| proof[key].as_f64().unwrap();
        assert!(
            get_number("release_seconds") * get_number("thread_count") > get_number("cpu_seconds")
        );
        assert!(get_number("cpu_seconds") > 0.0 && get_number("memory_bytes") > 1e6, "{proof}");
        assert!(get_number("length") > 10_000.0, "{proof}");
    }
}

#[test]
fn sets_on_a_numeric_column_that_multiply_the_trees_are_named_with_the_remedy() {
    let workspace = Workspace::with_chains(&vec![format_chain(19, true); 1000], 480);
    let message = workspace.import_chains("").unwrap_err();
    for expected in ["has 1000 trees", "[\"a\"]", "--categorical-column"] {
        assert!(message.contains(expected), "{message}");
    }
    assert_eq!(workspace.import_chains(" --categorical-column a").unwrap()["accuracy"], 1.0);
}
