//! What the store's keys hold, and what follows from that alone.

pub mod cells;
pub(crate) mod checksum;
mod contents;
mod epoch;
mod fences;
mod heard;
pub mod layout;
mod lease;
mod member;
pub mod metadata;
mod model;
mod order;
mod report;
mod settings;
pub mod shared;
mod store_key;
mod transaction;
mod trial;

pub(crate) use contents::Contents;
pub use epoch::{Announcement, Bundles, GRACE, LeaseState};
pub(crate) use epoch::{Confirmed, Epoch, Number, Terms, VOTE_TERM, Vouched};
pub use fences::{FenceList, Lifts};
pub use heard::HeardTerms;
pub(crate) use layout::{CELL_KEYS, FleetSize};
pub use layout::{Layout, SHORTEST_LEASE};
pub(crate) use lease::LeaseEnd;
pub use member::{Kind, Member};
pub use model::{Model, Outcome, Phase, Plan, Rollout, Version};
pub(crate) use order::{LostOrder, Order, SignedOrder};
pub use report::{Findings, ModelSummary, Problem, Report, Withdrawn};
pub use settings::{Defaults, Placement, Settings};
pub(crate) use shared::{Part, Parts};
pub use store_key::{StoreId, StoreKey};
pub(crate) use transaction::Transaction;
pub use trial::{Counts, Tally, Trial};
