//! Every pair of commands, with one run whole at each point of the other.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use clap::Parser;
use tailcut_bundle::Bundle;
use tailcut_fleet::commands::{configure, deploy, rollout, undeploy};
use tailcut_fleet::store::Section::{self, Metadata, Models};
use tailcut_fleet::store::{Entries, Entry, Lease, Store};
use tailcut_fleet::{Model, Settings};
use tokio::sync::{Notify, watch};

use crate::harness::{Harness, demo};

on_both_stores!(two_commands_act_as_if_one_came_first);

/// `deploy` takes the demo version whose weights it has, and the model and version that it names.
const COMMANDS: [&str; 10] = [
    "deploy 2 fashion 2",
    "deploy 1 fashion 2",
    "deploy 1 shoes 1",
    "undeploy fashion/1 --force",
    "undeploy fashion/2",
    "undeploy fashion --force",
    "configure fashion --most-rebuilt=0",
    "configure fashion --before-deploy --default-deadline-ms=150",
    "rollout start 2 --model=fashion --manual --detach",
    "rollout start 1 --model=fashion --detach",
];
const DURABLE: [Section; 3] = [Models, Section::Settings, Metadata];

#[derive(Parser)]
enum Command {
    Deploy { names: Vec<String> },
    Undeploy(undeploy::Args),
    Configure(configure::Args),
    Rollout(rollout::Args),
}

struct Backup {
    sections: Vec<Entries>,
    ledger: Vec<(PathBuf, Vec<u8>)>,
}

struct Operator<'a> {
    fleet: &'a Harness,
    bundles: BTreeMap<String, Bundle>,
}

impl Operator<'_> {
    /// Says whether the command was confirmed.
    async fn run(&self, line: &str, store: &dyn Store) -> bool {
        let (address, place) = (&self.fleet.address, self.fleet.bundle_store());
        // Each command is handed its store, but those of the command line must name one.
        let flag = (!line.starts_with("deploy")).then_some("--store=unused");
        match Command::parse_from(["tailcut"].into_iter().chain(line.split(' ')).chain(flag)) {
            Command::Deploy { names } => {
                let bundle = &self.bundles[&names.join(" ")];
                deploy::deploy_to(store, address, bundle, place.to_str(), false).await.is_ok()
            }
            Command::Undeploy(args) => args.apply(store).await.is_ok(),
            Command::Configure(args) => args.apply(store).await.is_ok(),
            Command::Rollout(args) => args.apply(store).await.is_ok(),
        }
    }

    async fn back_up(&self) -> Backup {
        let files = std::fs::read_dir(self.fleet.bundle_store()).unwrap().flatten();
        let ledger = files.filter(|it| it.file_name().to_string_lossy().starts_with("orders."));
        let ledger = ledger.map(|it| (it.path(), std::fs::read(it.path()).unwrap())).collect();
        Backup { sections: self.sections().await, ledger }
    }

    async fn sections(&self) -> Vec<Entries> {
        let sections = DURABLE.map(|section| self.fleet.store.list(section));
        futures::future::try_join_all(sections).await.unwrap()
    }

    async fn restore(&self, backup: &Backup) {
        let (now, mut writes) = (self.sections().await, Vec::<Entry>::new());
        for ((section, then), now) in DURABLE.into_iter().zip(&backup.sections).zip(&now) {
            let new = now.keys().filter(|key| !then.contains_key(*key));
            let changed = then.keys().filter(|key| then.get(*key) != now.get(*key));
            writes.extend(
                new.chain(changed).map(|it| (section, &**it, then.get(it).map(|it| &**it))),
            );
        }
        assert!(self.fleet.store.write_if(&[], &writes).await.unwrap());
        for (path, content) in &backup.ledger {
            std::fs::write(path, content).unwrap();
        }
    }

    /// All that an operator would notice.
    async fn state(&self) -> String {
        let store = &*self.fleet.store;
        let Settings { defaults, mut retired, .. } = Settings::of(store, "fashion").await.unwrap();
        let mut models = Model::list(store).await.unwrap();
        models.sort_by_key(|model| model.rank);
        assert!(models.is_sorted_by(|a, b| a.rank < b.rank), "two models have one rank");
        let models =
            models.into_iter().map(|Model { name, versions, current, rollout, .. }| {
                let digests = Vec::from_iter(versions.iter().map(|(name, it)| (name, &it.digest)));
                retired.retain(|it, digest| name != "fashion" || !digests.contains(&(it, digest)));
                format!("{name} {digests:?} {current} {:?}", rollout.map(|it| (it.to, it.phase)))
            });
        format!("{:?} {defaults:?} {retired:?}", Vec::from_iter(models))
    }
}

