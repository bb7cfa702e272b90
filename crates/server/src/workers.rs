//! Threads for models that would keep the serving loop from sending its heartbeats.

use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::{io, thread};

use tailcut_wire::Vital;

use crate::mailbox::{Command, Mailbox};
use crate::model::Inference;

/// Each outcome comes back as [`Command::Ran`].
pub fn start(count: usize, mailbox: &Mailbox) -> io::Result<Sender<Inference>> {
    let (sender, queue) = mpsc::channel::<Inference>();
    let queue = Arc::new(Mutex::new(queue));
    for number in 0..count {
        let (queue, mailbox) = (Arc::clone(&queue), mailbox.clone());
        let take = move || queue.lock().ok()?.recv().ok();
        thread::Builder::new().name(format!("worker-{number}")).spawn(move || {
            let _vital = Vital::default();
            while let Some(inference) = take() {
                mailbox.post(Command::Ran(inference.run(number)));
            }
        })?;
    }
    Ok(sender)
}
