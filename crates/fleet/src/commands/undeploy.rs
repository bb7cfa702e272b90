use anyhow::{Context, Result, bail, ensure};

use crate::status::{ModelStatus, warnings};
use crate::store::{Section, Store, StoreArgs};
use crate::{Model, Report, Settings};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// One version, or a model with all of its versions. The files stay in the bundle store
    #[arg(value_name = "MODEL[/VERSION]")]
    target: String,
    /// Remove it though it is serving. A version's traffic first moves to another, if there is one
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    store: StoreArgs,
}

pub fn run(args: Args) -> Result<()> {
    let store = args.store.address().open_existing()?;
    let undeploy = async {
        match args.target.split_once('/') {
            Some((name, version)) => remove_version(&*store, name, version, args.force).await,
            None => remove_model(&*store, &args.target, args.force).await,
        }
    };
    super::block_on(undeploy)?;
    println!("undeployed {}", args.target);
    Ok(())
}

async fn remove_version(store: &dyn Store, name: &str, version: &str, force: bool) -> Result<()> {
    let model = Model::find(store, Some(name)).await;
    let is_deployed = model.as_ref().is_ok_and(|model| model.versions.contains_key(version));
    if !is_deployed && Settings::of(store, name).await?.retired.contains_key(version) {
        // Unless the store failed us just now, an earlier run did this.
        ensure!(model.is_ok() || !Model::exists(store, name).await?, model.unwrap_err());
        return Ok(());
    }
    let model = model?;
    let digest = &model.version(version)?.digest;
    if model.is_live(version) {
        let Some(successor) = model.successor(version) else {
            return remove_model(store, name, force).await;
        };
        ensure!(
            force,
            "version `{version}` of `{name}` is serving\n\
             hint: end or start a `tailcut rollout` first, or pass `--force` to give its traffic to \
             version `{successor}`"
        );
        vacate(store, name, version).await?;
    }
    // The name is set aside first, so that it cannot be reused if this is killed in between.
    Settings::update(store, name, |it| drop(it.retired.insert(version.into(), digest.clone())))
        .await?;
    Model::update(store, name, |model| model.context(GONE)?.without(version)).await.map(drop)
}

const GONE: &str = "the model has gone from the store";

/// Moves the traffic by a rollout, so that no query misses.
async fn vacate(store: &dyn Store, name: &str, version: &str) -> Result<()> {
    let fleet = Report::list(store).await?;
    let servers = fleet.iter().filter(|node| node.is_server_of(name)).count();
    let order = |model: Option<Model>| Ok(model.context(GONE)?.vacate(version, servers));
    let mut model = Model::update(store, name, order).await?;
    if model.is_rolling_back() && model.current == version {
        // That rollback had to end before another rollout could begin.
        super::rollout::follow(store, ModelStatus::new(model, &fleet)).await?;
        model = Model::update(store, name, order).await?;
    }
    let ended = super::rollout::follow(store, ModelStatus::new(model, &fleet)).await?;
    let line = ended.rollout_line().unwrap_or_default();
    ensure!(!ended.model.is_live(version), "{line}\nversion {version} is still serving");
    eprintln!("version {} is serving", ended.model.current);
    Ok(())
}

async fn remove_model(store: &dyn Store, name: &str, force: bool) -> Result<()> {
    let runs_it = |node: &Report| node.epochs.contains_key(name);
    if Model::exists(store, name).await? || Report::list(store).await?.iter().any(runs_it) {
        ensure!(
            force,
            "`{name}` is serving, and its clients would get errors\n\
             hint: pass `--force`, or name a version that is only stored, as in `{name}/VERSION`"
        );
    } else if !Settings::of(store, name).await?.undeployed {
        bail!(Model::find(store, Some(name)).await.err().context("it was deployed just now")?);
    }

    loop {
        let stored = store.list(Section::Models).await?.remove(name);
        // A record that cannot be read can still be removed.
        let model = stored.as_ref().and_then(|json| Model::parse(name, json).ok());
        Settings::update(store, name, |settings| {
            settings.undeployed = true;
            let versions = model.iter().flat_map(|model| &model.versions);
            settings.retired.extend(versions.map(|(name, it)| (name.clone(), it.digest.clone())));
        })
        .await?;
        let Some(stored) = stored else { break };
        if store
            .write_if(&[(Section::Models, name, Some(&stored))], &[(Section::Models, name, None)])
            .await?
        {
            break;
        }
    }

    let nodes = super::wait_for_nodes(store, super::PATIENCE, |node| !runs_it(node)).await?;
    if let Some(names) = warnings::names(nodes.iter().filter(|node| runs_it(node))) {
        eprintln!("warning: it still runs on {names}; a node lets go once it reaches the store");
    }
    // Last, or it would have been loaded everywhere and served without its defaults meanwhile.
    let reset =
        |it: &mut Settings| (it.defaults, it.placement, it.moving_from) = Default::default();
    Settings::update(store, name, reset).await.map(drop)
}
