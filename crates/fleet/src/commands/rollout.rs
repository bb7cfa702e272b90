use std::time::Duration;

use anyhow::{Result, ensure};

use super::common::{
    AbsentArgs, FROM_WITHDRAWN, PATIENCE, began, find_model, follow_rollout, servers_for_rollout,
    share, wait_for_nodes,
};
use super::durable::IfDown;
use super::interface::Interfaces;
use super::{durable, once, refill, standby};
use crate::records::{Counts, Model, Outcome, Plan, Report, Rollout, Transaction};
use crate::rollout::lacks_counts;
use crate::status::ModelStatus;
use crate::store::{Store, StoreArgs};
use crate::withdrawal::Ended;

/// Below this share of mirrored queries, a new version serves only by force.
const LEAST_AGREEMENT: f64 = 0.8;
const TIME_TO_FOLLOW: Duration = Duration::from_secs(1);
const TIME_TO_GO_BACK: Duration = Duration::from_secs(5);
const OTHER_TENSORS: &str =
    "deploy it under another model name, or pass `--new-tensors` if no client minds";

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
        /// Go ahead though a mirror has not shown that the versions agree on 80% of the queries
        // Lets a version that is meant to differ have traffic. Off, as one that disagrees is more
        // often a mistake. Use it once you have read the mirror's figures in `status`. Nothing was
        // measured (journal 256).
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Give the new version all the traffic
    Promote {
        /// Go ahead though a mirror has not shown that the versions agree on 80% of the queries, or
        /// frontends have gone with their counts, or the canary is paused
        // Ends a rollout that its evidence would hold up. Off, as the version may be failing
        // unseen. Use it if the versions are meant to differ, or you have checked the canary
        // yourself. Nothing was measured (journals 255 and 256).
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
    // Leaves time to judge a canary: one that misses 0.2% takes 75,403 requests to condemn, by
    // arithmetic. Off, so that a rollout ends unattended. Use it on little traffic, or to look for
    // yourself (journal 087).
    #[arg(long, conflicts_with = "hold_s")]
    manual: bool,
    /// Serve nothing from it yet: also send it this share of the queries, and let `status` say
    /// how the two versions agree. `rollout canary`, `promote` or `rollback` goes on from there
    // Shows wrong answers, which a canary cannot see, before any client gets one. That gain was not
    // measured. Off, as the copies take servers, and somebody must promote it. Use it whenever the
    // weights have changed (journal 087).
    #[arg(long, value_name = "SHARE", value_parser = share, num_args = 0..=1, default_missing_value = "0.1")]
    #[arg(conflicts_with_all = ["canary", "hold_s", "new_tensors"])]
    mirror: Option<f64>,
    /// Do not roll back by itself if the canary fails or misses more than the old version
    // Keeps a canary that is known to miss more, a gain that was not measured. Off, as a failing
    // version would be promoted, and the rule condemned none of 48 sound ones. Use it if you accept
    // a slower version (journal 087).
    #[arg(long)]
    keep_if_worse: bool,
    /// Rolls back if the fleet has not loaded the version by then
    #[arg(long, value_name = "SECONDS", default_value_t = Plan::DEFAULT.load_timeout_s)]
    load_timeout_s: u64,
    /// Go ahead though the version does not take or give all that the serving one does
    // Lets a model's inputs or outputs change. Off, as clients that use the old ones would fail.
    // Use it once they are ready for the new. Nothing was measured (journal 254).
    #[arg(long)]
    new_tensors: bool,
    /// First abandon the rollout under way, if it is of another version
    // Lets the latest order win. Off, so that nobody ends another's rollout by accident. Use it
    // where one tool gives all orders, as the chart's Job does. Nothing was measured (journal 238).
    #[arg(long)]
    replace: bool,
    /// If the version has served before, go back to it as `rollout rollback` does, with no canary
    // Takes all traffic from a bad version at once. Off, as `start` does what its other flags say. Use
    // it where a tool names the version to go back to, as the chart's Job does (journal 1522).
    #[arg(long)]
    back_at_once: bool,
    /// Change nothing if the last order with this flag had the same version and key, so that a
    /// version which was rolled back since stays so. Another key tries again
    // Makes an order safe to repeat. Off, as a person who repeats one means to try again. Use it
    // where a tool may repeat it unasked, as the chart's Job does. Nothing was measured (journal 1244).
    #[arg(long, value_name = "KEY")]
    once: Option<String>,
    #[command(flatten)]
    target: Target,
}

