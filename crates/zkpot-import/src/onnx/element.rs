//! Symbolic scalars: the value of one element of a tensor as a function of a row's features.

use std::rc::Rc;

use zkpot_train::ForestInput;

use super::data_type::DataType;
use super::error::{NodeError, unsupported};
use super::form::{AffineForm, Condition};
use super::link::{Function, apply_link, compute_limits, find_boundary, is_increasing};

const MAX_LINK_LENGTH: usize = 32;

/// `f64::gt` or `f64::ge`.
pub(super) type Comparison = fn(&f64, &f64) -> bool;

#[derive(Clone, PartialEq)]
pub(super) enum Element {
    Number(f64),
    Text(Rc<String>),
    Score(Rc<Score>),
    Choice(Rc<Choice>),
    /// `exp(first) + exp(second)`, the denominator of a softmax that the graph spells out.
    SumExp(Rc<[AffineForm; 2]>),
    /// The logarithm of [`Self::SumExp`].
    LogSumExp(Rc<[AffineForm; 2]>),
    /// A function of one column, before a tree ensemble.
    Feature(Rc<ForestInput>),
}

/// `link(form)`, where the link is monotone. It never starts with an affine function.
#[derive(Clone, PartialEq)]
pub(super) struct Score {
    pub form: AffineForm,
    pub link: Vec<Function>,
}

/// One of two constants, such as a class label.
#[derive(PartialEq)]
pub(super) struct Choice {
    pub condition: Condition,
    /// The value where the condition is false, and the value where it is true.
    pub values: [Element; 2],
}

impl Score {
    /// Returns the link without its final affine function, and that function's scale and offset.
    pub fn split_link(&self) -> (&[Function], f64, f64) {
        match &self.link[..] {
            &[ref base @ .., Function::Affine { scale, offset }] => (base, scale, offset),
            base => (base, 1.0, 0.0),
        }
    }

    /// Composes `function` with the link, and rewrites every spelling of a sigmoid as
    /// [`Function::Sigmoid`], so that [`Element::add_element`] recognizes complements.
    fn append_function(mut self, function: Function) -> Self {
        use Function::{Affine, Exp, Log, Power, Sigmoid};
        match (&self.link[..], function) {
            (_, Affine { scale: 1.0, offset: 0.0 } | Power(1.0)) => {}
            ([], Affine { scale, offset }) => self.form = self.form.apply_affine_map(scale, offset),
            (&[.., Affine { scale: inner_scale, offset }], Affine { scale, .. }) => {
                self.link.pop();
                let offset = function.compute_value(offset);
                return self.append_function(Affine { scale: scale * inner_scale, offset });
            }
            ([Sigmoid], Affine { scale: -1.0, offset: 1.0 })
            | ([Exp, Affine { scale: 1.0, offset: 1.0 }], Power(-1.0)) => {
                return Self { form: self.form.apply_affine_map(-1.0, 0.0), link: vec![Sigmoid] };
            }
            ([.., Log], Exp) | ([.., Exp], Log) => self.link.truncate(self.link.len() - 1),
            _ => self.link.push(function),
        }
        self
    }

    /// Adds scores that are affine, that share their nonlinear part, or that are exponentials.
    fn add_score(&self, other: &Self) -> Result<Element, NodeError> {
        let ((base, scale, offset), (other_base, other_scale, other_offset)) =
            (self.split_link(), other.split_link());
        let (scale, offset) = match base {
            _ if base != other_base => return Err(unsupported::HIDDEN_SIGMOID),
            [] => return Ok(self.form.clone().add_multiple(1.0, &other.form)?.into()),
            _ if self.form == other.form => (scale + other_scale, offset + other_offset),
            [Function::Sigmoid] if self.form == other.form.apply_affine_map(-1.0, 0.0) => {
                (scale - other_scale, offset + other_offset + other_scale)
            }
            [Function::Exp] if self.link == base && other.link == base => {
                return Ok(Element::SumExp([self.form.clone(), other.form.clone()].into()));
            }
            _ => return Err(unsupported::ENSEMBLE),
        };
        Element::from_score(self.form.clone(), base).apply_affine_map(scale, offset)
    }
}

