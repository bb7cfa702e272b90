//! A relay's connections to its server, and its port, which is open only while the server's is.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use hyper::http::uri::Authority;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

/// Long enough for two lost packets.
const DIAL_PATIENCE: Duration = Duration::from_secs(4);
const DIAL_EVERY: Duration = Duration::from_millis(100);

pub async fn dial(server: &Authority) -> io::Result<TcpStream> {
    let socket = timeout(DIAL_PATIENCE, TcpStream::connect(server.as_str())).await??;
    socket.set_nodelay(true).map(|()| socket)
}

/// Refuses connections for as long as the server does, which is how a balancer learns that it is dead.
pub async fn reopen(address: SocketAddr, server: &Authority) -> TcpListener {
    let attempt = async || {
        let port = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        port.set_reuseaddr(true)?;
        port.bind(address)?;
        while dial(server).await.is_err() {
            sleep(DIAL_EVERY).await;
        }
        port.listen(1024)
    };
    loop {
        match attempt().await {
            Ok(listener) => return listener,
            Err(_) => sleep(DIAL_EVERY).await,
        }
    }
}

/// Waits for that without reading, since a server may speak before its client does.
pub async fn hung_up(server: &TcpStream) {
    while server.ready(Interest::READABLE).await.is_ok_and(|it| !it.is_read_closed()) {
        sleep(DIAL_EVERY).await;
    }
}
