//! Reads a model that another library saved, and tests what its file leaves open against labelled rows.

mod assumptions;
mod catboost;
mod column_order;
mod columns;
mod decision;
mod error;
mod formats;
mod imported_model;
mod json;
mod lightgbm;
mod lightgbm_categories;
mod missing_value;
pub mod onnx;
mod options;
mod row_statistics;
mod unmatched_hash;
mod unnamed_codes;
mod unnamed_sentinels;
mod unstated_fact;
mod xgboost;
mod xgboost_categories;

pub use decision::find_positive_class;
pub use error::ImportError;
pub use formats::{import_model, import_model_file};
pub use imported_model::ImportedModel;
pub use json::parse_category_lists;
pub use options::ImportOptions;
pub use unstated_fact::{OrderEvidence, UnstatedFact};
