//! How a frontend or a proxy takes requests. Both speak the Open Inference Protocol, and must keep
//! the same promises about time, memory and overload, so both are a [`Service`] behind one [`Acceptor`].
//!
//! A request passes through these modules in order:
//!
//! 1. Its time counts from when its bytes came to the `socket`, as the kernel and the `ticker` show.
//! 2. The `acceptor` takes its `connection`, whose `stream` speaks `http1` or `http2`. A `supervisor` closes
//!    that when its time has come. Until it shows a token, it is `anonymous` and gets only a small share.
//! 3. It takes a turn at the [`gate`], which matters only while the process is short of CPU. After a
//!    freeze there is [`triage`] instead.
//! 4. Its [`body`] is read, within bounds of size, time and [`memory`]. It may come with a [`digest`].
//! 5. If it fails, [`http`] or [`grpc`] describes the [`error`].
//! 6. Its answer is written only if that is before it is [`Due`].
//!
//! A proxy passes it on to a frontend by the [`relay`].

mod acceptor;
mod anonymous;
pub mod body;
mod connection;
pub mod digest;
mod due;
pub mod error;
pub mod gate;
pub mod grpc;
mod hidden_timeouts;
pub mod http;
mod http1;
mod http2;
pub mod json;
mod limits;
pub mod memory;
pub mod models;
mod origin;
pub mod relay;
pub mod runtime;
mod service;
mod shortage;
mod socket;
mod stream;
mod supervisor;
mod ticker;
mod timeout;
pub mod triage;
mod window;

pub use acceptor::{Acceptor, Port};
pub use connection::{ANONYMOUS_CALLS, Connection, Guard};
pub use due::Due;
pub use hidden_timeouts::HiddenTimeouts;
pub use http2::authority::PlainAuthority;
pub use limits::{BACKGROUND, Limits, MAX_TIMEOUT};
pub use memory::account::Charging;
pub use memory::budget::charged;
pub use origin::Origin;
pub use service::Service;
pub use socket::Io;
pub use socket::listener::{Listener, Reserved};
pub use timeout::TIMER_SLACK;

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
