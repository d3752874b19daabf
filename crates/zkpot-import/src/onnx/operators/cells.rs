//! Operators on single cells: encoders of categories, tests for missing values, and logarithms.

use zkpot_train::{CellFunction, MissingSupport};

use super::layout::gather_elements;
use crate::onnx::data_type::DataType;
use crate::onnx::element::Element;
use crate::onnx::error::{NodeError, unsupported};
use crate::onnx::form::AffineForm;
use crate::onnx::interpreter::Node;
use crate::onnx::link::Function;
use crate::onnx::tensor::{Tensor, count_elements};
use crate::onnx::variables::Variables;

/// An unseen category sets no output, also if the graph would fail on it.
pub(super) fn encode_one_hot(node: &mut Node) -> Result<Tensor, NodeError> {
    node.ignore_attributes(&["zeros"]);
    let (input, keys) = (node.load_input(0)?, read_list(node, &["cats_strings", "cats_int64s"]).1);
    let shape = [input.get_shape(), &[keys.len()]].concat();
    count_elements(&shape, 2)?;
    let mut elements = Vec::new();
    for element in &input.elements {
        let variables = &mut node.interpreter.variables;
        elements.extend(match_categories(variables, element, &keys)?);
    }
    Tensor::from_elements(shape, elements, DataType::Float32)
}

/// Evaluates `LabelEncoder`, as which ordinal and target encoders and imputers of text are exported.
pub(super) fn encode_labels(node: &mut Node) -> Result<Tensor, NodeError> {
    let input = node.load_input(0)?;
    let (_, keys) = read_list(node, &["keys_strings", "keys_int64s", "keys_floats"]);
    let (type_index, values) =
        read_list(node, &["values_strings", "values_int64s", "values_floats"]);
    let defaults = [
        Element::from_utf8(node.get_string("default_string", "_Unused")),
        Element::Number(node.get_integer("default_int64", -1) as f64),
        Element::Number(node.get_float("default_float", 0.0)),
    ];
    let (default, data_type) =
        (&defaults[type_index], [DataType::String, DataType::Int64, DataType::Float32][type_index]);
    if keys.len() != values.len() || keys.is_empty() {
        return Err(NodeError::Malformed { item: "list of keys or values" });
    }
    count_elements(input.get_shape(), keys.len())?;
    Tensor::zip_tensors([&input], data_type, |[element]| {
        if element.is_discrete() {
            return Element::map_discrete([element], |[key]| {
                Ok(keys
                    .iter()
                    .position(|other| other == key)
                    .map_or(default, |index| &values[index])
                    .clone())
            });
        }
        let flags = match_categories(&mut node.interpreter.variables, element, &keys)?;
        let differences =
            values.iter().map(|value| Ok(value.get_number()? - default.get_number()?));
        let flags = Tensor::from_elements(vec![flags.len()], flags, DataType::Float64)?;
        let differences = differences
            .map(|difference| difference.map(Element::Number))
            .collect::<Result<_, NodeError>>()?;
        let sum = flags.multiply_matrix(&Tensor::from_elements(
            vec![keys.len()],
            differences,
            DataType::Float64,
        )?)?;
        sum.list_elements()[0].add_element(default)
    })
}

/// Evaluates `Gather`. If the indexes are categories, it is an embedding, whose vector for an unseen or
/// missing category is zero.
pub(super) fn gather_or_embed(node: &mut Node) -> Result<Tensor, NodeError> {
    let (table, indexes, axis) =
        (node.load_input(0)?, node.load_input(1)?, node.get_integer("axis", 0));
    let variables = &mut node.interpreter.variables;
    let is_embedding = indexes.elements.iter().any(|index| is_integer_category(variables, index));
    let (&[row_count, width], 0, true) = (table.get_shape(), axis, is_embedding) else {
        return gather_elements(&table, &indexes, axis);
    };
    let shape = [indexes.get_shape(), &[width]].concat();
    count_elements(&shape, row_count)?;
    let keys = Vec::from_iter((0..row_count).map(|index| Element::Number(index as f64)));
    let mut elements = Vec::new();
    for index in &indexes.elements {
        let flags = Tensor::from_elements(
            vec![row_count],
            match_categories(variables, index, &keys)?,
            table.data_type,
        )?;
        elements.extend(flags.multiply_matrix(&table)?.list_elements());
    }
    Tensor::from_elements(shape, elements, table.data_type)
}

