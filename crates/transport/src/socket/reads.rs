//! What a socket shares with those who read it through TLS or HTTP/2.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Mutex;
use std::time::Instant;

use super::arrival::Arrival;
use super::records::Records;

/// An address, or an IPv6 network, since one machine can have all of that. Unix sockets share one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Peer(Option<IpAddr>, u8);

impl Peer {
    pub fn at(address: IpAddr) -> Self {
        Self(
            Some(match address.to_canonical() {
                IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
                address => address,
            }),
            0,
        )
    }

    /// Behind a load balancer all have one address. Those that have sent more or less than a flood's
    /// connections have, by a factor of four, still count as another peer.
    pub fn with_unread(self, bytes: u64) -> Self {
        Self(self.0, bytes.checked_ilog(4).unwrap_or(0) as u8)
    }
}

pub(crate) struct ReadState {
    pub peer: Peer,
    reads: Mutex<Reads>,
    /// For HTTP/1 in TLS, the only kind whose stamps we believe and whose bytes we do not all see.
    records: Mutex<Option<Box<Records>>>,
}

#[derive(Clone, Copy)]
struct Reads {
    last: Arrival,
    turn: Option<ReadTurn>,
}

/// For a connection that reads in turns.
#[derive(Clone, Copy)]
struct ReadTurn {
    read: usize,
    left: usize,
}

impl ReadState {
    pub fn new(peer: Peer) -> Self {
        let reads = Mutex::new(Reads { last: Arrival::at(Instant::now()), turn: None });
        Self { peer, reads, records: None.into() }
    }

    /// When the bytes of the last read came, or those of the last turn.
    pub fn last(&self) -> Arrival {
        self.reads.lock().unwrap().last
    }

    /// `h2` would read all that there is before it tells of any call, and [`last`](Self::last)
    /// would then be about other bytes. So a gRPC connection reads in turns, each of which ends once
    /// it has this many `bytes`.
    pub fn begin_turn(&self, bytes: usize) {
        self.reads.lock().unwrap().turn = Some(ReadTurn { read: 0, left: bytes });
    }

    /// Without this, a read after the last turn would wait for the next for ever, and spin.
    pub fn end_turns(&self) {
        self.reads.lock().unwrap().turn = None;
    }

    /// When the bytes came that `read` takes. They do not count as read until they are [noted](Self::note).
    pub fn aside(&self, read: impl FnOnce()) -> Arrival {
        let before = *self.reads.lock().unwrap();
        self.begin_turn(usize::MAX);
        read();
        std::mem::replace(&mut *self.reads.lock().unwrap(), before).last
    }

    pub fn follow_records(&self) {
        *self.records.lock().unwrap() = Some(Box::default());
    }

    /// Gives `None` if they are not followed.
    pub fn with_records<T>(&self, work: impl FnOnce(&mut Records) -> T) -> Option<T> {
        self.records.lock().unwrap().as_deref_mut().map(work)
    }

    pub fn left_in_turn(&self) -> Option<usize> {
        self.reads.lock().unwrap().turn.map(|turn| turn.left)
    }

    pub fn read_in_turn(&self) -> usize {
        self.reads.lock().unwrap().turn.map_or(0, |turn| turn.read)
    }

    /// A read `ends_turn` if newer bytes follow, which must not share its time of arrival.
    pub fn note(&self, mut arrival: Arrival, bytes: usize, ends_turn: bool) {
        let Reads { last, turn } = &mut *self.reads.lock().unwrap();
        if let Some(ReadTurn { read, left }) = turn {
            if *read > 0 {
                arrival.earliest = arrival.earliest.min(last.earliest);
                arrival.held_since = last.held_since.or(arrival.held_since);
            }
            (*read, *left) =
                (*read + bytes, if ends_turn { 0 } else { left.saturating_sub(bytes) });
        }
        *last = arrival;
    }
}
