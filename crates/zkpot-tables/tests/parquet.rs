//! The files that `fixtures/parquet/write_files.py` writes with pandas, DuckDB and Spark.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ndarray::array;
use parquet::data_type::{ByteArrayType, Int32Type};
use parquet::file::metadata::KeyValue;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use zkpot_tables::{TableOptions, read_dataset};

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/parquet").join(name)
}

fn create_options(ignored_names: &[&str]) -> TableOptions {
    TableOptions {
        ignored_names: ignored_names.iter().copied().map(String::from).collect(),
        positive_label: Some("fraud".into()),
        fills_missing_values: true,
        ..TableOptions::default()
    }
}

#[track_caller]
fn assert_fails_with(path: &Path, options: &TableOptions, expected: &str) {
    let message = read_dataset(path, "label", options).unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

const READABLE_FILES: [(&str, &[&str]); 4] = [
    ("pandas_lz4.parquet", &[]),
    ("pandas.parquet", &[]),
    ("pandas_gzip.parquet", &[]),
    ("duckdb_zstd.parquet", &["details", "time"]),
];

#[test]
fn every_writer_and_type_yields_the_same_rows() {
    for (name, ignored_names) in
        READABLE_FILES.into_iter().chain([("spark", &["details", "time"][..])])
    {
        let (dataset, summary) =
            read_dataset(&get_fixture_path(name), "label", &create_options(ignored_names)).unwrap();
        assert_eq!(dataset.feature_names, ["amount", "count", "online", "ratio"], "{name}");
        assert_eq!(
            dataset.features.mapv(|value| if value.is_nan() { 99.0 } else { value }),
            array![[1234.56, 4e9, 1.0, 0.5], [-0.25, 0.0, 0.0, 99.0], [0.0, 7.0, 1.0, -2.0]],
            "{name}"
        );
        assert_eq!(dataset.labels, [true, false, false], "{name}");
        assert_eq!(summary.filled_cell_count, 1, "{name}");
    }
}

#[test]
fn integers_booleans_and_nulls_are_read_as_categories() {
    let categorical_columns = ["count", "online", "ratio"].map(String::from).into();
    let options = TableOptions { categorical_columns, ..create_options(&["details", "time"]) };
    let (dataset, summary) =
        read_dataset(&get_fixture_path("duckdb_zstd.parquet"), "label", &options).unwrap();
    let categories =
        Vec::from_iter(dataset.categories.iter().flatten().map(|names| names.join(" ")));
    assert_eq!(categories, ["0 7 4000000000", "false true", "-2 0.5"]);
    assert_eq!(
        (dataset.features.column(1).to_vec(), summary.missing_cell_count),
        (vec![2.0, 0.0, 1.0], 1)
    );
}

/// The column has pages of two, zero and two values, which none of the three writers produces.
#[test]
fn page_without_values_is_skipped() {
    let path = get_fixture_path("empty_page.parquet");
    let (dataset, _) = read_dataset(&path, "label", &TableOptions::default()).unwrap();
    assert_eq!(dataset.features, array![[10.0], [20.0], [30.0], [40.0]]);
}

#[test]
fn only_an_inapplicable_annotation_is_ignored() {
    let schema = "message rows { required int32 count (DATE); \
                  required int32 amount (DECIMAL(9, 2)); required int32 label; }";
    let schema = parse_message_type(schema).unwrap().into();
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    while let Some(mut column) = group.next_column().unwrap() {
        column.typed::<Int32Type>().write_batch(&[0, 1], None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    let mut bytes = writer.into_inner().unwrap();
    let (date_annotation, uuid_annotation) = ([0x4c, 0x6c, 0, 0], [0x4c, 0xec, 0, 0]);
    let offset = bytes.windows(4).position(|window| window == date_annotation).unwrap();
    bytes[offset..][..4].copy_from_slice(&uuid_annotation);

    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    let (dataset, _) = read_dataset(file.path(), "label", &TableOptions::default()).unwrap();
    assert_eq!(dataset.features, array![[0.0, 0.0], [1.0, 0.01]]);
}

#[test]
fn encrypted_file_is_refused_as_such() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, b"PARE\x2e\0\0\0\xff\x81PARE").unwrap();
    assert_fails_with(file.path(), &TableOptions::default(), "the Parquet file is encrypted");
}

#[test]
fn errors_name_the_column_and_the_cause() {
    for (name, options, expected) in [
        (
            "pandas.parquet",
            TableOptions { positive_label: None, ..create_options(&[]) },
            "--positive-label",
        ),
        ("duckdb_zstd.parquet", create_options(&["details"]), "\"time\" has the type DATE"),
        ("duckdb_zstd.parquet", create_options(&["time"]), "\"details\" has the type LIST, MAP or"),
        ("spark", create_options(&["details"]), "\"time\" has the type TIMESTAMP"),
        (
            "spark",
            TableOptions { max_row_count: 2, ..create_options(&["details", "time"]) },
            "limit of 2 rows",
        ),
    ] {
        assert_fails_with(&get_fixture_path(name), &options, expected);
    }
}

#[test]
fn directory_with_anything_but_matching_parts_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (path, options) = (directory.path(), create_options(&[]));
    assert_fails_with(path, &options, "no data rows");
    fs::copy(get_fixture_path("pandas.parquet"), path.join("a")).unwrap();
    fs::copy(get_fixture_path("duckdb_zstd.parquet"), path.join("d")).unwrap();
    assert_fails_with(path, &options, "\"d\": its columns differ");
    fs::write(path.join("c"), "amount,label\n").unwrap();
    assert_fails_with(path, &options, "\"c\": it is not a Parquet file");
    for name in ["bank=1", "_delta_log"] {
        fs::create_dir(path.join(name)).unwrap();
        assert_fails_with(path, &options, &format!("{name:?}: it is a subdirectory"));
    }
}

