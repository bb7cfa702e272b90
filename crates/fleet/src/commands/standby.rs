//! A process that carries a rollout on if its command is killed.
//!
//! A secured fleet's frontends have no right to, and to give them one would let a node's key change a
//! version.

use std::env;
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};

use super::common::{AbsentArgs, block_on};
use super::durable::recording_steps;
use crate::records::{Model, Reconciler};
use crate::rollout::Driver;
use crate::store::{Forbidden, Store, StoreArgs};
use crate::withdrawal::Ended;

/// Tells a copy of the command, with the same arguments, to stand by in place of giving the order.
const IS_STANDBY: &str = "_TAILCUT_STANDBY";
/// Between looks at a canary that is held, or at a store that is down.
const IDLE_REST: Duration = Duration::from_secs(2);

/// Runs an `order` on a `model`, or on the only one. It may leave a rollout that `goes_on` without it.
pub fn behind(
    store: &dyn Store,
    args: &StoreArgs,
    model: Option<&str>,
    goes_on: bool,
    order: impl Future<Output = Result<()>>,
) -> Result<()> {
    if env::var_os(IS_STANDBY).is_some() {
        let is_needed = io::stdin().read_to_end(&mut Vec::new())? == 0;
        return if is_needed { block_on(stand_by(store, args, model)) } else { Ok(()) };
    }
    if store.admin_token().is_none() {
        return block_on(order);
    }
    let mut standby = block_on(async {
        // It would wait for ever for a store that was named wrongly.
        Model::list(store).await?;
        let standby = Command::new(env::current_exe()?)
            .args(env::args_os().skip(1))
            .env(IS_STANDBY, "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot start the process that would carry this order on")?;
        order.await.map(|()| standby)
    })?;
    if let Some(mut pipe) = standby.stdin.take().filter(|_| !goes_on) {
        let _ = pipe.write_all(b"done");
        drop(pipe);
        standby.wait()?;
    }
    Ok(())
}

/// Carries on until the outcome is durable, though etcd loses the rollout meanwhile.
async fn stand_by(store: &dyn Store, args: &StoreArgs, model: Option<&str>) -> Result<()> {
    loop {
        recording_steps(store, carry_on(store, args, model)).await?;
        Reconciler::new(store, None).run().await?;
        if Model::find(store, model).await.ok().is_none_or(|it| it.rollout.is_none()) {
            return Ok(());
        }
    }
}

/// Until the model's rollout has ended, and servers that have lost the store have been told so. It
/// outlasts any outage of the store, unless its token is refused or its certificate is removed.
async fn carry_on(store: &dyn Store, args: &StoreArgs, model: Option<&str>) -> Result<()> {
    let (mut driver, mut name) = (Driver::new(args.dialer()?), model.map(str::to_owned));
    let has_certificate = || args.credentials.cluster_tls.as_deref().is_some_and(Path::exists);
    loop {
        // Gives the rollout, if it goes on.
        let step = async {
            driver.step(store).await?;
            let mut models = Model::list(store).await?;
            name = name.take().or(models.first().map(|it| it.name.clone()));
            let Some(name) = &name else { return Ok(None) };
            models.retain(|it| it.name == *name);
            let rollout = models.pop().and_then(|it| it.rollout);
            if rollout.is_none() {
                AbsentArgs { forget_absent: false }
                    .confirm(store, args, name, Ended::Versions)
                    .await?;
            }
            anyhow::Ok(rollout)
        };
        let is_idle = match step.await {
            Ok(None) => return Ok(()),
            Ok(Some(rollout)) => rollout.is_held() && !rollout.stage().is_pause(),
            Err(error) if error.is::<Forbidden>() || !has_certificate() => return Err(error),
            Err(_) => true,
        };
        tokio::time::sleep(if is_idle { IDLE_REST } else { driver.rest(1) }).await;
    }
}
