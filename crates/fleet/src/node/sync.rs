//! Keeps a node's view in step with the store and with its peers, and announces it to them.

use std::collections::VecDeque;
use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::context::{Context, publish};
use super::orders::{Corrected, Orders};
use super::pushes::Pushes;
use super::view::Pushed;
use crate::records::{Announcement, Bundles, Epoch, GRACE, Kind, LeaseEnd, Report};
use crate::server_link::TIME_TO_CONTRADICT;
use crate::session::{Partners, Registered, Replica};
use crate::status::warnings::REPLACED_TOKEN;

/// How long a member of the store may be silent once a server has told of news. Another must have
/// answered within the [`GRACE`].
const TIME_TO_READ: Duration = Duration::from_millis(700);
/// While there is no lease. It is well within the time for which a server keeps a model that has moved.
const REPEAT_EVERY: Duration = Duration::from_secs(8);

/// Sends nothing until it has read the store, and no bundle before it is `declared` in the process's
/// record, so that whoever withdraws it will look for us.
pub async fn follow_store(
    context: Arc<Context>,
    declared: watch::Sender<Arc<Bundles>>,
) -> Option<()> {
    let (Context { session, view, .. }, mut registered) = (&*context, context.registered.clone());
    session.wait_for_layout().await;
    let (mut replica, mut is_new) = (Replica::open(session.clone()).await, true);
    let mut orders = Orders::default();
    loop {
        is_new |= orders.take_fetched();
        let (asked_at, has_changed) = replica.read().await;
        is_new |= orders.note_connection(&replica.snapshot) || has_changed;
        let mut next = view.borrow().clone();
        next.asked_at = Some(asked_at);
        let pushed = std::mem::take(&mut next.pushed);
        if is_new {
            let is_replaced = orders.has_replaced_key(&replica.snapshot);
            let tell = |it: &mut Report| replace(&mut it.refuses_key, is_replaced) != is_replaced;
            if context.report.send_if_modified(tell) && is_replaced {
                tracing::error!("{REPLACED_TOKEN}");
            }
            if is_replaced {
                replica.wait().await;
                continue;
            }
            let corrected = orders.correct(session, &replica.snapshot, next.models.is_empty());
            let Some(Corrected { contents, unrecorded, recovery }) = corrected else {
                replica.wait().await;
                continue;
            };
            (next.unrecorded, next.recovery) = (unrecorded, recovery);
            next.adopt(&contents);
        }
        if next.number < view.borrow().number {
            session.recheck.notify_one();
        }

        let bundles = next.epoch().bundles();
        if !registered.borrow().covers(&bundles) {
            declared.send_modify(|declared| {
                for (model, digests) in bundles.clone() {
                    Arc::make_mut(declared).entry(model).or_default().extend(digests);
                }
            });
            registered.wait_for(|it| it.covers(&bundles)).await.ok()?;
            // An order may have come, and found no sign of us, before that was written.
            continue;
        }
        if next.asked_at < pushed.heard_at {
            next.pushed = pushed;
        }
        view.send_if_modified(|view| {
            let old = replace(view, next);
            std::mem::take(&mut is_new) || old.pushed != view.pushed
        });
        context.has_read.notify_one();
        publish(&declared, bundles.into());
        replica.wait().await;
    }
}

/// A server that is ahead of this frontend has heard of an order that it missed, or else has terms
/// that the store no longer does. A reading settles both.
pub async fn follow_servers(context: Arc<Context>, partners: Partners) {
    let Context { session, view, .. } = &*context;
    loop {
        let announced = partners.next_epoch().await;
        // A large fleet's frontends take this long to read a change in turn.
        sleep(session.layout().spread() / 3).await;
        if announced > view.borrow().number {
            let heard_at = Some(Instant::now());
            session.reread.notify_one();
            sleep(TIME_TO_READ + 3 * session.layout().spread()).await;
            if view.borrow().asked_at < heard_at && view.borrow().number < announced {
                session.store.move_on();
            }
            sleep(GRACE - TIME_TO_READ).await;
        }
    }
}