/// Stops a command once, as it is about to read the models or to write.
struct Pausing<'a> {
    store: &'a dyn Store,
    steps_before: AtomicUsize,
    paused: Notify,
    resumed: Notify,
}

impl Pausing<'_> {
    async fn step(&self) {
        if self.steps_before.fetch_sub(1, Relaxed) == 0 {
            self.paused.notify_one();
            self.resumed.notified().await;
        }
    }
}

#[async_trait]
impl Store for Pausing<'_> {
    async fn list_some(&self, section: Section, start: &str, most: usize) -> Result<Entries> {
        if section == Models {
            self.step().await;
        }
        self.store.list_some(section, start, most).await
    }

    async fn write_if(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool> {
        self.step().await;
        self.store.write_if(read, writes).await
    }

    async fn grant(&self, _: Duration) -> Result<Lease> {
        unreachable!("commands take no lease")
    }

    async fn put(&self, _: Section, _: &str, _: &str, _: Lease) -> Result<()> {
        unreachable!("commands take no lease")
    }

    async fn renew(&self, _: Lease) -> Result<bool> {
        unreachable!("commands take no lease")
    }

    fn watch(&self, section: Section, start: &str) -> watch::Receiver<Entries> {
        self.store.watch(section, start)
    }
}

async fn two_commands_act_as_if_one_came_first(fleet: &Harness) {
    let bundles = ["1 fashion 1", "2 fashion 2", "1 fashion 2", "1 shoes 1"].map(|names| {
        let [source, model, version] = names.split(' ').collect::<Vec<_>>()[..] else { panic!() };
        (names.to_owned(), fleet.renamed(source, model, version))
    });
    let operator = Operator { fleet, bundles: bundles.into() };
    for set_up in ["deploy 1 fashion 1", "deploy 2 fashion 2"] {
        assert!(operator.run(set_up, &*fleet.store).await);
        let start = operator.back_up().await;
        for slow in COMMANDS {
            for quick in COMMANDS {
                race(&operator, &start, slow, quick).await;
            }
        }
        operator.restore(&start).await;
    }
}

async fn race(operator: &Operator<'_>, start: &Backup, slow: &str, quick: &str) {
    let store = &*operator.fleet.store;
    operator.restore(start).await;
    let (slow_ok, quick_ok) = (operator.run(slow, store).await, operator.run(quick, store).await);
    let mut allowed = vec![(slow_ok, quick_ok, operator.state().await)];
    operator.restore(start).await;
    let quick_ok = operator.run(quick, store).await;
    // A command may also say that it was overtaken, and do nothing.
    allowed.push((false, quick_ok, operator.state().await));
    allowed.push((operator.run(slow, store).await, quick_ok, operator.state().await));

    for step in 1.. {
        operator.restore(start).await;
        let (paused, resumed) = Default::default();
        let pausing = Pausing { store, steps_before: step.into(), paused, resumed };
        let mut running = std::pin::pin!(operator.run(slow, &pausing));
        tokio::select! {
            _ = &mut running => return,
            () = pausing.paused.notified() => {}
        }
        let quick_ok = operator.run(quick, store).await;
        pausing.resumed.notify_one();
        let ended = (running.await, quick_ok, operator.state().await);
        let what = format!("`{quick}` at step {step} of `{slow}`");
        assert!(allowed.contains(&ended), "{what} gave {ended:#?}, and none of {allowed:#?}");
    }
}

/// Makes a removal, lets settings be given, and then says that it failed. So it seems to a command whose
/// member of etcd dies before it can confirm, when the write is tried again on another.
struct LosingConfirmation<'a>(&'a dyn Store);