impl Start {
    /// What tells it from other orders, if it is to be carried out only once.
    fn identity(&self) -> Option<String> {
        self.once.as_ref().map(|key| format!("{}/{key}", self.version))
    }

    fn goes_back(&self, model: &Model) -> bool {
        self.back_at_once && model.has_served(&self.version)
    }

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
    // Saves the wait, which was not measured. Off, as the exit status then says nothing of the
    // outcome, and a secured fleet's frontends may not carry a rollout on. Use it if you follow
    // with `status` (journals 011 and 053).
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    absent: AbsentArgs,
}

pub fn run(args: Args) -> Result<()> {
    let target = args.order.target();
    let store = target.store.address().open_existing()?;
    let goes_on = target.detach || args.order.holds();
    let if_down = match args.order {
        Order::Rollback(_) => IfDown::ActAndWarn,
        _ => IfDown::Refuse,
    };
    standby::behind(&*store, &target.store, target.model.as_deref(), goes_on, async {
        let outcome = durable::run(&*store, &target.store, if_down, args.apply(&*store)).await?;
        println!("{}", crate::hints::complete(&outcome));
        Ok(())
    })
}

impl Order {
    fn target(&self) -> &Target {
        let (Self::Start(Start { target, .. })
        | Self::Canary { target, .. }
        | Self::Promote { target, .. }
        | Self::Rollback(target)) = self;
        target
    }

    /// What it makes of the model. `judged` is when the mirror began that was found to agree.
    fn carry_out(
        &self,
        model: Model,
        servers: usize,
        known: &Interfaces,
        judged: Option<u64>,
    ) -> Result<Model> {
        if self.needs_agreement() {
            ensure!(
                mirror_of(&model).is_none_or(|began| Some(began) == judged),
                "a mirror has begun meanwhile\nhint: see `tailcut status`, and run this again"
            );
        }
        match *self {
            Self::Start(ref start) if start.goes_back(&model) => {
                model.go_back_to(&start.version, start.plan(), servers)
            }
            Self::Start(ref start) => {
                if !start.new_tensors {
                    known.check(&model, &start.version, OTHER_TENSORS)?;
                }
                let was_promoted = model.rollout.is_none()
                    && matches!(&model.outcome, Some(Outcome::Finished { to, .. }) if *to == start.version);
                // A tool that replaces orders gives the same flags whichever version it names.
                let is_too_late = was_promoted && start.plan().hold_s.is_none() && !start.replace;
                ensure!(!is_too_late, model.too_late_to_hold());
                model.start(&start.version, start.plan(), servers)
            }
            Self::Canary { share, .. } => model.canary(share),
            Self::Promote { force: true, .. } => model.forgo_lost_counts().promote(),
            Self::Promote { .. } => model.promote(),
            Self::Rollback(_) => model.roll_back(servers),
        }
    }

    /// Whether whoever gave it takes success to mean that its version has all the traffic.
    fn must_finish(&self) -> bool {
        match self {
            Self::Start(start) => start.replace && start.plan().hold_s.is_some(),
            Self::Canary { .. } => false,
            Self::Promote { .. } | Self::Rollback(_) => true,
        }
    }

