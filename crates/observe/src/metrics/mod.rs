//! A node's metrics port: `/metrics` for Prometheus, and the same as JSON at `/snapshot`.

mod frontend;
mod histogram;
mod port;
mod scrape;
mod scrapes;
mod server;
mod snapshot;
mod text;

pub use frontend::{
    Agreement, FrontendSnapshot, Outcomes, RolloutState, ServerHealth, ServiceTime, Usage,
};
pub use histogram::Histogram;
pub use port::{MetricsArgs, MetricsPort};
pub use scrape::ask;
pub use scrapes::wait_for_scrape;
pub use server::{JobCounts, ServerSnapshot};
pub use snapshot::{Minute, Minutes, Snapshot};
pub use text::{CONTENT_TYPE, Text, render};
