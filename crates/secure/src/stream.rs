//! A link's socket, encrypted or not.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::mem;
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};

use rustls::Connection;
use rustls::client::verify_server_name;
use rustls::server::ParsedCertificate;

const FRONTEND_NAME: &str = "frontend.tailcut";

/// Behaves like a non-blocking socket, with one more rule: after a write that would block, the next
/// must start with the same bytes.
pub struct Stream {
    socket: TcpStream,
    tls: Option<Box<Tls>>,
}

struct Tls {
    session: Connection,
    /// Bytes that are encrypted but not all on the socket. Until they are, the caller is not told
    /// that they were taken, or it would never call again to push them out.
    unreported: usize,
}

impl Stream {
    pub(crate) fn encrypted(socket: TcpStream, session: Connection) -> Self {
        Self { socket, tls: Some(Box::new(Tls { session, unreported: 0 })) }
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Whether the other end has a frontend's certificate. Without TLS, any may be one.
    pub fn may_be_a_frontend(&self) -> bool {
        let Some(tls) = &self.tls else { return true };
        let name = FRONTEND_NAME.try_into().expect("it is a name");
        let theirs = tls.session.peer_certificates().and_then(<[_]>::first);
        let theirs = theirs.and_then(|it| ParsedCertificate::try_from(it).ok());
        theirs.is_some_and(|it| verify_server_name(&it, &name).is_ok())
    }
}

impl From<TcpStream> for Stream {
    fn from(socket: TcpStream) -> Self {
        Self { socket, tls: None }
    }
}

impl Read for Stream {
    /// Fills `buffer` unless nothing more is waiting.
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.tls {
            None => self.socket.read(buffer),
            Some(tls) => tls.read(&mut self.socket, buffer),
        }
    }
}

impl Write for Stream {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.tls {
            None => self.socket.write(bytes),
            Some(tls) => tls.write(&mut self.socket, &[IoSlice::new(bytes)]),
        }
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        match &mut self.tls {
            None => self.socket.write_vectored(pieces),
            Some(tls) => tls.write(&mut self.socket, pieces),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Notes a short read, which saves the read that would find nothing.
struct Draining<'a> {
    socket: &'a mut TcpStream,
    is_empty: bool,
}

impl Read for Draining<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.read(buffer).inspect(|&read| self.is_empty = read < buffer.len())
    }
}

impl Tls {
    fn read(&mut self, socket: &mut TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
        let (mut socket, mut filled) = (Draining { socket, is_empty: false }, 0);
        while filled < buffer.len() {
            let step = match self.session.reader().read(&mut buffer[filled..]) {
                Ok(0) => break,
                Ok(read) => Ok(read),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    if socket.is_empty && filled > 0 {
                        break;
                    }
                    self.pull(&mut socket).map(|()| 0)
                }
                Err(error) => Err(error),
            };
            match step {
                Ok(read) => filled += read,
                Err(error) if error.kind() == ErrorKind::WouldBlock && filled > 0 => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                // Frames carry their own lengths, so an end without TLS's goodbye hides nothing.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn pull(&mut self, socket: &mut impl Read) -> io::Result<()> {
        self.session.read_tls(socket)?;
        let decrypted = self.session.process_new_packets();
        decrypted.map(drop).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }

    fn write(&mut self, socket: &mut TcpStream, pieces: &[IoSlice]) -> io::Result<usize> {
        if self.unreported == 0 {
            self.unreported = self.session.writer().write_vectored(pieces)?;
        }
        while self.session.wants_write() {
            self.session.write_tls(socket)?;
        }
        Ok(mem::take(&mut self.unreported))
    }
}
