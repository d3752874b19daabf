//! Turns a library's rule for predicting a class into a bound on the sum of the leaves.

use zkpot_tables::{is_same_label, parse_binary_label};
use zkpot_train::{ForestBuilder, SourceTree};

use crate::columns::ColumnBinding;
use crate::error::{ImportError, unsupported};
use crate::imported_model::ImportedModel;
use crate::options::ImportOptions;

/// A library predicts its second class if `scale * sum + offset` exceeds `boundary`.
pub(super) struct Decision {
    pub scale: f64,
    pub offset: f64,
    pub boundary: f64,
    /// Whether `scale * sum + offset` is the log-odds of the second class.
    pub is_logit: bool,
    /// The labels, if the file has them.
    pub classes: Option<[String; 2]>,
}

impl Default for Decision {
    fn default() -> Self {
        Self { scale: 1.0, offset: 0.0, boundary: 0.0, is_logit: true, classes: None }
    }
}

impl Decision {
    pub fn build_forest(
        self,
        builder: ForestBuilder,
        columns: &ColumnBinding,
        trees: Vec<SourceTree>,
        options: &ImportOptions,
    ) -> Result<ImportedModel, ImportError> {
        let classes = self.classes.or_else(|| options.classes.clone());
        let stated_class = options.positive_label.as_deref().and_then(parse_binary_label);
        let is_class_order_assumed =
            options.positive_label.is_none() || classes.is_none() && stated_class.is_none();
        let is_second_positive = match classes {
            Some(classes) => {
                find_positive_class(&classes, options)
                    .ok_or(ImportError::PositiveClass { classes })?
                    == 1
            }
            // The classes are 0 and 1, and any other label is the validation rows' name for 1.
            None => stated_class != Some(false),
        };
        let sign = if is_second_positive { 1.0 } else { -1.0 };
        let min_sum = match options.threshold {
            Some(_) if !self.is_logit => return Err(unsupported::NO_PROBABILITY),
            Some(threshold) => threshold.to_logit() - sign * self.offset,
            None if is_second_positive => (self.boundary - self.offset).next_up(),
            None => self.offset - self.boundary,
        };
        let trees =
            trees.into_iter().map(|tree| tree.map_leaves(|value| sign * self.scale * value));
        let model = ImportedModel::new(
            builder.binder.list_bindings(),
            builder.build_forest(trees.collect(), min_sum)?,
        );
        let is_column_order_assumed = columns.is_order_assumed;
        Ok(ImportedModel { is_class_order_assumed, is_column_order_assumed, ..model })
    }
}

/// Returns the index of the one positive class.
pub fn find_positive_class(classes: &[String; 2], options: &ImportOptions) -> Option<usize> {
    let is_positive = |class: &String| match &options.positive_label {
        Some(label) => Some(is_same_label(label, class)),
        None => parse_binary_label(class),
    };
    match classes.each_ref().map(is_positive) {
        [Some(true), Some(false)] => Some(0),
        [Some(false), Some(true)] => Some(1),
        _ => None,
    }
}

/// Returns the factor of a tree of `class_index` in the margin of the second class.
pub(super) fn get_class_sign(class_index: usize, class_count: usize) -> f64 {
    if class_count == 2 && class_index == 0 { -1.0 } else { 1.0 }
}
