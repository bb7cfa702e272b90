//! Every decision on a query's path, as state machines that are handed events and the time.
//!
//! Nothing here owns a socket, a clock or a thread. The real processes and the simulator are two
//! drivers of the same [`frontend::Frontend`] and [`server::Server`], which talk to each other in
//! the messages of [`protocol`]. The same goes for the [`client::Client`] that runs beside a caller.

mod backoff;
pub mod client;
mod clock;
mod code;
mod collector;
pub mod frontend;
mod numerics;
mod point;
pub mod protocol;
pub mod rumours;
mod scaling;
pub mod server;
mod time;

pub use clock::PeerClock;
use code::SMALLER;
pub use code::{Code, ParitySize, ROUNDING, Rebuilt};
pub use point::Point;
pub use protocol::{Digest, Fingerprint, Output, Role, SizeId, WIDEST};
pub use scaling::Scaling;
pub use time::Time;

/// It is wasteful for a job to stop one that is this many times as long.
const WASTEFUL_TURNS: u32 = 16;
