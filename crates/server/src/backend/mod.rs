//! Passing inference to an Open Inference Protocol server, such as Triton or MLServer.
//!
//! The protocol names a model but says nothing of its content, so we take no name on trust. A
//! bundle is offered to frontends only while the backend answers its `probes` as the bundle's own
//! files do. docs/backends.md says what that proves, and what it does not.

mod client;
mod connections;
mod loads;
mod remote;
mod shapes;
mod tensors;
mod turnstiles;

use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value};
use tailcut_bundle::Bundle;
use tailcut_core::Role;

use crate::engine::Engine;
use crate::probes::{NoRoom, Probe};
use crate::settings::{BackendArgs, Settings};
use client::{Client, is_down};
use remote::Remote;
use turnstiles::Turnstiles;

pub struct Backend {
    settings: Settings,
    client: Client,
    /// Triton's configuration for each model, if we upload them.
    upload: Option<Value>,
    turnstiles: Turnstiles,
}

impl Backend {
    /// `None` without `--backend`.
    pub fn new(settings: &Settings) -> Result<Option<Arc<Self>>> {
        let args = &settings.backend;
        let Some(url) = &args.backend else { return Ok(None) };
        let client = Client::new(url, settings.lanes(), settings.timeout())?;
        let upload = args.backend_upload.then(|| triton_config(args)).transpose()?;
        Ok(Some(Arc::new(Self {
            settings: settings.clone(),
            client,
            upload,
            turnstiles: Turnstiles::default(),
        })))
    }

    /// Waits for a backend that is down or full: an error here would stop the whole fleet's rollout.
    pub fn load(self: &Arc<Self>, bundle: &Arc<Bundle>, probes: Vec<Probe>) -> Result<Remote> {
        ensure!(!probes.is_empty(), "its model fails on every probe");
        let (remote, warned) = (Remote::new(self.clone(), bundle.clone(), probes), Once::new());
        // That also warms it up.
        while let Err(error) = remote.check(&Vec::from_iter(remote.probes())) {
            if !is_down(&error) && !error.is::<NoRoom>() {
                return Err(error);
            }
            warned.call_once(|| tracing::warn!("waiting for the backend: {error:#}"));
            std::thread::sleep(Duration::from_millis(250));
        }
        Ok(remote)
    }

    fn name(&self, bundle: &Bundle, role: Role) -> String {
        let template = match role {
            Role::Model => &self.settings.backend.backend_model,
            Role::Parity(_) => &self.settings.backend.backend_parity,
        };
        let manifest = bundle.manifest();
        template
            .replace("{model}", &manifest.model)
            .replace("{version}", &manifest.version)
            .replace("{digest}", &bundle.digest_hex()[..16])
    }
}

fn triton_config(args: &BackendArgs) -> Result<Value> {
    ensure!(
        [&args.backend_model, &args.backend_parity].iter().all(|name| name.contains("{digest}"))
            && args.backend_model != args.backend_parity,
        "`--backend-upload` could replace a model that is in use\n\
         hint: give `--backend-model` and `--backend-parity` different names that hold `{{digest}}`"
    );
    let mut config = Map::new();
    if let Some(path) = &args.backend_config {
        let read = || anyhow::Ok(serde_json::from_str(&tailcut_secure::read_text(path)?)?);
        config = read().with_context(|| {
            format!("cannot use `{}`; `--backend-config` takes a JSON object", path.display())
        })?;
    }
    config.entry("backend").or_insert("onnxruntime".into());
    ensure!(
        config.get("parameters").is_none_or(Value::is_object),
        "the `parameters` of `--backend-config` must be a JSON object"
    );
    Ok(config.into())
}