impl From<AffineForm> for Element {
    fn from(form: AffineForm) -> Self {
        Self::from_score(form, &[])
    }
}

impl From<bool> for Element {
    fn from(value: bool) -> Self {
        Self::Number(value.into())
    }
}

impl Element {
    pub fn from_score(form: AffineForm, link: &[Function]) -> Self {
        Self::Score(Rc::new(Score { form, link: link.to_vec() }))
    }

    pub fn from_utf8(bytes: &[u8]) -> Self {
        Self::Text(Rc::new(String::from_utf8_lossy(bytes).into_owned()))
    }

    pub fn is_constant(&self) -> bool {
        matches!(self, Self::Number(_) | Self::Text(_))
    }

    /// Returns whether this is a constant or a choice between two.
    pub fn is_discrete(&self) -> bool {
        self.is_constant() || matches!(self, Self::Choice(_))
    }

    /// Returns the element's size, in numbers.
    pub fn count_terms(&self) -> usize {
        let link_size =
            if let Self::Score(score) = self { size_of_val(&score.link[..]) } else { 0 };
        let weight_count: usize = self.get_forms().iter().map(|form| form.weights.len()).sum();
        let operation_count = self.as_feature().map_or(0, |feature| feature.operations.len());
        1 + operation_count + weight_count + link_size / size_of::<f64>()
    }

    fn get_forms(&self) -> &[AffineForm] {
        match self {
            Self::Number(_) | Self::Text(_) | Self::Feature(_) => &[],
            Self::Score(score) => std::slice::from_ref(&score.form),
            Self::Choice(choice) => std::slice::from_ref(&choice.condition.form),
            Self::SumExp(forms) | Self::LogSumExp(forms) => &forms[..],
        }
    }

    pub fn is_finite(&self) -> bool {
        let has_finite_values = match self {
            Self::Number(value) => value.is_finite(),
            Self::Choice(choice) => choice.values.iter().all(Self::is_finite),
            Self::Score(score) => {
                let (_, scale, offset) = score.split_link();
                scale.is_finite() && offset.is_finite()
            }
            _ => true,
        };
        let mut terms =
            self.get_forms().iter().flat_map(|form| form.weights.values().chain([&form.bias]));
        has_finite_values && terms.all(|term| term.is_finite())
    }

    pub fn get_number(&self) -> Result<f64, NodeError> {
        if let Self::Number(value) = self { Ok(*value) } else { Err(unsupported::NONLINEAR) }
    }

    /// Returns a constant as the text of a class label.
    pub fn to_label(&self) -> Result<String, NodeError> {
        match self {
            Self::Text(text) => Ok(text.to_string()),
            _ => Ok((self.get_number()? + 0.0).to_string()),
        }
    }

    pub fn as_feature(&self) -> Option<&ForestInput> {
        if let Self::Feature(feature) = self { Some(feature) } else { None }
    }

    pub fn as_affine_form(&self) -> Option<&AffineForm> {
        match self {
            Self::Score(score) if score.link.is_empty() => Some(&score.form),
            _ => None,
        }
    }

    /// Returns a lower and an upper bound of the value.
    pub fn compute_range(&self) -> [f64; 2] {
        let [first, second] = match self {
            Self::Number(value) => [*value; 2],
            Self::Score(score) => compute_limits(&score.link),
            _ => [f64::NEG_INFINITY, f64::INFINITY],
        };
        [first.min(second), first.max(second)]
    }

