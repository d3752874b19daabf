//! Maps the libraries' errors to the classes of `zkpot.errors`.

use std::fmt::Display;

use pyo3::prelude::*;
use zkpot_audit::treasury::TreasuryError;
use zkpot_bank::creation::CreationError;
use zkpot_bank::{BankError, RangeError, ScopeError};
use zkpot_client::{ReadError, SessionError};
use zkpot_files::{FileError, FileErrorKind};
use zkpot_governance::BankEditError;

/// The command's options that messages name, and the corresponding Python parameters.
const PARAMETER_NAMES: [(&str, &str); 19] = [
    ("pass a JSON file with --categories", "pass a dict as categories"),
    ("--benchmark-column-order", "input_columns=benchmark.feature_names"),
    ("--categories", "categories"),
    ("--categorical-column", "categorical_columns"),
    ("--decimal-mark", "decimal_mark"),
    ("--fill-missing", "fill_missing=True"),
    ("--ignore-column", "ignore_columns"),
    ("--input-columns", "input_columns"),
    ("--metrics-address", "metrics_address"),
    ("--metric", "metric"),
    ("--missing-category COLUMN=TEXT", "missing_categories={COLUMN: TEXT}"),
    ("--missing-category COLUMN", "missing_categories={COLUMN: None}"),
    ("--missing-value", "missing_value"),
    ("--passphrase-file", "the parameter passphrase"),
    ("--positive-label", "positive_label"),
    ("--schema-from", "schema_from"),
    ("--threshold", "threshold"),
    ("--validation-positive-label", "validation_positive_label"),
    ("--validation", "validation"),
];

/// The name of an exception class, without its suffix `Error`.
#[derive(Clone, Copy, Debug)]
pub enum ErrorKind {
    BrokenPromise,
    Input,
    Fidelity,
    NoBenchmark,
    NotFinal,
    Passphrase,
    Proof,
    Unavailable,
    Verification,
    WaitTimeout,
}

/// An exception that any thread can create.
#[derive(Debug)]
pub struct Error {
    kind: ErrorKind,
    message: String,
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        Self { kind, message: message.to_string() }
    }

    pub fn from_input(message: impl Display) -> Self {
        Self::new(ErrorKind::Input, message)
    }

    pub fn from_timeout(seconds: f64) -> Self {
        Self::new(
            ErrorKind::WaitTimeout,
            format!("the call did not end within timeout={seconds} s"),
        )
    }
}

impl From<Error> for PyErr {
    fn from(Error { kind, message }: Error) -> Self {
        let names = PARAMETER_NAMES.iter();
        let message = names.fold(message, |text, (option, name)| text.replace(option, name));
        Python::attach(|py| {
            let module = py.import("zkpot.errors");
            let exception =
                module.and_then(|module| module.call_method1(format!("{kind:?}Error"), (message,)));
            exception.map_or_else(|error| error, Self::from_value)
        })
    }
}

impl From<FileError> for Error {
    fn from(error: FileError) -> Self {
        match error.kind {
            FileErrorKind::Encryption(_) => Self::new(ErrorKind::Passphrase, error),
            _ => Self::from_input(error),
        }
    }
}

impl From<ScopeError> for Error {
    fn from(error: ScopeError) -> Self {
        Self::from_input(error)
    }
}

impl From<RangeError> for Error {
    fn from(error: RangeError) -> Self {
        match error {
            RangeError::NotFinal { .. } => Self::new(ErrorKind::NotFinal, error),
            _ => Self::from_input(error),
        }
    }
}

impl From<CreationError> for Error {
    fn from(error: CreationError) -> Self {
        match error {
            CreationError::File(error) => error.into(),
            CreationError::Fidelity(_)
            | CreationError::UncomparedRows(_)
            | CreationError::ValidationFidelity(_) => Self::new(ErrorKind::Fidelity, error),
            _ => Self::from_input(error),
        }
    }
}

impl From<ReadError> for Error {
    fn from(error: ReadError) -> Self {
        let kind = match error {
            ReadError::Fork { .. }
            | ReadError::BrokenLink { .. }
            | ReadError::Contradicted { .. } => ErrorKind::Verification,
            ReadError::Denied(_) | ReadError::Chain(_) => ErrorKind::Input,
            _ => ErrorKind::Unavailable,
        };
        Self::new(kind, error)
    }
}

impl From<SessionError> for Error {
    fn from(error: SessionError) -> Self {
        match error {
            SessionError::Read(error) => error.into(),
            SessionError::File(error) => error.into(),
            _ => Self::from_input(error),
        }
    }
}

impl From<TreasuryError> for Error {
    fn from(error: TreasuryError) -> Self {
        match error {
            TreasuryError::Read(error) => error.into(),
            _ => Self::new(ErrorKind::Verification, error),
        }
    }
}

impl From<BankError> for Error {
    fn from(error: BankError) -> Self {
        let kind = match error {
            BankError::Session(error) => return error.into(),
            BankError::NoBenchmark(_)
            | BankError::NoNextSchema
            | BankError::NoSchemaBenchmark(_)
            | BankError::BenchmarkAbsent(_) => ErrorKind::NoBenchmark,
            BankError::OutOfMemory { .. }
            | BankError::ProofsTooSlow(_)
            | BankError::ProverThreads(_) => ErrorKind::Proof,
            BankError::InvalidReceipt(_) => ErrorKind::Verification,
            _ => ErrorKind::Input,
        };
        Self::new(kind, error)
    }
}

impl From<BankEditError> for Error {
    fn from(error: BankEditError) -> Self {
        let message = error.to_string();
        let kind = match error {
            BankEditError::Session(error) => return error.into(),
            BankEditError::Interrupted { cause, .. } => Self::from(*cause).kind,
            BankEditError::UnsettledRound(_) => ErrorKind::NotFinal,
            BankEditError::BrokenPromise(_) => ErrorKind::BrokenPromise,
            _ => ErrorKind::Input,
        };
        Self::new(kind, message)
    }
}
