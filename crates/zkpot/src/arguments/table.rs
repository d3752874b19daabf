//! The options that the commands which read rows share.

use clap::{Args, ValueEnum};
use zkpot_tables::{DecimalMark, TableOptions};

#[derive(Clone, Copy, ValueEnum)]
enum DecimalMarkArgument {
    Point,
    Comma,
}

#[derive(Args)]
#[command(next_help_heading = "Options for CSV and Parquet")]
pub struct TableArguments {
    /// A column that is not a feature, such as an identifier. Repeat it for several columns.
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// A column of text or integer categories. Repeat it for several columns. A schema remembers them.
    #[arg(long, value_name = "NAME")]
    categorical_column: Vec<String>,
    /// The label of the positive class, if labels are not 1 and 0, true and false, or yes and no.
    #[arg(long, value_name = "VALUE", allow_hyphen_values = true)]
    pub positive_label: Option<String>,
    /// Replace empty, NA and NaN numbers with the mean of their column in the feature schema, instead
    /// of keeping them as missing.
    #[arg(long)]
    fill_missing: bool,
    /// The decimal mark of the numbers [default: inferred from the first rows].
    #[arg(long, value_name = "MARK")]
    decimal_mark: Option<DecimalMarkArgument>,
}

impl TableArguments {
    pub fn to_options(&self, max_row_count: usize) -> TableOptions {
        TableOptions {
            ignored_names: self.ignore_column.clone(),
            categorical_columns: self.categorical_column.clone(),
            positive_label: self.positive_label.clone(),
            decimal_mark: self.decimal_mark.map(|mark| match mark {
                DecimalMarkArgument::Point => DecimalMark::Point,
                DecimalMarkArgument::Comma => DecimalMark::Comma,
            }),
            fills_missing_values: self.fill_missing,
            max_row_count,
        }
    }
}
