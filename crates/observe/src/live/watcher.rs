//! Keeps the page's view fresh.

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tailcut_fleet::store::Store;
use tailcut_fleet::{Kind, Status};
use tokio::time::MissedTickBehavior;

use super::view::View;
use crate::metrics::ask;
use crate::web;

pub struct Watcher {
    store: Arc<dyn Store>,
    client: reqwest::Client,
    every: Duration,
}

impl Watcher {
    pub fn new(store: Arc<dyn Store>, every: Duration) -> Self {
        // A frozen node must not hold up the next look at the others.
        Self { store, client: web::client(every.mul_f32(0.8)), every }
    }

    /// The two go on apart, since a fleet keeps serving while its store is down.
    pub async fn run(self, view: &RefCell<View>) -> Infallible {
        tokio::join!(self.follow_store(view), self.follow_nodes(view)).0
    }

    async fn follow_store(&self, view: &RefCell<View>) -> Infallible {
        loop {
            let status = Status::read(&*self.store).await;
            view.borrow_mut().take_status(status);
            tokio::time::sleep(self.every).await;
        }
    }

    async fn follow_nodes(&self, view: &RefCell<View>) -> Infallible {
        let mut ticks = tokio::time::interval(self.every);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let members = view.borrow().members.clone();
            let (frontends, servers) = tokio::join!(
                ask(&self.client, &members, Kind::Frontend),
                ask(&self.client, &members, Kind::Server)
            );
            view.borrow_mut().take_snapshots(frontends, servers);
        }
    }
}
