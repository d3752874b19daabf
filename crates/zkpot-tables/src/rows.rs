//! Accumulates the features and labels of a file of any format.

use ndarray::Array2;
use zkpot_model::FeatureSchema;

use crate::categories::{CategoryIndex, ColumnCategories};
use crate::cell::{NumberFormat, is_missing, is_same_label, parse_binary_label};
use crate::columns::{ColumnSelection, Columns};
use crate::dataset::{Dataset, QuantizedDataset};
use crate::error::{CellError, TableErrorKind, abbreviate_text};
use crate::options::{TableOptions, TableSummary};
use crate::spelling::is_marker;

/// With more features than this, the row limit shrinks so that the number of cells does not grow.
const FULL_ROW_LENGTH: usize = 512;

pub(super) struct Rows<T> {
    pub summary: TableSummary,
    feature_names: Vec<String>,
    label_name: String,
    /// In row-major order.
    features: Vec<T>,
    /// One for each categorical feature.
    categories: Vec<Option<CategoryIndex>>,
    labels: Vec<bool>,
    /// The first label that differs from [`TableOptions::positive_label`].
    negative_label: Option<String>,
}

impl<T: Clone + Default> Rows<T> {
    pub fn new(header: &[String], columns: &Columns, selection: &ColumnSelection) -> Self {
        let is_unused = |index: &usize| {
            *index != columns.label
                && !columns.features.contains(index)
                && !header[*index].is_empty()
        };
        let get_name = |index: usize| header[index].clone();
        let unused_columns = (0..header.len()).filter(is_unused).map(get_name).collect();
        let categories = columns.categorical_flags.iter().enumerate().map(|(index, flag)| {
            let column = selection.schema.map(|schema| &schema.get_columns()[index]);
            flag.then(|| CategoryIndex::new(column.and_then(|column| column.get_categories())))
        });
        Self {
            categories: categories.collect(),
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
        let max = options.max_row_count.saturating_mul(FULL_ROW_LENGTH)
            / self.feature_names.len().max(FULL_ROW_LENGTH);
        if row_count > max - self.labels.len() {
            return Err(TableErrorKind::TooManyRows { max });
        }
        Ok(())
    }

    /// Adds the features of `row_count` new rows. The caller sets them and appends their labels.
    pub fn append_features(
        &mut self,
        row_count: usize,
        options: &TableOptions,
    ) -> Result<(), TableErrorKind> {
        self.check_capacity(row_count, options)?;
        self.features
            .resize((self.labels.len() + row_count) * self.feature_names.len(), T::default());
        Ok(())
    }

    /// Returns the features of the rows that have no label yet.
    pub fn get_new_features(&mut self) -> &mut [T] {
        &mut self.features[self.labels.len() * self.feature_names.len()..]
    }

    /// Sets the `format` of the numbers in the categorical feature at `index`.
    pub fn set_category_format(&mut self, index: usize, format: NumberFormat) {
        self.categories[index].as_mut().expect("the feature is categorical").format = Some(format);
    }

    /// Reads the categorical feature at `index` as the shortest decimals of a float16 column.
    pub fn enable_float16_decimals(&mut self, index: usize) {
        let categories = self.categories[index].as_mut().expect("the feature is categorical");
        categories.has_float16_decimals = true;
    }

    /// Returns the value of `cell` in the categorical feature at `index`.
    pub fn index_category(&mut self, index: usize, cell: &str) -> Result<f64, CellError> {
        let categories = self.categories[index].as_mut().expect("the feature is categorical");
        let value = categories.index_cell(cell)?;
        self.summary.missing_cell_count += usize::from(value.is_nan());
        Ok(value)
    }

    pub fn count_missing_numbers(&mut self, cell_count: usize, options: &TableOptions) {
        if options.fills_missing_values {
            self.summary.filled_cell_count += cell_count;
        } else {
            self.summary.missing_cell_count += cell_count;
        }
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

    /// Refuses a category of the complete file that a new schema could name as either of two numbers.
    pub fn check_categories(self) -> Result<Self, TableErrorKind> {
        for (name, categories) in self.feature_names.iter().zip(&self.categories) {
            if let Some(text) = categories.as_ref().and_then(CategoryIndex::find_ambiguous_name) {
                let (column, value) = (name.clone(), abbreviate_text(text, 60));
                return Err(TableErrorKind::AmbiguousCategory { column, value });
            }
        }
        Ok(self)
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

    /// Also completes the summary.
    fn take_categories(&mut self) -> Vec<Option<ColumnCategories>> {
        let indexes = std::mem::take(&mut self.categories).into_iter();
        let columns =
            Vec::from_iter(indexes.map(|index| index.map(CategoryIndex::into_categories)));
        let summary = &mut self.summary;
        for (name, column) in self.feature_names.iter().zip(&columns) {
            let Some(column) = column else { continue };
            summary.missing_cell_count += column.missing_cell_count;
            if let Some((cell_count, category)) = &column.others {
                summary.other_category_cell_count += cell_count;
                summary.other_categories.insert(name.clone(), abbreviate_text(category, 60));
            }
            if let Some(texts) = &column.merged_spellings {
                let texts = texts.each_ref().map(|text| abbreviate_text(text, 60));
                summary.merged_categories.insert(name.clone(), texts);
            }
            let markers =
                Vec::from_iter(column.names.iter().filter(|name| is_marker(name)).cloned());
            if !markers.is_empty() {
                summary.marker_categories.insert(name.clone(), markers);
            }
        }
        columns
    }

    fn take_features(&mut self) -> Array2<T> {
        let dimensions = (self.labels.len(), self.feature_names.len());
        Array2::from_shape_vec(dimensions, std::mem::take(&mut self.features))
            .expect("every row is complete")
    }
}

impl Rows<f64> {
    pub fn into_dataset(mut self, options: &TableOptions) -> (Dataset, TableSummary) {
        let mut features = self.take_features();
        let categories = self.take_categories().into_iter().zip(features.columns_mut()).map(
            |(column, mut values)| {
                let ColumnCategories { names, final_indexes, .. } = column?;
                let present_values = values.iter_mut().filter(|value| !value.is_nan());
                present_values.for_each(|value| *value = final_indexes[*value as usize]);
                Some(names)
            },
        );
        let categories = categories.collect();
        let Self { feature_names, label_name, labels, summary, .. } = self;
        let fills_missing_values = options.fills_missing_values;
        (
            Dataset {
                feature_names,
                label_name,
                features,
                categories,
                fills_missing_values,
                labels,
            },
            summary,
        )
    }
}

impl Rows<i16> {
    pub fn into_quantized_dataset(
        mut self,
        schema: &FeatureSchema,
    ) -> (QuantizedDataset, TableSummary) {
        self.take_categories();
        let features = self.take_features();
        (QuantizedDataset { schema: schema.clone(), features, labels: self.labels }, self.summary)
    }
}
