//! What is not taken on trust: that a server's outputs are right.

mod fences;
mod rechecks;
mod spot_checks;

pub use fences::{FailedRecheck, FencedServer, Fences};
pub use rechecks::{Culprit, Rechecks, Step};
pub use spot_checks::{Case, Checks, SpotChecks, Witness};
