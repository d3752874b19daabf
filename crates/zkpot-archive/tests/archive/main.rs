//! The tests of `zkpot-archive`, in one binary.

mod availability;
mod coding;
mod schedules;
mod support;