    /// Applies any `function` of constants to `operands` that are constants or choices by one
    /// condition.
    pub fn map_discrete<const COUNT: usize>(
        operands: [&Self; COUNT],
        function: impl Fn([&Self; COUNT]) -> Result<Self, NodeError>,
    ) -> Result<Self, NodeError> {
        let mut condition = None;
        for operand in operands {
            match operand {
                Self::Choice(choice)
                    if *condition.get_or_insert(&choice.condition) == &choice.condition => {}
                _ if operand.is_constant() => {}
                _ => return Err(unsupported::NONLINEAR),
            }
        }
        let Some(condition) = condition.cloned() else { return function(operands) };
        let compute_value = |index: usize| {
            let value = function(operands.map(|operand| match operand {
                Self::Choice(choice) => &choice.values[index],
                constant => constant,
            }))?;
            if value.is_constant() { Ok(value) } else { Err(unsupported::NONLINEAR) }
        };
        Ok(Self::Choice(Rc::new(Choice {
            condition,
            values: [compute_value(0)?, compute_value(1)?],
        })))
    }

    /// [`Self::map_discrete`] for a function of numbers.
    pub fn map_numbers<const COUNT: usize>(
        operands: [&Self; COUNT],
        function: impl Fn([f64; COUNT]) -> f64,
    ) -> Result<Self, NodeError> {
        Self::map_discrete(operands, |constants| {
            let mut numbers = [0.0; COUNT];
            for (number, constant) in numbers.iter_mut().zip(constants) {
                *number = constant.get_number()?;
            }
            Ok(Self::Number(function(numbers)))
        })
    }

    pub fn apply_function(&self, function: Function) -> Result<Self, NodeError> {
        let score = match self {
            Self::SumExp(forms) if function == Function::Log => {
                return Ok(Self::LogSumExp(forms.clone()));
            }
            Self::Score(score) => score,
            _ => return Self::map_numbers([self], |[value]| function.compute_value(value)),
        };
        if !function.is_monotone_from(self.compute_range()[0])
            || score.link.len() >= MAX_LINK_LENGTH
        {
            return Err(unsupported::NOT_MONOTONE);
        }
        let score = Score::clone(score).append_function(function);
        let limits = compute_limits(&score.link);
        let has_two_values = function.has_integer_values() && (limits[1] - limits[0]).abs() == 1.0;
        if has_two_values || limits[0] == limits[1] {
            let (_, boundary) = find_boundary(|value| apply_link(&score.link, value) == limits[1]);
            let condition = Condition { form: score.form, boundary };
            return Ok(Self::Choice(Rc::new(Choice {
                condition,
                values: limits.map(Self::Number),
            })));
        }
        Ok(Self::Score(Rc::new(score)))
    }

    pub fn apply_affine_map(&self, scale: f64, offset: f64) -> Result<Self, NodeError> {
        match self {
            Self::Score(score) if scale == 0.0 && !score.link.is_empty() => {
                Ok(Self::Number(offset))
            }
            _ => self.apply_function(Function::Affine { scale, offset }),
        }
    }

    pub fn add_element(&self, other: &Self) -> Result<Self, NodeError> {
        match (self, other) {
            (element, Self::Number(offset)) | (Self::Number(offset), element) => {
                element.apply_affine_map(1.0, *offset)
            }
            (Self::Score(first), Self::Score(second)) => first.add_score(second),
            _ => Self::map_numbers([self, other], |[first, second]| first + second),
        }
    }

    pub fn subtract_element(&self, other: &Self) -> Result<Self, NodeError> {
        match (self.as_affine_form(), other) {
            (Some(form), Self::LogSumExp(forms)) => {
                compute_softmax(form, forms)?.apply_function(Function::Log)
            }
            _ => self.add_element(&other.apply_affine_map(-1.0, 0.0)?),
        }
    }

    pub fn multiply_element(&self, other: &Self) -> Result<Self, NodeError> {
        match (self, other) {
            (element, Self::Number(scale)) | (Self::Number(scale), element) => {
                element.apply_affine_map(*scale, 0.0)
            }
            _ => Self::map_numbers([self, other], |[first, second]| first * second),
        }
    }

