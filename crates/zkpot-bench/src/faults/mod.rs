//! Fault injection: [`FaultPlan`] decides what applies to whom, and [`Injector`] applies it.

mod injector;
mod plan;

pub use injector::{InjectedFault, InjectionLog, Injector, create_launcher};
pub use plan::FaultPlan;
