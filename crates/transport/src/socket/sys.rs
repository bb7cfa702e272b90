//! The system calls on sockets for which we have no safe binding.

#![expect(unsafe_code, reason = "no crate of ours binds `TCP_INQ` or `TCP_INFO`")]

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::{Duration, Instant, SystemTime};

use tokio::io::ReadBuf;

/// What the kernel says with a read, on a TCP socket.
#[derive(Default)]
pub struct Received {
    /// When the last of the bytes came.
    pub stamp: Option<Instant>,
    pub unread: Option<u64>,
}

pub fn turn_on(socket: BorrowedFd, level: libc::c_int, option: libc::c_int) {
    let (on, size): (libc::c_int, _) = (1, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the kernel reads `size` bytes of `on`.
    unsafe {
        let on = (&raw const on).cast();
        libc::setsockopt(socket.as_raw_fd(), level, option, on, size);
    }
}

/// Reads at most `room` bytes. A Unix socket gets no room for messages, which could bring descriptors.
pub fn receive(
    socket: BorrowedFd,
    is_tcp: bool,
    buf: &mut ReadBuf,
    room: usize,
    flags: libc::c_int,
) -> io::Result<Received> {
    let (mut control, mut received) = ([0_u64; 8], Received::default());
    // SAFETY: the kernel writes no more than `room` bytes of `buf`, says how many, and leaves whole
    // messages in `control`, each with the type that its name stands for.
    unsafe {
        let unfilled = &mut buf.unfilled_mut()[..room];
        let mut slice = libc::iovec { iov_base: unfilled.as_mut_ptr().cast(), iov_len: room };
        let mut header: libc::msghdr = std::mem::zeroed();
        (header.msg_iov, header.msg_iovlen) = (&raw mut slice, 1);
        header.msg_control = control.as_mut_ptr().cast();
        header.msg_controllen = if is_tcp { size_of_val(&control) as _ } else { 0 };
        let read = libc::recvmsg(socket.as_raw_fd(), &raw mut header, flags);
        let read = usize::try_from(read).map_err(|_| io::Error::last_os_error())?;
        buf.assume_init(read);
        buf.advance(read);
        let mut next = libc::CMSG_FIRSTHDR(&header);
        while let Some(message) = next.as_ref() {
            let data = libc::CMSG_DATA(next);
            match (message.cmsg_level, message.cmsg_type) {
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let time = data.cast::<libc::timespec>().read_unaligned();
                    let time = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
                    // It is by the wall clock, so we trust it only for this short wait.
                    let waited = (SystemTime::UNIX_EPOCH + time).elapsed().ok();
                    received.stamp = waited.and_then(|it| Instant::now().checked_sub(it));
                }
                (libc::SOL_TCP, libc::TCP_CM_INQ) => {
                    received.unread = Some(data.cast::<u32>().read_unaligned().into());
                }
                _ => {}
            }
            next = libc::CMSG_NXTHDR(&header, next);
        }
    }
    Ok(received)
}

/// How long ago a TCP connection was opened, if we have sent nothing on it. Zero for any other socket.
pub fn age_of_new(socket: BorrowedFd) -> Duration {
    let (fd, mut size) = (socket.as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: it is all integers, and the kernel writes no more than `size` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(fd, libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size);
        info
    };
    Duration::from_millis(info.tcpi_last_data_sent.into())
}
