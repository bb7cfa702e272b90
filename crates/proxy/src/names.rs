//! Finds the frontends behind the names that were given, and follows them as they come and go.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::Uri;
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};

use crate::driver::Handle;

const LOOK_UP_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Name {
    pub host: String,
    pub tls: bool,
    port: u16,
}

impl FromStr for Name {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |uri: Uri| {
            let tls = ["http", "https"]
                .iter()
                .position(|&it| it == uri.scheme_str().unwrap_or("http"))?;
            let host = uri.host()?.trim_matches(['[', ']']).into();
            Some(Self { host, tls: tls == 1, port: uri.port_u16()? })
        };
        text.trim().parse().ok().and_then(parse).context("write each as `[https://]HOST:PORT`")
    }
}

/// Each frontend's address, and the name by which it was found.
pub type Found = BTreeMap<Arc<str>, Name>;

/// Each name, and its addresses once it has been looked up.
pub struct Names(Vec<(Name, Option<Vec<SocketAddr>>)>);

impl Names {
    pub fn new(names: Vec<Name>) -> Self {
        Self(names.into_iter().map(|name| (name, None)).collect())
    }

    pub async fn follow(mut self, client: Handle) {
        loop {
            sleep(LOOK_UP_EVERY).await;
            client.set_frontends(self.look_up().await);
        }
    }

    /// A name that fails keeps its addresses, since frontends may well outlive their name server.
    pub async fn look_up(&mut self) -> Found {
        let look_ups = self.0.iter_mut().map(async |(name, addresses)| {
            let found = timeout(LOOK_UP_EVERY, lookup_host((name.host.clone(), name.port))).await;
            match found.unwrap_or_else(|late| Err(late.into())) {
                Ok(found) => *addresses = Some(found.collect()),
                Err(error) if addresses.is_none() => {
                    tracing::warn!("`{}` has no address yet: {error}", name.host);
                    *addresses = Some(Vec::new());
                }
                Err(error) => tracing::debug!("cannot look up `{}`: {error}", name.host),
            }
        });
        futures::future::join_all(Vec::from_iter(look_ups)).await;
        let mut found = Found::new();
        for (name, addresses) in &self.0 {
            found
                .extend(addresses.iter().flatten().map(|it| (it.to_string().into(), name.clone())));
        }
        found
    }
}
