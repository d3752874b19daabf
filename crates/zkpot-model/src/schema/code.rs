//! The 14-bit code of a cell. A benchmark stores it as a signed feature.

use crate::{FEATURE_BITS, MAX_FEATURE_MAGNITUDE};

/// The number of codes.
pub const CODE_COUNT: usize = 1 << FEATURE_BITS;
/// The code of a missing value. Numbers and categories have lower codes.
pub const MISSING_CODE: u16 = CODE_COUNT as u16 - 1;
/// The largest number of named categories in a column. Each has its index as its code.
pub const MAX_CATEGORY_COUNT: usize = 511;
/// The code of every category that a column does not name.
pub const OTHER_CATEGORY_CODE: u16 = MAX_CATEGORY_COUNT as u16;

/// Returns the code that a benchmark stores as `feature`.
pub const fn to_code(feature: i16) -> u16 {
    feature.wrapping_add(MAX_FEATURE_MAGNITUDE) as u16
}

/// Returns the feature as which a benchmark stores `code`.
pub const fn to_feature(code: u16) -> i16 {
    (code as i16).wrapping_sub(MAX_FEATURE_MAGNITUDE)
}
