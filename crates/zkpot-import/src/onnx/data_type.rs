//! The element types of ONNX tensors.

use zkpot_train::InputType;

/// The supported values of `TensorProto.DataType`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(i32)]
pub(super) enum DataType {
    Float32 = 1,
    UInt8 = 2,
    Int8 = 3,
    Int16 = 5,
    Int32 = 6,
    Int64 = 7,
    String = 8,
    Boolean = 9,
    Float16 = 10,
    Float64 = 11,
}

impl DataType {
    pub fn is_float(self) -> bool {
        matches!(self, Self::Float16 | Self::Float32 | Self::Float64)
    }

    /// Returns the conversion that a feature undergoes when it is fed to an input of this type.
    pub fn to_input_type(self) -> Option<InputType> {
        match self {
            Self::Float16 => Some(InputType::Float16),
            Self::Float32 => Some(InputType::Float32),
            Self::Float64 => Some(InputType::Float64),
            Self::Boolean => Some(InputType::Boolean),
            Self::String => None,
            Self::UInt8 | Self::Int8 | Self::Int16 | Self::Int32 | Self::Int64 => {
                Some(InputType::Integer)
            }
        }
    }

    /// Converts `value` as `Cast` does: it rounds to a float, and truncates and wraps to an integer.
    pub fn convert_value(self, value: f64) -> f64 {
        match self {
            _ if !value.is_finite() => value,
            Self::UInt8 => (value as i64 as u8).into(),
            Self::Int8 => (value as i64 as i8).into(),
            Self::Int16 => (value as i64 as i16).into(),
            Self::Int32 => (value as i64 as i32).into(),
            _ => self.to_input_type().unwrap_or_default().convert_value(value),
        }
    }
}
