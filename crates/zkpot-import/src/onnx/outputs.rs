//! Derives the condition for a positive prediction from the outputs of a graph.

use zkpot_train::Threshold;

use super::data_type::DataType;
use super::element::{Choice, Element};
use super::error::{NodeError, OnnxError, unsupported};
use super::form::Condition;
use super::interpreter::Interpreter;
use super::link::{Function, is_increasing};
use super::proto::GraphProto;
use super::tensor::Tensor;
use crate::decision::find_positive_class;
use crate::options::ImportOptions;

/// The meaning of an output, in the order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum OutputKind {
    Label,
    Probability,
    LogProbability,
    Logit,
    Other,
}

struct Output<'a> {
    name: &'a str,
    kind: OutputKind,
    tensor: Tensor,
}

/// Uses the label output if there is one and `options` has no threshold, and otherwise the
/// probabilities or the logits.
pub(super) fn find_positive_condition(
    interpreter: &mut Interpreter,
    graph: &GraphProto,
    options: &ImportOptions,
) -> Result<Condition, OnnxError> {
    let (mut outputs, mut score_failure_index) = (Vec::new(), None);
    for proto in &graph.outputs {
        let name = &proto.name;
        let is_score = |code| DataType::from_repr(code).is_some_and(DataType::is_float);
        match interpreter.find_failure(name) {
            Some(index) if proto.get_type_code().is_none_or(is_score) => {
                score_failure_index.get_or_insert(index);
            }
            Some(index) => return Err(interpreter.failures.swap_remove(index)),
            None => {
                let tensor = interpreter.load_tensor(name);
                let tensor =
                    tensor.map_err(|cause| OnnxError::Tensor { name: name.clone(), cause })?;
                if !tensor.is_constant() {
                    outputs.push(Output { name, kind: classify_output(&tensor), tensor });
                }
            }
        }
    }
    let (labels, mut scores): (Vec<_>, Vec<_>) =
        outputs.into_iter().partition(|output| output.kind == OutputKind::Label);
    let label_condition = find_common_condition(&labels, |output| output.read_label(options))?;
    if let (Some(condition), None) = (&label_condition, options.threshold) {
        return Ok(condition.clone());
    }
    if let Some(index) = score_failure_index {
        return Err(interpreter.failures.swap_remove(index));
    }
    let preferred_kind = scores.iter().map(|output| output.kind).min();
    scores.retain(|output| Some(output.kind) == preferred_kind);
    let classes = interpreter.classes.clone().unwrap_or([false, true].map(Element::from));
    // Only the converters of scikit-learn and the boosting libraries use this domain.
    let may_mirror_score = graph.nodes.iter().any(|node| node.domain == "ai.onnx.ml");
    let condition = find_common_condition(&scores, |output| {
        let index = label_condition.as_ref().and_then(|label| output.infer_positive_index(label));
        let positive_index = index.map_or_else(|| find_positive_index(&classes, options), Ok)?;
        let condition = output.apply_threshold(positive_index, options.threshold, may_mirror_score);
        condition.map_err(|cause| output.describe_failure(cause))
    })?;
    condition.ok_or(if labels.is_empty() { OnnxError::NoOutput } else { OnnxError::LabelOnly })
}

fn classify_output(tensor: &Tensor) -> OutputKind {
    let classify_element = |element: &Element| match element.compute_range() {
        _ if element.as_affine_form().is_some() => OutputKind::Logit,
        _ if element.is_discrete() || !tensor.data_type.is_float() => OutputKind::Label,
        [(0.0..), ..=1.0] => OutputKind::Probability,
        [f64::NEG_INFINITY, 0.0] => OutputKind::LogProbability,
        [min, max] if min < 0.0 && max > 0.0 && !ends_with_logarithm(element) => OutputKind::Logit,
        // The logarithm of a probability that is clipped, or shifted by a small epsilon.
        [_, ..0.01] if ends_with_logarithm(element) => OutputKind::LogProbability,
        _ => OutputKind::Other,
    };
    let elements = tensor.elements.iter().filter(|element| !element.is_constant());
    elements.map(classify_element).max().unwrap_or(OutputKind::Other)
}

fn ends_with_logarithm(element: &Element) -> bool {
    matches!(element, Element::Score(score) if score.link.last() == Some(&Function::Log))
}

