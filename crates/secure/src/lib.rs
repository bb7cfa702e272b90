//! Who may talk to a node. `docs/security.md` is the operator's view of the same things.
//!
//! - Clients reach a frontend through [`EdgeTls`], and show one of its [`Tokens`]. A proxy
//!   checks the frontend with [`CallerTls`].
//! - Frontends and servers prove themselves to each other, with a [`Dialer`] and an [`Acceptor`].
//!   What comes of it is a [`Stream`].
//! - [`Exposure`] keeps a node on loopback unless it has these.
//!
//! Every file is read again when it changes, so renewing a certificate or revoking a token needs
//! no restart. Who may change a version is for etcd to decide, so that is not here.

mod caller;
mod certificates;
mod cluster;
mod edge;
mod exposure;
mod names;
mod reload;
mod strangers;
mod stream;
mod tokens;

pub use caller::CallerTls;
pub use certificates::Pems;
pub use cluster::{Acceptor, Dialer};
pub use edge::{EdgeTls, Framing};
pub use exposure::Exposure;
pub use names::look_up;
pub use reload::{Reloading, read_text};
pub use strangers::serve_strangers;
pub use stream::Stream;
pub use tokens::{Tokens, tenant_of, token_in};
pub use tokio_rustls::server::TlsStream;
