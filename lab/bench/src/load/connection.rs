//! One non-blocking keep-alive connection, which carries one request at a time.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use socket2::{Domain, Socket, TcpKeepalive, Type};

use crate::record::QueryId;

/// One sending of a query. They sort by when they are due.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Attempt {
    pub due: Duration,
    pub image: u32,
    pub stream: u16,
    pub retry: Option<Retry>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Retry {
    /// The attempt that failed.
    pub of: QueryId,
    /// The query's first attempt, whose stamp every retry's image has too.
    pub first: QueryId,
    /// From 1.
    pub number: u8,
}

#[derive(Clone, Copy)]
pub enum Task {
    /// Remembers its last query, which is whose second answer anything more would be.
    Idle {
        last: Option<QueryId>,
    },
    Query {
        query: QueryId,
        attempt: Attempt,
    },
    Probe,
}

pub struct Connection {
    pub frontend: usize,
    pub task: Task,
    /// What has come and is not yet a whole response.
    pub inbox: Vec<u8>,
    /// When the last query that it answered was due, or else when it was opened.
    pub last_used: Duration,
    stream: TcpStream,
    written: usize,
}

/// Finds out about a connection whose end was lost in a black hole, and outlasts any hole.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(10))
    .with_interval(Duration::from_secs(5))
    .with_retries(127);

/// BBR paces what is sent, and now and then holds the end of a photo back for 60 ms, which would
/// count against the system under test. Any user may choose Reno, which does not pace.
fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_congestion(b"reno")?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&KEEPALIVE)?;
    match socket.connect(&address.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

impl Connection {
    /// Returns at once. A request can be written before the connection is made.
    pub fn open(
        frontend: usize,
        address: SocketAddr,
        registry: &Registry,
        token: Token,
        now: Duration,
    ) -> io::Result<Self> {
        let mut stream = connect(address)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self {
            frontend,
            task: Task::Idle { last: None },
            inbox: Vec::with_capacity(512),
            last_used: now,
            stream,
            written: 0,
        })
    }

    pub fn begin(&mut self, task: Task) {
        (self.task, self.written) = (task, 0);
    }

    /// Writes as much of the rest of the request as the socket takes now.
    pub fn write(&mut self, head: &[u8], body: &[u8]) -> io::Result<()> {
        while self.written < head.len() + body.len() {
            let of_head = self.written.min(head.len());
            let rest =
                [IoSlice::new(&head[of_head..]), IoSlice::new(&body[self.written - of_head..])];
            match self.stream.write_vectored(&rest) {
                Ok(length) => self.written += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Moves what has come into the inbox. Fails at the connection's end, clean or not.
    pub fn read(&mut self, scratch: &mut [u8], closing: bool) -> io::Result<()> {
        loop {
            match self.stream.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => {
                    self.inbox.extend_from_slice(&scratch[..length]);
                    // A short read has emptied the socket, which saves asking again.
                    if length < scratch.len() && !closing {
                        return Ok(());
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }
}
