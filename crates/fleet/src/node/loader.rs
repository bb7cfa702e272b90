//! Getting one version from the bundle store into a node.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tailcut_bundle::Bundle;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Host;
use crate::Version;
use crate::backoff::{Backoff, jittered};
use crate::bundles::{self, BadBundle, BundleStore};
use crate::member::Problem;
use crate::store::Address;

/// Every node hears of a new version at the same moment. If all loaded it then, they would slow
/// down together, which is the one kind of fault that parity cannot cover.
const SPREAD: Duration = Duration::from_secs(2);
/// A bad bundle stays bad until someone deploys it again.
const RETRY_BAD_BUNDLE: Duration = Duration::from_secs(10);

pub struct Loader {
    pub store: Address,
    pub cache: PathBuf,
    pub host: Arc<dyn Host>,
}

/// The result of the latest try, if one has ended.
pub type Attempt = Option<Result<Arc<Bundle>, Problem>>;

impl Loader {
    /// Tries until it succeeds. Unless it is `urgent`, it first waits for its turn.
    pub async fn load(
        self: Arc<Self>,
        version: Version,
        urgent: bool,
        attempts: watch::Sender<Attempt>,
    ) {
        if !urgent {
            sleep(SPREAD.mul_f64(rand::random())).await;
        }
        let mut backoff = Backoff::default();
        loop {
            let error = match self.try_once(&version).await {
                Ok(bundle) => return drop(attempts.send_replace(Some(Ok(bundle)))),
                Err(error) => error,
            };
            let problem = Problem { reason: format!("{error:#}"), fatal: error.is::<BadBundle>() };
            tracing::warn!("cannot load bundle {}: {}", version.digest, problem.reason);
            let wait = if problem.fatal { jittered(RETRY_BAD_BUNDLE) } else { backoff.next() };
            attempts.send_replace(Some(Err(problem)));
            sleep(wait).await;
        }
    }

    async fn try_once(&self, version: &Version) -> Result<Arc<Bundle>> {
        let Version { digest, stored_in, .. } = version;
        crate::check_name(digest)?;
        // The store says what to serve. The disk only saves a download, and only if it verifies.
        let dir = self.cache.join(digest);
        let bundle = Arc::new(match bundles::open(&dir).await {
            Ok(cached) if cached.digest().to_string() == *digest => cached,
            _ => {
                let location = bundles::location(stored_in.as_deref(), &self.store)?;
                BundleStore::open(&location)?.fetch(digest, &dir).await?
            }
        });
        let (host, loading) = (self.host.clone(), bundle.clone());
        let loaded = spawn_blocking(move || host.load(&loading)).await?;
        loaded.map_err(|error| BadBundle(format!("{error:#}")))?;
        let manifest = bundle.manifest();
        tracing::info!("loaded version {} of {}", manifest.version, manifest.model);
        Ok(bundle)
    }
}
