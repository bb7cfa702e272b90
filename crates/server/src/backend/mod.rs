//! Passing inference to an Open Inference Protocol server, such as Triton or MLServer.
//!
//! The protocol names a model but says nothing of its content, so we take no name on trust. A
//! bundle is offered to frontends only while the backend answers its `probes` as the bundle's own
//! files do. docs/backends.md says what that proves, and what it does not.

mod client;
mod connections;
mod loading;
mod loads;
mod patience;
mod remote;
mod shapes;
mod tensors;
mod turnstiles;

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value};
use tailcut_bundle::Bundle;
use tailcut_core::Role;
use tailcut_fleet::Findings;
use tokio::sync::watch;

use crate::settings::{BackendArgs, Settings};
use client::Client;
use turnstiles::Turnstiles;

pub struct Backend {
    settings: Settings,
    client: Client,
    /// Triton's configuration for each model, if we upload them.
    upload: Option<Value>,
    turnstiles: Turnstiles,
    /// Whether it has answered an inference since it was last lost.
    is_up: AtomicBool,
    findings: watch::Sender<Findings>,
    /// For each digest, how often the backend has died while it was sent that bundle.
    fatal_uploads: Mutex<HashMap<String, u32>>,
}

impl Backend {
    /// `None` without `--backend`.
    pub fn new(
        settings: &Settings,
        findings: &watch::Sender<Findings>,
    ) -> Result<Option<Arc<Self>>> {
        let args = &settings.backend;
        let Some(url) = &args.backend else { return Ok(None) };
        let client = Client::new(url, settings.lanes(), settings.timeout())?;
        let upload = args.backend_upload.then(|| triton_config(args)).transpose()?;
        Ok(Some(Arc::new(Self {
            settings: settings.clone(),
            client,
            upload,
            turnstiles: Turnstiles::default(),
            is_up: false.into(),
            findings: findings.clone(),
            fatal_uploads: Mutex::default(),
        })))
    }

    /// Counts each outage once, however many jobs and probes meet it.
    fn set_up(&self, is_up: bool) {
        if self.is_up.swap(is_up, SeqCst) && !is_up {
            self.findings.send_modify(|it| it.lost_backends += 1);
        }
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
