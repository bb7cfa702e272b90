//! Getting one version from the bundle store into a node.

mod precedent;
mod witnesses;

use std::collections::BTreeSet;
use std::future::pending;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context as _, Result};
use tailcut_bundle::memory::NoMemory;
use tailcut_bundle::{Bundle, BundleError};
use tokio::runtime::Runtime;
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use self::precedent::Precedents;
use super::context::Context;
use crate::backoff::{Backoff, jittered};
use crate::bundles;
use crate::bundles::{BadBundle, BundleStore, Cache, Pin};
use crate::records::{Kind, Model, Problem, Report, Version};
use crate::store::Address;
use crate::validation::check_name;

/// Every node hears of a new version at the same moment. If all loaded it then, they would slow
/// down together, which is the one kind of fault that parity cannot cover.
const SPREAD: Duration = Duration::from_secs(2);
/// A bad bundle stays bad until someone deploys it again.
const RETRY_BAD_BUNDLE: Duration = Duration::from_secs(10);
const RETRY_FALLBACK: Duration = Duration::from_secs(30);
/// Until it has a version's new known answers, a server cannot tell whether its scores are still right.
const LONGEST_RENEWAL_FETCH: Duration = Duration::from_secs(4);
const FIRST_REASON_STANDS: Duration = Duration::from_secs(4);
const LONGEST_REASON_STANDS: Duration = Duration::from_secs(900);
/// A fetch that gives way still gets a tenth of a full core. At the lowest priority it could starve.
const LOW_PRIORITY: i32 = 10;

pub struct Loader {
    pub context: Arc<Context>,
    pub address: Address,
    pub cache: Cache,
    /// Some load has a new [`Attempt`].
    pub tried: Notify,
    /// The digests that did not fit in memory beside the withdrawn version that they are to replace.
    pub need_room: Mutex<BTreeSet<String>>,
    precedents: Precedents,
}

/// The result of the latest try, if one has ended.
pub type Attempt = Option<Result<Arc<Bundle>, Problem>>;

impl Loader {
    pub fn new(context: Arc<Context>, address: Address, cache: Cache) -> Self {
        let (tried, need_room, precedents) = Default::default();
        Self { context, address, cache, tried, need_room, precedents }
    }

    /// Tries until it succeeds. Unless it is `urgent`, it first waits for its turn. Then it keeps
    /// the bundle in the cache until it is aborted, and loads it again if its precedent changes.
    pub async fn load(
        self: Arc<Self>,
        version: Version,
        urgent: bool,
        attempts: watch::Sender<Attempt>,
    ) {
        let overruled = &Notify::new();
        let loading = async {
            let pin = &mut None;
            let mut bundle = self.try_until_loaded(&version, pin, urgent, &attempts).await;
            loop {
                tokio::select! {
                    () = self.mend_cache(&version, pin) => {}
                    () = witnesses::keep(&self.context, &bundle), if self.needs_witnesses(&bundle) => {}
                    () = overruled.notified() => {}
                }
                bundle = self.try_until_loaded(&version, pin, true, &attempts).await;
            }
        };
        let keeping = async {
            let store = &*self.context.session.store;
            if self.is_for_a_server() {
                self.precedents.read_ahead(store, &version).await;
            }
            self.precedents.keep(store, &version, overruled).await;
        };
        let copying = self.precedents.keep_copy(&self.context, &self.address, &version);
        tokio::join!(loading, keeping, copying);
    }

    /// Keeps the version's files in the cache until it is aborted, so that a rollback to it needs no
    /// bundle store.
    pub async fn keep_cached(self: Arc<Self>, version: Version) {
        let pin = &mut None;
        _ = self.pin(&version, pin).await;
        if pin.is_none() {
            return;
        }
        sleep(SPREAD.mul_f64(rand::random())).await;
        while let Err(error) = self.fetch_for_rollback(&version, pin).await {
            tracing::debug!("cannot fetch bundle {} for a rollback: {error:#}", version.digest);
            sleep(jittered(RETRY_FALLBACK)).await;
        }
        pending().await
    }

    async fn fetch_for_rollback(&self, version: &Version, pin: &mut Option<Pin>) -> Result<()> {
        if self.fetch(version, pin, None, true).await?.needs_a_precedent() && self.is_for_a_server()
        {
            self.precedents.restore(&self.context, &self.address, version).await?;
        }
        Ok(())
    }

