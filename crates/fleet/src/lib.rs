//! The control plane: who is in the fleet, which versions exist, and which one gets the traffic.
//!
//! There is no controller process. All state lives in a [`store`], each server and frontend
//! follows it as a [`Node`] on a thread of its own, and operators change it with [`commands`].
//! No query ever waits for any of this, and no answer's correctness rests on it: every job and
//! every output names its bundle, so a stale view can only cost time.
//!
//! Each module uses only those that are listed before it.

mod backoff;
mod files;
pub mod hints;
pub mod timing;
mod validation;

pub mod store;

mod bundles;
mod records;

mod processes;
pub mod rollout;
mod server_link;
pub mod session;
mod status;
mod withdrawal;

pub mod commands;
mod node;

pub use commands::deploy::deploy;
pub use node::{FailedInputs, Host, Node, NodeArgs, Pushes, Served};
pub use records::{
    Announcement, AnswersId, Defaults, Findings, GRACE, HeardTerms, Kind, LeaseState, Member,
    Model, ModelSummary, Outcome, Placement, Report, Reproduced, Settings, Version, Withdrawn,
};
pub use server_link::Notice;
pub use session::Partners;
pub use status::Status;
