//! Accumulates the features and labels of a file of any format.

use ndarray::Array2;

use super::cell::{is_missing, is_same_label, parse_binary_label};
use super::columns::Columns;
use super::error::abbreviate_text;
use super::{CellError, TableErrorKind, TableOptions, TableSummary};
use crate::{Dataset, QuantizedDataset};

pub(super) struct Rows<T> {
    pub summary: TableSummary,
    feature_names: Vec<String>,
    label_name: String,
    /// In row-major order.
    features: Vec<T>,
    labels: Vec<bool>,
    /// The first label that differs from [`TableOptions::positive_label`].
    negative_label: Option<String>,
}

impl<T: Clone + Default> Rows<T> {
    pub fn new(header: &[String], columns: &Columns) -> Self {
        let is_unused = |index: &usize| {
            *index != columns.label
                && !columns.features.contains(index)
                && !header[*index].is_empty()
        };
        let get_name = |index: usize| header[index].clone();
        let unused_columns = (0..header.len()).filter(is_unused).map(get_name).collect();
        Self {
            summary: TableSummary { unused_columns, ..TableSummary::default() },
            feature_names: columns.features.iter().copied().map(get_name).collect(),
            label_name: get_name(columns.label),
            features: Vec::new(),
            labels: Vec::new(),
            negative_label: None,
        }
    }

    /// Fails if `row_count` more rows would exceed the limit of `options`.
    pub fn check_capacity(
        &self,
        row_count: usize,
        options: &TableOptions,
    ) -> Result<(), TableErrorKind> {
        if row_count > options.max_row_count - self.labels.len() {
            return Err(TableErrorKind::TooManyRows { max: options.max_row_count });
        }
        Ok(())
    }

    /// Returns the features of `row_count` new rows. The caller sets them and appends their labels.
    pub fn append_features(
        &mut self,
        row_count: usize,
        options: &TableOptions,
    ) -> Result<&mut [T], TableErrorKind> {
        self.check_capacity(row_count, options)?;
        let start = self.features.len();
        self.features.resize(start + row_count * self.feature_names.len(), T::default());
        Ok(&mut self.features[start..])
    }

    pub fn append_label(&mut self, cell: &str, options: &TableOptions) -> Result<(), CellError> {
        let label = match &options.positive_label {
            Some(positive) if is_same_label(positive, cell) => Ok(true),
            _ if is_missing(cell) => Err(CellError::MissingLabel),
            None => parse_binary_label(cell).ok_or(CellError::UnknownLabel),
            Some(_) => match self.negative_label.get_or_insert_with(|| cell.to_owned()) {
                negative if is_same_label(negative, cell) => Ok(false),
                negative => Err(CellError::ThirdLabel { negative: abbreviate_text(negative, 60) }),
            },
        };
        self.labels.push(label?);
        Ok(())
    }

    /// Checks the labels of the complete file.
    pub fn check_labels(self, options: &TableOptions) -> Result<Self, TableErrorKind> {
        match &options.positive_label {
            _ if self.labels.is_empty() => Err(TableErrorKind::NoRows),
            Some(label) if !self.labels.contains(&true) => {
                Err(TableErrorKind::PositiveLabelNotFound { label: label.clone() })
            }
            _ => Ok(self),
        }
    }

    fn take_features(&mut self) -> Array2<T> {
        let dimensions = (self.labels.len(), self.feature_names.len());
        Array2::from_shape_vec(dimensions, std::mem::take(&mut self.features))
            .expect("every row is complete")
    }
}

impl Rows<f64> {
    pub fn into_dataset(mut self) -> (Dataset, TableSummary) {
        let features = self.take_features();
        let Self { feature_names, label_name, labels, summary, .. } = self;
        (Dataset { feature_names, label_name, features, labels }, summary)
    }
}

impl Rows<i16> {
    pub fn into_quantized_dataset(mut self) -> (QuantizedDataset, TableSummary) {
        (QuantizedDataset { features: self.take_features(), labels: self.labels }, self.summary)
    }
}
