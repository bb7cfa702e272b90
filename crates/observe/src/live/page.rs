//! Keeps the view fresh, and serves it with the files that draw it.

use std::cell::RefCell;
use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::Result;
use hyper::header::HOST;
use tailcut_fleet::Status;
use tailcut_fleet::store::Address;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::view::View;
use crate::metrics::ask;
use crate::web::{self, Request, Response, StatusCode};

pub const SCRIPT: &str = "text/javascript; charset=utf-8";

#[derive(Default)]
pub struct Page {
    view: RefCell<View>,
}

impl Page {
    /// Looks at the fleet this often, for as long as the future lives.
    pub fn follow(
        &self,
        store: &Address,
        every: Duration,
    ) -> Result<impl Future<Output = Infallible> + use<'_>> {
        let store = store.open_existing()?;
        let follow_store = async move {
            loop {
                let status = Status::read(&*store).await;
                self.view.borrow_mut().take_status(status);
                sleep(every).await;
            }
        };
        let follow_nodes = async move {
            // A frozen node must not hold up the next look at the others.
            let (client, mut ticks) = (web::client(every.mul_f32(0.8)), interval(every));
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                ticks.tick().await;
                let members = self.view.borrow().members.clone();
                let (frontends, servers) = ask(&client, &members).await;
                self.view.borrow_mut().take_snapshots(frontends, servers);
            }
        };
        // The two go on apart, since a fleet keeps serving while its store is down.
        Ok(async { tokio::join!(follow_store, follow_nodes).0 })
    }

    pub fn respond(&self, request: &Request) -> Response {
        match request.uri().path() {
            "/" => web::ok("text/html; charset=utf-8", include_str!("page/index.html")),
            "/style.css" => web::ok("text/css; charset=utf-8", include_str!("page/style.css")),
            "/live.js" => web::ok(SCRIPT, include_str!("page/live.js")),
            "/charts.js" => web::ok(SCRIPT, include_str!("page/charts.js")),
            // Only the demo has any, and serves them in place of this.
            "/controls.js" => web::ok(SCRIPT, ""),
            "/state" => web::json(&*self.view.borrow()),
            "/targets" => web::json(&self.view.borrow().targets.list()),
            _ => web::error(StatusCode::NOT_FOUND, "nothing is here; the page is at /"),
        }
    }
}

/// Any site can point a name of its own at 127.0.0.1, and browsers would then treat our responses as
/// that site's. A page on loopback therefore answers only to loopback's names.
pub fn refuse_foreign_host(request: &Request) -> Option<Response> {
    let host = request.headers().get(HOST).and_then(|host| host.to_str().ok()).unwrap_or_default();
    let name = match host.strip_prefix('[') {
        Some(rest) => rest.split(']').next(),
        None => host.split(':').next(),
    };
    let is_ours =
        |name: &str| name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    let refusal = || web::error(StatusCode::FORBIDDEN, "open this page as localhost or 127.0.0.1");
    (!name.is_some_and(is_ours)).then(refusal)
}
