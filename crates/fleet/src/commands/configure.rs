use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use super::common::{
    AbsentArgs, LOOK_EVERY, PATIENCE, block_on, find_model, share, wait_for_nodes,
};
use super::durable::{self, IfDown};
use crate::records::{Defaults, Kind, Model, Placement, Report, Settings, Transaction};
use crate::status::{FenceStatus, is_serving, warnings};
use crate::store::{Section, Store, StoreArgs};
use crate::validation::check_name;
use crate::withdrawal::Ended;

/// What `--place-on` takes for no placement at all.
const EVERYWHERE: &str = "all";
const LONGEST_DEADLINE_MS: f64 = Defaults::LONGEST_DEADLINE_US as f64 / 1e3;
/// Frontends report a new placement as they begin to connect to its servers. A server that has
/// only just started takes this long to say that none has.
const CONNECTING: Duration = Duration::from_secs(6);
/// Longer than a lease, so a server that has died is absent by then.
const CONFIRMING: Duration = Duration::from_secs(15);

// The flags are not simply `--deadline-ms` and so on, or a config file that was written for the
// frontends would set them too.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// With no flag, its settings are shown
    model: String,
    /// The deadline of a request that sets no `timeout`. 0 leaves it to each frontend
    #[arg(long, alias = "deadline-ms", value_name = "MS", value_parser = deadline_us)]
    default_deadline_ms: Option<u64>,
    /// The `min_confidence` of a request that sets none, from 0 to 1
    #[arg(long, alias = "min-confidence", value_name = "SHARE", value_parser = share)]
    default_min_confidence: Option<f64>,
    /// The largest share of its answers that may be rebuilt because no server has room or time for the model
    /// itself, from 0 to 1. It begins at 0.05
    // With 1, `surge` missed 0.035% in place of 11%. Not the default, as 18% of its answers were then
    // approximate, which hides a fleet that is too small. Raise it if an approximate answer is always
    // better than a refusal (journals 141 and 146).
    #[arg(long, value_name = "SHARE", value_parser = share)]
    most_rebuilt: Option<f64>,
    /// Hold it only on the servers with one of these labels, racks or names, or else on `all`
    #[arg(long, value_name = "PLACE,...", value_delimiter = ',')]
    place_on: Option<Vec<String>>,
    /// Give a move up if the new servers have not loaded the model by then
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    load_timeout_s: u64,
    /// Accept a model that is not deployed yet, so that its settings hold from its first query
    // No query is then served without the settings. Off, so that a misspelt model is an error. Use
    // it just before a model's first `deploy`. Nothing was measured (journal 207).
    #[arg(long)]
    before_deploy: bool,
    #[command(flatten)]
    absent: AbsentArgs,
    #[command(flatten)]
    store: StoreArgs,
}

fn deadline_us(text: &str) -> Result<u64, &'static str> {
    let ms = text.parse().ok().filter(|ms| (0.0..=LONGEST_DEADLINE_MS).contains(ms));
    ms.map(|ms| (ms * 1e3).round() as u64).ok_or("give milliseconds, from 0 to 60000")
}

pub fn run(args: Args) -> Result<()> {
    let address = args.store.address();
    let store = if args.before_deploy { address.open() } else { address.open_existing() }?;
    let settings = if args.has_defaults() || args.place_on.is_some() {
        block_on(durable::run(&*store, &args.store, IfDown::Refuse, args.apply(&*store)))?
    } else {
        block_on(args.apply(&*store))?
    };
    let summary = settings.summary().unwrap_or_else(|| "no settings of its own".into());
    println!("{}: {summary}", args.model);
    Ok(())
}

