use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tailcut_bundle::Bundle;
use tailcut_core::frontend::Ring;
use tailcut_fleet::rollout::Plan;
use tailcut_fleet::store::{Address, LocalEtcd, Section, Store, StoreArgs};
use tailcut_fleet::{Findings, Host, Member, Model, Node, NodeArgs, Served};
use tempfile::TempDir;
use tokio::sync::watch;

/// A version that is named `slow` does not load while this is locked.
pub static SLOW_LOADS: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
pub const PATIENCE: Duration = Duration::from_secs(90);

/// An empty store, and a folder for bundles and caches.
pub struct Harness {
    pub address: Address,
    pub store: Arc<dyn Store>,
    pub etcd: Option<Etcd>,
    pub dir: TempDir,
}

pub struct Etcd {
    pub local: LocalEtcd,
    members: Vec<Child>,
}

impl Harness {
    pub fn folder() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let address = Address::Folder(dir.path().join("store"));
        Self { store: address.open().unwrap(), address, etcd: None, dir }
    }

    pub async fn etcd() -> Self {
        Self::etcd_from(LocalEtcd::new).await
    }

    pub async fn etcd_from(local: fn(&Path) -> Result<LocalEtcd>) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let local = local(dir.path()).unwrap();
        let members = (0..LocalEtcd::MEMBERS).map(|member| spawn(&local, member)).collect();
        let address = local.address();
        let store = address.open().unwrap();
        let harness = Self { store, address, etcd: Some(Etcd { local, members }), dir };
        harness.wait_for_store().await;
        harness
    }

    pub async fn wait_for_store(&self) {
        until("the store answers", async || self.store.list(Section::Models).await.is_ok()).await;
    }

    pub fn bundle_store(&self) -> PathBuf {
        self.dir.path().join("bundles")
    }

    pub async fn deploy(&self, bundle: &Bundle) -> Result<Model> {
        tailcut_fleet::deploy(&self.address, bundle, self.bundle_store().to_str()).await
    }

    /// A copy of a demo bundle under other names.
    pub fn renamed(&self, source: &str, model: &str, version: &str) -> Bundle {
        let dir = self.dir.path().join(format!("{source}-{model}-{version}"));
        let source = demo(source);
        let mut manifest = source.manifest().clone();
        (manifest.model, manifest.version) = (model.into(), version.into());
        std::fs::create_dir(&dir).unwrap();
        std::fs::write(dir.join("manifest.json"), serde_json::to_vec(&manifest).unwrap()).unwrap();
        for file in manifest.files.keys() {
            std::fs::copy(source.dir().join(file), dir.join(file)).unwrap();
        }
        Bundle::open(dir).unwrap()
    }

    pub async fn model(&self) -> Model {
        Model::find(&*self.store, Some("fashion")).await.unwrap()
    }

    pub async fn order(&self, order: impl Fn(Model) -> Result<Model>) {
        Model::update(&*self.store, "fashion", |model| order(model.unwrap())).await.unwrap();
    }

    /// Starts a rollout that holds in canary.
    pub async fn start(&self, version: &str) {
        self.order(|model| model.start(version, Plan { hold_s: None, ..Plan::DEFAULT }, 1)).await;
    }

    pub async fn rollout_ends(&self) -> Model {
        until("the rollout ends", async || self.model().await.rollout.is_none()).await;
        self.model().await
    }

    pub fn cache(&self, name: &str) -> PathBuf {
        self.dir.path().join(format!("cache-{name}"))
    }

    pub fn launch(&self, member: Member) -> TestNode {
        let store = StoreArgs::from(self.address.clone());
        let args = NodeArgs::new(store, self.cache(&member.name));
        let seen = Seen::default();
        TestNode { node: Node::start(&args, member, seen.clone()).unwrap(), seen }
    }

    pub async fn server(&self, name: &str) -> TestNode {
        self.launch(Member::server(name, &format!("{name}:1"), name)).joined().await
    }

    pub async fn frontend(&self, name: &str) -> TestNode {
        self.launch(Member::frontend(name, &format!("{name}:1"))).joined().await
    }
}

fn spawn(local: &LocalEtcd, member: usize) -> Child {
    local.command(member).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
}

impl Etcd {
    pub fn signal(&self, member: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.members[member]), signal).unwrap();
    }

    pub fn kill(&mut self, member: usize) {
        let _ = self.members[member].kill();
        let _ = self.members[member].wait();
    }

    pub fn restart(&mut self, member: usize) {
        self.members[member] = spawn(&self.local, member);
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        (0..self.members.len()).for_each(|member| self.kill(member));
    }
}

pub struct TestNode {
    pub node: Node,
    seen: Seen,
}

/// A host that only remembers what it was told. It cannot load a version called `broken`.
#[derive(Clone, Default)]
struct Seen(Arc<Mutex<(Vec<Served>, Ring)>>, watch::Sender<Findings>);

impl Host for Seen {
    fn load(&self, bundle: &Arc<Bundle>, _: bool) -> Result<()> {
        ensure!(bundle.manifest().version != "broken", "unknown operator");
        if bundle.manifest().version == "slow" {
            drop(SLOW_LOADS.blocking_lock());
        }
        Ok(())
    }

    fn serve(&self, models: &[Served], _missing: &[String]) {
        self.0.lock().unwrap().0 = models.to_vec();
    }

    fn route(&self, ring: Ring) {
        self.0.lock().unwrap().1 = ring;
    }

    fn findings(&self) -> watch::Receiver<Findings> {
        self.1.subscribe()
    }
}

impl TestNode {
    pub async fn joined(self) -> Self {
        tokio::time::timeout(PATIENCE, self.node.joined()).await.expect("the node never joined");
        self
    }

    /// Like `fashion:1` or, with a canary, `fashion:1+2@0.1`.
    pub fn serving(&self) -> String {
        let describe = |Served { default, other, canary_share, .. }: &Served| {
            let other = other.as_ref().map(|b| format!("+{}@{canary_share}", b.manifest().version));
            let (model, version) = (&default.manifest().model, &default.manifest().version);
            format!("{model}:{version}{}", other.unwrap_or_default())
        };
        self.seen.0.lock().unwrap().0.iter().map(describe).collect::<Vec<_>>().join(" ")
    }

    pub async fn serves(&self, expected: &str) {
        until(expected, async || self.serving() == expected).await;
    }

    /// It wakes none of the node's tasks, as if others had their turns first.
    pub fn lose_backend_quietly(&self) {
        self.seen.1.send_if_modified(|findings| {
            findings.lost_backends += 1;
            false
        });
    }

    pub fn routes_to(&self, server: &str) -> bool {
        format!("{:?}", self.seen.0.lock().unwrap().1).contains(&format!("\"{server}:1\""))
    }
}

pub fn demo(version: &str) -> Bundle {
    Bundle::open(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../demo/bundles").join(version))
        .unwrap()
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < PATIENCE, "gave up waiting: {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