    pub fn divide_element(&self, other: &Self) -> Result<Self, NodeError> {
        let exponent = match self {
            Self::Score(score) if score.link == [Function::Exp] => Some(&score.form),
            _ => None,
        };
        match (exponent, other) {
            (Some(form), Self::SumExp(forms)) => compute_softmax(form, forms),
            (Some(form), _) if *other == self.apply_affine_map(1.0, 1.0)? => {
                Ok(Self::from_score(form.clone(), &[Function::Sigmoid]))
            }
            _ if self.is_discrete() && other.is_discrete() => {
                Self::map_numbers([self, other], |[dividend, divisor]| dividend / divisor)
            }
            _ if other.as_affine_form().is_some() => Err(unsupported::NONLINEAR),
            _ => self.multiply_element(&other.apply_function(Function::Power(-1.0))?),
        }
    }

    /// Returns affine elements that are ordered as these two are, if both have one injective link.
    pub fn remove_common_link(&self, other: &Self) -> Option<[Self; 2]> {
        let (Self::Score(first), Self::Score(second)) = (self, other) else { return None };
        let sign = if is_increasing(&first.link) { 1.0 } else { -1.0 };
        (first.link == second.link && first.link.iter().all(|function| function.is_injective()))
            .then(|| [first, second].map(|score| score.form.apply_affine_map(sign, 0.0).into()))
    }

    /// Returns `comparison(self, other)` for operands of `data_type`.
    pub fn compare_with(
        &self,
        other: &Self,
        comparison: Comparison,
        data_type: DataType,
    ) -> Result<Self, NodeError> {
        let compute_value =
            |score: &Score, value| data_type.convert_value(apply_link(&score.link, value));
        let create_choice = |form: &AffineForm, predicate: &dyn Fn(f64) -> bool| {
            let (values, boundary) = find_boundary(predicate);
            let condition = Condition { form: form.clone(), boundary };
            Ok(Self::Choice(Rc::new(Choice { condition, values: values.map(Self::from) })))
        };
        match (self, other) {
            // Integers are compared exactly, and converting a score to them would wrap.
            _ if !data_type.is_float() => self.compare_with(other, comparison, DataType::Float64),
            (Self::Score(score), Self::Number(bound)) => {
                create_choice(&score.form, &|value| comparison(&compute_value(score, value), bound))
            }
            (Self::Number(bound), Self::Score(score)) => {
                create_choice(&score.form, &|value| comparison(bound, &compute_value(score, value)))
            }
            (Self::Score(first), Self::Score(second))
                if first.link.is_empty() && second.link.is_empty() =>
            {
                let difference = first.form.clone().add_multiple(-1.0, &second.form)?;
                create_choice(&difference, &|value| comparison(&value, &0.0))
            }
            (Self::Score(first), Self::Score(second)) => {
                // One side must rise where the other falls. Otherwise they could cross several times,
                // or saturate into a tie, as two independent sigmoids do in float32.
                let has_same_direction = is_increasing(&first.link) == is_increasing(&second.link);
                let (scale, offset) = (first.form.find_affine_map(&second.form))
                    .filter(|&(scale, _)| (scale < 0.0) == has_same_direction)
                    .ok_or(unsupported::NOT_MONOTONE)?;
                if let Some([first, second]) = self.remove_common_link(other) {
                    return first.compare_with(&second, comparison, data_type);
                }
                create_choice(&first.form, &|value| {
                    comparison(
                        &compute_value(first, value),
                        &compute_value(second, scale * value + offset),
                    )
                })
            }
            _ => Self::map_numbers([self, other], |[first, second]| {
                comparison(&first, &second).into()
            }),
        }
    }
}

/// Returns `exp(form) / (exp(forms[0]) + exp(forms[1]))`, where `form` is one of `forms`.
fn compute_softmax(form: &AffineForm, forms: &[AffineForm; 2]) -> Result<Element, NodeError> {
    let index = forms.iter().position(|other| other == form).ok_or(unsupported::NOT_MONOTONE)?;
    Ok(Element::from_score(
        form.clone().add_multiple(-1.0, &forms[1 - index])?,
        &[Function::Sigmoid],
    ))
}
