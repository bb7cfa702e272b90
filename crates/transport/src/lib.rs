//! How a frontend or a proxy takes requests. Both speak the Open Inference Protocol, and must keep
//! the same promises about time, memory and overload, so both are a [`Service`] behind one [`Acceptor`].
//!
//! A request passes through these modules in order:
//!
//! 1. Its time counts from the `arrival` of its bytes at the `socket`.
//! 2. The `acceptor` takes its `connection`, which speaks `http1` or `http2`, and is closed if its client outlasts our [`patience`]. Until it shows a
//!    token, it is among the `strangers`, who have a `rota`. When the client goes, the request's future is dropped, which
//!    cancels its work. A connection, its requests and its
//!    `window` are reserved in a `budget` of memory, and each connection has an `account` of what it holds.
//! 3. It takes a turn at the [`gate`], which matters only while the process is short of CPU. After a
//!    freeze there is [`triage`] instead, by a `glance` at its bytes.
//! 4. Its [`body`] is read, within bounds of size, time and [`memory`]. It may come with a [`digest`].
//! 5. If it fails, [`http`] or [`grpc`] describes the [`error`].
//! 6. Its answer is written only if that is before it is [`Due`].
//!
//! A proxy passes it on to a frontend by the [`relay`].

mod acceptor;
mod account;
mod arrival;
pub mod body;
mod budget;
mod connection;
pub mod digest;
mod due;
mod effort;
pub mod error;
pub mod gate;
mod glance;
pub mod grpc;
mod handshake;
pub mod http;
mod http1;
mod http2;
pub mod json;
mod limits;
pub mod memory;
pub mod models;
mod origin;
pub mod patience;
mod records;
pub mod relay;
mod rota;
pub mod runtime;
mod service;
mod socket;
mod strangers;
pub mod triage;
mod window;

pub use acceptor::{Acceptor, Port};
pub use account::Charging;
pub use budget::charged;
pub use connection::{Connection, STRANGERS_CALLS};
pub use due::Due;
pub use limits::{BACKGROUND, Limits, MAX_TIMEOUT};
pub use origin::Origin;
pub use service::Service;
pub use socket::{Io, Listener, Reserved};

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Protocol {
    Http,
    Grpc,
}

impl Protocol {
    /// Its name in a TLS handshake.
    pub fn alpn(self) -> &'static str {
        match self {
            Self::Http => "http/1.1",
            Self::Grpc => "h2",
        }
    }
}
