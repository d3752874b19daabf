//! Imports the input as a model over the columns of the tree fixtures. Nothing may panic, and the
//! file of an imported model must decode to that model.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use zkpot_files::FileFormat;
use zkpot_import::{ImportOptions, import_model};
use zkpot_model::{Benchmark, FeatureSchema};
use zkpot_tables::{OriginalValues, TableOptions, read_dataset};
use zkpot_train::{ModelFile, check_fidelity};

const ROWS: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/zkpot-import/tests/fixtures/trees/rows.csv");

static FIXTURE: LazyLock<(Benchmark, OriginalValues)> = LazyLock::new(|| {
    let categorical_columns = ["city", "merchant", "channel"].map(String::from).into();
    let options = TableOptions { categorical_columns, ..TableOptions::default() };
    let (dataset, _) = read_dataset(ROWS.as_ref(), "label", &options).unwrap();
    let schema = dataset.fit_schema().unwrap();
    dataset.into_benchmark(schema, Benchmark::PUBLIC_SALT).unwrap()
});

/// The columns that the fixtures with a single input tensor take.
fn list_number_columns(schema: &FeatureSchema) -> Vec<String> {
    let names = schema.get_columns().iter().map(|column| column.name.clone());
    names.filter(|name| name != "city" && name != "channel").collect()
}

fuzz_target!(|bytes: &[u8]| {
    let (benchmark, values) = &*FIXTURE;
    let schema = benchmark.get_schema();
    for input_columns in [Vec::new(), list_number_columns(schema)] {
        let options = ImportOptions { input_columns, ..ImportOptions::default() };
        let Ok(source) = import_model(bytes, schema, &options).map(|model| model.source) else {
            continue;
        };
        let Ok(model_file) = ModelFile::from_source(source, schema) else { continue };
        assert_eq!(ModelFile::decode_file(&model_file.encode_file()).unwrap(), model_file);
        let evaluation = model_file.evaluate_on(benchmark, Some(values)).unwrap();
        drop(check_fidelity(model_file.get_source_model(), &evaluation, benchmark, Some(values)));
    }
});
