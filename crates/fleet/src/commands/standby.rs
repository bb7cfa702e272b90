//! A process that carries a rollout on if its command is killed.
//!
//! A secured fleet's frontends have no right to, and to give them one would let a node's key change a
//! version.

use std::env;
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::common::block_on;
use crate::records::Model;
use crate::rollout::Driver;
use crate::store::Store;

/// Tells a copy of the command, with the same arguments, to stand by in place of giving the order.
const IS_STANDBY: &str = "_TAILCUT_STANDBY";
/// How long it tries a store that does not answer, or refuses it.
const PATIENCE: Duration = Duration::from_secs(120);

/// Runs an `order`, which leaves its rollout to others if it `detaches`.
pub fn behind(
    store: &dyn Store,
    detaches: bool,
    order: impl Future<Output = Result<()>>,
) -> Result<()> {
    if env::var_os(IS_STANDBY).is_some() {
        let is_needed = io::stdin().read_to_end(&mut Vec::new())? == 0;
        return if is_needed { block_on(carry_on(store)) } else { Ok(()) };
    }
    if store.admin_token().is_none() {
        return block_on(order);
    }
    let mut standby = Command::new(env::current_exe()?)
        .args(env::args_os().skip(1))
        .env(IS_STANDBY, "1")
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .process_group(0)
        .spawn()
        .context("cannot start the process that would carry this order on")?;
    block_on(order)?;
    if let Some(mut pipe) = standby.stdin.take().filter(|_| !detaches) {
        let _ = pipe.write_all(b"done");
        drop(pipe);
        standby.wait()?;
    }
    Ok(())
}

/// Until every rollout has ended or is held.
async fn carry_on(store: &dyn Store) -> Result<()> {
    let (mut driver, mut answered_at) = (Driver::default(), Instant::now());
    let is_moving = |model: &Model| model.rollout.as_ref().is_some_and(|it| !it.is_held());
    loop {
        match driver.step(store).await.and(Model::list(store).await) {
            Ok(models) if !models.iter().any(is_moving) => return Ok(()),
            Ok(_) => answered_at = Instant::now(),
            Err(error) if answered_at.elapsed() > PATIENCE => return Err(error),
            Err(_) => {}
        }
        tokio::time::sleep(driver.rest(1)).await;
    }
}