    async fn try_until_loaded(
        &self,
        version: &Version,
        pin: &mut Option<Pin>,
        urgent: bool,
        attempts: &watch::Sender<Attempt>,
    ) -> Arc<Bundle> {
        if !urgent {
            _ = self.pin(version, pin).await;
            sleep(SPREAD.mul_f64(rand::random())).await;
        }
        let opened = attempts.borrow().clone().and_then(Result::ok);
        let (mut backoff, mut reasons) = (Backoff::default(), None::<(Instant, Duration)>);
        loop {
            // A try that failed for the network's or the disk's sake has not tried the bundle.
            let is_first =
                matches!(*attempts.borrow(), None | Some(Err(Problem { fatal: false, .. })));
            let error = match self.try_once(version, pin, opened.clone(), urgent, is_first).await {
                Ok(bundle) => {
                    attempts.send_replace(Some(Ok(bundle.clone())));
                    self.tried.notify_one();
                    return bundle;
                }
                Err(error) => error,
            };
            self.context.host.load_failed(&version.digest, version.answers.as_deref());
            let problem = Problem { reason: format!("{error:#}"), fatal: error.is::<BadBundle>() };
            let counted = (is_first && problem.fatal).then(|| self.context.first_loads.subscribe());
            let wait = if problem.fatal { jittered(RETRY_BAD_BUNDLE) } else { backoff.next() };
            // Reasons hold timings and requests' ids, and each new one is a write to the store by every
            // node. So each must stand for longer than the last.
            let gist = |problem: &Problem| problem.reason.replace(char::is_numeric, "");
            let is_due = reasons.is_none_or(|(at, stands)| at.elapsed() >= stands);
            let will_do = |last: &Problem| {
                last.fatal == problem.fatal && (!is_due || gist(last) == gist(&problem))
            };
            if !matches!(&*attempts.borrow(), Some(Err(last)) if will_do(last)) {
                let stands =
                    reasons.map_or(FIRST_REASON_STANDS, |it| LONGEST_REASON_STANDS.min(4 * it.1));
                reasons = Some((Instant::now(), stands));
                tracing::warn!("cannot load bundle {}: {}", version.digest, problem.reason);
                attempts.send_replace(Some(Err(problem)));
                self.tried.notify_one();
            }
            // Readiness goes by the report, so a first load has not ended until that has its refusal.
            if let Some(_counted) = counted {
                let has_it = |report: &Report| report.problems.contains_key(&version.digest);
                _ = self.context.report.subscribe().wait_for(has_it).await;
            }
            sleep(wait).await;
        }
    }

    /// Verifies the cached files whenever the host cannot load them again, and fetches them if they
    /// are damaged. It never ends.
    async fn mend_cache(&self, version: &Version, pin: &mut Option<Pin>) {
        let (mut findings, digest) = (self.context.host.findings(), &version.digest);
        while findings.wait_for(|it| it.cannot_reload.contains(digest)).await.is_ok() {
            if let Err(error) = self.fetch(version, pin, None, false).await {
                tracing::warn!("cannot fetch bundle {digest} again: {error:#}");
            }
            sleep(jittered(RETRY_BAD_BUNDLE)).await;
        }
        pending().await
    }

    /// It fails if the cache cannot be written, which is no matter if that has the bundle already.
    async fn pin(&self, Version { digest, .. }: &Version, pin: &mut Option<Pin>) -> Result<()> {
        check_name(digest)?;
        let (cache, digest, dir) = (self.cache.clone(), digest.clone(), self.cache.dir(digest));
        let made = spawn_blocking(move || cache.pin(&digest)).await?;
        *pin = made.with_context(|| format!("cannot make `{}`", dir.display()))?;
        Ok(())
    }

    /// Clears the cache of what is `retired` or long unused, but never of what is `stored` there.
    pub fn sweep(&self, stored: &[Version], retired: &BTreeSet<String>) -> Result<()> {
        for Version { digest, stored_in, .. } in stored {
            let location = bundles::location(stored_in.as_deref(), &self.address)?;
            self.cache.spare_if_stored(digest, Path::new(&location))?;
        }
        self.cache.sweep(retired);
        Ok(())
    }

    pub fn is_for_a_server(&self) -> bool {
        self.context.session.me.kind == Kind::Server
    }