#[test]
fn damaged_files_are_read_or_refused_without_a_panic() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (name, ignored_names) in READABLE_FILES {
        let (original, options) =
            (fs::read(get_fixture_path(name)).unwrap(), create_options(ignored_names));
        fs::write(&file, &original[..original.len() / 2]).unwrap();
        assert_fails_with(file.path(), &options, "damaged or incomplete");
        let mut failure_count = 0;
        for (index, byte) in original.iter().enumerate() {
            file.as_file().write_all_at(&original, 0).unwrap();
            file.as_file().write_all_at(&[byte ^ (1 << (index % 8))], index as u64).unwrap();
            failure_count += usize::from(read_dataset(file.path(), "label", &options).is_err());
        }
        assert!(failure_count > 100, "{name}: {failure_count}");
    }
}

/// Writes one row of text `cells`, each with its column's name, and the metadata of pandas.
fn write_row(path: &Path, cells: &[(&str, &str)], pandas_metadata: &str) {
    let fields = cells.iter().map(|(name, _)| format!("required binary {name} (UTF8);"));
    let schema = parse_message_type(&format!("message rows {{ {} }}", String::from_iter(fields)));
    let (file, schema) = (fs::File::create(path).unwrap(), schema.unwrap().into());
    let mut writer = SerializedFileWriter::new(file, schema, Default::default()).unwrap();
    writer.append_key_value_metadata(KeyValue::new("pandas".into(), pandas_metadata.to_owned()));
    let mut group = writer.next_row_group().unwrap();
    for &(_, text) in cells {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<ByteArrayType>().write_batch(&[text.into()], None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
}

#[test]
fn unnamed_index_of_fastparquet_or_dask_is_not_a_feature() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (name, index_columns, feature_count) in [
        ("index", r#"["index"]"#, 1),
        ("level_1", r#"["level_1"]"#, 1),
        ("__null_dask_index__", r#"["__null_dask_index__"]"#, 1),
        ("index", r#"[{"kind": "range"}]"#, 2),
        ("account", r#"["account"]"#, 2),
    ] {
        let metadata = format!(r#"{{"index_columns": {index_columns}}}"#);
        write_row(file.path(), &[(name, "7"), ("amount", "2"), ("label", "1")], &metadata);
        let (dataset, _) = read_dataset(file.path(), "label", &TableOptions::default()).unwrap();
        assert_eq!(dataset.feature_names.len(), feature_count, "{metadata}");
    }
}

#[test]
fn category_keeps_its_quotes() {
    let file = tempfile::NamedTempFile::new().unwrap();
    write_row(file.path(), &[("city", "\"Roma\""), ("label", "1")], "{}");
    let options =
        TableOptions { categorical_columns: vec!["city".into()], ..TableOptions::default() };
    let (dataset, _) = read_dataset(file.path(), "label", &options).unwrap();
    assert_eq!(dataset.categories, [Some(vec!["\"Roma\"".to_owned()])]);
}

#[test]
fn parts_are_read_in_the_order_of_their_numbers() {
    let directory = tempfile::tempdir().unwrap();
    for number in ["1", "2", "10"] {
        let path = directory.path().join(format!("part.{number}.parquet"));
        write_row(&path, &[("amount", number), ("label", "1")], "{}");
    }
    let (dataset, _) = read_dataset(directory.path(), "label", &TableOptions::default()).unwrap();
    assert_eq!(dataset.features, array![[1.0], [2.0], [10.0]]);
}
