use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};

use super::api::Store;
use super::credentials::Credentials;
use super::etcd::Etcd;
use super::folder::Folder;

const DEFAULT_CLUSTER: &str = "tailcut";

#[derive(Clone, Debug, clap::Args)]
pub struct StoreArgs {
    /// Where the fleet's state lives: `etcd://HOST:PORT,HOST:PORT[/CLUSTER]`, or a folder when
    /// every node is on this machine
    #[arg(long, env = "TAILCUT_STORE", value_name = "ADDRESS")]
    pub store: Address,
    /// `s3://BUCKET/PREFIX` (set up by the usual AWS_* variables), or a folder that all nodes see.
    /// `deploy` puts its bundle there. The store remembers it, so other commands need it only to get
    /// their orders back after etcd has lost all its data [default: where the serving version is]
    #[arg(long, env = "TAILCUT_BUNDLE_STORE", value_name = "LOCATION")]
    pub bundle_store: Option<String>,
    #[command(flatten)]
    pub credentials: Credentials,
}

impl StoreArgs {
    pub(crate) fn bundle_store(&self) -> Result<Option<String>> {
        self.bundle_store.as_deref().map(full_location).transpose()
    }

    /// For calls to this fleet's servers.
    pub(crate) fn dialer(&self) -> Result<tailcut_secure::Dialer> {
        tailcut_secure::Dialer::new(self.credentials.cluster_tls.as_deref())
    }

    /// The address, with the credentials to use there.
    pub fn address(&self) -> Address {
        let mut address = self.store.clone();
        if let Address::Etcd { credentials, .. } = &mut address {
            *credentials = self.credentials.clone();
        }
        address
    }
}

/// A bundle store's location, as other machines need it. They need not have the folders that a `..`
/// leads out of. Links after the last one are kept, since they may lead elsewhere on each machine.
pub(crate) fn full_location(given: &str) -> Result<String> {
    if given.contains("://") {
        return Ok(given.into());
    }
    let mut path = std::path::absolute(given)?;
    if let Some(detour) = path.ancestors().find(|it| it.ends_with("..")) {
        let mut direct =
            detour.canonicalize().with_context(|| format!("cannot follow `{given}`"))?;
        direct.extend(path.strip_prefix(detour)?);
        path = direct;
    }
    Ok(path.display().to_string())
}

impl From<Address> for StoreArgs {
    fn from(store: Address) -> Self {
        Self { store, bundle_store: None, credentials: Credentials::default() }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Address {
    Folder(PathBuf),
    /// Clusters with different names can share one etcd.
    Etcd {
        endpoints: Vec<String>,
        cluster: String,
        credentials: Credentials,
    },
}

impl Address {
    pub fn etcd(endpoints: Vec<String>) -> Self {
        Self::cluster(endpoints, DEFAULT_CLUSTER)
    }

    fn cluster(endpoints: Vec<String>, name: &str) -> Self {
        Self::Etcd { endpoints, cluster: name.to_owned(), credentials: Credentials::default() }
    }

    /// For a node, and for a store that is thrown away afterwards.
    pub fn confirming_nothing(mut self) -> Self {
        if let Self::Etcd { credentials, .. } = &mut self {
            credentials.confirms_nothing = true;
        }
        self
    }

    /// Opens the store, making its folder if need be. etcd is not contacted until the first call.
    pub fn open(&self) -> Result<Arc<dyn Store>> {
        Ok(match self {
            Self::Folder(dir) => Arc::new(Folder::open(dir)?),
            Self::Etcd { endpoints, cluster, credentials } => {
                Arc::new(Etcd::new(endpoints, cluster, credentials)?)
            }
        })
    }

    /// Like [`Address::open`], but it makes nothing, and a mistyped folder is an error instead of
    /// an empty fleet.
    pub fn open_existing(&self) -> Result<Arc<dyn Store>> {
        match self {
            Self::Folder(dir) => Ok(Arc::new(Folder::open_existing(dir)?)),
            Self::Etcd { .. } => self.open(),
        }
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let Some((scheme, rest)) = text.split_once("://") else {
            ensure!(!text.is_empty(), "give a folder or `etcd://HOST:PORT`");
            return Ok(Self::Folder(text.into()));
        };
        if scheme != "etcd" {
            bail!("`{scheme}://` is not a kind of store; give a folder or `etcd://HOST:PORT`");
        }
        let (hosts, cluster) = rest.split_once('/').unwrap_or((rest, ""));
        let endpoints: Vec<_> = hosts.split(',').map(str::to_owned).collect();
        for endpoint in &endpoints {
            let parts = endpoint.rsplit_once(':');
            ensure!(
                parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok()),
                "`{endpoint}` is not HOST:PORT; write it like `etcd://10.0.0.1:2379,10.0.0.2:2379`"
            );
        }
        Ok(match cluster.trim_matches('/') {
            "" => Self::etcd(endpoints),
            name => Self::cluster(endpoints, name),
        })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(dir) => write!(f, "{}", dir.display()),
            Self::Etcd { endpoints, cluster, .. } => {
                write!(f, "etcd://{}/{cluster}", endpoints.join(","))
            }
        }
    }
}
