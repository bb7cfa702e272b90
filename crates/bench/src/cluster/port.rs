use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::net::TcpSocket;

/// A loopback port that stays ours for the whole run, even while its node is dead.
///
/// It is held by a socket that is bound but never listens. Linux hands such a port to nobody who
/// asks for any free one, yet lets a node that names it listen there, given `SO_REUSEADDR` on both.
pub struct Port {
    pub address: SocketAddr,
    _holder: TcpSocket,
}

impl Port {
    pub fn reserve() -> io::Result<Self> {
        let holder = TcpSocket::new_v4()?;
        holder.set_reuseaddr(true)?;
        holder.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        Ok(Self { address: holder.local_addr()?, _holder: holder })
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_node_can_come_and_go_and_nobody_else_gets_its_port() {
        let port = Port::reserve().unwrap();
        for _ in 0..2 {
            assert!(TcpStream::connect(port.address).is_err());
            let _node = TcpListener::bind(port.address).unwrap();
            TcpStream::connect(port.address).unwrap();
        }
        assert!((0..50_000).all(|_| Port::reserve().unwrap().address != port.address));
    }
}