    /// Whether it asks for a canary or a mirror that lasts until further notice.
    fn holds(&self) -> bool {
        match self {
            Self::Start(start) => start.plan().hold_s.is_none(),
            Self::Canary { .. } => true,
            Self::Promote { .. } | Self::Rollback(_) => false,
        }
    }

    fn needs_agreement(&self) -> bool {
        matches!(self, Self::Canary { force: false, .. } | Self::Promote { force: false, .. })
    }
}

impl Args {
    /// Does the command's work on a store that is open, and says how it ended.
    pub async fn apply(&self, store: &dyn Store) -> Result<String> {
        give(&self.order, store).await
    }
}

async fn give(order: &Order, store: &dyn Store) -> Result<String> {
    let target = order.target();
    let may_begin_a_trial = matches!(order, Order::Start(_) | Order::Canary { .. });
    ensure!(
        may_begin_a_trial || !(target.detach && target.absent.forget_absent),
        "with `--detach` this looks for no absent nodes, so it cannot forget them\n\
         hint: leave out `--detach` or `--forget-absent`"
    );
    let mut before = Model::find(store, target.model.as_deref()).await?;
    let name = before.name.clone();
    // Nodes take a moment to see that etcd has its lost orders back.
    let mut fleet = wait_for_nodes(store, TIME_TO_FOLLOW, |it| !it.foreign.contains(&name)).await?;
    let servers = servers_for_rollout(store, &name, &fleet).await;

    if let Order::Start(start @ Start { version, .. }) = order
        && let Some(identity) = start.identity()
        && let Some(model) = once::find_repeat(store, &name, version, &identity).await?
    {
        return once::repeat(store, &target.store, model, version, &fleet).await;
    }
    let mut known = Interfaces::default();
    if let Order::Start(start @ Start { version, new_tensors, replace, .. }) = order {
        if before.withdrawn() == Some(&before.current) && !before.is_live(version) {
            before = finish_withdrawal(store, start, before, &fleet).await?;
        }
        if !new_tensors && !start.goes_back(&before) {
            known = Interfaces::fetch(&target.store.address(), &before, version).await;
            // Here too, so that an order which will be refused abandons nothing.
            known.check(&before, version, OTHER_TENSORS)?;
        }
        refill::rejoin(store, &fleet, &before, version, start.plan()).await?;
        if *replace {
            make_way(store, &target.store, &name, version, &fleet).await?;
        }
    }
    match order {
        Order::Rollback(_) => refill::roll_back_again(store, &fleet, &before).await?,
        Order::Canary { .. } | Order::Promote { .. } => refill::check_followed(&fleet, &before)?,
        Order::Start(_) => {}
    }
    if order.needs_agreement() && mirror_of(&before).is_some() {
        (before, fleet) = ask_for_counts(store, &name).await?;
        check_agreement(&before, &fleet)?;
    }
    let (counts, judged) = (Counts::of(&before, &fleet), mirror_of(&before));

    let carry_out = |transaction: &mut Transaction| {
        let now = transaction.existing_model()?;
        if let Order::Start(start) = order {
            if start.version == now.current && !start.plan().has_trial() {
                transaction.impose();
            }
            if let Some(identity) = start.identity() {
                transaction.metadata.remember_order(&name, &identity);
            }
        }
        order.carry_out(now, servers, &known, judged)
    };
    let model = Model::transact(store, &name, carry_out).await?;
    if matches!(order, Order::Rollback(_)) && model.rollout.is_none() {
        eprintln!(
            "note: that was rolled back already, and version {} goes on serving; `tailcut rollout \
             start VERSION` moves to any other",
            model.current
        );
    }

    if let Some(Rollout { to, reverts: true, .. }) = &model.rollout
        && let Err(lack) = known.check(&model, to, "going back goes on all the same")
    {
        eprintln!("warning: {lack}");
    }

    if let (Order::Start(start), Some(Rollout { to, plan, .. })) = (order, &model.rollout)
        && start.plan().has_trial()
        && !plan.has_trial()
    {
        eprintln!("note: version {to} is getting all the traffic, with no further canary");
    }

    let goal = match &model.rollout {
        Some(rollout) if !model.is_rolling_back() => &rollout.to,
        _ => &model.current,
    };
    // The order may end a mirror or a canary, and its counts go with it.
    if let Some(summary) = counts.summary() {
        eprintln!("so far {summary}");
    }
    let mut status = ModelStatus::new(model.clone(), &fleet);
    if !target.detach {
        status = follow_rollout(store, &target.store, status).await?;
    } else if store.admin_token().is_some() {
        eprintln!(
            "note: a process on this machine carries this out; if that is stopped, and no frontend \
             holds the admin token, run the command again"
        );
    }
    let line = status.rollout_line().unwrap_or_else(|| format!("version {goal} is serving"));
    let Model { current, rollout, .. } = &status.model;
    // Another command's rollout may be under way by now, which says nothing of ours.
    let is_under_way = rollout.is_some() && began(&status.model) == began(&model);
    let lowered = before.rollout.as_ref().filter(|old| {
        let same = model.rollout.as_ref().filter(|new| new.began == old.began);
        same.is_some_and(|new| new.plan.canary_share < old.plan.canary_share)
    });
    if let Some(Rollout { to, .. }) = lowered.filter(|_| is_under_way && !target.detach) {
        let unconfirmed =
            target.absent.confirm(store, &target.store, &name, Ended::Share(to)).await?;
        unconfirmed.ensure_none("with the old share")?;
    } else if !target.detach && !is_under_way || target.absent.forget_absent {
        let ended = match (order, &status.model.outcome) {
            (Order::Rollback(_), Some(Outcome::RolledBack { version, .. })) => {
                Ended::Version(version)
            }
            _ => Ended::Versions,
        };
        let told = target.absent.confirm(store, &target.store, &name, ended).await;
        let confirmed = told.and_then(|unconfirmed| unconfirmed.ensure_none(FROM_WITHDRAWN));
        if matches!(order, Order::Rollback(_)) {
            confirmed?;
        } else if let Err(doubt) = confirmed {
            // To move on from a version is not to say that it must not answer.
            eprintln!("warning: {doubt:#}");
        }
    }
    // A way back that stops leaves no outcome of its own, and the line tells of the rollout before.
    let is_going_back = model.rollout.as_ref().is_some_and(|rollout| rollout.reverts);
    let why = match &model.rollout {
        Some(Rollout { instead_of: Some(back), .. }) => {
            format!("version {goal} was given up, so the rollback to version {back} goes on")
        }
        _ if is_going_back => "going back was stopped; it can be ordered again".into(),
        _ => line.clone(),
    };
    if is_going_back && !is_under_way && current != goal {
        once::forget(store, &name, goal).await?;
    }
    ensure!(is_under_way || current == goal, "{why}\nversion {current} is still serving");
    ensure!(
        !(is_under_way && rollout.as_ref().is_some_and(|it| it.is_held() && it.pauses.is_unproven)),
        "version {goal} stays a canary, since too much went wrong while it ran to tell that it is \
         harmless: {}\n\
         hint: if the trouble is not its doing, run `tailcut rollout promote --model {name}`; or run \
         this again once the fleet is calm, or `tailcut rollout rollback --model {name}`",
        status.trial.summary().unwrap_or_default()
    );
    ensure!(
        !(is_under_way && order.must_finish() && rollout.as_ref().is_some_and(Rollout::is_held)),
        "the rollout is held by another order, and version {current} is still serving\n\
         hint: see `tailcut status`; `tailcut rollout promote` goes on to version {goal}"
    );
    let next = match order.holds() && is_under_way {
        true => {
            format!("\nto give it all the traffic, run `tailcut rollout promote --model {name}`")
        }
        false => String::new(),
    };
    Ok(format!("{name}: {line}{next}"))
}

