//! How other threads reach the serving loop.

use std::sync::Arc;
use std::sync::mpsc::Sender;

use tailcut_observe::metrics::ServerSnapshot;
use tailcut_secure::Stream;
use tailcut_wire::Waker;
use tokio::sync::oneshot;

use crate::model::{Model, Outcome};

pub enum Command {
    Connected(Stream),
    Serve(Vec<Arc<Model>>),
    AvailabilityChanged,
    /// A model has given a wrong answer to a probe, as this tells.
    WasWrong(String),
    Ran(Outcome),
    Snapshot(oneshot::Sender<ServerSnapshot>),
    Drain,
    Stop,
}

#[derive(Clone)]
pub struct Mailbox {
    commands: Sender<Command>,
    waker: Arc<Waker>,
}

impl Mailbox {
    pub fn new(commands: Sender<Command>, waker: Waker) -> Self {
        Self { commands, waker: Arc::new(waker) }
    }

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
