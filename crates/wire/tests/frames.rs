//! Whatever is sent arrives as it was, and whatever else arrives ends the link.

use std::io::{self, Cursor, Read, Write};
use std::time::Duration;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use tailcut_core::protocol::{
    Cores, DropReason, Job, JobId, Keep, Largest, Load, Opening, Passing, Priority, RanOn, Recheck,
    RecheckId, Sharing, Tag, TenantSize, ToFrontend, ToServer, Update, Version,
};
use tailcut_core::{Digest, Output, Role, Time};
use tailcut_wire::{Decode, Encode, Link, LinkError};

type Request = ToServer<Bytes>;
type Reply = ToFrontend<Output>;

/// A peer that says `script` and hangs up.
#[derive(Default)]
struct Peer {
    script: Cursor<Vec<u8>>,
    received: Vec<u8>,
}

impl Read for Peer {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.script.read(buffer)
    }
}

impl Write for Peer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // A little at a time, like a socket that is nearly full.
        self.received.write(&bytes[..bytes.len().min(100)])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn to_bytes(messages: &[impl Encode]) -> Vec<u8> {
    let mut link = Link::new(Peer::default());
    messages.iter().for_each(|message| link.send(message).unwrap());
    link.flush().unwrap();
    link.stream().received.clone()
}

fn from_bytes<M: Decode>(bytes: Vec<u8>, read_size: usize) -> (Vec<M>, LinkError) {
    let mut link = Link::new(Peer { script: Cursor::new(bytes), ..Peer::default() });
    let mut messages = Vec::new();
    loop {
        if let Err(end) = link.receive(&mut vec![0; read_size], |message| messages.push(message)) {
            return (messages, end);
        }
    }
}

fn greeting() -> Vec<u8> {
    to_bytes(&[] as &[Request])
}

fn output() -> impl Strategy<Value = Output> {
    any::<(Vec<f32>, Option<Vec<u8>>)>().prop_map(|(scores, others)| Output {
        scores: scores.into(),
        others: others.map(Into::into),
    })
}

fn tag() -> impl Strategy<Value = Tag> {
    any::<[u8; 16]>().prop_map(Tag)
}

fn duration() -> impl Strategy<Value = Duration> {
    any::<u64>().prop_map(Duration::from_nanos)
}

fn request() -> impl Strategy<Value = Request> {
    let job = (any::<([u64; 3], [u8; 32], bool, bool, Vec<u8>)>(), prop::option::of(duration()));
    let keep = prop::option::of((tag(), any::<[u64; 2]>()));
    let run = (job, keep).prop_map(|((fields, heartbeat), keep)| {
        let ([id, sent_at, start_by], bundle, parity, extra, input) = fields;
        ToServer::Run(Job {
            id: JobId(id),
            bundle: Digest(bundle),
            role: if parity { Role::Parity(tailcut_core::SizeId(0)) } else { Role::Model },
            input: input.into(),
            sent_at: Time::from_nanos(sent_at),
            start_by: Time::from_nanos(start_by),
            extra,
            cpu_only: id % 2 == 0,
            priority: Priority(id as u8),
            patience: heartbeat.unwrap_or_default(),
            width: sent_at as u8,
            borrows_at: extra.then(|| Time::from_nanos(id)),
            heartbeat,
            quiet: heartbeat.unwrap_or_default() / 2,
            tenant: 9,
            displaces: id % 3 == 0,
            tenant_millilanes: start_by as u32,
            keep: keep.map(|(tag, [until, owner])| Keep {
                tag,
                until: Time::from_nanos(until),
                owner,
            }),
        })
    });
    prop_oneof![
        run,
        tag().prop_map(ToServer::Collect),
        any::<u64>().prop_map(|id| ToServer::Cancel(JobId(id)))
    ]
}

fn reply() -> impl Strategy<Value = Reply> {
    use DropReason::{Busy, Cancelled, Failed, NotServing};
    let digest = || any::<[u8; 32]>().prop_map(Digest);
    let job = || any::<u64>().prop_map(JobId);
    let ran_on = prop::sample::select(vec![RanOn::Usual, RanOn::Cpu, RanOn::CpuAfterFailure]);
    let update = prop_oneof![
        (any::<u16>(), vec(digest(), 0..4))
            .prop_map(|(lanes, bundles)| Update::Serving { lanes, bundles }),
        (job(), digest(), output(), duration(), duration(), ran_on).prop_map(
            |(job, bundle, output, queued, ran, ran_on)| Update::Done {
                job,
                bundle,
                output,
                queued,
                ran,
                ran_on,
                sharing: Sharing {
                    widest: job.0 as u8,
                    more_lanes: (job.0 >> 8) as u16,
                    saved_percent: (job.0 >> 24) as u16
                }
            }
        ),
        (job(), prop::sample::select(vec![Busy, Cancelled, NotServing, Failed]))
            .prop_map(|(job, why)| Update::Dropped { job, why }),
        (tag(), prop::option::of((digest(), output())))
            .prop_map(|(tag, found)| Update::Collected { tag, found }),
        Just(Update::Heartbeat),
    ];
    let opening = (duration(), any::<(u16, bool)>()).prop_map(|(wait, (room, is_batch))| Opening {
        wait,
        room,
        is_batch,
    });
    let cores = (any::<bool>(), prop::option::of(duration()))
        .prop_map(|(reports_changes, would_stop)| Cores { reports_changes, would_stop });
    let load = (any::<(u16, u8, u8, i8)>(), prop::option::of(opening), prop::option::of(cores))
        .prop_map(|((others, busy_percent, extra_percent, crowding_percent), opening, cores)| {
            Load {
                others,
                passing: opening
                    .filter(|it| it.is_batch)
                    .map(|it| Passing { below: it.wait / 2, wait: it.wait / 3 }),
                largest: opening.filter(|it| it.room % 3 == 0).map(|it| Largest {
                    size: TenantSize { tenant: others.into(), millilanes: it.room.into() },
                    wait: it.wait / 7,
                    stoppable: busy_percent,
                }),
                busy_percent,
                extra_percent,
                crowding_percent,
                opening,
                yielding: opening
                    .filter(|it| it.room % 2 == 0)
                    .map(|it| [2, 3].map(|part| Opening { wait: it.wait / part, ..it })),
                cores,
                takes_reservations: others % 2 == 0,
                holds_ours: others % 3 == 0,
                has_backend: others % 5 == 0,
            }
        });
    (load, update).prop_map(|(load, update)| ToFrontend { load, update })
}

