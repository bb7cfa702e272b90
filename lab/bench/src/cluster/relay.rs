//! The `cut` fault for a run with no network of its own, which needs no privilege and may be split over
//! hosts: a relay in front of a node.
//!
//! While it is cut neither side hears bytes, an error or a close, and all sockets stay open. As
//! with TCP over a real outage, what was sent meanwhile arrives afterwards.

use std::io;
use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;

/// Runs on a thread of its own until it is dropped.
pub struct Relay {
    pub address: SocketAddr,
    cut: watch::Sender<bool>,
}

impl Relay {
    pub fn start(listen: SocketAddr, node: SocketAddr) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = {
            let _context = runtime.enter();
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(listen)?;
            socket.listen(4096)?
        };
        let (address, (cut, gate)) = (listener.local_addr()?, watch::channel(false));
        std::thread::Builder::new()
            .name("relay".into())
            .spawn(move || runtime.block_on(accept(listener, node, gate)))?;
        Ok(Self { address, cut })
    }

    pub fn set_cut(&self, cut: bool) {
        self.cut.send_replace(cut);
    }
}

type Gate = watch::Receiver<bool>;

async fn accept(listener: TcpListener, node: SocketAddr, mut gate: Gate) {
    loop {
        tokio::select! {
            accepted = listener.accept() => if let Ok((peer, _)) = accepted {
                tokio::spawn(join(peer, node, gate.clone()));
            },
            changed = gate.changed() => if changed.is_err() {
                return;
            },
        }
    }
}

async fn join(mut peer: TcpStream, node: SocketAddr, mut gate: Gate) -> Option<()> {
    gate.wait_for(|&cut| !cut).await.ok()?;
    let mut node = TcpStream::connect(node).await.ok()?;
    peer.set_nodelay(true).and(node.set_nodelay(true)).ok()?;
    let ((from_peer, to_peer), (from_node, to_node)) = (peer.split(), node.split());
    tokio::select! {
        end = pass_on(from_peer, to_node, gate.clone()) => end,
        end = pass_on(from_node, to_peer, gate) => end,
    }
}

async fn pass_on(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, mut gate: Gate) -> Option<()> {
    let mut buffer = vec![0; 16 << 10];
    loop {
        // No bytes stand for the end, which a cut holds up too.
        let length = from.read(&mut buffer).await.unwrap_or(0);
        gate.wait_for(|&cut| !cut).await.ok()?;
        to.write_all(Some(&buffer[..length]).filter(|it| !it.is_empty())?).await.ok()?;
    }
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use super::Relay;
    use crate::cluster::port::LOOPBACK;

    fn connected() -> (Relay, TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let relay = Relay::start(LOOPBACK, listener.local_addr().unwrap()).unwrap();
        let peer = TcpStream::connect(relay.address).unwrap();
        (relay, peer, listener.accept().unwrap().0)
    }

    #[test]
    fn a_cut_holds_bytes_and_closes_until_it_ends() {
        let (relay, mut peer, mut node) = connected();
        relay.set_cut(true);
        node.write_all(b"held").unwrap();
        drop(node);
        peer.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        assert_eq!(peer.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);

        relay.set_cut(false);
        peer.set_read_timeout(None).unwrap();
        assert_eq!(std::io::read_to_string(peer).unwrap(), "held");
    }
}
