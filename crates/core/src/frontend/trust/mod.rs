//! What is not taken on trust: that an input is harmless, and that a server's outputs are right.

mod answers;
mod failures;
mod fences;
mod pen;
mod rechecks;
mod spot_checks;
mod strikes;
mod takers;

pub use failures::Failures;
pub use fences::{FailedRecheck, FencedServer, Fences};
pub use pen::{Fence, Pen};
pub use rechecks::{Culprit, Rechecks, Step};
pub use spot_checks::{Case, Checks, SpotChecks, Witness};
pub use strikes::{Leave, Strikes, Suspect};
pub use takers::Held;
