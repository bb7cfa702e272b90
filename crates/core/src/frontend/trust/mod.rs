//! What is not taken on trust: that an input is harmless, and that a server's outputs are right.

mod answers;
mod failures;
mod pen;
mod spot_checks;
mod strikes;
mod takers;

pub use failures::Failures;
pub use pen::{Fence, Pen};
pub use spot_checks::{Case, Checks, Finding, SpotChecks};
pub use strikes::{Leave, Strikes, Suspect};
pub use takers::Held;