/// When the mirror began, if there is one that no order has ended yet.
fn mirror_of(model: &Model) -> Option<u64> {
    let is_mirror = |it: &&Rollout| it.plan.mirror_share > 0.0 && it.plan.hold_s.is_none();
    model.rollout.as_ref().filter(is_mirror).filter(|_| !model.is_rolling_back()).map(|it| it.began)
}

/// Sees the current version out, before the next rollout begins. One with no canary can do that too,
/// so it waits only briefly for a rollback to load.
async fn finish_withdrawal(
    store: &dyn Store,
    start: &Start,
    model: Model,
    fleet: &[Report],
) -> Result<Model> {
    let (version, args) = (&start.version, &start.target.store);
    model.version(version)?;
    refill::check_followed(fleet, &model)?;
    let withdrawn = model.current.clone();
    let is_direct = !start.plan().has_trial() || start.goes_back(&model);
    let stuck = async {
        loop {
            tokio::time::sleep(TIME_TO_GO_BACK).await;
            if let Ok(now) = find_model(store, &model.name).await
                && now.rollout.as_ref().is_some_and(Rollout::is_loading_the_way_back)
            {
                return now;
            }
        }
    };
    let after = tokio::select! {
        ended = follow_rollout(store, args, ModelStatus::new(model.clone(), fleet)) => ended?.model,
        now = stuck, if is_direct => now,
    };
    ensure!(
        after.current != withdrawn || !start.plan().has_trial() || start.goes_back(&after),
        "the order to leave version {withdrawn} was stopped, and it is still serving\n\
         hint: run this again to try version {version} beside it, or with `--hold-s 0` to replace it"
    );
    Ok(after)
}

