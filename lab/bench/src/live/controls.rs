//! What the demo's page can ask for, all under `/controls`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::join_all;
use serde_json::{Value, json};
use tailcut_fleet::Model;
use tailcut_fleet::rollout::Plan;
use tailcut_fleet::store::{Address, Store};
use tailcut_observe::live::SCRIPT;
use tailcut_observe::web::{self, Client, Method, Request, Response, StatusCode};

use super::freezer::Freezer;
use super::traffic::Traffic;

const FREEZE: Duration = Duration::from_secs(4);
const SAMPLES: usize = 8;
/// The page scales a photo down before it sends it.
const MOST_PHOTO_BYTES: usize = 1 << 20;

/// Nobody knows which server a query will get. So to have a photo rebuilt, we send a few copies and
/// freeze some rack when it is too late to send them elsewhere, until one copy was on that rack.
const COPIES: usize = 3;
/// As a share of one inference.
const TOO_LATE_TO_RESEND: f64 = 0.75;
const BRIEFLY: Duration = Duration::from_millis(80);
const MOST_TRIES: usize = 20;

pub struct Controls<'a> {
    freezer: &'a Freezer,
    traffic: &'a Traffic<'a>,
    store: Arc<dyn Store>,
    client: Client,
    /// How long one query takes a server.
    inference: Duration,
}

impl<'a> Controls<'a> {
    pub fn new(
        freezer: &'a Freezer,
        traffic: &'a Traffic,
        store: &Address,
        inference: Duration,
    ) -> Result<Self> {
        Ok(Self {
            freezer,
            traffic,
            inference,
            store: store.open()?,
            client: web::client(Duration::from_secs(10)),
        })
    }

    pub async fn respond(&self, request: Request) -> Response {
        match request.uri().path() {
            "/controls.js" => web::ok(SCRIPT, include_str!("controls.js")),
            "/controls.css" => web::ok("text/css; charset=utf-8", include_str!("controls.css")),
            _ if !is_from_our_page(&request) => {
                web::error(StatusCode::FORBIDDEN, "only the demo's own page may use the controls")
            }
            _ => match self.handle(request).await {
                Ok(result) => web::json(&result),
                Err(error) => web::error(StatusCode::BAD_REQUEST, &format!("{error:#}")),
            },
        }
    }

    async fn handle(&self, request: Request) -> Result<Value> {
        let path = request.uri().path().to_owned();
        match path.split('/').skip(2).collect::<Vec<_>>()[..] {
            ["hello"] => {
                let images = &self.traffic.images;
                return Ok(json!({
                    "samples": Vec::from_iter(images.each.iter().take(SAMPLES).map(|it| &it[..])),
                    "photos": images.are_photos,
                    "stalls": self.freezer.stalls.get(),
                    "shift": self.traffic.shifted.load(Relaxed),
                }));
            }
            ["freeze", name] => {
                ensure!(self.freezer.freeze(name, FREEZE)?, "there is no server or rack `{name}`");
                return Ok(json!({ "seconds": FREEZE.as_secs() }));
            }
            ["stalls", on] => self.freezer.stalls.set(on.parse()?),
            ["shift", on] if !self.traffic.images.are_photos => {
                self.traffic.shifted.store(on.parse()?, Relaxed)
            }
            ["rollout"] => self.roll_out().await?,
            [order @ ("classify" | "rebuild")] => {
                let photo = web::read_body(request, MOST_PHOTO_BYTES).await;
                let photo = photo.context("the photo is too large; send up to 1 MiB")?;
                return match order {
                    "classify" => self.classify(&photo, "exact_only=true&timeout=2000000").await,
                    _ => self.rebuild(&photo).await,
                };
            }
            _ => bail!("there is no such control"),
        }
        Ok(json!({}))
    }

    /// To whichever version is not serving.
    async fn roll_out(&self) -> Result<()> {
        let plan = Plan { canary_share: 0.25, ..Plan::DEFAULT };
        let order = |model: Option<Model>| {
            let model = model.context("the store has lost the model")?;
            let other = model.versions.keys().find(|name| **name != model.current).cloned();
            model.start(&other.context("there is one version")?, plan, self.freezer.servers().len())
        };
        Model::update(&*self.store, &self.traffic.manifest.model, order).await.map(drop)
    }

    /// The frontend's response, as it came.
    async fn classify(&self, photo: &Bytes, options: &str) -> Result<Value> {
        let url = format!("http://{}/classify?top=3&{options}", self.traffic.frontends[0]);
        let response = self.client.post(url).body(photo.clone()).send().await?;
        Ok(serde_json::from_slice(&response.bytes().await?)?)
    }

    async fn rebuild(&self, photo: &Bytes) -> Result<Value> {
        for _ in 0..MOST_TRIES {
            let (_, rack) = self.freezer.any_server();
            let freeze = async {
                tokio::time::sleep(self.inference.mul_f64(TOO_LATE_TO_RESEND)).await;
                self.freezer.freeze(rack, BRIEFLY)
            };
            let (answers, frozen) =
                tokio::join!(join_all((0..COPIES).map(|_| self.classify(photo, ""))), freeze);
            frozen?;
            if let Some(answer) =
                answers.into_iter().flatten().find(|it| it["kind"] == "reconstructed")
            {
                return Ok(answer);
            }
            tokio::time::sleep(2 * BRIEFLY).await;
        }
        // The page shows this as it does a frontend's refusal. Its request was not at fault.
        let why = "no copy was rebuilt; the machine may be too busy, or agreement below its floor";
        Ok(json!({ "error": why }))
    }
}

/// Another site's page can make a browser send us a form, but not a header of its choosing: for that
/// the browser asks us first, and we never agree.
fn is_from_our_page(request: &Request) -> bool {
    let header = |name: &str| request.headers().get(name).and_then(|value| value.to_str().ok());
    let is_ours = |origin: &str| origin.strip_prefix("http://") == header("host");
    request.method() == Method::POST
        && header("tailcut-demo").is_some()
        && header("origin").is_none_or(is_ours)
}
