//! `tailcut proxy`: runs beside a caller, speaks what a frontend speaks, and hides frontends' faults.
//!
//! A request comes in by the acceptor, has its [`tokens`] checked, and becomes a call in [`requests`]
//! (or one for each of its messages, if it is a stream). The [`driver`] hands it to the core's client,
//! which picks among the frontends that [`names`] has found, and sends it on a [`link`].
//! No body is changed on the way.
//!
//! All of it shares one thread.

mod command;
mod deadlines;
mod driver;
mod incoming;
mod link;
mod look_ahead;
mod names;
mod peek;
mod requests;
mod tokens;

pub use command::{Args, run};
