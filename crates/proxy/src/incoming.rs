//! A body on its way from a frontend. A response counts against its caller's memory from its first byte.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tailcut_transport::error::Error;
use tailcut_transport::memory::{Lease, Memory};

/// A response of this size is never refused. It may say why its request was, which must not be lost.
const SHORT_BYTES: usize = 2 << 10;

pub struct Incoming {
    began: Instant,
    length: usize,
    /// One that finds no room is read all the same, since others follow it on its link.
    kept: Result<(Vec<u8>, Option<Lease>), Error>,
}

impl Incoming {
    pub fn uncounted(length: usize) -> Self {
        Self { began: Instant::now(), length, kept: Ok((Vec::new(), None)) }
    }

    /// There is no `payer` once its caller has gone.
    pub fn answer(length: usize, payer: Option<Arc<Memory>>) -> Self {
        let mut lease = payer.map(|it| it.lease());
        let room = match &mut lease {
            _ if length <= SHORT_BYTES => Ok(()),
            Some(lease) => lease.could_hold(length).and_then(|()| lease.grow_to(length)),
            None => Err(Error::gone()),
        };
        Self { kept: room.map(|()| (Vec::with_capacity(length), lease)), ..Self::uncounted(length) }
    }

    pub fn push(&mut self, piece: &[u8]) {
        if let Ok((body, _)) = &mut self.kept {
            body.extend_from_slice(piece);
        }
    }

    /// How long the bytes that are `left` should take, at its pace so far.
    pub fn time_for(&self, left: usize) -> Duration {
        self.began.elapsed().mul_f64(left as f64 / (self.length - left) as f64)
    }

    pub fn end(self) -> Result<Bytes, Error> {
        self.kept.map(|(body, lease)| match lease {
            Some(lease) => lease.end_with(body.into()),
            None => body.into(),
        })
    }
}