impl Args {
    /// Does the command's work on a store that is open.
    pub async fn apply(&self, store: &dyn Store) -> Result<Settings> {
        let name = &self.model;
        check_name(name)?;
        let model = match Model::find(store, Some(name)).await {
            Ok(model) => Some(model),
            Err(_) if self.before_deploy && !Model::exists(store, name).await? => None,
            Err(error) => bail!("{error:#}\nhint: for a model to come, pass `--before-deploy`"),
        };
        let (placement, has_defaults) = (self.placement(), self.has_defaults());
        match (&placement, &model) {
            (Some(placement), Some(_)) => self.relocate(store, placement).await?,
            (None, _) if !has_defaults => return Settings::of(store, name).await,
            _ => {}
        }
        let settings = Settings::update_if(store, name, |transaction, settings| {
            ensure!(
                transaction.exists() || self.before_deploy,
                "`{name}` was undeployed meanwhile"
            );
            if let Some(placement) = placement.as_ref().filter(|it| **it != settings.placement) {
                // A model that is there may only be moved, or its queries would be refused.
                ensure!(!transaction.exists(), self.overtaken());
                (settings.placement, settings.moving_from) = (placement.clone(), None);
            }
            // Nodes tell by this that somebody has chosen them, even if they are the usual ones.
            settings.epoch = settings.epoch.max(1);
            let defaults = &mut settings.defaults;
            if let Some(micros) = self.default_deadline_ms {
                defaults.deadline_us = (micros > 0).then_some(micros);
            }
            if let Some(share) = self.default_min_confidence {
                defaults.min_confidence = share as f32;
            }
            if let Some(share) = self.most_rebuilt {
                defaults.most_rebuilt = Some(share as f32);
            }
            Ok(())
        })
        .await?;
        // A move is safe though some frontends miss it, and so is a model that they cannot know of yet.
        let mut patience = PATIENCE;
        if has_defaults && model.is_some() {
            let unconfirmed = self.absent.confirm(store, &self.store, name, Ended::Terms).await?;
            unconfirmed
                .ensure_none("by the old ones")
                .context("the new settings are not confirmed")?;
            patience = Duration::ZERO;
        }
        let follows = |node: &Report| node.settings_epoch(name) >= settings.epoch;
        let nodes = wait_for_nodes(store, patience, follows).await?;
        if let Some(names) = warnings::names(nodes.iter().filter(|node| !follows(node))) {
            eprintln!("warning: stored, but not yet in force on {names}; see `tailcut status`");
        }
        Ok(settings)
    }

    fn has_defaults(&self) -> bool {
        self.default_deadline_ms.is_some()
            || self.default_min_confidence.or(self.most_rebuilt).is_some()
    }

    fn placement(&self) -> Option<Placement> {
        let places = self.place_on.as_ref()?;
        let everywhere = places.iter().any(|place| place == EVERYWHERE);
        Some(Placement(places.iter().filter(|_| !everywhere).cloned().collect()))
    }

    /// The old servers let go only once the new ones have loaded it. If this is killed between
    /// the two steps, both hold the model until it is run again.
    async fn relocate(&self, store: &dyn Store, to: &Placement) -> Result<()> {
        let name = &self.model;
        let deployed = |transaction: &Transaction| {
            transaction.model()?.with_context(|| format!("`{name}` was undeployed meanwhile"))
        };
        let nodes = Report::list(store).await?;
        let moving = Settings::update_if(store, name, |transaction, settings| {
            ensure!(
                deployed(transaction)?.rollout.is_none(),
                "`{name}` cannot move during a rollout\n\
                 hint: end that with `tailcut rollout promote` or `tailcut rollout rollback`"
            );
            check_places(to, &nodes)?;
            if settings.placement != *to {
                let from = Placement::union(settings.placements());
                (settings.moving_from, settings.placement) = (Some(from), to.clone());
            }
            settings.moving_from.take_if(|from| from == to);
            Ok(())
        })
        .await?;
        let Some(from) = &moving.moving_from else { return Ok(()) };

        eprintln!("{name}: moving from {from} to {to}");
        let arrived = self.wait_for_arrival(store, &moving).await?;
        let settled = Settings::update_if(store, name, |transaction, settings| {
            deployed(transaction)?;
            if settings.placement == *to
                && let Some(from) = settings.moving_from.take()
                && arrived.is_err()
            {
                settings.placement = from;
            }
            Ok(())
        })
        .await?;
        arrived.or_else(|why| bail!("{why}\n`{name}` stays on {}", settled.placement))
    }

    fn overtaken(&self) -> String {
        format!(
            "another command has deployed or moved `{}` meanwhile\n\
             hint: see `tailcut status`, and run this again",
            self.model
        )
    }