    fn needs_witnesses(&self, bundle: &Bundle) -> bool {
        let is_held_to_others = self.context.session.me.platform().is_some();
        is_held_to_others && bundle.needs_a_precedent() && bundle.answers().is_none()
    }

    /// The version's bundle, with its known answers if we need them. The cache may have been cleared
    /// since the last `pin`, and only a new one makes the folder so that it can be swept.
    async fn fetch(
        &self,
        version: &Version,
        pin: &mut Option<Pin>,
        opened: Option<Arc<Bundle>>,
        gives_way: bool,
    ) -> Result<Bundle> {
        let pinned = self.pin(version, pin).await;
        let Version { digest, stored_in, answers, .. } = latest(&self.context, version);
        let answers = answers.filter(|_| self.is_for_a_server());
        // It has the last known answers, which only others can replace.
        let opened = opened.filter(|_| answers.is_some()).map(Arc::unwrap_or_clone);
        let (dir, store) = (self.cache.dir(&digest), self.address.clone());
        let from = move || BundleStore::open(&bundles::location(stored_in.as_deref(), &store)?);
        let fetch = async move {
            // The store says what to serve. The disk only saves a download, and only if it verifies.
            let bundle = match bundles::open_cached(&digest, &dir, opened).await {
                Some(cached) => cached,
                None => {
                    pinned.or_else(|error| if dir.is_dir() { Ok(()) } else { Err(error) })?;
                    from()?.fetch(&digest, &dir).await?
                }
            };
            let Some(answers) = answers else { return Ok(bundle) };
            if let Ok(cached) = bundles::with_cached_answers(bundle.clone(), &answers).await {
                return Ok(cached);
            }
            from()?.fetch_answers(&digest, &answers, &dir).await?;
            bundles::with_cached_answers(bundle, &answers).await
        };
        fetch_apart(gives_way, fetch).await
    }

    async fn try_once(
        &self,
        version: &Version,
        pin: &mut Option<Pin>,
        opened: Option<Arc<Bundle>>,
        urgent: bool,
        is_first: bool,
    ) -> Result<Arc<Bundle>> {
        let digest = &version.digest;
        check_name(digest)?;
        let context = self.context.clone();
        let gives_way = spawn_blocking(move || context.host.gives_way(urgent)).await?;
        let (is_renewal, fetch) = (opened.is_some(), self.fetch(version, pin, opened, gives_way));
        let unless_slow = async {
            sleep(LONGEST_RENEWAL_FETCH).await;
            self.context.host.load_failed(digest, version.answers.as_deref());
            pending().await
        };
        let bundle = tokio::select! {
            fetched = fetch => fetched?,
            never = unless_slow, if is_renewal => never,
        };
        let _counted = is_first.then(|| self.context.first_loads.subscribe());
        let (bundle, me) = (Arc::new(bundle), &self.context.session.me);
        match me.platform().filter(|_| bundle.needs_a_precedent()) {
            Some(ours) => {
                let load = |it| {
                    self.hand_over(Bundle::clone(&bundle).with_precedent(it).into(), gives_way)
                };
                let node = (&*self.context, &self.address);
                self.precedents.follow(node, (version, &bundle), ours, load).await?;
            }
            None => self.hand_over(bundle.clone(), gives_way).await?,
        }
        if self.needs_witnesses(&bundle) {
            // If the store is down, the last verdict stands until it is back.
            _ = witnesses::judge(&self.context, &bundle).await;
        }
        let manifest = bundle.manifest();
        tracing::info!("loaded version {} of {}", manifest.version, manifest.model);
        Ok(bundle)
    }

    async fn hand_over(&self, bundle: Arc<Bundle>, gives_way: bool) -> Result<()> {
        let (context, loading) = (self.context.clone(), bundle.clone());
        let Err(error) = spawn_blocking(move || context.host.load(&loading, gives_way)).await?
        else {
            return Ok(());
        };
        let (digest, dir) = (bundle.digest_hex(), self.cache.dir(bundle.digest_hex()));
        let is_replacement =
            |model: &Model| model.replacement().is_some_and(|it| it.digest == digest);
        if error.is::<NoMemory>() && self.context.view.borrow().models.values().any(is_replacement)
        {
            self.need_room.lock().unwrap().insert(digest.into());
            self.tried.notify_one();
            return Err(error);
        }
        // The cache may be deleted at any time, and another node may have filled it again since.
        let was_lost = matches!(error.downcast_ref(), Some(BundleError::Unreadable { .. }))
            || bundles::open_cached(digest, &dir, Some(Bundle::clone(&bundle))).await.is_none();
        Err(if was_lost { error } else { BadBundle(format!("{error:#}")).into() })
    }
}

