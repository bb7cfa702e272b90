//! How other threads reach the serving loop.

use std::sync::Arc;
use std::sync::mpsc::Sender;

use tailcut_fleet::{Announcement, Reproduced};
use tailcut_observe::metrics::ServerSnapshot;
use tailcut_secure::Stream;
use tailcut_wire::Waker;
use tokio::sync::oneshot;

use crate::examiner::News;
use crate::model::{Model, Outcome};

pub enum Command {
    Connected(Stream),
    Serve(Vec<Arc<Model>>),
    Announce(Box<Announcement>),
    AnnounceReproduced(Reproduced),
    Examined(News),
    Ran(Outcome),
    Snapshot(oneshot::Sender<ServerSnapshot>),
    Drain,
    Stop,
}

#[derive(Clone)]
pub struct Mailbox {
    pub commands: Sender<Command>,
    pub waker: Arc<Waker>,
}

impl Mailbox {
    /// Does nothing once the loop has stopped.
    pub fn post(&self, command: Command) {
        if self.commands.send(command).is_ok() {
            self.wake();
        }
    }

    pub fn wake(&self) {
        self.waker.wake().expect("an open eventfd can be written to");
    }
}
