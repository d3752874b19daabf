//! The facts that a model's predictions depend on, but that its file lacks.

/// A model whose predictions depend on something that its file lacks.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum UnstatedFact {
    #[error(
        "the model's file does not say whether the value {value} stood for a missing value in \
         training, as with XGBoost's `missing` parameter or the zeros of a sparse matrix, and that \
         changes {changed_row_count} predictions; pass --missing-value={value} if it did. Otherwise pass \
         the number that did, 0 for a sparse matrix, or nan if none did"
    )]
    MissingValue { value: f64, changed_row_count: usize },
    #[error(
        "column {name:?} has the value {value}, and XGBoost's file does not say whether that was its \
         `missing` parameter; pass --missing-value={value} if it was. Otherwise pass the number that \
         was, 0 for a sparse matrix, or nan for the default"
    )]
    Sentinel { name: String, value: f64 },
    #[error(
        "column {name:?} has empty cells, so its unnamed categories may be new ones and not the \
         missing value {value}; pass --missing-value=nan to give only the empty cells that category. \
         If benchmarks write both there, import with a benchmark of your own rows (--schema-from) \
         that has both. If only the validation rows have {value}, write it as empty cells there"
    )]
    SentinelBesideEmptyCells { name: String, value: f64 },
    #[error(
        "the rows have new categories in column {name:?}, which share their code with the stated \
         category {value}, and reading them as {value} changes {changed_row_count} predictions; \
         write {value} as empty cells in benchmarks and pass --missing-value=nan, or use a schema \
         that names {value}"
    )]
    SentinelBesideNewCategories { name: String, value: f64, changed_row_count: usize },
    #[error(
        "column {name:?} has {cell_count} cells with the stated category {text:?}. The schema does \
         not name it, and only empty cells are given it, so those cells would be read as a new \
         category; write them as empty cells. For a number such as -999, you can instead omit \
         --missing-value=nan, which gives it to every unnamed category"
    )]
    LiteralMissingCategory { name: String, text: String, cell_count: usize },
    #[error(
        "--missing-value=nan gives the stated category {value} only to empty cells, but column \
         {name:?} has no empty cell in the rows. If benchmarks write {value} there, omit that \
         option. If they have empty cells there, or if the import then asks for the option, import \
         with a benchmark of your own rows (--schema-from) that has empty cells wherever later \
         benchmarks or the training rows do"
    )]
    SentinelWithoutEmptyCells { name: String, value: f64 },
    #[error(
        "the model was trained with missing values in column {name:?}, which has no missing cell in \
         the rows, and XGBoost's file does not say whether a number stood for them; pass its \
         `missing` parameter as --missing-value, 0 for a sparse matrix, or nan for the default"
    )]
    MissingInTraining { name: String },
    #[error(
        "the model has no column names, so its order of columns must be stated; list them in the \
         order of training with --input-columns, or pass --benchmark-column-order if the model takes \
         all columns in the benchmark's order"
    )]
    UnnamedColumns,
    #[error(
        "the model is an XGBoost Booster with the objective binary:logitraw, so it does not say where \
         the classes divide; pass --threshold 0.5 to divide them at a margin of 0, or 0.62245933 for \
         a margin of 0.5, as XGBClassifier does"
    )]
    Boundary,
    #[error(
        "--positive-label names the model's positive class, and its predictions do not show which \
         label that class has in the validation rows; state it with --validation-positive-label"
    )]
    ValidationLabel,
    #[error(
        "the ONNX file does not say whether its trees test the values of column {name:?} or the \
         codes of its categories; pass a JSON file with --categories, such as {{{name:?}: [10, 20]}} \
         for list(column.cat.categories), or {{{name:?}: null}} if the column had plain integers"
    )]
    CategoryCodes { name: String },
    #[error(
        "every split on column {name:?} has the threshold 0, which skl2onnx writes when it loses a \
         categorical split of histogram boosting; train with a OneHotEncoder step or, if no feature \
         is categorical, pass a JSON file with --categories that has {{{name:?}: null}}"
    )]
    LostCategories { name: String },
    #[error(
        "the model's file does not say which class is positive, and it predicts its second class for \
         {false_positive_rate:.2} of the negative rows but {recall:.2} of the positive ones; pass \
         --positive-label 0 if its first class is positive, and --positive-label 1 otherwise"
    )]
    ClassOrder { recall: f64, false_positive_rate: f64 },
    #[error(
        "the model's file has no column names, and in the benchmark's order {0}; list the columns in \
         the order of training with --input-columns"
    )]
    ColumnOrder(OrderEvidence),
    #[error(
        "the model's file has only hashes for the categories of column {name:?}, and one that matches \
         no category may be another spelling of {category:?}, which changes {changed_row_count} \
         predictions; list the column's categories in training with --categories"
    )]
    Spelling { name: String, category: String, changed_row_count: usize },
    #[error(
        "the model's file has only hashes for the categories of column {name:?}, and one that matches \
         no category may stand for a missing cell, which changes {changed_row_count} predictions; state \
         the text that did with --missing-category COLUMN=TEXT, or that none did with \
         --missing-category COLUMN"
    )]
    MissingCategory { name: String, changed_row_count: usize },
    #[error(
        "the model has the category {code} in column {name:?}, which the benchmark lacks, and which \
         may stand for a missing value. If one of the model's categories does, state it with \
         --missing-category COLUMN=TEXT. If they are all ordinary, pass --missing-category COLUMN{}",
        if other_names.is_empty() { String::new() } else { format!(". The same holds for {other_names:?}") }
    )]
    UnnamedCode { name: String, code: String, other_names: Vec<String> },
    #[error(
        "the graph gives its trees float64 values, but scikit-learn rounds them to float32, which \
         changes {changed_row_count} predictions; fit and export the pipeline on float32 columns, or \
         pass it to the Python package"
    )]
    InputPrecision { changed_row_count: usize },
    #[error(
        "the model's file has no category {text:?} in column {name:?}, but has {code}, which may stand \
         for a missing value; state the right one with --missing-category COLUMN=TEXT. If {text:?} is \
         right, no split distinguishes it from a new category, so pass --missing-category COLUMN"
    )]
    AbsentMissingCategory { name: String, text: String, code: String },
}

/// Why the assumed order is not accepted.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum OrderEvidence {
    #[error(
        "most of its thresholds for columns {name:?} and {other_name:?} lie outside their own \
         column's values, and fit the other's"
    )]
    Thresholds { name: String, other_name: String },
    #[error(
        "its predictions have a correlation of {assumed_correlation:.2} with the labels, but of \
         {correlation:.2} with the columns {order_name}"
    )]
    BetterOrder { order_name: &'static str, assumed_correlation: f64, correlation: f64 },
}
