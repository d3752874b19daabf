//! The client against mock validators on loopback, some of them dead, stale or lying.

mod audit;
mod governance;
mod mock;
mod reads;
mod submit;
