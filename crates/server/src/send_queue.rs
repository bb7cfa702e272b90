//! Lets large outputs onto their links no faster than those drain. A batch of them would otherwise
//! delay every small answer behind it, and then overflow the link, with all its other clients' jobs.

use std::collections::VecDeque;

use tailcut_core::Output;
use tailcut_core::protocol::{DropReason, ToFrontend, Update};
use tailcut_core::server::PeerId;

/// Anything smaller leaves at once. A large output waits while its link holds more than this.
const SMALL_BYTES: usize = 64 << 10;

type Message = ToFrontend<Output>;

pub struct SendQueue {
    waiting: VecDeque<(PeerId, Message)>,
    /// How many more bytes may wait.
    room: usize,
}

impl SendQueue {
    pub fn new(room: usize) -> Self {
        Self { waiting: VecDeque::new(), room }
    }

    /// Gives back what can leave now. With no room to wait, that is word that we are busy.
    pub fn hold(&mut self, peer: PeerId, message: Message) -> Option<Message> {
        let bytes = bytes_of(&message);
        match message.update {
            _ if bytes <= SMALL_BYTES => Some(message),
            Update::Done { job, .. } if bytes > self.room => {
                Some(Message { update: Update::Dropped { job, why: DropReason::Busy }, ..message })
            }
            // The frontend will ask for it again.
            _ if bytes > self.room => None,
            _ => {
                self.room -= bytes;
                self.waiting.push_back((peer, message));
                None
            }
        }
    }

    /// The oldest output whose link can take it. `backlog` gives a link's unsent bytes.
    pub fn release(&mut self, backlog: impl Fn(PeerId) -> usize) -> Option<(PeerId, Message)> {
        let (peer, message) = self.waiting.remove(self.next(backlog)?)?;
        self.room += bytes_of(&message);
        Some((peer, message))
    }

    pub fn can_release(&self, backlog: impl Fn(PeerId) -> usize) -> bool {
        self.next(backlog).is_some()
    }

    fn next(&self, backlog: impl Fn(PeerId) -> usize) -> Option<usize> {
        self.waiting.iter().position(|&(peer, _)| backlog(peer) <= SMALL_BYTES)
    }
}

fn bytes_of(message: &Message) -> usize {
    match &message.update {
        Update::Done { output, .. } => output.bytes(),
        Update::Appeals(_, input) => input.len(),
        _ => 0,
    }
}
