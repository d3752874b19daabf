//! Decodes constant tensors, whose data is inline or in a file beside the model.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path};

use half::f16;

use super::data_type::DataType;
use super::element::Element;
use super::error::NodeError;
use super::proto::TensorProto;
use super::tensor::{Tensor, count_elements};

const EXTERNAL_LOCATION: i32 = 1;

/// Decodes a tensor. `directory` is the canonical path of the model's directory.
pub(super) fn decode_constant(
    proto: &TensorProto,
    directory: Option<&Path>,
) -> Result<Tensor, NodeError> {
    let shape: Result<Vec<usize>, _> =
        proto.dimensions.iter().map(|&length| length.try_into()).collect();
    let shape = shape.map_err(|_| NodeError::Malformed { item: "shape of a constant" })?;
    let source = RawSource { proto, directory, element_count: count_elements(&shape, 1)? };
    let data_type = DataType::from_repr(proto.data_type).ok_or_else(|| NodeError::DataType {
        name: proto.name.clone(),
        data_type: proto.data_type,
    })?;
    let values = match data_type {
        DataType::Float16 => source.read_values(
            &proto.int32_data,
            |bytes| u16::from_le_bytes(bytes).into(),
            |bits| f16::from_bits(bits as u16).into(),
        ),
        DataType::Float32 => source.read_values(&proto.float_data, f32::from_le_bytes, f64::from),
        DataType::Float64 => source.read_values(&proto.double_data, f64::from_le_bytes, f64::from),
        DataType::Int32 => source.read_values(&proto.int32_data, i32::from_le_bytes, f64::from),
        DataType::Int64 => {
            source.read_values(&proto.int64_data, i64::from_le_bytes, |value| value as f64)
        }
        DataType::Int16 => source.read_values(
            &proto.int32_data,
            |bytes| i16::from_le_bytes(bytes).into(),
            f64::from,
        ),
        DataType::Int8 => source.read_values(
            &proto.int32_data,
            |bytes| i8::from_le_bytes(bytes).into(),
            f64::from,
        ),
        DataType::Boolean | DataType::UInt8 => {
            source.read_values(&proto.int32_data, |[byte]| byte.into(), f64::from)
        }
        DataType::String => {
            let elements = proto.string_data.iter().map(|bytes| Element::from_utf8(bytes));
            return Tensor::from_elements(shape, elements.collect(), data_type);
        }
    };
    Tensor::from_elements(shape, values?.into_iter().map(Element::Number).collect(), data_type)
}

struct RawSource<'a> {
    proto: &'a TensorProto,
    directory: Option<&'a Path>,
    element_count: usize,
}

impl RawSource<'_> {
    /// Returns the values from the external file, the raw bytes or `typed_data`.
    fn read_values<T: Copy, const SIZE: usize>(
        &self,
        typed_data: &[T],
        decode_bytes: fn([u8; SIZE]) -> T,
        convert_value: fn(T) -> f64,
    ) -> Result<Vec<f64>, NodeError> {
        let decode_all = |bytes: &[u8]| {
            bytes.as_chunks().0.iter().map(|&chunk| convert_value(decode_bytes(chunk))).collect()
        };
        Ok(if self.proto.data_location == EXTERNAL_LOCATION {
            decode_all(&self.read_external_bytes(self.element_count * SIZE)?)
        } else if self.proto.raw_data.is_empty() {
            typed_data.iter().copied().map(convert_value).collect()
        } else {
            decode_all(&self.proto.raw_data)
        })
    }

    /// Reads only from a regular file inside the model's directory, after resolving symbolic links,
    /// so that a model cannot take other files of the bank as its weights.
    fn read_external_bytes(&self, length: usize) -> Result<Vec<u8>, NodeError> {
        let get_entry = |key: &str| {
            let entry = self.proto.external_data.iter().find(|entry| entry.key == key);
            entry.map(|entry| entry.value.as_str())
        };
        let (Some(location), Ok(offset), true) = (
            get_entry("location"),
            get_entry("offset").map_or(Ok(0), str::parse::<u64>),
            get_entry("length").is_none_or(|declared| declared.parse() == Ok(length)),
        ) else {
            return Err(NodeError::Malformed { item: "reference to external data" });
        };
        let describe_failure =
            |cause| NodeError::ExternalFile { location: location.to_owned(), cause };
        let directory = self.directory.ok_or_else(|| {
            describe_failure(io::Error::other("the model was not read from a file"))
        })?;
        let is_descendant = |part| matches!(part, Component::Normal(_) | Component::CurDir);
        let path = (Path::new(location).components().all(is_descendant))
            .then(|| directory.join(location).canonicalize().map_err(describe_failure))
            .transpose()?
            .filter(|path| path.starts_with(directory))
            .ok_or_else(|| NodeError::ExternalPath { location: location.to_owned() })?;
        if !path.is_file() {
            return Err(describe_failure(io::Error::other("not a regular file")));
        }
        let mut bytes = vec![0; length];
        File::open(path)
            .and_then(|file| file.read_exact_at(&mut bytes, offset))
            .map_err(describe_failure)?;
        Ok(bytes)
    }
}
