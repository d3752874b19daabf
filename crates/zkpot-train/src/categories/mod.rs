//! When two texts are the same category, for the table readers and for every importer.

mod binder;
mod spelling;

pub(crate) use self::binder::{CategoryBinder, MissingSupport, PLACEHOLDERS};
pub use self::binder::{CategoryBindings, CategoryError};
pub use self::spelling::CategoryMatcher;
pub(crate) use self::spelling::{
    AMBIGUOUS_MARKERS, MISSING_MARKERS, format_numeral, is_marker, to_canonical,
};
