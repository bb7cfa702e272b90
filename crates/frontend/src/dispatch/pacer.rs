//! Holds back jobs while their link has enough to write.
//!
//! A batch of photos is tens of megabytes. Framed all at once, it would keep this thread from every
//! other query, and would look like the backlog of a server that has stopped reading. A server that
//! really has stopped is the core's to cut off, when its jobs are long past their deadlines.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use tailcut_bundle::Input;
use tailcut_core::Output;
use tailcut_core::frontend::LinkId;
use tailcut_core::protocol::{ToFrontend, ToServer};
use tailcut_secure::Stream;

pub type Links = tailcut_wire::Links<ToFrontend<Output>, Stream>;

/// A link is handed no more while it has this much unwritten.
const ENOUGH_BYTES: usize = 1 << 20;
/// A longer input is written from where it is.
const MOST_COPIED_BYTES: usize = 8 << 10;

#[derive(Default)]
pub struct Pacer(HashMap<LinkId, VecDeque<ToServer<Input>>>);

impl Pacer {
    pub fn send(&mut self, links: &mut Links, link: LinkId, message: ToServer<Input>) {
        if has_room(links, link) && !self.0.contains_key(&link) {
            send(links, link, message);
        } else {
            self.0.entry(link).or_default().push_back(message);
        }
    }

    /// Hands each link as much as it has room for. One that has gone swallows all of its messages.
    pub fn release(&mut self, links: &mut Links) {
        self.0.retain(|&link, held| {
            while has_room(links, link)
                && let Some(message) = held.pop_front()
            {
                send(links, link, message);
            }
            !held.is_empty()
        });
    }

    /// Whether there is more to release. A link that has no room wakes the driver when it has.
    pub fn can_release(&self, links: &Links) -> bool {
        self.0.keys().any(|&link| has_room(links, link))
    }
}

fn send(links: &mut Links, link: LinkId, mut message: ToServer<Input>) {
    let tail = match &mut message {
        ToServer::Run(job) if job.input.as_ref().len() > MOST_COPIED_BYTES => {
            Bytes::from_owner(std::mem::replace(&mut job.input, Bytes::new().into()))
        }
        _ => Bytes::new(),
    };
    links.send_with(link.0, &message, tail);
}

fn has_room(links: &Links, link: LinkId) -> bool {
    links.backlog(link.0) < ENOUGH_BYTES
}
