//! The tests of `zkpot-archive`, in one binary.

mod census;
mod coding;
mod schedules;
mod support;
