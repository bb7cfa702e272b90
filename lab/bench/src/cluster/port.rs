use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tokio::net::TcpSocket;

use crate::hardware::Machine;
use crate::split::Split;

pub const LOOPBACK: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// Says where the next socket that other hosts must reach is to listen.
pub struct Addresses {
    /// How other hosts know this one. Without it, all is on loopback.
    pub host: Option<String>,
    next_port: Option<u16>,
}

impl Addresses {
    pub fn new(split: Option<&Split>) -> Self {
        let host = split.and_then(|split| split.host.clone());
        Self { host, next_port: split.and_then(|split| split.first_port) }
    }

    pub fn next(&mut self) -> SocketAddr {
        let port = self.next_port.unwrap_or(0);
        self.next_port = self.next_port.map(|port| port.saturating_add(1));
        (Ipv4Addr::UNSPECIFIED, port).into()
    }
}

/// A port that stays ours for the whole run, even while its node is dead.
///
/// It is held by a socket that is bound but never listens. Linux hands such a port to nobody who
/// asks for any free one, yet lets a node that names it listen there, given `SO_REUSEADDR` on both.
pub struct Port {
    pub address: SocketAddr,
    _holder: TcpSocket,
}

impl Port {
    /// Any free port.
    pub fn reserve_on(machine: &Machine) -> anyhow::Result<Self> {
        machine.run(|| Ok(Self::reserve_at((machine.address, 0).into())?))
    }

    pub fn reserve_at(address: SocketAddr) -> io::Result<Self> {
        let holder = TcpSocket::new_v4()?;
        holder.set_reuseaddr(true)?;
        holder.bind(address)?;
        Ok(Self { address: holder.local_addr()?, _holder: holder })
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_node_can_come_and_go_and_nobody_else_gets_its_port() {
        let port = Port::reserve_at(LOOPBACK).unwrap();
        for _ in 0..2 {
            assert!(TcpStream::connect(port.address).is_err());
            let _node = TcpListener::bind(port.address).unwrap();
            TcpStream::connect(port.address).unwrap();
        }
        assert!((0..50_000).all(|_| Port::reserve_at(LOOPBACK).unwrap().address != port.address));
    }
}
