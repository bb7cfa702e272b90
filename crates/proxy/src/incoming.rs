//! A body on its way from a frontend. A response counts against its caller's memory from its first byte,
//! and belongs to its call: a link that goes silent halfway keeps none of it.

use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tailcut_transport::error::Error;
use tailcut_transport::memory::{Lease, Memory};

/// A response of this size is never refused. It may say why its request was, which must not be lost.
const SHORT_BYTES: usize = 2 << 10;

/// What has come of one frontend's response. It is `None` once another's has taken its room.
type Draft = Mutex<Option<(Vec<u8>, Lease)>>;

/// Keeps the responses to one call while they come.
pub struct Inbox {
    memory: Arc<Memory>,
    drafts: Vec<Arc<Draft>>,
}

impl Inbox {
    pub fn new(memory: Arc<Memory>) -> Self {
        Self { memory, drafts: Vec::new() }
    }

    /// With no room for both, it replaces an earlier one: a call moves on when that is not expected in time.
    fn begin(&mut self, length: usize) -> Result<Weak<Draft>, Error> {
        let mut lease = self.memory.lease();
        lease.could_hold(length)?;
        if let Err(no_room) = lease.grow_to(length) {
            let take_over = |draft: &Arc<Draft>| {
                draft.lock().unwrap().take_if(|(_, lease)| lease.grow_to(length).is_ok())
            };
            lease = self.drafts.iter().find_map(take_over).ok_or(no_room)?.1;
        }
        let draft = Arc::new(Mutex::new(Some((Vec::with_capacity(length), lease))));
        self.drafts.push(draft.clone());
        Ok(Arc::downgrade(&draft))
    }
}

enum Kept {
    Here(Vec<u8>, Option<Lease>),
    InInbox(Weak<Draft>),
    /// It is read all the same, since others follow it on its link.
    Nowhere(Error),
}

pub struct Incoming {
    began: Instant,
    length: usize,
    kept: Kept,
}

impl Incoming {
    pub fn uncounted(length: usize) -> Self {
        Self { began: Instant::now(), length, kept: Kept::Here(Vec::new(), None) }
    }

    /// There is no `inbox` once its caller has gone.
    pub fn answer(length: usize, inbox: Option<&mut Inbox>) -> Self {
        let kept = match inbox {
            _ if length <= SHORT_BYTES => {
                Kept::Here(Vec::with_capacity(length), inbox.map(|it| it.memory.lease()))
            }
            Some(inbox) => inbox.begin(length).map_or_else(Kept::Nowhere, Kept::InInbox),
            None => Kept::Nowhere(Error::gone()),
        };
        Self { began: Instant::now(), length, kept }
    }

    pub fn push(&mut self, piece: &[u8]) {
        match &mut self.kept {
            Kept::Here(body, _) => body.extend_from_slice(piece),
            Kept::InInbox(draft) => {
                if let Some(draft) = draft.upgrade()
                    && let Some((body, _)) = &mut *draft.lock().unwrap()
                {
                    body.extend_from_slice(piece);
                }
            }
            Kept::Nowhere(_) => {}
        }
    }

    /// How long the bytes that are `left` should take, at its pace so far.
    pub fn time_for(&self, left: usize) -> Duration {
        self.began.elapsed().mul_f64(left as f64 / (self.length - left) as f64)
    }

    /// One that was replaced is `unavailable`.
    pub fn end(mut self) -> Result<Bytes, Error> {
        match std::mem::replace(&mut self.kept, Kept::Here(Vec::new(), None)) {
            Kept::Here(body, None) => Ok(body.into()),
            Kept::Here(body, Some(lease)) => Ok(lease.end_with(body.into())),
            Kept::InInbox(draft) => {
                let draft = draft.upgrade().ok_or_else(Error::gone)?.lock().unwrap().take();
                let lost = || Error::unavailable("the response was lost on its way; retry");
                draft.map(|(body, lease)| lease.end_with(body.into())).ok_or_else(lost)
            }
            Kept::Nowhere(why) => Err(why),
        }
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        if let Kept::InInbox(draft) = &self.kept {
            draft.upgrade().inspect(|it| *it.lock().unwrap() = None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: usize = 2 << 20;

    fn begin(inbox: &mut Inbox) -> Incoming {
        let mut answer = Incoming::answer(LENGTH, Some(inbox));
        answer.push(&[7; 100]);
        answer
    }

    #[test]
    fn an_answer_that_was_cut_off_gives_its_room_to_the_retry() {
        let memory = Memory::new(4 << 20);
        let mut inbox = Inbox::new(memory.clone());
        let (cut_off, retry) = (begin(&mut inbox), begin(&mut inbox));
        assert_eq!(memory.held(), LENGTH);
        assert!(begin(&mut Inbox::new(memory)).end().is_err());
        assert!(cut_off.end().is_err());
        assert_eq!(retry.end().unwrap(), [7; 100][..]);
    }

    #[test]
    fn an_unfinished_answer_holds_nothing_once_its_call_or_its_link_has_ended() {
        let memory = Memory::new(4 << 20);
        let mut inbox = Inbox::new(memory.clone());
        drop(begin(&mut inbox));
        assert_eq!(memory.held(), 0);
        let _cut_off = begin(&mut inbox);
        drop(inbox);
        assert_eq!(memory.held(), 0);
    }
}
