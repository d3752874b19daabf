//! CSV files as people save them read like a clean file, or fail with the cause.

use std::io::Write;

use ndarray::{Array1, Array2, Axis, array};
use zkpot_model::{
    FeatureColumn, FeatureSchema, MISSING_CODE, OTHER_CATEGORY_CODE, to_code, to_feature,
};
use zkpot_tables::{
    Dataset, DecimalMark, TableError, TableOptions, TableSummary, read_dataset,
    read_quantized_dataset, read_schema_dataset,
};
use zkpot_train::SyntheticPopulation;

const CLEAN: &str = "amount,age,label\n1234.5,-3,1\n0.25,40,0\n";

fn write_file(bytes: &[u8]) -> tempfile::NamedTempFile {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    file
}

fn read_bytes(
    bytes: impl AsRef<[u8]>,
    options: &TableOptions,
) -> Result<(Dataset, TableSummary), TableError> {
    read_dataset(write_file(bytes.as_ref()).path(), "label", options)
}

#[track_caller]
fn assert_reads_as_clean(bytes: impl AsRef<[u8]>, options: &TableOptions) -> TableSummary {
    let text = String::from_utf8_lossy(bytes.as_ref()).into_owned();
    let (dataset, summary) =
        read_bytes(bytes, options).unwrap_or_else(|error| panic!("{text:?}: {error}"));
    assert_eq!(dataset.features, array![[1234.5, -3.0], [0.25, 40.0]], "{text:?}");
    assert_eq!(dataset.labels, [true, false], "{text:?}");
    summary
}

#[track_caller]
fn assert_fails_with(bytes: impl AsRef<[u8]>, options: &TableOptions, fragments: &[&str]) {
    let message = read_bytes(bytes, options).unwrap_err().to_string();
    assert!(
        fragments.iter().all(|fragment| message.contains(fragment)),
        "{fragments:?}: {message}"
    );
}

fn encode_row(schema: &FeatureSchema, values: [f64; 2]) -> Array2<i16> {
    let cells = schema.get_columns().iter().zip(values);
    Array1::from_iter(cells.map(|(column, value)| to_feature(column.encode_value(value))))
        .insert_axis(Axis(0))
}

fn list_categorical_options(names: &[&str]) -> TableOptions {
    TableOptions {
        categorical_columns: names.iter().copied().map(String::from).collect(),
        ..TableOptions::default()
    }
}

