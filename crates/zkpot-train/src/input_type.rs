//! The numeric types of an imported model's inputs.

use borsh::{BorshDeserialize, BorshSerialize};

/// The type to which a value is converted when it is fed to an imported model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants name the types")]
pub enum InputType {
    #[default]
    Float64,
    Float32,
    Float16,
    Integer,
    Boolean,
}

impl InputType {
    /// Returns `value` after its conversion to this type.
    pub fn convert_value(self, value: f64) -> f64 {
        match self {
            Self::Float64 => value,
            Self::Float32 => (value as f32).into(),
            Self::Float16 => half::f16::from_f64(value).into(),
            Self::Integer => value.trunc(),
            Self::Boolean => (value != 0.0).into(),
        }
    }
}
