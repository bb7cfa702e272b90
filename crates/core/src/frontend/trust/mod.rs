//! What is not taken on trust: that an input is harmless, and that a server's outputs are right.

mod spot_checks;
mod strikes;

pub use spot_checks::{Checks, Doubt, SpotChecks};
pub use strikes::{Held, Strikes, Suspect};