proptest! {
    #[test]
    fn an_input_that_is_not_copied_makes_the_same_bytes(requests in vec(request(), 0..8)) {
        let (expected, mut link) = (to_bytes(&requests), Link::new(Peer::default()));
        for mut request in requests {
            let tail = match &mut request {
                ToServer::Run(job) => std::mem::take(&mut job.input),
                _ => Bytes::new(),
            };
            link.send_with(&request, tail).unwrap();
        }
        link.flush().unwrap();
        prop_assert_eq!(&link.stream().received, &expected);
    }

    #[test]
    fn requests_survive_any_fragmenting(sent in vec(request(), 0..8), read_size in 1..400usize) {
        let (received, end) = from_bytes::<Request>(to_bytes(&sent), read_size);
        prop_assert_eq!(received, sent);
        prop_assert!(matches!(end, LinkError::Closed));
    }

    #[test]
    fn replies_survive_any_fragmenting(sent in vec(reply(), 0..8), read_size in 1..400usize) {
        let (received, end) = from_bytes::<Reply>(to_bytes(&sent), read_size);
        prop_assert_eq!(received, sent);
        prop_assert!(matches!(end, LinkError::Closed));
    }

    #[test]
    fn a_damaged_byte_is_never_delivered(
        sent in vec(reply(), 1..8),
        place: prop::sample::Index,
        damage in 1..=255u8,
    ) {
        let mut bytes = to_bytes(&sent);
        *place.get_mut(&mut bytes) ^= damage;
        let (received, _) = from_bytes::<Reply>(bytes, 64);
        prop_assert!(received.len() < sent.len() && sent.starts_with(&received));
    }

    #[test]
    fn noise_is_never_delivered(noise in vec(any::<u8>(), 0..400)) {
        let bytes = [greeting(), noise].concat();
        prop_assert!(from_bytes::<Request>(bytes.clone(), 64).0.is_empty());
        prop_assert!(from_bytes::<Reply>(bytes, 64).0.is_empty());
    }

    /// Past the checksum. Small bytes make valid tags and flags likely.
    #[test]
    fn only_what_could_have_been_sent_decodes(frame in vec(prop_oneof![0..2u8, 0..8u8], 0..100)) {
        fn check<M: Decode + Encode>(version: Version, frame: &[u8]) {
            if let Ok(message) = M::decode(version, frame) {
                let mut again = Vec::new();
                message.encode(version, &mut again);
                // Version 6 has two bytes for a backend's failure.
                if let (Version::V6, [.., last @ 4], [.., 6]) = (version, &mut again[..], frame) {
                    *last = 6;
                }
                assert_eq!(again, frame);
            }
        }
        for length in 0..=frame.len() {
            for version in (Version::OLDEST.0..=Version::NEWEST.0).map(Version) {
                check::<Request>(version, &frame[..length]);
                check::<Reply>(version, &frame[..length]);
            }
        }
    }
}

#[test]
fn a_huge_frame_is_refused_on_its_header() {
    let (_, end) = from_bytes::<Request>([greeting(), vec![0xff; 8]].concat(), 64);
    assert!(matches!(end, LinkError::TooLarge { .. }), "{end}");
}

#[test]
fn a_recheck_has_room_for_the_largest_input_and_output_together() {
    let input = vec![1; 16 << 20].into();
    let agreed = Output { scores: vec![0.5; 1_000_000].into(), others: None };
    let recheck = Recheck { id: RecheckId(1), bundle: Digest([2; 32]), input, agreed };
    let mut frame = Vec::new();
    Request::Recheck(recheck).encode(Version::NEWEST, &mut frame);
    assert!(frame.len() <= Request::MAX_BYTES);
}

#[test]
fn another_protocol_is_told_apart() {
    let (_, end) = from_bytes::<Request>(b"GET / HTTP/1.1\r\n".to_vec(), 64);
    assert!(matches!(end, LinkError::NotTailcut), "{end}");
}
