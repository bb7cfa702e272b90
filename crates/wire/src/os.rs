//! Settings that the operating system's defaults get wrong for us.

use std::io;
use std::net::TcpStream;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::net::sockopt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const UNACKNOWLEDGED_MS: u32 = 2000;

/// Makes a connected socket fit for [`Links`](crate::Links).
pub fn prepare_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    send_promptly(socket)?;
    // The kernel reaps an idle link whose peer lost power, and we need not wake up for it.
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, Duration::from_secs(30))?;
    sockopt::set_tcp_keepintvl(socket, Duration::from_secs(5))?;
    // A peer that is cut off, or has a new address, acknowledges nothing. TCP would retry for a
    // quarter of an hour, while jobs with long deadlines waited for it.
    sockopt::set_tcp_user_timeout(socket, UNACKNOWLEDGED_MS)?;
    Ok(())
}

/// Every ten seconds BBR slows a busy link to four packets a round trip, for 200 ms, unless it has
/// started afresh since (journal 4052).
pub const RESTART_BBR_EVERY: Duration = Duration::from_secs(8);

/// Keeps TCP from holding back what is written to a socket between our own nodes, for [`RESTART_BBR_EVERY`].
pub fn send_promptly(socket: impl AsFd) -> io::Result<()> {
    // CUBIC and Reno take any lost packet for a full network, and start slowly again after 200 ms of
    // silence. A kernel without BBR refuses it, and an operator's other choice stands.
    let choose = |control| sockopt::set_tcp_congestion(&socket, control);
    match sockopt::tcp_congestion(&socket).as_deref() {
        Ok("cubic" | "reno") => _ = choose("bbr"),
        Ok("bbr") => _ = choose("reno").and_then(|()| choose("bbr")),
        _ => {}
    }
    // Nagle's algorithm meeting a delayed ACK costs 40 ms.
    Ok(sockopt::set_tcp_nodelay(&socket, true)?)
}

/// The usual soft limit of 1,024 is fewer connections than one busy node has.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the open-file limit ({error}); raise it with `ulimit -n`");
    }
}
