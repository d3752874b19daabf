//! Vector kernels for the prover: eight ristretto255 points or scalars per operation.
//!
//! Every algorithm is written once, against a small trait of lane operations. [`Backend`] selects
//! the implementation at run time: AVX-512 IFMA where the processor has it, and portable 64-bit
//! code elsewhere. The AVX-512 implementation of that trait is the workspace's only `unsafe` code.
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
