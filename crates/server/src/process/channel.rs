//! How a server and a child reach each other: a socket for short messages, and shared memory for rows.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use memmap2::MmapRaw;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::retry_on_intr;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tailcut_bundle::MAX_INPUT_BYTES;

const LONGEST_MESSAGE: usize = 8 << 10;
/// For as many descriptors as Linux lets one message carry.
const DESCRIPTOR_SPACE: usize = rustix::cmsg_space!(ScmRights(253));

pub struct Channel(pub OwnedFd);

impl Channel {
    pub fn pair() -> io::Result<(Self, OwnedFd)> {
        let (kind, flags) = (SocketType::SEQPACKET, SocketFlags::CLOEXEC);
        let (ours, theirs) = net::socketpair(AddressFamily::UNIX, kind, flags, None)?;
        Ok((Self(ours), theirs))
    }

    pub fn send(&self, message: &impl Serialize, descriptors: &[BorrowedFd]) -> io::Result<()> {
        let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
        let mut space = [MaybeUninit::uninit(); DESCRIPTOR_SPACE];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !descriptors.is_empty() {
            control.push(SendAncillaryMessage::ScmRights(descriptors));
        }
        let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
        net::sendmsg(self, &[IoSlice::new(&bytes)], &mut control, flags)?;
        Ok(())
    }

    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<(T, Vec<OwnedFd>)> {
        let (mut bytes, mut space) =
            ([0; LONGEST_MESSAGE], [MaybeUninit::uninit(); DESCRIPTOR_SPACE]);
        let (mut control, flags) = (RecvAncillaryBuffer::new(&mut space), RecvFlags::CMSG_CLOEXEC);
        let receive =
            || net::recvmsg(self, &mut [IoSliceMut::new(&mut bytes)], &mut control, flags);
        let length = retry_on_intr(receive)?.bytes;
        let descriptors = match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
            _ if length == 0 => return Err(ErrorKind::UnexpectedEof.into()),
            _ => Vec::new(),
        };
        Ok((postcard::from_bytes(&bytes[..length]).map_err(io::Error::other)?, descriptors))
    }

    /// Whether a message or the end has come within that time.
    pub fn is_ready_within(&self, time: Duration) -> bool {
        let (mut ours, time) = ([PollFd::new(self, PollFlags::IN)], time.try_into().ok());
        poll(&mut ours, time.as_ref()) == Ok(1)
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Memory that a server shares with one worker. Each message hands its bytes to the other process.
/// Only the pages that are used take any room.
pub struct Buffer(MmapRaw);

/// Of the job in a buffer. Either process may use them at any time.
pub struct Flags {
    pub has_begun: AtomicBool,
    pub is_cancelled: AtomicBool,
    /// The threads that it may use at present.
    pub lanes: AtomicU8,
}

#[expect(unsafe_code, reason = "the compiler cannot see another process take its turn")]
impl Buffer {
    pub fn create() -> io::Result<(Self, File)> {
        let file = File::from(memfd_create("rows", MemfdFlags::CLOEXEC)?);
        file.set_len((MAX_INPUT_BYTES + size_of::<Flags>()) as u64)?;
        Ok((Self::map(&file)?, file))
    }

    pub fn map(file: &File) -> io::Result<Self> {
        MmapRaw::map_raw(file).map(Self)
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: they lie within the mapping, and the other process waits for its turn.
        unsafe { std::slice::from_raw_parts_mut(self.0.as_mut_ptr(), MAX_INPUT_BYTES) }
    }

    /// The first `length` bytes, and the flags.
    pub fn job(&self, length: usize) -> (&[u8], &Flags) {
        // SAFETY: as for `bytes`.
        let bytes = unsafe { std::slice::from_raw_parts(self.0.as_ptr(), MAX_INPUT_BYTES) };
        (&bytes[..length], self.flags())
    }

    pub fn flags(&self) -> &Flags {
        // SAFETY: they are the mapping's last bytes, which are only ever used in this way.
        unsafe { &*self.0.as_ptr().add(MAX_INPUT_BYTES).cast() }
    }
}
