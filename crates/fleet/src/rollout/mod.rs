//! Moving a model's traffic from one version to another.
//!
//! ```text
//! start -> Loading -> Canary -> Promoting -> finished
//!             \_________\__________\______-> RollingBack -> rolled back
//! ```
//!
//! A rollout is only data in the model's record. `orders` holds what an operator can ask for, and
//! `advance` what follows from the nodes' reports. Both are pure, and their results are stored by
//! compare-and-swap, so whatever runs them can be killed at any point or run twice. Each node counts how
//! a canary fares in a [`Trial`], and `judge` decides from the sum when to pause it or roll it back.
//! It is promoted only on `evidence`.

mod advance;
mod cut_off;
mod driver;
mod evidence;
mod judge;
mod orders;
#[cfg(test)]
mod tests;
mod trial;

pub(crate) use advance::lacks_counts;
pub use advance::{Count, Progress, advance};
pub use driver::Driver;
pub use trial::{Ending, Ticket, Trial};

pub use crate::records::{Counts, Phase, Plan, Rollout, Stage, Tally};
