use anyhow::{Context, Result, ensure};

use super::share;
use crate::rollout::{Counts, Driver, Plan};
use crate::status::ModelStatus;
use crate::store::{Store, StoreArgs};
use crate::{Model, Report};

/// Below this share of mirrored queries, a new version serves only by force.
const LEAST_AGREEMENT: f64 = 0.8;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
}

#[derive(Debug, clap::Subcommand)]
enum Order {
    /// Load a deployed version on every node, try it on a share of the traffic, then promote it
    Start(Start),
    /// Change the canary's share of the traffic, and hold it there
    Canary {
        /// From 0 to 1. At 0, only clients that pin the new version get it
        #[arg(value_parser = share)]
        share: f64,
        /// Go ahead though the versions agree on less than 80% of the mirrored queries
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Give the new version all the traffic
    Promote {
        /// Go ahead though the versions agree on less than 80% of the mirrored queries
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Abandon the rollout under way, or undo the one that finished last
    Rollback(Target),
}

#[derive(Debug, clap::Args)]
struct Start {
    version: String,
    /// The share of queries that the new version gets at first, from 0 to 1
    #[arg(long, value_name = "SHARE", value_parser = share, default_value_t = Plan::DEFAULT.canary_share)]
    canary: f64,
    /// How long the canary runs before the version is promoted. 0 skips it
    #[arg(long, value_name = "SECONDS", default_value_t = Plan::DEFAULT.hold_s.unwrap())]
    hold_s: u64,
    /// Stay in canary until `rollout promote` or `rollout rollback`
    #[arg(long, conflicts_with = "hold_s")]
    manual: bool,
    /// Serve nothing from it yet: also send it this share of the queries, and let `status` say
    /// how the two versions agree. `rollout canary`, `promote` or `rollback` goes on from there
    #[arg(long, value_name = "SHARE", value_parser = share, num_args = 0..=1, default_missing_value = "0.1")]
    #[arg(conflicts_with_all = ["canary", "hold_s", "new_tensors"])]
    mirror: Option<f64>,
    /// Do not roll back by itself if the canary fails or misses more than the old version
    #[arg(long)]
    keep_if_worse: bool,
    /// Roll back if the fleet has not loaded the version by then
    #[arg(long, value_name = "SECONDS", default_value_t = Plan::DEFAULT.load_timeout_s)]
    load_timeout_s: u64,
    /// Go ahead though the version takes or gives other tensors, as when clients send photos
    #[arg(long)]
    new_tensors: bool,
    #[command(flatten)]
    target: Target,
}

impl Start {
    fn plan(&self) -> Plan {
        Plan {
            canary_share: if self.mirror.is_some() { 0.0 } else { self.canary },
            hold_s: (!self.manual && self.mirror.is_none()).then_some(self.hold_s),
            load_timeout_s: self.load_timeout_s,
            mirror_share: self.mirror.unwrap_or(0.0),
            keep_if_worse: self.keep_if_worse,
        }
    }
}

#[derive(Debug, clap::Args)]
struct Target {
    /// Needed when the fleet serves several models
    #[arg(long)]
    model: Option<String>,
    #[command(flatten)]
    store: StoreArgs,
    /// Return once the order is stored. The fleet carries it out whether or not this waits
    #[arg(long)]
    detach: bool,
}

pub fn run(args: Args) -> Result<()> {
    super::block_on(give(args.order))
}

async fn give(order: Order) -> Result<()> {
    let (Order::Start(Start { target, .. })
    | Order::Canary { target, .. }
    | Order::Promote { target, .. }
    | Order::Rollback(target)) = &order;
    let store = &*target.store.address().open_existing()?;
    let before = Model::find(store, target.model.as_deref()).await?;
    let name = before.name.clone();
    let fleet = Report::list(store).await?;
    let servers = fleet.iter().filter(|node| node.is_server_of(&name)).count();

    let counts = Counts::of(&before, &fleet);
    if let Order::Canary { force: false, .. } | Order::Promote { force: false, .. } = order {
        check_agreement(counts)?;
    }

    let model = Model::update(store, &name, |model| {
        let model = model.context("the model has gone from the store")?;
        match order {
            Order::Start(ref start) => {
                if !start.new_tensors {
                    check_same_tensors(&model, &start.version)?;
                }
                model.start(&start.version, start.plan(), servers)
            }
            Order::Canary { share, .. } => model.canary(share),
            Order::Promote { .. } => model.promote(),
            Order::Rollback(_) => model.roll_back(servers),
        }
    })
    .await?;

    let goal = match &model.rollout {
        Some(rollout) if rollout.reverts || !matches!(order, Order::Rollback(_)) => &rollout.to,
        _ => &model.current,
    };
    // The order may end a mirror or a canary, and its counts go with it.
    if let Some(summary) = counts.summary() {
        eprintln!("so far {summary}");
    }
    let mut status = ModelStatus::new(model.clone(), &fleet);
    if !target.detach {
        status = follow(store, status).await?;
    } else if target.store.credentials.admin_token.is_some() {
        eprintln!(
            "note: only frontends that hold the admin token can carry this out; if none does, \
             run the command again without `--detach`"
        );
    }
    let line = status.rollout_line().unwrap_or_else(|| format!("version {goal} is serving"));
    let Model { current, rollout, .. } = &status.model;
    // A way back that stops leaves no outcome of its own, and the line tells of the rollout before.
    let is_going_back = model.rollout.as_ref().is_some_and(|rollout| rollout.reverts);
    let why = if is_going_back { "going back was stopped; it can be ordered again" } else { &line };
    ensure!(rollout.is_some() || current == goal, "{why}\nversion {current} is still serving");
    println!("{name}: {line}");
    Ok(())
}

/// A canary cannot see wrong answers, so once the mirror has ended nothing else would stop them.
fn check_agreement(Counts { mirrored, agreed, .. }: Counts) -> Result<()> {
    ensure!(
        agreed as f64 >= LEAST_AGREEMENT * mirrored.all as f64,
        "the new version gave the old one's answer to only {agreed} of {} mirrored queries\n\
         hint: run `tailcut rollout rollback`, or pass `--force` if it is meant to answer otherwise",
        mirrored.all
    );
    Ok(())
}

/// Clients that name no version cannot tell which one they will get, so both must fit them.
fn check_same_tensors(model: &Model, version: &str) -> Result<()> {
    let old = &model.versions[&model.current].tensors;
    let new = model.versions.get(version).map_or(old, |version| &version.tensors);
    ensure!(
        new == old,
        "version `{version}` has the tensors `{new}`, and clients now use `{old}`\n\
         hint: deploy it under another model name, or pass `--new-tensors` if no client minds"
    );
    Ok(())
}

/// Shows progress until the rollout ends or is held. It drives the rollout too, so that one can
/// finish in a fleet that has no frontend yet.
pub(super) async fn follow(store: &dyn Store, mut status: ModelStatus) -> Result<ModelStatus> {
    let (mut driver, mut shown) = (Driver::default(), String::new());
    while let Some((rollout, progress)) = status.model.rollout.as_ref().zip(status.progress) {
        if rollout.is_held() && progress.frontends.all() {
            break;
        }
        let mut line = status.rollout_line().unwrap_or_default();
        let stepped = async {
            let fleet = driver.step(store).await?;
            anyhow::Ok(ModelStatus::new(
                Model::find(store, Some(&status.model.name)).await?,
                &fleet,
            ))
        };
        match stepped.await {
            Ok(now) => status = now,
            Err(error) if matches!(Model::exists(store, &status.model.name).await, Ok(false)) => {
                return Err(error);
            }
            Err(error) => line = format!("waiting for the store: {error:#}"),
        }
        if line != shown {
            eprintln!("{line}");
            shown = line;
        }
        tokio::time::sleep(driver.rest()).await;
    }
    Ok(status)
}
