//! Reads the input as CSV and as ONNX. Neither reader, nor what follows it, may panic.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use tempfile::TempDir;
use zkpot_import::{ImportOptions, import_model_file};
use zkpot_model::FeatureSchema;
use zkpot_tables::{TableOptions, read_dataset};
use zkpot_train::ModelFile;

const ROWS: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/zkpot-import/tests/fixtures/rows.csv");

static FIXTURE: LazyLock<(TempDir, FeatureSchema)> = LazyLock::new(|| {
    let (dataset, _) = read_dataset(ROWS.as_ref(), "label", &TableOptions::default()).unwrap();
    (TempDir::new().unwrap(), dataset.fit_schema().unwrap())
});

fuzz_target!(|bytes: &[u8]| {
    let (directory, schema) = &*FIXTURE;
    let path = directory.path().join("input");
    std::fs::write(&path, bytes).unwrap();
    if let Ok((dataset, _)) = read_dataset(&path, "label", &TableOptions::default())
        && let Ok(fitted_schema) = dataset.fit_schema()
    {
        dataset.quantize_rows(&fitted_schema);
    }
    if let Ok(model) =
        import_model_file(&path, schema, &ImportOptions::default()).map(|model| model.source)
    {
        drop(ModelFile::from_source(model, schema));
    }
});
