//! What operators see.
//!
//! Nodes only count. When asked, one copies its counts into a snapshot, which [`metrics`] serves to
//! Prometheus. All formatting and sending happens away from the query's path.

pub mod metrics;
pub mod web;
