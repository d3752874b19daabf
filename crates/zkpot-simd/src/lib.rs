//! Vector kernels for the prover: bulk operations on ristretto255 points and scalars.
//!
//! Every algorithm is written once, against a small trait of lane operations. [`Backend`] selects
//! the implementation at run time: eight lanes of AVX-512 IFMA, four of AVX2, or one 64-bit lane.
//! The two vector implementations are the workspace's only `unsafe` code. All operands of a kernel
//! must have the same backend.
//!
//! The kernels run on the current rayon pool and are not constant-time. The verifier must not use
//! them: an error here can then make an honest proof invalid, but never a false proof valid.

mod backend;
mod curve;
mod scalar;

pub use backend::Backend;
pub use curve::{BlindingBase, MsmTerm, PointList, ScalarLimbs};
pub use scalar::{
    DigitLookup, Field, FieldVector, accumulate_pattern_weights, combine_integer_rows,
};
