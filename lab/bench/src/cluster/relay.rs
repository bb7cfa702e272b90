//! The `cut` fault and a network's delay without root: a relay in front of a node.
//!
//! While it is cut neither side hears bytes, an error or a close, and all sockets stay open. As
//! with TCP over a real outage, what was sent meanwhile arrives afterwards.

use std::io;
use std::net::SocketAddr;

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use tailcut_workload::Network;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

/// A sender waits while this many of its writes are on their way.
const MOST_DELAYED: usize = 256;

/// Runs on a thread of its own until it is dropped.
pub struct Relay {
    pub address: SocketAddr,
    cut: watch::Sender<bool>,
}

impl Relay {
    pub fn start(listen: SocketAddr, node: SocketAddr, network: Network) -> io::Result<Self> {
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
            .spawn(move || runtime.block_on(accept(listener, node, network, gate)))?;
        Ok(Self { address, cut })
    }

    pub fn set_cut(&self, cut: bool) {
        self.cut.send_replace(cut);
    }
}

type Gate = watch::Receiver<bool>;

async fn accept(listener: TcpListener, node: SocketAddr, network: Network, mut gate: Gate) {
    loop {
        tokio::select! {
            accepted = listener.accept() => if let Ok((peer, _)) = accepted {
                tokio::spawn(join(peer, node, network, gate.clone()));
            },
            changed = gate.changed() => if changed.is_err() {
                return;
            },
        }
    }
}

async fn join(
    mut peer: TcpStream,
    node: SocketAddr,
    network: Network,
    mut gate: Gate,
) -> Option<()> {
    gate.wait_for(|&cut| !cut).await.ok()?;
    let mut node = TcpStream::connect(node).await.ok()?;
    peer.set_nodelay(true).and(node.set_nodelay(true)).ok()?;
    let ((from_peer, to_peer), (from_node, to_node)) = (peer.split(), node.split());
    tokio::select! {
        end = pass_on(from_peer, to_node, network, gate.clone()) => end,
        end = pass_on(from_node, to_peer, network, gate) => end,
    }
}

async fn pass_on(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    network: Network,
    mut gate: Gate,
) -> Option<()> {
    let (sender, mut delayed) = mpsc::channel(if network.delays() { MOST_DELAYED } else { 1 });
    let mut rng = Pcg64Mcg::seed_from_u64(from.peer_addr().ok()?.port().into());
    let reading = async {
        let mut buffer = vec![0; 16 << 10];
        loop {
            // No bytes stand for the end, which takes its time too.
            let length = from.read(&mut buffer).await.unwrap_or(0);
            let due = network.delays().then(|| Instant::now() + network.delay(false, &mut rng));
            sender.send((due, buffer[..length].to_vec())).await.ok()?;
        }
    };
    let writing = async {
        loop {
            let (due, bytes) = delayed.recv().await?;
            if let Some(due) = due {
                sleep_until(due).await;
            }
            gate.wait_for(|&cut| !cut).await.ok()?;
            to.write_all(Some(&bytes).filter(|it| !it.is_empty())?).await.ok()?;
        }
    };
    tokio::select! {
        end = reading => end,
        end = writing => end,
    }
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::{Duration, Instant};

    use super::{Network, Relay};
    use crate::cluster::port::LOOPBACK;

    fn connected(network: Network) -> (Relay, TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let relay = Relay::start(LOOPBACK, listener.local_addr().unwrap(), network).unwrap();
        let peer = TcpStream::connect(relay.address).unwrap();
        (relay, peer, listener.accept().unwrap().0)
    }

    #[test]
    fn delayed_bytes_come_in_order_and_before_the_close() {
        let network = Network { round_trip_ms: 40.0, jitter_ms: 5.0, ..Network::default() };
        let ((_relay, peer, mut node), began) = (connected(network), Instant::now());
        "in order".bytes().for_each(|byte| node.write_all(&[byte]).unwrap());
        drop(node);
        assert_eq!(std::io::read_to_string(peer).unwrap(), "in order");
        assert!(began.elapsed() >= Duration::from_millis(20));
    }

    #[test]
    fn a_cut_holds_bytes_and_closes_until_it_ends() {
        let (relay, mut peer, mut node) = connected(Network::default());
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
