//! All of a node's links and its timer, behind one epoll descriptor.
//!
//! A task for each connection could not answer the question that a node must ask after a pause:
//! "have I read everything that is waiting?" Here that is one system call.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use bytes::Bytes;
pub use mio::Waker;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;
use tailcut_core::Time;
use tailcut_core::protocol::Version;

use crate::clock::{Timer, now};
use crate::{Decode, Encode, Link, LinkError, RESTART_BBR_EVERY, prepare_to_send, send_promptly};

const TIMER: Token = Token(usize::MAX);
const WAKER: Token = Token(usize::MAX - 1);
const BOTH_WAYS: Interest = Interest::READABLE.add(Interest::WRITABLE);
const EVENTS_PER_POLL: usize = 1024;
const READ_BYTES: usize = 64 << 10;
/// Enough to empty a full socket, and few enough that a flood on one cannot hold up the others.
const READS_PER_TURN: usize = 128;
/// Any longer since we looked at the sockets, and we may have been paused.
const STALE_AFTER: Duration = Duration::from_micros(500);

pub enum Heard<M> {
    /// The link has its version, and can be sent to. This comes before its first message.
    Greeted(u64),
    Message(u64, M),
    /// The link has been removed. This comes after its last message.
    Closed(u64, LinkError),
}

/// Links that receive messages `M`, under ids that the caller chooses.
///
/// One turn of a node's loop is: [`wait`](Self::wait) or [`check`](Self::check), take what was
/// [heard](Self::next_heard), [`send`](Self::send), and [`end_turn`](Self::end_turn).
///
/// A stream `S` must not block, and must fill a read's buffer unless nothing more is waiting.
pub struct Links<M, S = TcpStream> {
    poll: Poll,
    events: Events,
    timer: Timer,
    links: FxHashMap<u64, Link<S>>,
    /// Links to write to at the end of this turn.
    unflushed: Vec<u64>,
    heard: VecDeque<Heard<M>>,
    checked_at: Time,
    scratch: Vec<u8>,
    bytes_sent: u64,
    bytes_received: u64,
}

