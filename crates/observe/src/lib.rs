//! What operators see.
//!
//! Nodes only count. When asked, one copies its counts into a snapshot, which [`metrics`] serves to
//! Prometheus, to [`status`] and to the [`live`] page. A sample of queries also leave a [`trace`].
//! All formatting and sending happens away from the query's path.

pub mod live;
pub mod log;
pub mod metrics;
pub mod status;
pub mod trace;
pub mod web;
