//! The few calls of the Open Inference Protocol that we make, over HTTP.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde_json::{Value, json};
use tailcut_bundle::memory;
use tailcut_bundle::others::MAX_OUTPUT_BYTES;
use tailcut_core::Output;
use ureq::http::{Response, StatusCode, Uri};
use ureq::{Agent, Body};

use super::connections::{Connections, IDLE, Lane};
use super::tensors::Job;
use crate::probes::Wrong;

/// Says where the JSON ends and the binary tensors begin.
const JSON_LENGTH: &str = "inference-header-content-length";
/// Loading may compile a model for an accelerator.
const LOAD_TIMEOUT: Duration = Duration::from_secs(300);
/// While it is encoded, an upload takes this many times its model's size.
const UPLOAD_IN_COPIES: u64 = 3;
/// Room for the largest outputs as JSON, where a byte may have a line to itself.
const LONGEST_ANSWER: u64 = 32 * MAX_OUTPUT_BYTES as u64;

/// The backend gave no answer at all, which says nothing about the bundle.
#[derive(Debug, thiserror::Error)]
#[error("{url} does not answer: {error}")]
pub struct Unreachable {
    url: String,
    error: ureq::Error,
}

impl Unreachable {
    pub fn is_timeout(&self) -> bool {
        matches!(self.error, ureq::Error::Timeout(_))
    }

    pub fn is_refused(&self) -> bool {
        matches!(&self.error, ureq::Error::Io(it) if it.kind() == io::ErrorKind::ConnectionRefused)
    }