/// A push may be late, or come from a copy of the store, and a store may have been restored. So it
/// first prompts a reading, and holds only if that does not come in time.
pub async fn follow_pushes(context: Arc<Context>, pushes: Pushes) {
    let Context { session, view, .. } = &*context;
    let mut epochs = pushes.epochs.subscribe();
    while epochs.changed().await.is_ok() {
        let mut pushed = view.borrow().pushed.clone();
        let mut take_in = |pushed: &mut Pushed| {
            let known = view.borrow();
            let Some(key) = &known.key else { return };
            let signed = epochs.borrow_and_update().clone();
            let number = pushed.epoch.as_ref().map_or(known.number, |it| it.number);
            let later = key.verify::<Epoch>(&signed).filter(|it| it.number > number);
            pushed.epoch = later.or(pushed.epoch.take());
        };
        take_in(&mut pushed);
        if pushed == view.borrow().pushed {
            continue;
        }
        pushed.heard_at = Some(Instant::now());
        session.reread.notify_one();
        sleep(TIME_TO_CONTRADICT).await;
        if view.borrow().asked_at < pushed.heard_at {
            take_in(&mut pushed);
            tracing::warn!("letting go of what we are told has ended, until the store answers");
            view.send_modify(|view| view.pushed = pushed);
        }
    }
}

/// Keeps the host told. A server announces each epoch but the first only after the [`GRACE`].
pub async fn announce(context: Arc<Context>, mut announced: Announcement) {
    let Context { session, host, view, has_read, .. } = &*context;
    let (mut applied, mut registered) = (context.applied.subscribe(), context.registered.clone());
    let delay = if session.me.kind == Kind::Server { GRACE } else { Duration::ZERO };
    let (mut latest, mut waiting) = (Epoch::default(), VecDeque::new());
    let mut vouched = context.vouched.subscribe();
    let lease_end = announced.lease_end.insert(LeaseEnd::new()).clone();
    loop {
        let (now, epoch) = (Instant::now(), applied.borrow_and_update().epoch.clone());
        if epoch != latest {
            let is_first = replace(&mut latest, epoch.clone()) == Epoch::default();
            waiting.push_back((if is_first { now } else { now + delay }, epoch));
        }
        let Registered { until, round, partners, quorums, .. } =
            registered.borrow_and_update().clone();
        let until = until.filter(|until| *until > now);
        lease_end.set(until.map(Instant::into_std));
        let mut next =
            Announcement { has_lease: until.is_some(), round, partners, ..announced.clone() };
        next.coming = latest.number.order;
        next.stores.extend(view.borrow().key.as_ref().map(|key| key.id()));
        let needs_votes = quorums.iter().any(|it| !it.is_trivial());
        next.vouched = Some(vouched.borrow_and_update().clone()).filter(|_| needs_votes);
        next = next.corrected().unwrap_or(next);
        while let Some((_, epoch)) = waiting.pop_front_if(|(due, _)| *due <= now) {
            next.epoch = epoch;
        }
        // A server has no use for this, and would wake all of its frontends at each reading.
        if session.me.kind == Kind::Frontend && view.borrow().epoch() == next.epoch {
            next.confirmed = view.borrow().confirmed();
        }
        if next != announced || !next.has_lease {
            host.announce(next.clone());
            context.announced.send_replace(next.clone());
            announced = next;
        }
        let until = until.unwrap_or(now + REPEAT_EVERY);
        let wake_at = waiting.front().map_or(until, |(due, _)| until.min(*due));
        tokio::select! {
            Ok(()) = applied.changed() => {}
            Ok(()) = registered.changed() => {}
            Ok(()) = vouched.changed() => {}
            () = has_read.notified() => {}
            () = sleep_until(wake_at) => {}
        }
    }
}
