//! Fault injection: [`FaultPlan`] decides what applies to whom, and [`Injector`] applies it.

mod cpu_quota;
mod injector;
mod plan;

pub use injector::{InjectedFault, Injector, create_launcher};
pub use plan::FaultPlan;
