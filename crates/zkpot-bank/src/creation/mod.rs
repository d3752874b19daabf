//! Creates benchmarks and models, and reports on them, without a network.

mod benchmark;
mod error;
mod model;
mod model_report;
mod proof_report;
mod rows;
mod table_report;
mod threshold_merit;

pub use self::benchmark::{BenchmarkReport, SchemaSource, create_benchmark};
pub use self::error::CreationError;
pub use self::model::{ModelInputs, NewModel, WeightBits};
pub use self::model_report::{ModelReport, Score, ValidationReport};
pub use self::proof_report::ProofReport;
pub use self::rows::ScoringRows;
pub use self::table_report::TableReport;
