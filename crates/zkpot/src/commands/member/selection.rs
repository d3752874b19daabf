//! The options that name the banks of a `member` command.

use std::path::PathBuf;

use clap::Args;
use zkpot_governance::{BankRow, read_bank_rows};

#[derive(Args)]
pub struct BankSelection {
    /// The bank's name. A bank's own keys need none.
    #[arg(long)]
    name: Option<String>,
    /// A CSV file with a row for each bank. Its columns have the names of these options.
    #[arg(long, value_name = "CSV", conflicts_with = "name")]
    file: Option<PathBuf>,
}

impl BankSelection {
    /// Returns the file's rows, or else the one that `complete_row` makes of the name.
    pub fn read_rows(
        self,
        complete_row: impl FnOnce(BankRow) -> BankRow,
    ) -> anyhow::Result<Vec<BankRow>> {
        Ok(match self.file {
            Some(path) => read_bank_rows(&path)?,
            None => vec![complete_row(BankRow::from_name(self.name.unwrap_or_default()))],
        })
    }
}

#[derive(Args)]
pub struct BankNames {
    /// A bank's name. Repeat it for several. A bank's own keys need none.
    #[arg(long = "name", value_name = "NAME")]
    names: Vec<String>,
    /// A CSV file with the column `name`.
    #[arg(long, value_name = "CSV", conflicts_with = "names")]
    file: Option<PathBuf>,
}

impl BankNames {
    pub fn read_rows(self) -> anyhow::Result<Vec<BankRow>> {
        if self.names.is_empty() {
            return BankSelection { name: None, file: self.file }.read_rows(|row| row);
        }
        Ok(self.names.into_iter().map(BankRow::from_name).collect())
    }
}
