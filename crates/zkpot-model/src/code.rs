//! The unsigned 14-bit codes by which trees read features.

use crate::MAX_FEATURE_MAGNITUDE;

/// The code of a missing value. Every other code is lower.
pub const MISSING_CODE: u16 = 16383;
/// The code of a category that the schema lacks. Every other category's code is lower.
pub const OTHER_CATEGORY_CODE: u16 = 511;

/// Returns the code of a benchmark's `feature`.
pub const fn to_code(feature: i16) -> u16 {
    (feature + MAX_FEATURE_MAGNITUDE) as u16
}

/// Returns the feature that has `code`.
pub const fn to_feature(code: u16) -> i16 {
    code as i16 - MAX_FEATURE_MAGNITUDE
}