/// Returns whether `element` is the value of a column whose categories are integers.
pub(super) fn is_integer_category(variables: &Variables, element: &Element) -> bool {
    let form = element.as_affine_form().filter(|form| form.bias == 0.0);
    let Some((column_index, 1.0)) = form.and_then(|form| variables.find_value(form)) else {
        return false;
    };
    let categories = variables.get_column(column_index).get_categories();
    categories.is_some_and(|names| names.iter().all(|name| name.parse::<i64>().is_ok()))
}

/// Returns the first of the attributes `names` that is not empty, with its index.
fn read_list(node: &mut Node, names: &[&'static str]) -> (usize, Vec<Element>) {
    let lists = Vec::from_iter(names.iter().map(|name| node.get_list(name)));
    lists.into_iter().enumerate().find(|(_, list)| !list.is_empty()).unwrap_or_default()
}

/// Returns for each of `keys` the element that is 1 if `element`, a cell's value, is that category.
fn match_categories(
    variables: &mut Variables,
    element: &Element,
    keys: &[Element],
) -> Result<Vec<Element>, NodeError> {
    // A column of integers with missing values arrives as floats, and is cast.
    let form = match element {
        Element::Score(score) if matches!(score.link[..], [] | [Function::Truncate]) => &score.form,
        _ => return Err(unsupported::ENCODER),
    };
    let Some((column_index, 1.0)) = variables.find_value(form).filter(|_| form.bias == 0.0) else {
        return Err(unsupported::ENCODER);
    };
    let column = variables.get_column(column_index);
    if column.get_categories().is_none() {
        return Err(NodeError::NumericColumn { name: column.name.clone() });
    }
    let keys: Vec<String> = keys.iter().map(Element::to_label).collect::<Result<_, _>>()?;
    let binder = &mut variables.binder;
    // A single key is what an imputer replaces.
    let is_encoder = keys.len() > 1;
    if is_encoder {
        binder.check_overlap(column_index, &keys)?;
    }
    binder.bind_categories(column_index, &keys, MissingSupport::Placeholder)?;
    let missing_key = binder.get_missing_text(column_index).map(String::from);
    let aliases = if is_encoder { binder.list_missing_aliases(column_index) } else { Vec::new() };
    let imputed_number = variables.columns[column_index].imputed_value;
    let replacement = (variables.replacements.get(&column_index).cloned())
        .or(imputed_number.map(|value| (CellFunction::IsMissing, (value + 0.0).to_string())))
        .filter(|_| !form.may_be_missing);

    let mut flags = Vec::new();
    for key in &keys {
        let name = variables.binder.resolve_text(column_index, key);
        let mut functions = vec![CellFunction::IsCategory(name.clone())];
        functions.extend((Some(key) == missing_key.as_ref()).then_some(CellFunction::IsMissing));
        // No cell has the text of a missing one, unless the schema names it.
        if functions.len() > 1 && !variables.binder.can_occur(column_index, key) {
            functions.remove(0);
        }
        if let Some((replaced_cells, category)) = &replacement {
            functions.retain(|function| function != replaced_cells);
            let is_replacement = variables.binder.resolve_text(column_index, category) == name;
            functions.extend(is_replacement.then(|| replaced_cells.clone()));
        }
        if functions.contains(&CellFunction::IsMissing) {
            functions.extend(aliases.iter().map(|&name| CellFunction::IsCategory(name.clone())));
        }
        flags.push(functions.into_iter().try_fold(Element::Number(0.0), |sum, function| {
            sum.add_element(&variables.derive_form(form, function)?.into())
        })?);
    }
    Ok(flags)
}

/// Evaluates `IsNaN`.
pub(super) fn test_missing(node: &mut Node) -> Result<Tensor, NodeError> {
    let input = node.load_input(0)?;
    let variables = &mut node.interpreter.variables;
    Tensor::zip_tensors([&input], DataType::Boolean, |[element]| match element.as_affine_form() {
        Some(form) if form.may_be_missing => {
            let (variable, _) = variables.find_variable(form).ok_or(unsupported::IMPUTER)?;
            let value = variables.read_value(variable.column_index);
            Ok(variables.derive_form(&value, CellFunction::IsMissing)?.into())
        }
        None if !element.is_constant() => Err(unsupported::IMPUTER),
        _ => Ok(false.into()),
    })
}

/// Evaluates `IsInf`, which `torch.nan_to_num` contains. No table has an infinite value.
pub(super) fn test_infinite(node: &mut Node) -> Result<Tensor, NodeError> {
    node.ignore_attributes(&["detect_negative", "detect_positive"]);
    Tensor::zip_tensors([&node.load_input(0)?], DataType::Boolean, |[element]| {
        (element.is_constant() || element.as_affine_form().is_some())
            .then_some(false.into())
            .ok_or(unsupported::NONLINEAR)
    })
}

/// Evaluates `And` of a false constant. `torch.nan_to_num` combines `IsInf` with a comparison of
/// every feature, which has no symbolic value.
pub(super) fn conjoin_inputs(node: &mut Node) -> Result<Tensor, NodeError> {
    let is_false = |input: &Tensor| input.elements.iter().all(|element| *element == false.into());
    (0..2)
        .filter_map(|index| node.load_input(index).ok())
        .find(is_false)
        .ok_or(unsupported::NONLINEAR)
}

/// Returns whether `element` is 1 for some categories or for a missing value of one cell, and else 0.
pub(super) fn is_cell_flag(variables: &Variables, element: &Element) -> bool {
    element.as_affine_form().is_some_and(|form| variables.list_flags(form).is_some())
}

/// Returns `if condition { replacement } else { element }`, where `condition` is a flag of the cell
/// that `element` reads.
pub(super) fn replace_cells(
    variables: &mut Variables,
    [condition, replacement, element]: [&Element; 3],
) -> Result<Element, NodeError> {
    let flags = condition.as_affine_form().and_then(|form| variables.list_flags(form));
    let (Some((column_index, flags)), Some(form)) = (flags, element.as_affine_form()) else {
        return Err(unsupported::IMPUTER);
    };
    if !form.may_be_missing
        || variables
            .find_variable(form)
            .is_none_or(|(variable, _)| variable.column_index != column_index)
    {
        return Err(unsupported::IMPUTER);
    }
    // A key such as "nan" stands for both itself and the missing cell.
    let cells = if flags.contains(&CellFunction::IsMissing) {
        CellFunction::IsMissing
    } else {
        flags[0].clone()
    };
    match replacement {
        &Element::Number(value) if flags == [CellFunction::IsMissing] => {
            Ok(variables.impute_form(form, value)?.into())
        }
        Element::Text(category)
            if flags.len() == 1 || cells == CellFunction::IsMissing && flags.len() == 2 =>
        {
            let entry = (cells, category.to_string());
            let is_consistent =
                *variables.replacements.entry(column_index).or_insert(entry.clone()) == entry;
            is_consistent
                .then(|| AffineForm { may_be_missing: false, ..form.clone() }.into())
                .ok_or(unsupported::IMPUTER)
        }
        _ => Err(unsupported::IMPUTER),
    }
}

/// Evaluates `Log`. That of a multiple of `1 + value` is a variable, and any other that of a score.
pub(super) fn take_logarithm(node: &mut Node) -> Result<Tensor, NodeError> {
    let input = node.load_input(0)?;
    let variables = &mut node.interpreter.variables;
    let find_value = |element: &Element| variables.find_value(element.as_affine_form()?);
    if !input.elements.iter().any(|element| find_value(element).is_some()) {
        return input.apply_function(Function::Log);
    }
    Tensor::zip_tensors([&input], input.data_type, |[element]| {
        let Some(form) = element.as_affine_form() else {
            return Element::map_numbers([element], |[value]| value.ln());
        };
        // A flag has only the values 0 and 1, so its logarithm is affine.
        let flag = form.apply_affine_map(1.0, -form.bias);
        if form.bias > 0.0 && variables.list_flags(&flag).is_some() {
            return Ok(flag.apply_affine_map(form.bias.recip().ln_1p(), form.bias.ln()).into());
        }
        let (column_index, weight) = variables.find_value(form).ok_or(unsupported::NONLINEAR)?;
        let name = variables.get_column(column_index).name.clone();
        if !(weight > 0.0 && form.bias == weight) {
            return Err(NodeError::Logarithm { name });
        } else if variables.schema.get_format_version() == 1 {
            return Err(NodeError::LogarithmOnFormat1 { name });
        }
        Ok(variables
            .derive_form(form, CellFunction::Logarithm)?
            .apply_affine_map(1.0, weight.ln())
            .into())
    })
}
