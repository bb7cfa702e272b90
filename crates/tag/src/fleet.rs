//! Asks for one photo's tags until each model has answered, through a `tailcut proxy` of our own.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::env;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use sha2::digest::Output;
use sha2::{Digest, Sha256};

use crate::Args;
use crate::line::Line;
use crate::window::Window;

/// Shows what is wrong with the fleet or the flags before any line is written. Its four pixels differ,
/// since some models fail on a flat image.
const TRIAL: &[u8] = include_bytes!("trial.gif");
const TRIAL_PATIENCE: Duration = Duration::from_secs(5);
const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A quarantined photo may be innocent, and is let out after a minute.
const QUARANTINE_PATIENCE: Duration = Duration::from_secs(70);
/// After this many, a photo that no frontend has been able to decode is left for the next run.
const MOST_DECODER_FAULTS: u32 = 10;

pub struct Fleet<'a> {
    args: &'a Args,
    client: reqwest::Client,
    last_refusal: Cell<Option<String>>,
    window: Window,
    _proxy: Proxy,
}

/// If this process is killed, it ends with its stdin.
struct Proxy(Child);

impl Drop for Proxy {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[derive(Clone)]
pub struct Photo {
    content: Bytes,
    pub sha256: Output<Sha256>,
}

#[derive(Clone)]
pub enum Outcome {
    /// The members of a line beside its path, as a JSON object.
    Tagged(String),
    /// The same, with an error from at least one model.
    Failed(String),
    /// Its line holds, though the file has been touched.
    Unchanged,
    /// Why it has no line. The fault is not the photo's.
    Left(String),
}

/// As a frontend writes one.
#[derive(Serialize, Deserialize)]
pub struct Failure {
    error: String,
    reason: String,
    #[serde(skip_serializing, default)]
    cause: String,
}

/// What one photo has been through.
struct Tries {
    start: Instant,
    decoder_faults: u32,
    was_called_bad: bool,
}

enum NextStep {
    Final,
    Retry,
    Leave(String),
}

impl Photo {
    pub fn new(content: Bytes) -> Self {
        Self { sha256: Sha256::digest(&content), content }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Results {
    #[serde(default)]
    results: BTreeMap<String, Box<RawValue>>,
}

impl Failure {
    pub fn new(reason: &str, why: &str) -> Self {
        Self { error: format!("{reason}: {why}"), reason: reason.into(), cause: String::new() }
    }

    fn in_json(json: &RawValue) -> Option<Self> {
        serde_json::from_str(json.get()).ok()
    }

    fn is_decoder_fault(&self) -> bool {
        self.reason == "unavailable" && self.cause == "decoding"
    }

    /// It is final only if the photo is to blame. A fault of the whole run is an error.
    fn next_step(self, tries: &Tries) -> Result<NextStep> {
        Ok(match &*self.reason {
            // It may have been damaged on its way.
            "bad_input" if !tries.was_called_bad => NextStep::Retry,
            // These name a frontend's limit or library, the version's flags, or our own header.
            "bad_input" | "too_large"
                if ["`--", "`libheif1`", "`Content-Digest`"]
                    .iter()
                    .any(|it| self.error.contains(it)) =>
            {
                NextStep::Leave(self.error)
            }
            "bad_input" | "too_large" | "model_failed" => NextStep::Final,
            "quarantined" if tries.start.elapsed() >= QUARANTINE_PATIENCE => NextStep::Final,
            _ if self.is_decoder_fault() && tries.decoder_faults >= MOST_DECODER_FAULTS => {
                NextStep::Leave(self.error)
            }
            "quarantined" | "overloaded" | "unavailable" | "deadline" | "stalled" => {
                NextStep::Retry
            }
            _ => bail!("{}", self.error),
        })
    }

    fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it is text")
    }
}

impl Outcome {
    pub fn failed(failure: &Failure) -> Self {
        Self::Failed(failure.to_json())
    }
}

impl<'a> Fleet<'a> {
    pub async fn connect(args: &'a Args) -> Result<Self> {
        let socket = format!("tailcut-tag-{:x}", rand::random::<u128>());
        let mut proxy = Command::new(env::current_exe()?);
        proxy.args(["proxy", "--until-stdin-ends", &format!("--http=unix:@{socket}")]);
        // Our own uploads delay replies, and a frontend that passes for silent costs a second upload.
        proxy.arg("--patience=0.5");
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
        let fleet = Self {
            args,
            client,
            last_refusal: Cell::default(),
            window: Window::new(),
            _proxy: Proxy(proxy),
        };
        fleet.try_out().await.map(|()| fleet)
    }

