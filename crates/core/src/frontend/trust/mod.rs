//! What is not taken on trust: that an input is harmless, and that a server's outputs are right.

mod answers;
mod appeal;
mod failures;
mod newcomers;
mod parole;
mod pen;
mod probation;
mod spot_checks;
mod strikes;
mod takers;
mod verdict;

pub use appeal::{Appeal, Step};
pub use failures::Failures;
pub use pen::{Fence, Pen};
pub use probation::{Culprit, Probation};
pub use spot_checks::{Case, Checks, Finding, SpotChecks, Witness};
pub use strikes::{Leave, Strikes, Suspect};
pub use takers::Held;
pub use verdict::{Dissent, Verdict};