/// Ends whatever rollout would stand in the way of one to `version`.
async fn make_way(
    store: &dyn Store,
    args: &StoreArgs,
    name: &str,
    version: &str,
    fleet: &[Report],
) -> Result<()> {
    let abandon = |transaction: &mut Transaction| {
        let model = transaction.existing_model()?;
        model.version(version)?;
        let is_in_the_way = model.rollout.as_ref().is_some_and(|it| it.to != version)
            && (!model.is_being_left() || model.current == version);
        Ok(if is_in_the_way { model.abandon() } else { model })
    };
    let model = Model::transact(store, name, abandon).await?;
    if model.is_rolling_back() {
        follow_rollout(store, args, ModelStatus::new(model, fleet)).await?;
    }
    Ok(())
}

/// Frontends report their counts now and then, and at once when the model has a new epoch.
async fn ask_for_counts(store: &dyn Store, name: &str) -> Result<(Model, Vec<Report>)> {
    let touch =
        |it: &mut Transaction| it.existing_model().map(|it| Model { epoch: it.epoch + 1, ..it });
    let model = Model::transact(store, name, touch).await?;
    let has_told = |node: &Report| node.is_server() || node.has_seen(name, model.epoch);
    let fleet = wait_for_nodes(store, PATIENCE, has_told).await?;
    Ok((model, fleet))
}

/// A canary cannot see wrong answers, so once the mirror has ended nothing else would stop them.
fn check_agreement(model: &Model, fleet: &[Report]) -> Result<()> {
    let Counts { mirrored, agreed, .. } = Counts::of(model, fleet);
    ensure!(
        agreed as f64 >= LEAST_AGREEMENT * mirrored.all as f64,
        "the new version gave the old one's answer to only {agreed} of {} mirrored queries\n\
         hint: run `tailcut rollout rollback`, or pass `--force` if it is meant to answer otherwise",
        mirrored.all
    );
    ensure!(
        mirrored.all > 0 && !lacks_counts(model, fleet),
        "the frontends know of only {} mirrored queries, too few to tell whether the versions agree; \
         one that restarts or is cut off takes its counts with it\n\
         hint: let the mirror have more traffic, or pass `--force`",
        mirrored.all
    );
    Ok(())
}
