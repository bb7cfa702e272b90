//! The control plane: who is in the fleet, which versions exist, and which one gets the traffic.
//!
//! There is no controller process. All state lives in a [`store`], each server and frontend
//! follows it as a [`Node`] on a thread of its own, and operators change it with [`commands`].
//! No query ever waits for any of this, and no answer's correctness rests on it: every job and
//! every output names its bundle, so a stale view can only cost time.

mod aws;
mod backoff;
mod bundles;
mod cache;
mod cells;
pub mod commands;
mod contents;
mod epoch;
mod fences;
mod files;
mod interface;
mod lasting;
mod layout;
mod member;
mod model;
mod node;
mod processes;
mod report;
pub mod rollout;
mod server_link;
pub mod session;
mod settings;
mod shared;
mod status;
pub mod store;
mod store_key;
pub mod timing;
mod transaction;
mod trial;
mod withdrawal;

pub use commands::deploy::deploy;
pub use epoch::{Announcement, GRACE, LeaseState};
pub use member::{Kind, Member};
pub use model::{Model, Outcome, Version};
pub use node::{Host, Node, NodeArgs, Pushes, Served};
pub use report::{Findings, Memory, Report, Withdrawn};
pub use server_link::Notice;
pub use session::Partners;
pub use settings::{Defaults, Placement, Settings};
pub use status::Status;

/// Names of nodes and models become keys and file names.
fn check_name(name: &str) -> anyhow::Result<()> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || "._-:[]".contains(c);
    anyhow::ensure!(
        (1..=200).contains(&name.len()) && !name.starts_with('.') && name.chars().all(allowed),
        "`{name}` cannot be a name\n\
         hint: use up to 200 letters, digits, `.`, `_` and `-`, not starting with `.`"
    );
    Ok(())
}

/// The nearest share to a number from the store. Minus zero is none: dividing by it changes a sign.
fn as_share(number: f64) -> f64 {
    if number > 0.0 { number.min(1.0) } else { 0.0 }
}