fn compress_text(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn layouts_read_like_the_clean_file() {
    for text in [
        CLEAN.trim_end(),
        &CLEAN.replace(',', ";"),
        &CLEAN.replace(',', "\t"),
        &CLEAN.replace(',', " | "),
        &CLEAN.replace('\n', "\r\n"),
        &CLEAN.replace('\n', "\r"),
        &CLEAN.replace('\n', ",,\n"),
        &CLEAN.replace('\n', "\n\n,,\n  \n"),
        &format!("\u{feff}{CLEAN}"),
        &format!("sep=,\n{CLEAN}"),
        "LABEL , amount, age\n\"1\", 1234.5, \"-3\"\n\"0\", 0.25, \"40\"\n",
        "amount,label,age\n1234.5,TRUE,-3\n0.25,False,40\n",
        "amount,age,label\n1234.5,-3,1.0\n0.25,40,0.0\n",
    ] {
        assert_reads_as_clean(text, &TableOptions::default());
    }
}

#[test]
fn number_formats_read_like_the_clean_file() {
    for text in [
        "amount;age;label\n1234,5;-3;1\n0,25;40;0\n",
        "amount;age;label\n1.234,5;3-;1\n2,5E-1;40;0\n",
        "amount;age;label\n1\u{a0}234,50;\u{2212}3;1\n,25;+40;0\n",
        "amount,age,label\n\"1,234.50\",(3),yes\n.25,4e1,no\n",
        "amount,age,label\n\"1234,5\",-3,1\n\"0,25\",40,0\n",
    ] {
        assert_reads_as_clean(text, &TableOptions::default());
    }
}

#[test]
fn gzip_and_utf16_read_like_the_clean_file() {
    let (first, second) = CLEAN.split_at(20);
    assert_reads_as_clean(
        [compress_text(first), compress_text(second)].concat(),
        &TableOptions::default(),
    );
    let utf16: Vec<u8> =
        format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_reads_as_clean(utf16, &TableOptions::default());
}

#[test]
fn truncated_gzip_is_an_error() {
    let bytes = compress_text(CLEAN);
    assert!(read_bytes(&bytes[..bytes.len() - 4], &TableOptions::default()).is_err());
}

#[test]
fn title_lines_and_ignored_columns_are_reported() {
    let text = b"Export; March\nTarget,label\n\n,note,amount,age,label\n0,\"caf\xe9,\nb\",1234.5,-3,1\n1,,0.25,40,0\n";
    let options =
        TableOptions { ignored_names: vec!["".into(), "Note".into()], ..TableOptions::default() };
    let expected = TableSummary {
        unused_columns: vec!["note".into()],
        title_line_count: 2,
        ..TableSummary::default()
    };
    assert_eq!(assert_reads_as_clean(text, &options), expected);
}

#[test]
fn errors_name_the_line_the_column_and_the_remedy() {
    let cases: [(&str, &[&str]); 15] = [
        ("a,b,label\r\n\r\n1,2,0\r\n\r\n3,x,1", &["line 5, column \"b\"", "--ignore-column"]),
        (
            "a,city,label\n1,Oslo,0\n",
            &["line 2, column \"city\": \"Oslo\"", "--categorical-column"],
        ),
        ("1,,0\na,b,label\n2,3,1\n", &["line 1 is a data row above the header"]),
        ("a,label\n1,0\n-inf,1\n", &["line 3", "infinite"]),
        ("a,label\n1,fraud\n", &["line 2, column \"label\"", "--positive-label"]),
        ("a,label\n1,0\n2,\n", &["line 3", "missing label"]),
        ("a;label\n1.234;0\n", &["line 2", "\"1.234\" is ambiguous", "--decimal-mark"]),
        ("a;label\n0,5;0\n0,7;0\n0.5;1\n", &["line 4", "file's decimal mark"]),
        ("a,b,label\n1,5,2,0\n", &["line 2 has 4 cells, but the header has 3"]),
        ("a,b,label\n1,0\n", &["line 2 has 2 cells"]),
        (",a,label\n0,1,0\n", &["line 2", "column 1", "--ignore-column \"\""]),
        ("a,a,label\n1,2,0\n", &["columns 1 and 2"]),
        ("1,0\na,label\n2,1\n", &["line 1 is a data row above the header"]),
        ("a,class\n1,0\n", &["label column \"label\"", "a, class"]),
        ("a,label\n", &["no data rows"]),
    ];
    for (text, fragments) in cases {
        assert_fails_with(text, &TableOptions::default(), fragments);
    }
}

#[test]
fn unclosed_quote_does_not_drop_rows() {
    let options = TableOptions { ignored_names: vec!["note".into()], ..TableOptions::default() };
    assert_fails_with(
        "a,label,note\n1,0,ok\n2,1,\"open\n3,0,x\n",
        &options,
        &["line 3 opens a quoted cell"],
    );
}

#[test]
fn stray_quotes_in_two_rows_do_not_join_them() {
    let options = TableOptions { ignored_names: vec!["note".into()], ..TableOptions::default() };
    for text in [
        "note,a,label\n\"open,1,0\nclosed\",2,1\n",
        "a,note,label\n1,\"open,0\n2,closed\",1\n",
        "a,label,note\n1,0,\"open\n2,1,\"quoted\"\n",
    ] {
        assert_fails_with(text, &options, &["line 2 opens a quoted cell"]);
    }
}

#[test]
fn multi_line_cell_with_delimiters_is_read_in_any_column() {
    let options = TableOptions { ignored_names: vec!["note".into()], ..TableOptions::default() };
    for note_index in 0..4 {
        let notes = ["note", "\"Flat 1, Main St,\n12, High St, 1, Town, UK\nend\"", "ok"];
        let lines = CLEAN.lines().zip(notes).map(|(line, note)| {
            let mut cells = Vec::from_iter(line.split(','));
            cells.insert(note_index, note);
            cells.join(",") + "\n"
        });
        assert_reads_as_clean(lines.collect::<String>(), &options);
    }
}

#[test]
fn header_near_the_line_limit_is_read() {
    let schema = read_bytes(CLEAN, &TableOptions::default()).unwrap().0.fit_schema().unwrap();
    let names: String = (0..100_000).map(|index| format!("f{index:08};")).collect();
    let text = format!("{names}amount;age;label\n{}0,25;40;1\n", "123456789;".repeat(100_000));
    let file = write_file(text.as_bytes());
    let (rows, _) =
        read_quantized_dataset(file.path(), &schema, "label", &TableOptions::default()).unwrap();
    assert_eq!(rows.features, encode_row(&schema, [0.25, 40.0]));
}

#[test]
fn limits_are_enforced() {
    let options = TableOptions { max_row_count: 1, ..TableOptions::default() };
    assert_fails_with(CLEAN, &options, &["limit of 1 rows"]);
    let long_line = format!("{CLEAN}{}", "1".repeat(2 << 20));
    assert_fails_with(long_line, &TableOptions::default(), &["a line exceeds the limit"]);
    let text = String::from_iter((0..1024).map(|index| format!("f{index},"))) + "label\n";
    let options = TableOptions { max_row_count: 4, ..TableOptions::default() };
    assert_fails_with(
        text + &("0,".repeat(1024) + "1\n").repeat(3),
        &options,
        &["limit of 2 rows"],
    );
    let header: String = (0..1025).map(|index| format!("f{index},")).collect();
    assert_fails_with(header + "label\n", &TableOptions::default(), &["1025 feature columns"]);
}

#[test]
fn decimal_mark_option_resolves_an_ambiguous_file() {
    for (decimal_mark, expected) in [(DecimalMark::Point, 1.234), (DecimalMark::Comma, 1234.0)] {
        let options = TableOptions { decimal_mark: Some(decimal_mark), ..TableOptions::default() };
        assert_eq!(
            read_bytes("a;label\n1.234;0\n", &options).unwrap().0.features,
            array![[expected]]
        );
    }
}

#[test]
fn positive_label_allows_one_other_class() {
    let options = TableOptions { positive_label: Some("fraud".into()), ..TableOptions::default() };
    assert_reads_as_clean("amount,age,label\n1234.5,-3,Fraud\n0.25,40,ok\n", &options);
    assert_fails_with("a,label\n1,ok\n2,fraud\n3,frad\n", &options, &["line 4", "third class"]);
    assert_fails_with("a,label\n1,ok\n", &options, &["no row has the label \"fraud\""]);
}

#[test]
fn schema_columns_are_matched_by_name_and_missing_values_are_filled() {
    let schema = read_bytes(CLEAN, &TableOptions::default()).unwrap().0.fit_schema().unwrap();
    let options = TableOptions { fills_missing_values: true, ..TableOptions::default() };
    let file = write_file(b"id,Label,AGE,amount\nx,1,40,NA\n");
    let (rows, summary) = read_quantized_dataset(file.path(), &schema, "label", &options).unwrap();
    assert_eq!(rows.features, encode_row(&schema, [617.375, 40.0]));
    assert_eq!((summary.unused_columns, summary.filled_cell_count), (vec!["id".to_owned()], 1));

    let file = write_file(b"label,amount\n1,2\n");
    let error = read_quantized_dataset(file.path(), &schema, "label", &options).unwrap_err();
    assert!(error.to_string().contains("no column \"age\""), "{error}");
}

#[test]
fn missing_value_stays_missing_unless_the_schema_has_format_1() {
    let schema = read_bytes(CLEAN, &TableOptions::default()).unwrap().0.fit_schema().unwrap();
    let file = write_file(b"amount,age,label\n,NaN,1\n");
    let read_rows =
        |schema| read_quantized_dataset(file.path(), schema, "label", &TableOptions::default());
    let (rows, summary) = read_rows(&schema).unwrap();
    assert_eq!(
        (rows.features.mapv(to_code), summary.missing_cell_count),
        (array![[MISSING_CODE; 2]], 2)
    );

    let linear_schema =
        FeatureSchema::new(vec![FeatureColumn::new_linear("age", 0.0, 1.0)], "label".into());
    let message = read_rows(&linear_schema.unwrap()).unwrap_err().to_string();
    assert!(
        message.contains("line 2, column \"age\"") && message.contains("--fill-missing"),
        "{message}"
    );
}

#[test]
fn composed_and_decomposed_accents_are_one_category() {
    let file = write_file("city,label\nZ\u{fc}rich,1\nZu\u{308}rich,0\n".as_bytes());
    let options =
        TableOptions { categorical_columns: vec!["city".into()], ..TableOptions::default() };
    let (dataset, summary) = read_dataset(file.path(), "label", &options).unwrap();
    assert_eq!(dataset.categories, [Some(vec!["Z\u{fc}rich".to_owned()])]);
    assert!(summary.merged_categories.contains_key("city"));
}

#[test]
fn categories_are_sorted_and_later_files_may_have_others() {
    let text = "city;code;label\nOslo;10;1\n none ;9,0;0\nNA;;0\n\"Bern\";10.0;1\n";
    let (dataset, summary) =
        read_bytes(text, &list_categorical_options(&["City", "code"])).unwrap();
    let schema = dataset.fit_schema().unwrap();
    let categories =
        schema.get_columns().iter().map(|column| column.get_categories().unwrap().join(" "));
    assert_eq!(Vec::from_iter(categories), ["Bern NA Oslo none", "9 10"]);
    let expected = array![[2, 1], [3, 0], [1, MISSING_CODE], [0, 1]];
    assert_eq!(
        (dataset.quantize_rows(&schema).features.mapv(to_code), summary.missing_cell_count),
        (expected, 1)
    );

    let file =
        write_file(format!("label,code,city\n1,9,Lima\n0,{},Oslo\n", "x".repeat(300)).as_bytes());
    let (rows, summary) =
        read_quantized_dataset(file.path(), &schema, "label", &TableOptions::default()).unwrap();
    let expected = array![[OTHER_CATEGORY_CODE, 0], [2, OTHER_CATEGORY_CODE]];
    assert_eq!((rows.features.mapv(to_code), summary.other_category_cell_count), (expected, 2));
    assert_eq!(summary.other_categories["city"], "Lima");
}

#[test]
fn schema_names_the_most_frequent_categories() {
    let lines: String = (0..600).chain(89..600).map(|index| format!("{index},1\n")).collect();
    let (dataset, summary) =
        read_bytes(format!("shop,label\n{lines}"), &list_categorical_options(&["shop"])).unwrap();
    let expected = Vec::from_iter((89..600).map(|index| index.to_string()));
    assert_eq!(dataset.fit_schema().unwrap().get_columns()[0].get_categories().unwrap(), expected);
    assert_eq!(summary.other_category_cell_count, 89);
}

#[test]
fn categorical_column_must_be_a_feature_of_short_utf8_text() {
    let options = list_categorical_options(&["city"]);
    assert_fails_with(b"city,label\nZ\xfcrich,1\n", &options, &["line 2", "not UTF-8"]);
    assert_fails_with(format!("city,label\n{},1\n", "x".repeat(257)), &options, &["256 bytes"]);
    assert_fails_with(CLEAN, &options, &["no column \"city\""]);
    assert_fails_with(CLEAN, &list_categorical_options(&["label"]), &["names the label column"]);
    let schema = read_bytes(CLEAN, &TableOptions::default()).unwrap().0.fit_schema().unwrap();
    let (file, options) = (write_file(CLEAN.as_bytes()), list_categorical_options(&["age"]));
    let error = read_quantized_dataset(file.path(), &schema, "label", &options).unwrap_err();
    assert!(error.to_string().contains("does not have as categorical"), "{error}");
}

#[test]
fn written_rows_read_back_across_batches() {
    let dataset = SyntheticPopulation::new(0, 30).unwrap().generate_benchmark_rows(0, 6000);
    let mut bytes = Vec::new();
    dataset.write_csv(&mut bytes).unwrap();
    let file = write_file(String::from_utf8(bytes).unwrap().replace('\n', "\r\n").as_bytes());
    assert!(read_dataset(file.path(), "is_fraud", &TableOptions::default()).unwrap().0 == dataset);
}

#[test]
fn numeric_categories_follow_the_number_format_with_and_without_a_schema() {
    let options = list_categorical_options(&["code"]);
    let clean = "a,code,label\n0.5,5411,1\n1.5,2.1,0\n2.5,742,0\n3.5,1000,0\n4.5,1,0\n";
    let expected = read_bytes(clean, &options).unwrap().0;
    let schema = expected.fit_schema().unwrap();
    for (mark, codes) in [
        (",", ["5411,00", "2,10", "742,00", "1000,00", "1,00"]),
        (",", ["5.411", "2,1", "742", "1.000", "1"]),
        (",", ["5 411", "2,1", "742", "1 000", "1"]),
        (".", ["5,411", "2.1", "742", "1,000", "1"]),
    ] {
        let lines = (codes.iter().enumerate())
            .map(|(index, code)| format!("{index}{mark}5;{code};{}\n", index == 0));
        let text = format!("a;code;label\n{}", String::from_iter(lines));
        assert_eq!(read_bytes(&text, &options).unwrap().0, expected, "{text}");
        let file = write_file(text.as_bytes());
        let (rows, _) = read_quantized_dataset(file.path(), &schema, "label", &options).unwrap();
        assert_eq!(rows.features, expected.quantize_rows(&schema).features, "{text}");
    }
    assert_fails_with("a;code;label\n1;742;0\n2;5.411;1\n", &options, &["line 3", "ambiguous"]);
}

#[test]
fn text_categories_keep_their_quotes_and_separators() {
    for (cells, expected) in [
        ([r#""""Roma""""#, r#" "Bern""#], [r#""Roma""#, "Bern"]),
        (["110 001", "560 001"], ["110 001", "560 001"]),
        (["(1)", "(2)"], ["(1)", "(2)"]),
        ([r#""1,2""#, r#""1,234""#], ["1,2", "1,234"]),
    ] {
        let text = format!("code,label\n{},1\n{},0\n", cells[0], cells[1]);
        let (dataset, _) = read_bytes(text, &list_categorical_options(&["code"])).unwrap();
        assert_eq!(dataset.categories[0].as_ref().unwrap(), &expected);
    }
}

#[test]
fn quoted_category_matches_a_schema_that_names_it_without_quotes() {
    let column = FeatureColumn::new_categorical("city", vec!["Roma".into()]);
    let schema = FeatureSchema::new(vec![column], "label".into()).unwrap();
    let file = write_file(b"city,label\n\"\"\"Roma\"\"\",1\n");
    let (rows, _) =
        read_quantized_dataset(file.path(), &schema, "label", &TableOptions::default()).unwrap();
    assert_eq!(rows.features.mapv(to_code), array![[0]]);
}

#[test]
fn column_that_may_have_the_other_decimal_mark_is_ambiguous() {
    let (text, options) = ("a;b;label\n1234,5;48.137;1\n0,25;52.520;0\n", TableOptions::default());
    assert_fails_with(text, &options, &["line 2, column \"b\"", "--decimal-mark"]);
    let grouped_text = text.replace("1234", "1.234");
    assert_fails_with(&grouped_text, &options, &["line 2, column \"b\"", "--decimal-mark"]);
    assert_fails_with(text.replace("52.520", "-999"), &options, &["--decimal-mark"]);
    let stated = TableOptions { decimal_mark: Some(DecimalMark::Comma), ..options.clone() };
    assert_fails_with(text.replace("52.520", "520"), &options, &["--decimal-mark"]);
    for (text, options) in [(text.into(), &stated), (text.replace("52.520", "5,2"), &options)] {
        assert_eq!(read_bytes(text, options).unwrap().0.features[(0, 1)], 48137.0);
    }
    let file = write_file(grouped_text.as_bytes());
    for (value, expected) in [("50000", Some(48137.0)), ("50", None)] {
        let rows = read_bytes(format!("a,b,label\n1,{value},1\n"), &options).unwrap().0;
        let result =
            read_schema_dataset(file.path(), &rows.fit_schema().unwrap(), "label", &options);
        assert_eq!(result.ok().map(|(rows, _)| rows.features[(0, 1)]), expected);
    }
}

#[test]
fn integer_does_not_show_that_a_point_groups_thousands() {
    let (text, options) = ("a;b;label\n0,5;1.085;1\n2;1;0\n3;7.462;0\n", TableOptions::default());
    assert_fails_with(text, &options, &["line 2, column \"b\"", "--decimal-mark"]);
    let file = write_file(text.replace(";1;", ";150;").as_bytes());
    for (max_value, expected) in [("9000", Some(1085.0)), ("150", None)] {
        let rows = read_bytes(format!("a,b,label\n1,1,0\n1,{max_value},1\n"), &options).unwrap().0;
        let result =
            read_schema_dataset(file.path(), &rows.fit_schema().unwrap(), "label", &options);
        assert_eq!(result.ok().map(|(rows, _)| rows.features[(0, 1)]), expected);
    }
}

#[test]
fn cell_with_the_label_name_does_not_hide_a_header_with_unnamed_columns() {
    for (text, positive) in [
        (",amount,age,note,label\n0,1234.5,-3,label,1\n1,0.25,40,label,0\n", "1"),
        ("amount,age,note,label,\n1234.5,-3,label,1,x\n0.25,40,other,0,y\n", "1"),
        (",amount,age,note,label\n0,1234.5,-3,x,label\n1,0.25,40,y,no\n", "label"),
    ] {
        let options = TableOptions {
            ignored_names: vec!["".into(), "note".into()],
            positive_label: Some(positive.into()),
            ..TableOptions::default()
        };
        assert_reads_as_clean(text, &options);
    }
}

#[test]
fn title_with_the_label_name_is_not_the_header_of_numbered_columns() {
    for (title, [positive, negative]) in [
        ("Report,label", ["1", "0"]),
        ("Report,of,label", ["1", "0"]),
        ("label,by year,", ["bad", "good"]),
    ] {
        let options = TableOptions { positive_label: Some(positive.into()), ..Default::default() };
        let text = format!("{title}\n2021,2022,label,2023\n1,2,{positive},3\n4,5,{negative},6\n");
        let (dataset, summary) = read_bytes(text, &options).unwrap();
        assert_eq!(dataset.feature_names, ["2021", "2022", "2023"], "{title}");
        assert_eq!(summary.title_line_count, 1);
    }
}

#[test]
fn data_row_whose_label_is_the_column_name_is_not_the_header() {
    let options = TableOptions {
        ignored_names: vec!["".into()],
        positive_label: Some("label".into()),
        ..TableOptions::default()
    };
    assert_reads_as_clean(",amount,age,label\n0,1234.5,-3,label\n1,0.25,40,ok\n", &options);
    assert_reads_as_clean("amount,age,label,\n1234.5,-3,label,x\n0.25,40,ok,y\n", &options);
    let options = TableOptions { ignored_names: Vec::new(), ..options };
    assert_fails_with("1.5,label\n2.5,ok\n3.5,label\n", &options, &["found no header"]);
}
