//! Settings that the operating system's defaults get wrong for us.

use std::io;
use std::net::TcpStream;
use std::time::Duration;

use rustix::net::sockopt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::send_promptly;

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

/// The usual soft limit of 1,024 is fewer connections than one busy node has.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the open-file limit ({error}); raise it with `ulimit -n`");
    }
}
