use std::time::Duration;

use anyhow::{Result, bail, ensure};

use super::common::{
    AbsentArgs, FROM_WITHDRAWN, follow_rollout, servers_for_rollout, wait_for_nodes,
};
use super::durable::{self, IfDown};
use super::interface::Interfaces;
use super::standby;
use crate::records::{Contents, Defaults, Model, Report, Settings, Transaction};
use crate::status::{ModelStatus, warnings};
use crate::store::{Store, StoreArgs};
use crate::withdrawal::Ended;

/// How long frontends have to say that they take no more requests. One may be lost.
const TIME_TO_CLOSE: Duration = Duration::from_secs(1);
const OTHER_TENSORS: &str = "first move its traffic with `tailcut rollout start VERSION`, which \
                             takes `--new-tensors` if no client minds";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// One version, or a model with all of its versions. The files stay in the bundle store
    #[arg(value_name = "MODEL[/VERSION]")]
    target: String,
    /// Remove it though it is serving. A version's traffic first moves to the one that served before
    // Withdraws what is serving in one step. Off, as clients then get another version or none. Use
    // it to retire a model, or a version that must go at once. Nothing was measured (journals 257
    // and 983).
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    absent: AbsentArgs,
    #[command(flatten)]
    store: StoreArgs,
}

pub fn run(args: Args) -> Result<()> {
    let store = args.store.address().open_existing()?;
    let (model, ended) = match args.target.split_once('/') {
        Some((model, version)) => (model, Ended::Version(version)),
        None => (&*args.target, Ended::Versions),
    };
    let undeploy = async {
        // A blank etcd has something to undeploy only if it was wiped.
        let was_wiped = Contents::read(&*store).await?.is_blank() && !args.absent.forget_absent;
        args.apply(&*store).await?;
        let unconfirmed = args.absent.confirm(&*store, &args.store, model, ended).await?;
        unconfirmed.after_a_wipe(was_wiped).ensure_none(FROM_WITHDRAWN)
    };
    let undeploy = durable::run(&*store, &args.store, IfDown::ActAndFail, undeploy);
    standby::behind(&*store, &args.store, Some(model), false, undeploy)?;
    println!("undeployed {}", args.target);
    Ok(())
}

impl Args {
    /// Does the command's work on a store that is open.
    pub async fn apply(&self, store: &dyn Store) -> Result<()> {
        match self.target.split_once('/') {
            Some((name, version)) => self.remove_version(store, name, version).await,
            None => self.remove_model(store, &self.target).await,
        }
    }

    /// Each turn takes the next step that the store's state calls for.
    async fn remove_version(&self, store: &dyn Store, name: &str, version: &str) -> Result<()> {
        let mut removal = Removal { store, is_drained: false };
        loop {
            let transaction = Transaction::of(store, name).await?;
            let (model, mut settings) = (transaction.model()?, transaction.settings()?);
            let is_deployed = model.as_ref().is_some_and(|it| it.versions.contains_key(version));
            if !is_deployed && settings.retired.contains_key(version) {
                return Ok(());
            }
            let Some(model) = model else { bail!(no_such_model(store, name).await) };
            let digest = model.version(version)?.digest.clone();
            match model.successor(version) {
                None if model.versions.len() > 1 => bail!(no_successor(&model)),
                None => {
                    self.check_forced(name)?;
                    if removal.step(transaction).await? {
                        return Ok(());
                    }
                }
                Some(successor) if model.is_live(version) => {
                    ensure!(
                        self.force,
                        "version `{version}` of `{name}` is serving\n\
                         hint: end or start a `tailcut rollout` first, or pass `--force` to give \
                         its traffic to version `{successor}`"
                    );
                    let known = Interfaces::fetch(&self.store.address(), &model, successor).await;
                    vacate(store, &self.store, name, version, &known).await?;
                }
                // The name is set aside first, so that it cannot be reused if this is killed.
                Some(_) if settings.retired.get(version) != Some(&digest) => {
                    settings.retired.insert(version.into(), digest);
                    transaction.write_settings(settings).await?;
                }
                Some(_) => {
                    if transaction.write_model(model.without(version)?).await?.is_some() {
                        return Ok(());
                    }
                }
            }
        }
    }

    async fn remove_model(&self, store: &dyn Store, name: &str) -> Result<()> {
        let is_running = Report::list(store).await?.iter().any(|it| it.epochs.contains_key(name));
        let (mut at_first, mut is_there) = (None, false);
        let mut removal = Removal { store, is_drained: false };
        loop {
            let transaction = Transaction::of(store, name).await?;
            if transaction.exists() || is_running {
                self.check_forced(name)?;
            } else if !transaction.settings()?.undeployed {
                bail!(no_such_model(store, name).await);
            }
            let versions = readable(&transaction).map(|model| model.versions).unwrap_or_default();
            // Our own removal may have gone unconfirmed, and any settings are then later ones.
            let was_there = std::mem::replace(&mut is_there, transaction.exists());
            if was_there && !is_there && transaction.settings()?.undeployed {
                return Ok(());
            }
            let at_first = at_first.get_or_insert_with(|| versions.clone());
            if let Some(new) = versions.keys().find(|it| !at_first.contains_key(*it)) {
                bail!(
                    "version `{new}` of `{name}` was deployed meanwhile, so nothing was removed\n\
                     hint: run this again if that version should go too"
                );
            }
            if removal.step(transaction).await? {
                return Ok(());
            }
        }
    }