/// Returns the condition on which all `outputs` agree, or `None` if there is no output.
fn find_common_condition(
    outputs: &[Output],
    read_condition: impl Fn(&Output) -> Result<Condition, OnnxError>,
) -> Result<Option<Condition>, OnnxError> {
    let Some((first, others)) = outputs.split_first() else { return Ok(None) };
    let condition = read_condition(first)?;
    for other in others {
        if !condition.is_equivalent(&read_condition(other)?) {
            return Err(OnnxError::AmbiguousOutputs {
                first: first.name.into(),
                second: other.name.into(),
            });
        }
    }
    Ok(Some(condition))
}

fn find_positive_index(
    classes: &[Element; 2],
    options: &ImportOptions,
) -> Result<usize, OnnxError> {
    let classes = classes.each_ref().map(|class| class.to_label().expect("classes are constant"));
    find_positive_class(&classes, options).ok_or(OnnxError::PositiveClass { classes })
}

fn get_choice(element: &Element) -> Result<&Choice, NodeError> {
    match element {
        Element::Choice(choice) if choice.values[0] != choice.values[1] => Ok(choice),
        _ if element.is_discrete() => Err(unsupported::CONSTANT_DECISION),
        _ => Err(unsupported::NOT_A_SCORE),
    }
}

/// Returns whether `scores` are an affine form and its negation.
fn are_opposite(scores: &[Element]) -> bool {
    let [first, second] = scores else { return false };
    let forms = first.as_affine_form().zip(second.as_affine_form());
    forms.and_then(|(first, second)| first.find_affine_map(second)) == Some((-1.0, 0.0))
}

/// Returns the condition under which `choice` has the value at `index`.
fn get_condition(choice: &Choice, index: usize) -> Condition {
    if index == 1 { choice.condition.clone() } else { choice.condition.to_negation() }
}

impl Output<'_> {
    fn describe_failure(&self, cause: NodeError) -> OnnxError {
        OnnxError::Tensor { name: self.name.into(), cause }
    }

    fn read_label(&self, options: &ImportOptions) -> Result<Condition, OnnxError> {
        let elements = self.tensor.list_elements();
        let choice = match &elements[..] {
            [element] => get_choice(element),
            _ => Err(unsupported::NOT_A_SCORE),
        };
        let choice = choice.map_err(|cause| self.describe_failure(cause))?;
        Ok(get_condition(choice, find_positive_index(&choice.values, options)?))
    }

    /// Returns 1 if the last score rises towards the rows that satisfy `label`, and 0 if it falls.
    fn infer_positive_index(&self, label: &Condition) -> Option<usize> {
        let Element::Score(score) = self.tensor.elements.last()? else { return None };
        let (scale, _) = label.form.find_affine_map(&score.form)?;
        Some(usize::from((scale > 0.0) == is_increasing(&score.link)))
    }

    /// A single score is that of class index 1. Without `threshold`, the larger of two scores wins.
    /// With `may_mirror_score`, the logits -s and s stand for the log-odds s, and not for 2s.
    fn apply_threshold(
        &self,
        positive_index: usize,
        threshold: Option<Threshold>,
        may_mirror_score: bool,
    ) -> Result<Condition, NodeError> {
        let tensor = match (self.kind, self.tensor.get_element_count()) {
            (_, actual @ 3..) => return Err(NodeError::ClassCount { actual }),
            (OutputKind::Label | OutputKind::Other, _) => return Err(unsupported::NOT_A_SCORE),
            (OutputKind::LogProbability, _) => self.tensor.apply_function(Function::Exp)?,
            (OutputKind::Probability | OutputKind::Logit, _) => self.tensor.clone(),
        };
        let is_logit = self.kind == OutputKind::Logit;
        let bound = threshold.unwrap_or_default();
        let bound =
            Element::Number(if is_logit { bound.to_logit() } else { bound.to_probability() });
        let mut scores = tensor.list_elements();
        if let ([first, second], None) = (&scores[..], threshold)
            && let Some(logits) = first.remove_common_link(second)
        {
            scores = logits.into();
        }
        let is_mirrored = may_mirror_score && are_opposite(&scores);
        let (score, bound) = match (&scores[..], positive_index) {
            ([score], 1) => (score.clone(), &bound),
            ([score], _) => (score.apply_affine_map(-1.0, (!is_logit).into())?, &bound),
            (_, index) if threshold.is_none() => (scores[index].clone(), &scores[1 - index]),
            (_, index) if is_logit && !is_mirrored => {
                (scores[index].subtract_element(&scores[1 - index])?, &bound)
            }
            (_, index) => (scores[index].clone(), &bound),
        };
        let is_positive = score.compare_with(bound, f64::ge, tensor.data_type)?;
        let choice = get_choice(&is_positive)?;
        Ok(get_condition(choice, usize::from(choice.values[1] == Element::from(true))))
    }
}
