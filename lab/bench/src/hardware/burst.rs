//! What one read of a TUN device gives: a virtio header, and then one IPv4 packet, or a run of TCP
//! packets under one set of headers, as a network card would be handed them.

use std::net::Ipv4Addr;
use std::ops::Range;

/// Where the IP header starts.
const IP: usize = 10;
pub const LARGEST: usize = IP + (1 << 16);
/// Ethernet's header, checksum, preamble and gap.
const FRAMING: usize = 38;
const FIN_AND_PUSH: u8 = 0x09;

pub struct Burst(pub Vec<u8>);

impl Burst {
    /// `None` for anything but IPv4.
    pub fn new(bytes: &[u8]) -> Option<Self> {
        (bytes.len() >= IP + 20 && bytes[IP] >> 4 == 4).then(|| Self(bytes.to_vec()))
    }

    pub fn destination(&self) -> Ipv4Addr {
        self.word(IP + 16).into()
    }

    /// How many packets a wire would carry.
    pub fn packets(&self) -> usize {
        self.segment_size().map_or(1, |size| (self.0.len() - self.payload_at()).div_ceil(size))
    }

    pub fn bits_on_wire(&self) -> usize {
        let repeats = self.segment_size().map_or(0, |_| self.payload_at() - IP);
        8 * (self.0.len() - IP + FRAMING + (self.packets() - 1) * (repeats + FRAMING))
    }

    /// The runs of packets that are left, given whether each in turn is lost.
    pub fn without(self, mut is_lost: impl FnMut() -> bool) -> Vec<Self> {
        let packets = self.packets();
        let lost = Vec::from_iter((0..packets).filter(|_| is_lost()));
        if lost.is_empty() {
            return vec![self];
        }
        let starts = [0].into_iter().chain(lost.iter().map(|packet| packet + 1));
        let runs = starts.zip(lost.iter().copied().chain([packets])).map(|(from, to)| from..to);
        runs.filter(|run| !run.is_empty()).filter_map(|run| self.part(run)).collect()
    }

    /// The kernel takes TCP's checksum on trust, as the virtio header says that it is yet to be made.
    fn part(&self, packets: Range<usize>) -> Option<Self> {
        let (size, tcp) = (self.segment_size()?, self.tcp_at());
        let (headers, payload) = self.0.split_at(self.payload_at());
        let (from, to) = (packets.start * size, payload.len().min(packets.end * size));
        let mut bytes = [headers, &payload[from..to]].concat();

        let sequence = self.word(tcp + 4).wrapping_add(from as u32);
        bytes[tcp + 4..][..4].copy_from_slice(&sequence.to_be_bytes());
        if to < payload.len() {
            bytes[tcp + 13] &= !FIN_AND_PUSH;
        }
        let length = (bytes.len() - IP) as u16;
        bytes[IP + 2..][..2].copy_from_slice(&length.to_be_bytes());
        bytes[IP + 10..][..2].fill(0);
        let words = bytes[IP..tcp].as_chunks().0.iter().map(|&pair| u16::from_be_bytes(pair));
        let sum = words.fold(0u16, |sum, word| {
            let (sum, carry) = sum.overflowing_add(word);
            sum + u16::from(carry)
        });
        bytes[IP + 10..][..2].copy_from_slice(&(!sum).to_be_bytes());
        Some(Self(bytes))
    }

    /// The payload of each packet, unless there is only one.
    fn segment_size(&self) -> Option<usize> {
        (self.0[1] != 0).then(|| u16::from_ne_bytes([self.0[4], self.0[5]]).into())
    }

    fn tcp_at(&self) -> usize {
        IP + 4 * usize::from(self.0[IP] & 0xf)
    }

    fn payload_at(&self) -> usize {
        self.tcp_at() + 4 * usize::from(self.0[self.tcp_at() + 12] >> 4)
    }

    fn word(&self, at: usize) -> u32 {
        u32::from_be_bytes(*self.0[at..].first_chunk().expect("it is within a header"))
    }
}
