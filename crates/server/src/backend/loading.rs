//! Getting a bundle into service in the backend. An error stops the whole fleet's rollout, so only a
//! backend that is up can give one.

use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::{Result, ensure};
use tailcut_bundle::Bundle;

use super::Backend;
use super::client::{DiedInUpload, is_down, status_of};
use super::remote::Remote;
use crate::engine::Engine;
use crate::probes::{NoRoom, Probe};

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A backend that is starting may say that it is ready until it has found its models.
const REFUSALS_WHILE_READY: u32 = 8;
/// One that dies under so many uploads of a model has died of it.
const FATAL_UPLOADS: u32 = 3;

impl Backend {
    /// Waits for a backend that is down, starting or full, for as long as the bundle `is_wanted`.
    pub fn load(
        self: &Arc<Self>,
        bundle: &Arc<Bundle>,
        probes: Vec<Probe>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Remote> {
        ensure!(!probes.is_empty(), "its model fails on every probe");
        let (remote, warned) = (Remote::new(self.clone(), bundle.clone(), probes), Once::new());
        let mut refusals = 0;
        loop {
            ensure!(is_wanted(), "it is no longer wanted");
            ensure!(
                self.fatal_uploads.lock().unwrap().get(bundle.digest_hex()) < Some(&FATAL_UPLOADS),
                "the backend has died {FATAL_UPLOADS} times as it loaded this version\n\
                 hint: see its log, and give it more memory if it ran out; then withdraw the \
                 version or restart this server, and try again"
            );
            // That also warms it up.
            let Err(error) = remote.check_and_revive(&Vec::from_iter(remote.probes())) else {
                self.fatal_uploads.lock().unwrap().remove(bundle.digest_hex());
                return Ok(remote);
            };
            if error.is::<DiedInUpload>() {
                *self
                    .fatal_uploads
                    .lock()
                    .unwrap()
                    .entry(bundle.digest_hex().into())
                    .or_default() += 1;
            }
            let is_refusal = status_of(&error).is_some();
            if is_down(&error) || error.is::<NoRoom>() || is_refusal && self.client.is_starting() {
                refusals = 0;
                warned.call_once(|| tracing::warn!("waiting for the backend: {error:#}"));
            } else if is_refusal && self.upload.is_none() && refusals < REFUSALS_WHILE_READY {
                refusals += 1;
            } else {
                return Err(error);
            }
            std::thread::sleep(RETRY_AFTER);
        }
    }

    /// A version that is ordered again is tried afresh.
    pub fn forget_unless(&self, is_wanted: impl Fn(&str) -> bool) {
        self.fatal_uploads.lock().unwrap().retain(|digest, _| is_wanted(digest));
    }
}