#[async_trait]
impl Store for LosingConfirmation<'_> {
    async fn list_some(&self, section: Section, start: &str, most: usize) -> Result<Entries> {
        self.0.list_some(section, start, most).await
    }

    async fn write_if(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool> {
        let store = self.0;
        let is_written = store.write_if(read, writes).await?;
        if !writes.contains(&(Models, "fashion", None)) {
            return Ok(is_written);
        }
        Settings::update(store, "fashion", |it| it.defaults.deadline_us = Some(150_000)).await?;
        store.write_if(read, writes).await
    }

    async fn grant(&self, _: Duration) -> Result<Lease> {
        unreachable!("commands take no lease")
    }

    async fn put(&self, _: Section, _: &str, _: &str, _: Lease) -> Result<()> {
        unreachable!("commands take no lease")
    }

    async fn renew(&self, _: Lease) -> Result<bool> {
        unreachable!("commands take no lease")
    }

    fn watch(&self, section: Section, start: &str) -> watch::Receiver<Entries> {
        self.0.watch(section, start)
    }
}

#[tokio::test]
async fn an_undeploy_whose_confirmation_is_lost_leaves_later_settings() {
    let fleet = &Harness::folder();
    fleet.deploy(&demo("1")).await.unwrap();
    let operator = Operator { fleet, bundles: BTreeMap::new() };
    assert!(operator.run("undeploy fashion --force", &LosingConfirmation(&*fleet.store)).await);
    let settings = Settings::of(&*fleet.store, "fashion").await.unwrap();
    assert_eq!(settings.defaults.deadline_us, Some(150_000));
}

/// Makes only so many of a command's writes, as a folder does if the command is killed.
struct Killed<'a> {
    store: &'a dyn Store,
    writes_left: AtomicUsize,
}

#[async_trait]
impl Store for Killed<'_> {
    async fn list_some(&self, section: Section, start: &str, most: usize) -> Result<Entries> {
        self.store.list_some(section, start, most).await
    }

    async fn write_if(&self, read: &[Entry<'_>], writes: &[Entry<'_>]) -> Result<bool> {
        let made = writes.len().min(self.writes_left.load(Relaxed));
        self.writes_left.fetch_sub(made, Relaxed);
        let is_written = self.store.write_if(read, &writes[..made]).await?;
        anyhow::ensure!(made == writes.len(), "killed");
        Ok(is_written)
    }

    async fn grant(&self, _: Duration) -> Result<Lease> {
        unreachable!("commands take no lease")
    }

    async fn put(&self, _: Section, _: &str, _: &str, _: Lease) -> Result<()> {
        unreachable!("commands take no lease")
    }

    async fn renew(&self, _: Lease) -> Result<bool> {
        unreachable!("commands take no lease")
    }

    fn watch(&self, section: Section, start: &str) -> watch::Receiver<Entries> {
        self.store.watch(section, start)
    }
}

#[tokio::test]
async fn a_command_that_is_killed_leaves_the_models_in_the_order_in_which_they_came() {
    let [fashion, shoes] = ["deploy 1 fashion 1", "deploy 1 shoes 1"];
    for (first, killed) in [(&[][..], fashion), (&[fashion, shoes][..], "undeploy fashion --force")]
    {
        for writes in 0.. {
            let fleet = &Harness::folder();
            let bundle = |name| (format!("1 {name} 1"), fleet.renamed("1", name, "1"));
            let operator = Operator { fleet, bundles: ["fashion", "shoes"].map(bundle).into() };
            let store = &*fleet.store;
            for line in first {
                assert!(operator.run(line, store).await);
            }
            if operator.run(killed, &Killed { store, writes_left: writes.into() }).await {
                break;
            }
            let is_there = Model::exists(store, "fashion").await.unwrap();
            assert!(operator.run(shoes, store).await && operator.run(fashion, store).await);
            let models = Model::list(store).await.unwrap();
            let oldest = &Model::oldest(models.iter()).unwrap().name;
            assert_eq!(oldest == "fashion", is_there, "`{killed}` after {writes} writes");
        }
    }
}