    /// Whether the backend may have had the request.
    pub fn was_sent(&self) -> bool {
        match &self.error {
            ureq::Error::Io(_) => !self.is_refused(),
            ureq::Error::Timeout(step) => *step != ureq::Timeout::Connect,
            ureq::Error::ConnectionFailed | ureq::Error::HostNotFound => false,
            _ => true,
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("it answered {0}: {1:.300}")]
pub struct Status(pub StatusCode, pub String);

/// Some backends say 503 when they are full, as a gateway does when its worker has died.
#[derive(Debug, thiserror::Error)]
#[error("it says that it is ready, and so may only be full")]
pub struct Crowded;

#[derive(Debug, thiserror::Error)]
#[error("it hung up while it was loading the model")]
pub struct DiedInUpload;

/// Unlike an answer with no id, which an input might draw, this is the backend's own fault.
#[derive(Debug, thiserror::Error)]
#[error("the backend mixes up its requests")]
pub struct Crossed;

pub fn status_of(error: &Error) -> Option<u16> {
    error.downcast_ref().map(|Status(code, ..)| code.as_u16())
}

/// A gateway answers 502 to 504 for a worker that has died, or has yet to start.
pub fn is_down(error: &Error) -> bool {
    error.is::<Unreachable>() || matches!(status_of(error), Some(502..=504))
}

/// MLServer says so of the requests that its worker process had when it died.
pub fn has_lost_a_worker(error: &Error) -> bool {
    error
        .downcast_ref()
        .is_some_and(|Status(_, said)| said.contains("Worker process stopped unexpectedly"))
}

/// A name is `MODEL`, or `MODEL/versions/VERSION`.
fn split(name: &str) -> (&str, Option<&str>) {
    name.split_once("/versions/").map_or((name, None), |(model, version)| (model, Some(version)))
}

/// Those of Triton's additions to the protocol that a backend has.
#[derive(Clone, Copy, Default)]
pub struct Extensions {
    pub binary: bool,
    pub statistics: bool,
    pub is_triton: bool,
}

pub struct Client {
    url: String,
    /// For all but inference.
    agent: Agent,
    pub connections: Connections,
    /// It starts anywhere, in case two servers share a backend.
    next_id: AtomicU64,
}

impl Client {
    pub fn new(url: &str, lanes: u16, timeout: Duration) -> Result<Self> {
        ensure!(
            url.parse::<Uri>().is_ok_and(|uri| uri.scheme_str() == Some("http")),
            "`--backend` is `{url}`; write it as http://HOST:PORT, with the backend's HTTP port"
        );
        // A timeout for each step, because one for the whole call costs a thread for each call.
        let config = Agent::config_builder()
            .timeout_connect(Some(timeout))
            .timeout_send_request(Some(timeout))
            .timeout_send_body(Some(timeout))
            .timeout_recv_response(Some(timeout))
            .timeout_recv_body(Some(timeout))
            .max_idle_age(IDLE)
            .http_status_as_error(false)
            .max_redirects(0)
            .proxy(None)
            .build();
        Ok(Self {
            url: url.trim_end_matches('/').into(),
            connections: Connections::new(lanes, &config),
            agent: config.into(),
            next_id: AtomicU64::new(rand::random()),
        })
    }

    pub fn extensions(&self) -> Result<Extensions> {
        let (metadata, _) = self.read(self.agent.get(format!("{}/v2", self.url)).call())?;
        let has = |name: &str| {
            metadata["extensions"].as_array().is_some_and(|it| it.contains(&name.into()))
        };
        Ok(Extensions {
            binary: has("binary_tensor_data"),
            statistics: has("statistics"),
            is_triton: metadata["name"] == "triton",
        })
    }

    /// Unless it `may_open` a connection, it sends only on the one that the lane has. With the output
    /// comes the version that the backend says it ran, or null.
    pub fn infer(
        &self,
        lane: &mut Lane,
        may_open: bool,
        name: &str,
        job: &Job,
    ) -> Result<(Output, Value)> {
        let id = format!("{:016x}", self.next_id.fetch_add(1, Relaxed));
        let (json, binary) = job.request(&id)?;
        let response = lane.call(may_open, |agent| {
            let request = agent.post(format!("{}/v2/models/{name}/infer", self.url));
            let request = match job.is_binary {
                true => request.header(JSON_LENGTH, json.len()),
                false => request.content_type("application/json"),
            };
            request.send([json.into_bytes(), binary].concat())
        });
        let (answer, binary) = self.read_on(lane, name, response?)?;
        // It may be another request's answer, and so another tenant's.
        let how = || {
            format!("it answered the request with the id \"{id}\" under the id {}", answer["id"])
        };
        if answer["id"] != id {
            let wrong = anyhow::Error::from(Wrong { how: how(), is_steady: false });
            let is_anothers = answer["id"].as_str().is_some_and(|it| it.len() == id.len());
            return Err(if is_anothers { wrong.context(Crossed) } else { wrong });
        }
        let (model, version) = split(name);
        ensure!(
            answer["model_name"] == model && version.is_none_or(|it| answer["model_version"] == it),
            "it answered as version {} of {}",
            answer["model_version"],
            answer["model_name"]
        );
        let ran = answer["model_version"].clone();
        Ok((job.read(answer, &binary)?, ran))
    }

    /// How many inferences the model has made since it was loaded, unless we may not know.
    pub fn inferences(&self, lane: &mut Lane, name: &str) -> Result<Option<u64>> {
        let url = format!("{}/v2/models/{name}/stats", self.url);
        let response = lane.call(true, |agent| agent.get(url).call())?;
        let (answer, _) = match self.read_on(lane, name, response) {
            Err(error) if matches!(status_of(&error), Some(401 | 403..=405 | 501)) => {
                return Ok(None);
            }
            answer => answer?,
        };
        // A name with no version means the latest.
        let versions = answer["model_stats"].as_array().into_iter().flatten();
        let latest = versions.max_by_key(|it| it["version"].as_str()?.parse::<i64>().ok());
        let looked_up = |it: &Value, how| it["inference_stats"][how]["count"].as_u64() > Some(0);
        if latest.is_some_and(|it| looked_up(it, "cache_hit") || looked_up(it, "cache_miss")) {
            let how = "its response cache would answer our probes, whatever weights it has; take \
                       `response_cache` out of the model's configuration";
            bail!(Wrong { how: how.into(), is_steady: true });
        }
        Ok(latest.and_then(|it| it["inference_count"].as_u64()))
    }

    /// An ensemble's statistics leave out the caches of its steps. Triton loads none that contains itself.
    pub fn refuse_cached_steps(&self, name: &str) -> Result<()> {
        let config = |name: &str| {
            let response = self.agent.get(format!("{}/v2/models/{name}/config", self.url)).call();
            self.read(response).map_or(Value::Null, |(config, _)| config)
        };
        let steps = config(name)["ensemble_scheduling"]["step"].take();
        for step in
            steps.as_array().into_iter().flatten().filter_map(|it| it["model_name"].as_str())
        {
            if config(step)["response_cache"]["enable"] == true {
                let how = format!(
                    "the response cache of its step `{step}` would answer our probes, whatever \
                     weights it has; take `response_cache` out of that step's configuration"
                );
                bail!(Wrong { how, is_steady: true });
            }
            self.refuse_cached_steps(step)?;
        }
        Ok(())
    }

    pub fn has_statistics(&self, name: &str) -> bool {
        let response = self.agent.get(format!("{}/v2/models/{name}/stats", self.url)).call();
        self.read(response).is_ok_and(|(answer, _)| answer["model_stats"].is_array())
    }

    /// Like [`read`](Self::read), and notes what the response says of the lane's connection.
    fn read_on(
        &self,
        lane: &mut Lane,
        name: &str,
        response: Result<Response<Body>, ureq::Error>,
    ) -> Result<(Value, Vec<u8>)> {
        let answer = self.read(response).map_err(|error| {
            let is_crowded = status_of(&error) == Some(503) && self.is_ready(name);
            if is_crowded { error.context(Crowded) } else { error }
        });
        let is_crowded = answer.as_ref().is_err_and(|error| error.is::<Crowded>());
        if answer.as_ref().is_err_and(is_down) && !is_crowded {
            self.connections.count_break();
            lane.close();
        } else if !lane.is_kept() {
            lane.close();
        }
        answer
    }

    pub fn is_ready(&self, name: &str) -> bool {
        let response = self.agent.get(format!("{}/v2/models/{name}/ready", self.url)).call();
        response.is_ok_and(|response| response.status().is_success())
    }

    /// MLServer listens before it has loaded its models. The protocol's word for "not ready" is 400.
    /// Triton listens only once it has started, and says that from its first failed load on.
    pub fn is_starting(&self) -> bool {
        let health = self.read(self.agent.get(format!("{}/v2/health/ready", self.url)).call());
        let is_triton = || self.extensions().is_ok_and(|it| it.is_triton);
        health.is_err_and(|error| is_down(&error) || status_of(&error) == Some(400) && !is_triton())
    }

    /// Loads a model from these very bytes, by Triton's model repository extension.
    pub fn upload(&self, name: &str, config: &Value, onnx: &[u8]) -> Result<()> {
        memory::room_after(UPLOAD_IN_COPIES * onnx.len() as u64)?;
        // If the configuration is the one that it has, Triton says yes and keeps its old weights.
        let (mut config, id) = (config.clone(), self.next_id.fetch_add(1, Relaxed));
        config["parameters"]["tailcut_upload"] = json!({ "string_value": format!("{id:016x}") });
        let (config, file) = (config.to_string(), BASE64.encode(onnx));
        let bytes = config.len() + file.len();
        self.manage(
            name,
            "load",
            Value::from_iter([("config", config), ("file:1/model.onnx", file)]),
        )
        .map_err(|error| match error.downcast_ref::<Unreachable>() {
            Some(it) if it.was_sent() && !it.is_timeout() => error.context(DiedInUpload),
            _ => explain_size_limit(error, bytes),
        })
    }

    pub fn unload(&self, name: &str) -> Result<()> {
        self.manage(name, "unload", json!({}))
    }

    fn manage(&self, name: &str, verb: &str, parameters: Value) -> Result<()> {
        let request = self
            .agent
            .post(format!("{}/v2/repository/models/{}/{verb}", self.url, split(name).0))
            .content_type("application/json")
            .config()
            .timeout_send_request(Some(LOAD_TIMEOUT))
            .timeout_send_body(Some(LOAD_TIMEOUT))
            .timeout_recv_response(Some(LOAD_TIMEOUT))
            .build();
        self.read(request.send(Value::from_iter([("parameters", parameters)]).to_string()))
            .map(drop)
    }

    /// A successful response's JSON, and the bytes that follow it.
    fn read(&self, response: Result<Response<Body>, ureq::Error>) -> Result<(Value, Vec<u8>)> {
        let unreachable = |error| Unreachable { url: self.url.clone(), error };
        let mut response = response.map_err(unreachable)?;
        let mut body = match response.body_mut().with_config().limit(LONGEST_ANSWER).read_to_vec() {
            Err(ureq::Error::BodyExceedsLimit(most)) => bail!("its answer is over {most} bytes"),
            body => body.map_err(unreachable)?,
        };
        let status = response.status();
        ensure!(status.is_success(), Status(status, String::from_utf8_lossy(&body).into()));

        let json_length = response.headers().get(JSON_LENGTH);
        let json_length = json_length.and_then(|length| length.to_str().ok()?.parse().ok());
        let binary = body.split_off(json_length.unwrap_or(usize::MAX).min(body.len()));
        if body.is_empty() {
            return Ok((Value::Null, binary));
        }
        Ok((serde_json::from_slice(&body).context("its answer is not JSON")?, binary))
    }
}

/// Triton's limit also holds for a body once it is decompressed, so only its flag lifts it.
fn explain_size_limit(error: anyhow::Error, bytes: usize) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Status(_, said)) if said.contains("--http-max-input-size") => error.context(format!(
            "the model is too large for this Triton to be sent; start Triton with \
             `--http-max-input-size={}`",
            (bytes + bytes / 8).next_power_of_two()
        )),
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_over_tritons_limit_names_a_limit_that_admits_it() {
        let refused = |said: &str| {
            explain_size_limit(Status(StatusCode::BAD_REQUEST, said.into()).into(), 130 << 20)
        };
        let error = refused("too large for --http-max-input-size");
        assert!(error.to_string().ends_with("`--http-max-input-size=268435456`"));
        assert!(!is_down(&error));
        assert_eq!(refused("no").to_string(), "it answered 400 Bad Request: no");
    }
}
