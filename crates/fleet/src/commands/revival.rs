//! Keeps a version that has ended from answering everybody again.
//!
//! A frontend that is cut off from the store never hears that a version has ended. All that stops it is
//! that servers no longer offer that version, and they would as soon as any rollout had them load it.

use std::time::Instant;

use anyhow::{Result, bail};

use super::{LOOK_EVERY, PATIENCE, RecallArgs};
use crate::absent::RollCall;
use crate::reading::Reading;
use crate::rollout::Phase;
use crate::status::warnings;
use crate::store::Store;
use crate::{Member, Model, Report};

/// The version that gets a canary or a mirror by a change, if it had neither. Its share is of no
/// account, since the next order can lower that.
pub fn put_on_trial<'a>(before: &Model, after: &'a Model) -> Option<&'a str> {
    on_trial(after).filter(|&version| on_trial(before) != Some(version))
}

fn on_trial(model: &Model) -> Option<&str> {
    let rollout = model.rollout.as_ref()?;
    let is_due = rollout.phase == Phase::Loading && rollout.plan.has_trial();
    (is_due || rollout.phase == Phase::Canary).then_some(&rollout.to)
}

/// Refuses to put `version` on trial while some frontend may not have heard of its end.
pub async fn check(
    store: &dyn Store,
    model: &Model,
    version: &str,
    &RecallArgs { forget_absent }: &RecallArgs,
) -> Result<()> {
    model.version(version)?;
    let retired = Reading::of(store, &model.name).await?.settings().unwrap_or_default().retired;
    if model.is_untried(version) && !retired.contains_key(version) {
        return Ok(());
    }
    let is_behind = |it: &&Report| it.epochs.get(&model.name).is_some_and(|&at| at < model.epoch);
    let began = Instant::now();
    let (roll, mut unheard) = loop {
        let roll = RollCall::take(store, Member::FRONTEND_KEYS, &[]).await?;
        let behind = roll.present.iter().filter(is_behind);
        let behind = Vec::from_iter(behind.map(|it| it.member.clone()));
        if behind.is_empty() || began.elapsed() >= PATIENCE {
            break (roll, behind);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    };
    if forget_absent {
        roll.forget_all_but(store, &[]).await?;
    } else {
        unheard.extend(roll.absent.iter().cloned());
    }
    if let Some(names) = warnings::names_of(roll.those_that_may_run(unheard).await.iter()) {
        bail!(
            "the order was not stored: {names} may not have heard that version `{version}` has ended, and \
             could give it all their queries once servers load it again\n\
             hint: stop them, or let them reach the store. If they are down for good, run this again \
             with `--forget-absent` once `tailcut status` no longer counts them. A rollout that is \
             under way goes on, unless `tailcut rollout rollback` stops it"
        );
    }
    Ok(())
}
