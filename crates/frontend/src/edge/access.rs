//! Who may ask, and over what.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use tailcut_core::frontend::{Refusal, Tenant};
use tailcut_secure::{EdgeTls, Tokens, tenant_of};

use tailcut_transport::Protocol;
use tailcut_transport::error::{Error, Reason};

/// How often a stream's token is looked up again.
const RECHECK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Clients")]
pub struct AccessArgs {
    /// Serve HTTP and gRPC over TLS only, with tls.crt and tls.key from this folder
    // Keeps queries and tokens from being read on the way. Off, as it needs your certificate. With
    // tokens it took a frontend from 38 to 46 us a query. Turn it on whenever clients come from
    // beyond loopback (journal 053).
    #[arg(long, env = "TAILCUT_TLS", value_name = "DIR")]
    pub tls: Option<PathBuf>,

    /// Answer only requests with `authorization: Bearer TOKEN`. The file has a line `TENANT TOKEN`
    /// for each, and a group never mixes tenants
    // Keeps strangers out, and tells tenants apart. Off, as it needs your list. Its cost was
    // measured only with `--tls`. Turn it on with that (journal 053).
    #[arg(long, env = "TAILCUT_TOKENS", value_name = "FILE")]
    pub tokens: Option<PathBuf>,

    /// Refuse this tenant's queries beyond this share of the servers while they are busy, and its
    /// bodies beyond this share of `--max-buffered-mb`, as in `search=0.25`. Repeat it for others
    // Under one tenant's flood, another missed nothing in place of 14-20%. Off, as over half of the
    // fleet was idle while the first was refused. Set it for a tenant that may flood the others
    // (journal 098).
    #[arg(long, value_name = "TENANT=SHARE", value_delimiter = ',', value_parser = parse_share)]
    pub tenant_share: Vec<(String, f32)>,
}

/// The default is open to all, in the clear.
#[derive(Default)]
pub struct Access {
    /// By protocol.
    tls: [Option<EdgeTls>; 2],
    tokens: Option<Tokens>,
    pub(super) shares: Vec<(Tenant, f32)>,
}

impl Access {
    pub fn new(args: &AccessArgs) -> anyhow::Result<Self> {
        let tls =
            |it: Protocol| args.tls.as_ref().map(|dir| EdgeTls::new(dir, it.alpn())).transpose();
        let tokens = args.tokens.as_deref().map(Tokens::new).transpose()?;
        let shares = args.tenant_share.iter().map(|(name, share)| {
            let advice = format!(
                "`--tenant-share` names `{name}`, which has no token; add one to `--tokens`"
            );
            let tenant = tenant_of(name);
            // Its token may have been revoked, which must not keep the others' frontends from starting.
            if tokens.as_ref().context(advice.clone())?.name_of(tenant).is_none() {
                tracing::warn!("{advice}");
            }
            Ok((tenant, *share))
        });
        let shares = shares.collect::<anyhow::Result<_>>()?;
        Ok(Self { tls: [tls(Protocol::Http)?, tls(Protocol::Grpc)?], tokens, shares })
    }

    pub(crate) fn tls(&self, protocol: Protocol) -> Option<EdgeTls> {
        self.tls[protocol as usize].clone()
    }

    pub(super) fn has_tenants(&self) -> bool {
        self.tokens.is_some()
    }

    /// Whom memory is counted for. With no tokens there is nobody to tell apart.
    pub(super) fn holder(&self, tenant: Tenant) -> Option<u64> {
        self.has_tenants().then_some(tenant.0)
    }

    /// Adding servers is the wrong advice for a tenant that is held to its share.
    pub(super) fn explain(&self, tenant: Tenant, error: Error) -> Error {
        match self.shares.iter().find(|(limited, _)| *limited == tenant) {
            Some((_, share)) if error.reason == Reason::Refused(Refusal::Overloaded) => {
                Error::overloaded(format!(
                    "the model servers are busy, and this tenant's share of them is {share}; \
                     send less, or raise its `--tenant-share`"
                ))
                .because(error.cause)
            }
            _ => error,
        }
    }

    /// Ends if the token in `headers` is withdrawn.
    pub(super) async fn revoked(&self, headers: &HeaderMap) -> Error {
        while self.has_tenants() {
            tokio::time::sleep(RECHECK_EVERY).await;
            if let Err(error) = self.tenant(headers) {
                return error;
            }
        }
        std::future::pending().await
    }

    /// Call it before reading the body, so that strangers cannot use up the memory for bodies.
    pub(super) fn tenant(&self, headers: &HeaderMap) -> Result<Tenant, Error> {
        let Some(tokens) = &self.tokens else { return Ok(Tenant::default()) };
        let tenant = headers.get(AUTHORIZATION).and_then(|value| tokens.tenant(value.as_bytes()));
        tenant.ok_or_else(Error::unauthenticated)
    }

    /// Empty where there are no tokens.
    pub(super) fn name_of(&self, tenant: Tenant) -> String {
        self.tokens.as_ref().and_then(|tokens| tokens.name_of(tenant)).unwrap_or_default()
    }
}

fn parse_share(text: &str) -> Result<(String, f32), &'static str> {
    let parsed =
        text.rsplit_once('=').and_then(|(name, share)| Some((name.into(), share.parse().ok()?)));
    parsed
        .filter(|(_, share)| *share > 0.0 && *share <= 1.0)
        .ok_or("write TENANT=SHARE, with a share above 0 and at most 1")
}
