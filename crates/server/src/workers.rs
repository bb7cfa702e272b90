//! Threads for models that would keep the serving loop from sending its heartbeats.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread;

use crate::mailbox::{Command, Mailbox};
use crate::model::Inference;

pub struct Workers {
    count: usize,
    mailbox: Mailbox,
    /// `None` until the first inference: a server of cheap models needs no threads.
    queue: Option<Sender<Inference>>,
}

impl Workers {
    pub fn new(count: usize, mailbox: Mailbox) -> Self {
        Self { count, mailbox, queue: None }
    }

    /// Its outcome comes back as [`Command::Ran`].
    pub fn start(&mut self, inference: Inference) -> io::Result<()> {
        let queue = match &self.queue {
            Some(queue) => queue,
            None => self.queue.insert(self.spawn()?),
        };
        queue.send(inference).map_err(|_| io::Error::other("every worker thread has crashed"))
    }

    fn spawn(&self) -> io::Result<Sender<Inference>> {
        let (sender, queue) = mpsc::channel();
        let queue = Arc::new(Mutex::new(queue));
        for number in 0..self.count {
            let (queue, mailbox) = (Arc::clone(&queue), self.mailbox.clone());
            thread::Builder::new().name(format!("worker-{number}")).spawn(move || {
                while let Some(inference) = take(&queue) {
                    mailbox.post(Command::Ran(inference.run(number)));
                }
            })?;
        }
        Ok(sender)
    }
}

fn take(queue: &Mutex<Receiver<Inference>>) -> Option<Inference> {
    queue.lock().ok()?.recv().ok()
}
