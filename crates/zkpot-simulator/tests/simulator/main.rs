//! Random campaigns, directed scenarios and the model check. `docs/simulation.md` describes them.

mod admission;
mod agreement;
mod campaign;
mod catch_up;
mod clocks;
mod membership;
mod model;
mod outages;
mod recovery;
mod support;