    /// A fleet that is only busy passes.
    async fn try_out(&self) -> Result<()> {
        let start = Instant::now();
        loop {
            let body = self
                .post(
                    &Photo::new(TRIAL.into()),
                    &self.args.models,
                    self.args.top,
                    Some(Duration::from_secs(1)),
                )
                .await?;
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

    /// What a line would now be like. `None` if a model fails on the trial.
    pub async fn trial_line(&self) -> Result<Option<Line>> {
        let patience = Duration::from_secs(self.args.give_up_s).max(TRIAL_PATIENCE);
        let trial = Photo::new(TRIAL.into());
        let outcome = tokio::time::timeout(patience, self.tag(&trial, self.args.top)).await;
        let Outcome::Tagged(tags) = outcome.map_err(|_| self.stuck())?? else { return Ok(None) };
        Line::parse(Line::default().with(&tags).as_bytes()).map(Some)
    }

    /// For when `--give-up-s` has run out.
    pub fn stuck(&self) -> anyhow::Error {
        anyhow!(
            "no photo has been finished for {} s ({})\nhint: see `tailcut status`, and run this \
             again to carry on",
            self.args.give_up_s,
            self.last_refusal.take().unwrap_or("the fleet has no room for background work".into())
        )
    }

    pub async fn tag(&self, photo: &Photo, top: u32) -> Result<Outcome> {
        let mut tries = Tries { start: Instant::now(), decoder_faults: 0, was_called_bad: false };
        let (mut left, mut ended) = (self.args.models.clone(), Results::default());
        let mut wait = FIRST_WAIT;
        loop {
            let body = self.post(photo, &left, top, None).await?;
            let Results { mut results } = serde_json::from_str(body.get())?;
            let is_for_all = results.is_empty() && ended.results.is_empty();
            if is_for_all {
                results.insert(String::new(), body);
            } else if results.is_empty() {
                results.extend(left.iter().map(|model| (model.clone(), body.clone())));
            }
            let failures = Vec::from_iter(results.values().filter_map(|it| Failure::in_json(it)));
            for (model, result) in results {
                let failure = Failure::in_json(&result);
                let outcome = if failure.is_some() { Outcome::Failed } else { Outcome::Tagged };
                match failure.map_or(Ok(NextStep::Final), |it| it.next_step(&tries))? {
                    NextStep::Final if is_for_all => return Ok(outcome(result.get().into())),
                    NextStep::Final => _ = ended.results.insert(model, result),
                    NextStep::Retry => {}
                    NextStep::Leave(why) => return Ok(Outcome::Left(why)),
                }
            }
            left.retain(|model| !ended.results.contains_key(model));
            if left.is_empty() && !ended.results.is_empty() {
                let failures =
                    Vec::from_iter(ended.results.values().filter_map(|it| Failure::in_json(it)));
                return Ok(match failures.len() {
                    0 => Outcome::Tagged(serde_json::to_string(&ended)?),
                    all if all == ended.results.len() => Outcome::failed(&failures[0]),
                    _ => Outcome::Failed(serde_json::to_string(&ended)?),
                });
            }
            tries.decoder_faults += u32::from(failures.iter().any(Failure::is_decoder_fault));
            tries.was_called_bad |= failures.iter().any(|it| it.reason == "bad_input");
            self.last_refusal.set(failures.into_iter().next_back().map(|it| it.error));
            tokio::time::sleep(wait.mul_f64(rand::random_range(0.5..1.5))).await;
            wait = LONGEST_WAIT.min(2 * wait);
        }
    }

    /// The response's body, which is a JSON object whatever its status.
    async fn post(
        &self,
        photo: &Photo,
        models: &[String],
        top: u32,
        timeout: Option<Duration>,
    ) -> Result<Box<RawValue>> {
        let mut query = vec![("priority", "background".into()), ("top", top.to_string())];
        query.extend((!models.is_empty()).then(|| ("models", models.join(","))));
        query.extend(timeout.map(|it| ("timeout", it.as_micros().to_string())));
        let digest = format!("sha-256=:{}:", BASE64_STANDARD.encode(photo.sha256));
        let request = self.client.post("http://tailcut/classify").query(&query);
        let mut request = request.header("content-digest", digest).body(photo.content.clone());
        if let Some(token) = &self.args.token {
            request = request.bearer_auth(token.trim());
        }
        let exchange = async { request.send().await?.bytes().await };
        let body = match self.window.run(photo.content.len(), exchange).await {
            Ok(body) => body,
            Err(error) if error.is_connect() || error.is_builder() => {
                return Err(anyhow!(error)
                    .context("cannot reach this command's proxy; run it again to carry on"));
            }
            // A refusal may close the connection before the whole photo has been sent.
            Err(error) => Failure::new("unavailable", &error.to_string()).to_json().into(),
        };
        serde_json::from_slice(&body)
            .context("the response is not a tailcut frontend's; check `--frontends`")
    }
}