impl<M: Decode, S: Read + Write + AsFd> Links<M, S> {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer = Timer::new()?;
        poll.registry().register(
            &mut SourceFd(&timer.as_fd().as_raw_fd()),
            TIMER,
            Interest::READABLE,
        )?;
        Ok(Self {
            poll,
            events: Events::with_capacity(EVENTS_PER_POLL),
            timer,
            links: FxHashMap::default(),
            unflushed: Vec::new(),
            heard: VecDeque::new(),
            checked_at: Time::ZERO,
            scratch: vec![0; READ_BYTES],
            bytes_sent: 0,
            bytes_received: 0,
        })
    }

    /// Lets other threads end a [`wait`](Self::wait). Call it once.
    pub fn waker(&self) -> io::Result<Waker> {
        Waker::new(self.poll.registry(), WAKER)
    }

    /// Has a [`wait`](Self::wait) end whenever more can be read from `fd`, until that is closed.
    pub fn wake_on(&self, fd: BorrowedFd) -> io::Result<()> {
        self.poll.registry().register(&mut SourceFd(&fd.as_raw_fd()), WAKER, Interest::READABLE)
    }

    pub fn insert(&mut self, id: u64, link: Link<S>) {
        let source = &mut SourceFd(&link.stream().as_fd().as_raw_fd());
        match self.poll.registry().register(source, Token(id as usize), BOTH_WAYS) {
            Ok(()) => {
                self.links.insert(id, link);
                self.unflushed.push(id);
            }
            Err(error) => self.close(id, error.into()),
        }
    }

    pub fn remove(&mut self, id: u64) {
        // Closing the socket takes it out of epoll.
        self.links.remove(&id);
    }

    pub fn version(&self, id: u64) -> Option<Version> {
        self.links.get(&id)?.version()
    }

    /// The bytes that the link has yet to write.
    pub fn backlog(&self, id: u64) -> usize {
        self.links.get(&id).map_or(0, Link::unflushed_bytes)
    }

    /// Queues a message until the end of the turn. A link that is gone swallows it.
    pub fn send(&mut self, id: u64, message: &impl Encode) {
        self.send_with(id, message, Bytes::new());
    }

    /// See [`Link::send_with`].
    pub fn send_with(&mut self, id: u64, message: &impl Encode, tail: Bytes) {
        let Some(link) = self.links.get_mut(&id) else { return };
        // A link with older bytes is listed already, or will be once it has room again.
        if link.is_flushed() {
            self.unflushed.push(id);
        }
        if let Err(error) = link.send_with(message, tail) {
            self.close(id, error);
        }
    }

    /// Makes one write to each link with messages queued, and sets the timer for `wake_at`.
    pub fn end_turn(&mut self, wake_at: Option<Time>) -> io::Result<()> {
        for index in 0..self.unflushed.len() {
            let id = self.unflushed[index];
            let Some(link) = self.links.get_mut(&id) else { continue };
            if self.checked_at - link.tuned_at >= RESTART_BBR_EVERY {
                link.tuned_at = self.checked_at;
                _ = send_promptly(link.stream());
            }
            let queued = link.unflushed_bytes();
            prepare_to_send(link.stream(), queued);
            let flushed = link.flush();
            self.bytes_sent += (queued - link.unflushed_bytes()) as u64;
            if let Err(error) = flushed {
                self.close(id, error);
            }
        }
        self.unflushed.clear();
        self.timer.set(wake_at)
    }

    /// Sleeps until a link, the timer or the waker stirs, and reads all that is waiting.
    pub fn wait(&mut self) -> io::Result<()> {
        self.read_links(self.has_events().then_some(Duration::ZERO))
    }

    /// Reads all that is waiting, without sleeping.
    pub fn check(&mut self) -> io::Result<()> {
        self.read_links(Some(Duration::ZERO))
    }

    /// Whether the sockets were last checked so long before `now` that they may hold news which
    /// would change a decision.
    pub fn is_stale(&self, now: Time) -> bool {
        now - self.checked_at > STALE_AFTER
    }

    /// Sent and received so far, on all links, and without what TLS and TCP add.
    pub fn bytes(&self) -> (u64, u64) {
        (self.bytes_sent, self.bytes_received)
    }

    pub fn has_events(&self) -> bool {
        !self.heard.is_empty()
    }

    pub fn next_heard(&mut self) -> Option<Heard<M>> {
        self.heard.pop_front()
    }

    fn read_links(&mut self, mut timeout: Option<Duration>) -> io::Result<()> {
        loop {
            let before = now();
            match self.poll.poll(&mut self.events, timeout) {
                // This is how a sleep ends that was frozen and thawed.
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled?,
            }
            self.checked_at = if timeout.is_some() { before } else { now() };

            // Lent out, so that handling an event can borrow the rest of `self`.
            let events = std::mem::replace(&mut self.events, Events::with_capacity(0));
            events.iter().for_each(|event| self.handle(event));
            self.events = events;
            if self.events.iter().count() < EVENTS_PER_POLL {
                return Ok(());
            }
            timeout = Some(Duration::ZERO);
        }
    }

    fn handle(&mut self, event: &mio::event::Event) {
        match event.token() {
            TIMER => self.timer.fired(),
            WAKER => {}
            Token(id) => {
                if let Err(error) = self.serve_link(id as u64, event) {
                    self.close(id as u64, error);
                }
            }
        }
    }

    fn serve_link(&mut self, id: u64, event: &mio::event::Event) -> Result<(), LinkError> {
        let Some(link) = self.links.get_mut(&id) else { return Ok(()) };
        if event.is_writable() && !link.is_flushed() {
            self.unflushed.push(id);
        }
        // A mere write event reads too, as a TLS stream may hold bytes that epoll cannot see. Those
        // events are rare: one follows each registration, and one a socket that was full.
        let ending = event.is_read_closed() || event.is_error();
        for _ in 0..READS_PER_TURN {
            let (had_version, first) = (link.version().is_some(), self.heard.len());
            let deliver = |message| self.heard.push_back(Heard::Message(id, message));
            let read = link.receive(&mut self.scratch, deliver);
            if !had_version && link.version().is_some() {
                self.heard.insert(first, Heard::Greeted(id));
                self.unflushed.push(id);
            }
            let read = read?;
            self.bytes_received += read as u64;
            // A short read saves us the one that would find nothing, unless the end comes next.
            if read == 0 || (read < READ_BYTES && !ending) {
                return Ok(());
            }
        }
        // Registering again makes epoll report what is left.
        let source = &mut SourceFd(&link.stream().as_fd().as_raw_fd());
        Ok(self.poll.registry().reregister(source, event.token(), BOTH_WAYS)?)
    }

    fn close(&mut self, id: u64, error: LinkError) {
        self.remove(id);
        self.heard.push_back(Heard::Closed(id, error));
    }
}

/// Readable whenever [`Links::wait`] would wake, so that an async runtime can do the sleeping.
impl<M, S> AsFd for Links<M, S> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }
}