/// Its bundle may have moved since the load began.
fn latest(context: &Context, version: &Version) -> Version {
    let view = context.view.borrow();
    let mut versions = view.models.values().flat_map(|it| it.versions.values());
    let latest = versions.find(|it| it.digest == version.digest && it.answers == version.answers);
    latest.unwrap_or(version).clone()
}

/// Fetches on a thread of its own, until it is dropped. Any call on a shared folder or on the
/// cache's disk may hang, and the thread that follows the store must not.
async fn fetch_apart(
    gives_way: bool,
    fetch: impl Future<Output = Result<Bundle>> + Send + 'static,
) -> Result<Bundle> {
    let (mut reply, fetched) = oneshot::channel();
    std::thread::Builder::new().name("fetch".into()).spawn(move || {
        if gives_way {
            // On Linux this is the calling thread's, and that of those it starts to hash the files.
            let _ = rustix::process::setpriority_process(None, LOW_PRIORITY);
        }
        let runtime = match runtime_for_fetch() {
            Ok(runtime) => runtime,
            Err(error) => return drop(reply.send(Err(error.into()))),
        };
        runtime.block_on(async {
            tokio::select! {
                fetched = fetch => drop(reply.send(fetched)),
                () = reply.closed() => {}
            }
        });
    })?;
    fetched.await?
}