    fn check_forced(&self, name: &str) -> Result<()> {
        ensure!(
            self.force,
            "`{name}` is serving, and its clients would get errors\n\
             hint: pass `--force`, or name a version that is only stored, as in `{name}/VERSION`"
        );
        Ok(())
    }
}

/// A record that cannot be read can still be removed.
fn readable(transaction: &Transaction) -> Option<Model> {
    transaction.model().ok().flatten()
}

fn no_successor(model: &Model) -> String {
    let Model { name, current, versions, .. } = model;
    let others = Vec::from_iter(versions.keys().filter(|it| *it != current).map(String::as_str));
    format!(
        "version `{current}` of `{name}` is serving, and it is not clear which should take over: \
         no other is known to have served before it, and one may have been rolled back\n\
         hint: first run `tailcut rollout start VERSION --model {name}`, with `--detach` if no \
         server is running, for one of: {}",
        others.join(", ")
    )
}

async fn no_such_model(store: &dyn Store, name: &str) -> anyhow::Error {
    let error = Model::find(store, Some(name)).await.err();
    error.unwrap_or_else(|| anyhow::anyhow!("`{name}` was deployed just now"))
}

struct Removal<'a> {
    store: &'a dyn Store,
    is_drained: bool,
}

impl Removal<'_> {
    /// Lets the model's requests end, or sets its versions' names aside, or else removes it with its
    /// settings. It says whether the model has gone.
    async fn step(&mut self, transaction: Transaction<'_>) -> Result<bool> {
        let before = transaction.settings_or_new()?;
        if let Some(model) = readable(&transaction).filter(|_| !self.is_drained)
            && Report::list(self.store).await?.iter().any(|it| !it.is_server())
        {
            if let Some(closed) = transaction.close_model(model).await? {
                self.drain(&closed).await?;
            }
            return Ok(false);
        }
        let versions = readable(&transaction).into_iter().flat_map(|model| model.versions);
        let mut retired = before.retired.clone();
        retired.extend(versions.map(|(name, version)| (name, version.digest)));
        // Only etcd makes several writes at once. On a folder the names must be safe before the record goes.
        let is_atomic = self.store.fleet_name().is_some();
        if !is_atomic && (!before.undeployed || retired != before.retired) {
            transaction.write_settings(Settings { undeployed: true, retired, ..before }).await?;
            return Ok(false);
        }
        let left =
            Settings { epoch: before.epoch, undeployed: true, retired, ..Settings::default() };
        transaction.remove_model(left).await
    }

    async fn drain(&mut self, Model { name, epoch, .. }: &Model) -> Result<()> {
        let has_closed = |node: &Report| node.is_server() || node.has_seen(name, *epoch);
        wait_for_nodes(self.store, TIME_TO_CLOSE, has_closed).await?;
        let longest = Duration::from_micros(Defaults::LONGEST_DEADLINE_US);
        wait_for_nodes(self.store, longest, |node| !node.finishing.contains(name)).await?;
        self.is_drained = true;
        Ok(())
    }
}

/// Moves the traffic by a rollout, so that no query misses, or else clears the way for one.
async fn vacate(
    store: &dyn Store,
    args: &StoreArgs,
    name: &str,
    version: &str,
    known: &Interfaces,
) -> Result<()> {
    let fleet = Report::list(store).await?;
    let servers = servers_for_rollout(store, name, &fleet).await;
    let order = |transaction: &mut Transaction| {
        let model = transaction.existing_model()?;
        if let Some(advice) = warnings::foreign(&model, &fleet) {
            bail!(advice);
        }
        // The other end of a rollout was checked when that began.
        if let Some(successor) = model.successor(version)
            && model.current == version
            && model.rollout.as_ref().is_none_or(|rollout| rollout.to != successor)
        {
            known.check(&model, successor, OTHER_TENSORS)?;
        }
        Ok(model.vacate(version, servers))
    };
    let model = Model::transact(store, name, order).await?;
    let is_in_the_way = model.is_rolling_back() && model.current == version;
    let ended = follow_rollout(store, args, ModelStatus::new(model, &fleet)).await?;
    // That rollback had to end before another rollout could begin, perhaps to another version.
    if is_in_the_way {
        return Ok(());
    }
    let line = ended.rollout_line().unwrap_or_default();
    ensure!(!ended.model.is_live(version), "{line}\nversion {version} is still serving");
    eprintln!("version {} is serving", ended.model.current);
    Ok(())
}