    /// The inner error says why the new servers cannot take the model over.
    async fn wait_for_arrival(
        &self,
        store: &dyn Store,
        moving: &Settings,
    ) -> Result<Result<(), String>> {
        let has_loaded = |model: &Model, node: &Report| {
            model.versions.values().any(|it| node.loaded.contains(&it.digest))
        };
        let is_new_home =
            |node: &Report| node.is_server() && moving.placement.includes(&node.member);
        let has_tried = |model: &Model, node: &Report| {
            let has_failed =
                model.versions.values().any(|it| node.problems.contains_key(&it.digest));
            let ended = has_loaded(model, node) || has_failed;
            node.settings_epoch(&model.name) >= moving.epoch && (ended || !is_new_home(node))
        };
        let patience = Duration::from_secs(self.load_timeout_s);
        let (model, mut nodes) = tokio::select! {
            state = self.wait_with_model(store, patience, has_tried) => state?,
            why = self.interruption(store, &moving.placement) => bail!(why),
        };
        nodes.retain(is_new_home);
        let loaded = nodes.iter().filter(|node| has_loaded(&model, node)).count();
        if loaded < nodes.len() || nodes.is_empty() && !moving.placement.is_everywhere() {
            let late = || format!("only {loaded} of the {} new servers loaded it", nodes.len());
            return Ok(Err(warnings::failed_loads(&model, &nodes).next().unwrap_or_else(late)));
        }
        tokio::time::sleep(CONNECTING).await;

        // A report outlives its server, so each must answer to a new epoch.
        let asked = Settings::update_if(store, &model.name, |transaction, settings| {
            ensure!(transaction.exists(), "`{}` was undeployed meanwhile", model.name);
            settings.epoch += 1;
            Ok(())
        });
        let epoch = asked.await?.epoch;
        let has_answered = |node: &Report| node.settings_epoch(&self.model) >= epoch;
        let is_done = |_: &Model, node: &Report| has_answered(node) || !is_new_home(node);
        let (model, mut nodes) = self.wait_with_model(store, CONFIRMING, is_done).await?;
        let has_frontends = nodes.iter().any(|node| {
            !node.is_server() && !node.joining && node.settings_epoch(&model.name) >= moving.epoch
        });
        nodes.retain(|node| is_new_home(node) && has_answered(node) && has_loaded(&model, node));
        let fences = FenceStatus::list(&store.list(Section::Suspects).await?, &nodes)?;
        Ok(check_arrivals(&nodes, loaded, has_frontends)
            .and(check_in_service(&nodes, &model, &fences)))
    }

    /// As [`wait_for_nodes`], with the model as it is then, since its versions may change meanwhile.
    async fn wait_with_model(
        &self,
        store: &dyn Store,
        patience: Duration,
        is_done: impl Fn(&Model, &Report) -> bool,
    ) -> Result<(Model, Vec<Report>)> {
        let (name, began) = (&self.model, Instant::now());
        loop {
            let nodes = Report::list(store).await?;
            let model = find_model(store, name).await?;
            if nodes.iter().all(|node| is_done(&model, node)) || began.elapsed() >= patience {
                return Ok((model, nodes));
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Ends, with the reason, once the model is no longer on its way to that placement.
    async fn interruption(&self, store: &dyn Store, to: &Placement) -> String {
        loop {
            match Transaction::of(store, &self.model).await {
                Ok(now) if !now.exists() => {
                    return format!("`{}` was undeployed meanwhile", self.model);
                }
                Ok(now) if now.settings().is_ok_and(|it| it.placement != *to) => {
                    return self.overtaken();
                }
                _ => tokio::time::sleep(LOOK_EVERY).await,
            }
        }
    }
}

/// `servers` hold the model now, and `loaded` is how many did a moment ago.
fn check_arrivals(servers: &[Report], loaded: usize, has_frontends: bool) -> Result<(), String> {
    if let Some(why) = warnings::unreached(servers) {
        return Err(format!("some of the new servers are {why}"));
    }
    if loaded > 0 && 2 * servers.len() <= loaded {
        return Err(format!(
            "only {} of the {loaded} new servers that loaded it still have it; see their logs, and \
             whether they ran out of memory",
            servers.len()
        ));
    }
    let are_alone = has_frontends && servers.iter().all(|it| it.findings.has_no_frontend);
    match warnings::names(servers.iter()).filter(|_| are_alone) {
        Some(names) => Err(format!(
            "no frontend is connected to any of the new servers: {names}; check their `--advertise` \
             and `--cluster-tls`, and the network"
        )),
        None => Ok(()),
    }
}

fn check_in_service(
    servers: &[Report],
    model: &Model,
    fences: &[FenceStatus],
) -> Result<(), String> {
    let out = servers.iter().filter(|it| !is_serving(it, model.default_version(), fences));
    match warnings::names(out.clone()).filter(|_| 2 * out.count() >= servers.len()) {
        Some(names) => Err(format!(
            "too many of the new servers are fenced or out of service: {names}; see `tailcut status`"
        )),
        None => Ok(()),
    }
}

/// A misspelt place would take a model off servers that it needs.
fn check_places(placement: &Placement, nodes: &[Report]) -> Result<()> {
    let servers = || nodes.iter().map(|node| &node.member).filter(|it| it.kind == Kind::Server);
    for place in &placement.0 {
        let known = servers().flat_map(|server| server.labels.iter().chain([&server.rack]));
        ensure!(
            servers().any(|server| server.is_at(place)),
            "no server has the label, rack or name `{place}`\n\
             hint: start some with `tailcut server --label {place}`, or choose from: {}",
            Placement(known.cloned().collect())
        );
    }
    Ok(())
}
