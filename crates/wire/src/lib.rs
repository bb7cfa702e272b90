//! How frontends and model servers talk, and what else their two loops share.
//!
//! From the bottom up: [`Encode`] and [`Decode`] turn the core's messages into bytes, a [`Link`]
//! frames them on one byte stream, and [`Links`] waits on all of a node's links and its timer.

mod clock;
mod codec;
mod error;
mod greeting;
mod link;
mod links;
mod os;
mod tcp;
mod vital;

pub use clock::{Timer, now, time_of};
pub use codec::{Decode, Encode};
pub use error::LinkError;
pub use link::{Link, MAX_BACKLOG_BYTES};
pub use links::{Heard, Links, Waker};
pub use os::{prepare_socket, raise_open_file_limit};
pub use tcp::{RESTART_BBR_EVERY, prepare_to_send, send_promptly};
pub use vital::{Vital, vital};
