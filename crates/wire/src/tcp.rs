//! Keeps TCP from holding back what our own nodes write to each other (journals 4052 and 6100).

#![expect(unsafe_code, reason = "no crate of ours binds `TCP_RTO_MIN_US` or `SIOCOUTQ`")]

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use libc::c_int;
use rustix::net::sockopt;

/// Every ten seconds BBR slows a busy link to four packets a round trip, for 200 ms, unless it has
/// started afresh since.
pub const RESTART_BBR_EVERY: Duration = Duration::from_secs(8);
/// Less than this leaves in one go, whatever rate BBR has in mind.
const BURST_BYTES: usize = 16 << 10;
/// From linux/tcp.h, since 6.15.
const TCP_RTO_MIN_US: c_int = 45;
/// The kernel takes nothing under two of its ticks, which the second is on any build.
const LEAST_TIMEOUTS_US: [c_int; 2] = [5_000, 20_000];

/// Call it for a new connection, and then at least every [`RESTART_BBR_EVERY`].
pub fn send_promptly(socket: impl AsFd) -> io::Result<()> {
    restart_bbr(&socket);
    // If a message's last packet is lost, or a repeated one, Linux waits 200 ms unless more is sent.
    _ = LEAST_TIMEOUTS_US.iter().any(|least| {
        let (fd, size) = (socket.as_fd().as_raw_fd(), size_of::<c_int>() as libc::socklen_t);
        let least = std::ptr::from_ref(least).cast();
        // SAFETY: the kernel reads `size` bytes of `least`.
        unsafe { libc::setsockopt(fd, libc::SOL_TCP, TCP_RTO_MIN_US, least, size) == 0 }
    });
    // Nagle's algorithm meeting a delayed ACK costs 40 ms.
    Ok(sockopt::set_tcp_nodelay(&socket, true)?)
}

/// Call it before writing so many `bytes`.
///
/// BBR takes a link that is often idle for a slow one, since a burst's time includes a round trip, and
/// then spreads each photo over several. So it starts afresh whenever the link has caught up. One
/// that is full never does, and keeps the rate that BBR has found.
pub fn prepare_to_send(socket: impl AsFd, bytes: usize) {
    if bytes >= BURST_BYTES && unacknowledged(&socket) < BURST_BYTES {
        restart_bbr(socket);
    }
}

/// CUBIC and Reno take any lost packet for a full network, and start slowly again after 200 ms of
/// silence. A kernel without BBR refuses it, and an operator's other choice stands.
fn restart_bbr(socket: impl AsFd) {
    let choose = |control| sockopt::set_tcp_congestion(&socket, control);
    match sockopt::tcp_congestion(&socket).as_deref() {
        Ok("cubic" | "reno") => _ = choose("bbr"),
        Ok("bbr") => _ = choose("reno").and_then(|()| choose("bbr")),
        _ => {}
    }
}

/// The bytes that were written and have not been acknowledged.
fn unacknowledged(socket: impl AsFd) -> usize {
    let mut bytes: c_int = 0;
    // SAFETY: the kernel writes one integer.
    unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes as usize
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    fn connection() -> (TcpStream, TcpListener) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener)
    }

    #[test]
    fn bbr_starts_afresh_for_a_photo_unless_the_link_is_behind() {
        let (mut socket, _never_read) = connection();
        let has_bbr = sockopt::set_tcp_congestion(&socket, "bbr").is_ok();
        // A restart shows by its taking Reno's place.
        let restarts = |socket: &TcpStream, bytes| {
            sockopt::set_tcp_congestion(socket, "reno").unwrap();
            prepare_to_send(socket, bytes);
            sockopt::tcp_congestion(socket).unwrap() == "bbr"
        };
        assert!(!restarts(&socket, 100));
        assert_eq!(restarts(&socket, 100_000), has_bbr);

        socket.set_nonblocking(true).unwrap();
        while socket.write(&[0; 1 << 16]).is_ok() {}
        assert!(!restarts(&socket, 100_000));
    }

    #[test]
    fn a_lost_packet_is_repeated_within_a_deadline_where_the_kernel_allows_that() {
        let (socket, _listener) = connection();
        send_promptly(&socket).unwrap();
        let (mut least, mut size): (c_int, _) = (0, size_of::<c_int>() as libc::socklen_t);
        // SAFETY: the kernel writes at most `size` bytes to `least`.
        let is_known = unsafe {
            let (fd, least) = (socket.as_raw_fd(), (&raw mut least).cast());
            libc::getsockopt(fd, libc::SOL_TCP, TCP_RTO_MIN_US, least, &raw mut size) == 0
        };
        assert!(!is_known || least <= 20_000, "{least}");
    }
}
