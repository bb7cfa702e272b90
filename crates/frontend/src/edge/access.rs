//! Who may ask, and over what.

use std::path::PathBuf;

use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use tailcut_core::frontend::Tenant;
use tailcut_secure::{EdgeTls, Tokens};

use super::connection::Protocol;
use super::error::{Error, Reason};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Clients")]
pub struct AccessArgs {
    /// Serve HTTP and gRPC over TLS only, with tls.crt and tls.key from this folder
    #[arg(long, env = "TAILCUT_TLS", value_name = "DIR")]
    pub tls: Option<PathBuf>,

    /// Answer only requests with `authorization: Bearer TOKEN`. The file has a line `TENANT TOKEN`
    /// for each, and a group never mixes tenants
    #[arg(long, env = "TAILCUT_TOKENS", value_name = "FILE")]
    pub tokens: Option<PathBuf>,
}

/// The default is open to all, in the clear.
#[derive(Default)]
pub struct Access {
    http: Option<EdgeTls>,
    grpc: Option<EdgeTls>,
    tokens: Option<Tokens>,
}

impl Access {
    pub fn new(args: &AccessArgs) -> anyhow::Result<Self> {
        let tls = |protocol| args.tls.as_ref().map(|dir| EdgeTls::new(dir, protocol)).transpose();
        let tokens = args.tokens.as_deref().map(Tokens::new).transpose()?;
        Ok(Self { http: tls("http/1.1")?, grpc: tls("h2")?, tokens })
    }

    pub(super) fn tls(&self, protocol: Protocol) -> Option<&EdgeTls> {
        match protocol {
            Protocol::Http => self.http.as_ref(),
            Protocol::Grpc => self.grpc.as_ref(),
        }
    }

    pub(super) fn has_tenants(&self) -> bool {
        self.tokens.is_some()
    }

    /// Call it before reading the body, so that strangers cannot use up the memory for bodies.
    pub(super) fn tenant(&self, headers: &HeaderMap) -> Result<Tenant, Error> {
        let Some(tokens) = &self.tokens else { return Ok(Tenant::default()) };
        let tenant = headers.get(AUTHORIZATION).and_then(|value| tokens.tenant(value.as_bytes()));
        tenant.ok_or_else(|| {
            Error::new(
                Reason::Unauthenticated,
                "the token is missing or unknown; send the header `authorization: Bearer TOKEN`",
            )
        })
    }
}
