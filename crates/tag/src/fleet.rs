//! Asks for one photo's tags until each model has answered, through a `tailcut proxy` of our own.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::env;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::Args;

/// One black pixel, which shows what is wrong with the fleet or the flags before any line is written.
const TRIAL: &[u8] =
    b"GIF89a\x01\0\x01\0\x80\0\0\0\0\0\0\0\0,\0\0\0\0\x01\0\x01\0\0\x02\x02D\x01\0;";
const TRIAL_PATIENCE: Duration = Duration::from_secs(5);
const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A quarantined photo may be innocent, and is let out after a minute.
const QUARANTINE_PATIENCE: Duration = Duration::from_secs(70);

pub struct Fleet<'a> {
    args: &'a Args,
    client: reqwest::Client,
    _proxy: Proxy,
}

/// If this process is killed, it ends with its stdin.
struct Proxy(Child);

impl Drop for Proxy {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// The members of a line beside its path, as a JSON object.
pub struct Outcome {
    pub members: String,
    pub has_failed: bool,
}

/// As a frontend writes one.
#[derive(Serialize, Deserialize)]
pub struct Failure {
    error: String,
    reason: String,
}

#[derive(Default, Serialize, Deserialize)]
struct Results {
    #[serde(default)]
    results: BTreeMap<String, Box<RawValue>>,
}

impl Failure {
    pub fn new(reason: &str, why: &str) -> Self {
        Self { error: format!("{reason}: {why}"), reason: reason.into() }
    }

    fn in_json(json: &RawValue) -> Option<Self> {
        serde_json::from_str(json.get()).ok()
    }

    /// Whether the photo is to blame, as opposed to a passing lack. A fault of the whole run is an error.
    fn is_final(&self, after: Duration) -> Result<bool> {
        match &*self.reason {
            "bad_input" | "too_large" | "model_failed" => Ok(true),
            "quarantined" => Ok(after >= QUARANTINE_PATIENCE),
            "overloaded" | "unavailable" | "deadline" | "stalled" => Ok(false),
            _ => bail!("{}", self.error),
        }
    }
}

impl Outcome {
    pub fn failed(failure: &Failure) -> Self {
        Self { members: serde_json::to_string(failure).expect("it is text"), has_failed: true }
    }
}

impl<'a> Fleet<'a> {
    pub async fn connect(args: &'a Args) -> Result<Self> {
        let socket = format!("tailcut-tag-{:x}", rand::random::<u128>());
        let mut proxy = Command::new(env::current_exe()?);
        proxy.args(["proxy", "--until-stdin-ends", &format!("--http=unix:@{socket}")]);
        proxy.arg(format!("--frontends={}", args.frontends.join(",")));
        proxy.arg(format!("--max-body-mb={}", args.max_body_mb));
        proxy.arg(format!("--max-buffered-mb={}", 256 + 4 * args.max_body_mb));
        proxy.args(
            args.frontends_ca.iter().flat_map(|it| ["--frontends-ca".as_ref(), it.as_os_str()]),
        );
        // These are meant for the user's own nodes.
        for (name, _) in env::vars_os().filter(|it| it.0.to_string_lossy().starts_with("TAILCUT_"))
        {
            proxy.env_remove(name);
        }
        let mut proxy = proxy.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let ready = BufReader::new(proxy.stdout.as_mut().expect("it is piped"))
            .read_line(&mut String::new())?;
        ensure!(ready > 0, "cannot use these `--frontends`");

        let client = reqwest::Client::builder()
            .tls_certs_only([])
            .no_proxy()
            .unix_socket(format!("\0{socket}"))
            .build()?;
        let fleet = Self { args, client, _proxy: Proxy(proxy) };
        fleet.try_out().await.map(|()| fleet)
    }

    /// A fleet that is only busy passes.
    async fn try_out(&self) -> Result<()> {
        let start = Instant::now();
        loop {
            let body =
                self.post(TRIAL.into(), &self.args.models, Some(Duration::from_secs(1))).await?;
            let Results { results } = serde_json::from_str(body.get())?;
            let mut failures =
                results.values().chain([&body]).filter_map(|it| Failure::in_json(it));
            match failures
                .find(|it| !matches!(&*it.reason, "overloaded" | "deadline" | "model_failed"))
            {
                None => return Ok(()),
                Some(it) if it.reason == "unavailable" && start.elapsed() < TRIAL_PATIENCE => {}
                Some(it) if it.reason == "unauthenticated" => {
                    bail!("{}\nhint: set TAILCUT_TOKEN", it.error)
                }
                Some(it) => bail!("{}\nhint: check `--frontends` and `--models`", it.error),
            }
            tokio::time::sleep(FIRST_WAIT).await;
        }
    }

    pub async fn tag(&self, photo: Bytes, last_refusal: &Cell<Option<String>>) -> Result<Outcome> {
        let (start, mut wait) = (Instant::now(), FIRST_WAIT);
        let (mut left, mut ended) = (self.args.models.clone(), Results::default());
        let is_final = |json: &RawValue| {
            let Some(failure) = Failure::in_json(json) else { return Ok(true) };
            failure.is_final(start.elapsed()).inspect(|_| last_refusal.set(Some(failure.error)))
        };
        loop {
            let body = self.post(photo.clone(), &left, None).await?;
            let Results { results } = serde_json::from_str(body.get())?;
            if results.is_empty() && is_final(&body)? {
                if left.len() == self.args.models.len() {
                    let has_failed = Failure::in_json(&body).is_some();
                    return Ok(Outcome { members: body.get().into(), has_failed });
                }
                ended.results.extend(left.iter().map(|model| (model.clone(), body.clone())));
            }
            for (model, result) in results {
                if is_final(&result)? {
                    ended.results.insert(model, result);
                }
            }
            left.retain(|model| !ended.results.contains_key(model));
            if left.is_empty() && !ended.results.is_empty() {
                let failures =
                    Vec::from_iter(ended.results.values().filter_map(|it| Failure::in_json(it)));
                if failures.len() == ended.results.len() {
                    return Ok(Outcome::failed(&failures[0]));
                }
                return Ok(Outcome {
                    members: serde_json::to_string(&ended)?,
                    has_failed: !failures.is_empty(),
                });
            }
            tokio::time::sleep(wait.mul_f64(rand::random_range(0.5..1.5))).await;
            wait = LONGEST_WAIT.min(2 * wait);
        }
    }

    /// The response's body, which is a JSON object whatever its status.
    async fn post(
        &self,
        photo: Bytes,
        models: &[String],
        timeout: Option<Duration>,
    ) -> Result<Box<RawValue>> {
        let mut query = vec![("priority", "background".into()), ("top", self.args.top.to_string())];
        query.extend((!models.is_empty()).then(|| ("models", models.join(","))));
        query.extend(timeout.map(|it| ("timeout", it.as_micros().to_string())));
        let mut request = self.client.post("http://tailcut/classify").query(&query).body(photo);
        if let Some(token) = &self.args.token {
            request = request.bearer_auth(token.trim());
        }
        let body = match async { request.send().await?.bytes().await }.await {
            Ok(body) => body,
            Err(error) if error.is_connect() || error.is_builder() => {
                return Err(anyhow!(error)
                    .context("cannot reach this command's proxy; run it again to carry on"));
            }
            // A refusal may close the connection before the whole photo has been sent.
            Err(error) => {
                Outcome::failed(&Failure::new("unavailable", &error.to_string())).members.into()
            }
        };
        serde_json::from_slice(&body)
            .context("the response is not a tailcut frontend's; check `--frontends`")
    }
}