/// Tokio panics if it has no thread for a blocking call and cannot start one. So it keeps its first, which
/// takes the place of one that has just been shown to start.
fn runtime_for_fetch() -> std::io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().thread_keep_alive(Duration::MAX).build()?;
    _ = std::thread::Builder::new().spawn(|| ())?.join();
    runtime.spawn_blocking(|| ());
    Ok(runtime)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;
    use crate::node::Host;

    struct Failing {
        loses_cache: bool,
    }

    impl Host for Failing {
        fn load(&self, bundle: &Arc<Bundle>, _: bool) -> Result<()> {
            if self.loses_cache {
                std::fs::remove_dir_all(bundle.dir())?;
            }
            anyhow::bail!("it does not load")
        }
    }

    /// Each of its errors has new letters, as S3's have.
    struct Chatty;

    impl Host for Chatty {
        fn load(&self, bundle: &Arc<Bundle>, _: bool) -> Result<()> {
            std::fs::remove_dir_all(bundle.dir())?;
            anyhow::bail!("request {:x} was denied", rand::random::<u128>())
        }
    }

    struct Listening(watch::Sender<String>);
    impl Host for Listening {
        fn load_failed(&self, digest: &str, _: Option<&str>) {
            self.0.send_replace(digest.into());
        }
    }

    async fn stored_version(folder: &Path) -> Version {
        let bundle = Bundle::open(concat!(env!("CARGO_MANIFEST_DIR"), "/../../demo/bundles/1"));
        let (bundle, stored_in) = (bundle.unwrap(), folder.to_str().unwrap());
        BundleStore::open(stored_in).unwrap().put(&bundle).await.unwrap();
        let version = serde_json::json!({
            "digest": bundle.digest_hex(), "stored_in": stored_in, "group_size": 4, "tensors": "",
        });
        serde_json::from_value(version).unwrap()
    }

    fn loader(folder: &Path, host: impl Host) -> Loader {
        let address = Address::Folder(folder.join("store"));
        let context = Context::of_server(address.open().unwrap(), host, Default::default());
        Loader::new(context, address, Cache(folder.join("cache")))
    }

    #[tokio::test]
    async fn a_reason_that_differs_each_time_is_not_reported_each_time() {
        let folder = tempfile::tempdir().unwrap();
        let (version, (sender, mut attempts)) =
            (stored_version(folder.path()).await, watch::channel(None));
        let began = Instant::now();
        tokio::spawn(Arc::new(loader(folder.path(), Chatty)).load(version, true, sender));
        attempts.changed().await.unwrap();
        attempts.changed().await.unwrap();
        assert!(began.elapsed() >= Duration::from_secs(4));
    }

    #[tokio::test]
    async fn the_host_hears_of_a_bundle_that_cannot_be_fetched() {
        let (lost, folder) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let version = stored_version(lost.path()).await;
        drop(lost);
        let (heard, (sender, mut attempts)) = (watch::Sender::default(), watch::channel(None));
        let loader = Arc::new(loader(folder.path(), Listening(heard.clone())));
        tokio::spawn(loader.load(version.clone(), true, sender));
        attempts.changed().await.unwrap();
        assert_eq!(*heard.borrow(), version.digest);
    }

    #[tokio::test]
    async fn a_first_load_keeps_the_server_unready_though_its_first_fetch_failed() {
        struct Slow(watch::Sender<bool>, Arc<tokio::sync::Mutex<()>>);
        impl Host for Slow {
            fn load(&self, _: &Arc<Bundle>, _: bool) -> Result<()> {
                self.0.send_replace(true);
                drop(self.1.blocking_lock());
                Ok(())
            }
        }
        let (stored, folder) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (version, away) = (stored_version(stored.path()).await, folder.path().join("away"));
        std::fs::rename(&stored, &away).unwrap();
        let ((has_begun, mut begun), gate) = (watch::channel(false), Arc::default());
        let loader = Arc::new(loader(folder.path(), Slow(has_begun, Arc::clone(&gate))));
        let (_held_up, (sender, mut attempts)) = (gate.lock().await, watch::channel(None));
        tokio::spawn(loader.clone().load(version, true, sender));
        attempts.changed().await.unwrap();

        std::fs::rename(&away, &stored).unwrap();
        begun.changed().await.unwrap();
        assert!(!loader.context.first_loads.is_closed());
    }

    #[tokio::test]
    async fn a_bundle_that_is_fetched_after_the_cache_was_cleared_can_be_swept() {
        struct ClearsOnce(AtomicBool);
        impl Host for ClearsOnce {
            fn load(&self, bundle: &Arc<Bundle>, gives_way: bool) -> Result<()> {
                match self.0.swap(true, Relaxed) {
                    false => Failing { loses_cache: true }.load(bundle, gives_way),
                    true => Ok(()),
                }
            }
        }
        let folder = tempfile::tempdir().unwrap();
        let (version, (sender, mut attempts)) =
            (stored_version(folder.path()).await, watch::channel(None));
        let loader = Arc::new(loader(folder.path(), ClearsOnce(false.into())));
        let load = tokio::spawn(loader.clone().load(version.clone(), true, sender));
        attempts.wait_for(|it| matches!(it, Some(Ok(_)))).await.unwrap();
        let is_kept = || {
            loader.cache.sweep(&[version.digest.clone()].into());
            loader.cache.dir(&version.digest).exists()
        };
        assert!(is_kept());
        load.abort();
        _ = load.await;
        assert!(!is_kept());
    }

    #[tokio::test]
    async fn the_host_hears_of_new_known_answers_whose_fetch_hangs() {
        let folder = tempfile::tempdir().unwrap();
        let (mut version, (sender, mut attempts)) =
            (stored_version(folder.path()).await, watch::channel(None));
        let (tell, mut heard) = watch::channel(String::new());
        let loader = Arc::new(loader(folder.path(), Listening(tell)));
        tokio::spawn(loader.clone().load(version.clone(), true, sender.clone()));
        attempts.changed().await.unwrap();

        let pipe = folder.path().join(&version.digest).join("answers-0");
        assert!(std::process::Command::new("mkfifo").arg(pipe).status().unwrap().success());
        version.answers = Some("0".into());
        tokio::spawn(loader.load(version, true, sender));
        heard.changed().await.unwrap();
        assert!(!attempts.has_changed().unwrap());
    }

    #[tokio::test]
    async fn a_cache_that_is_deleted_during_a_load_says_nothing_against_the_bundle() {
        let folder = tempfile::tempdir().unwrap();
        let version = stored_version(folder.path()).await;
        for loses_cache in [false, true] {
            let loader = loader(folder.path(), Failing { loses_cache });
            let error = loader.try_once(&version, &mut None, None, true, true).await.err().unwrap();
            assert_eq!(error.is::<BadBundle>(), !loses_cache, "{error}");
        }
    }
}
