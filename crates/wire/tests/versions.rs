//! Each version's bytes, written out by hand. If a change breaks these tests, it breaks upgrades:
//! mend the codec, and leave the bytes alone.

use std::io::{self, Read, Write};

use bytes::Bytes;
use tailcut_core::protocol::{
    Class, Dispute, DropReason, JobId, RanOn, Recheck, RecheckId, Sharing, Tag, ToFrontend,
    ToServer, Update, Version,
};
use tailcut_core::{Digest, Fingerprint, Output, Role, SizeId};
use tailcut_wire::{Decode, Encode, Link, LinkError};

type Request = ToServer<Bytes>;
type Reply = ToFrontend<Output>;

const DIGEST: &str = "abababababababababababababababababababababababababababababababab";
const SERVING: &str = "LOAD  03 0400 DIGEST";
const OUTPUT: &str = "01000000 07 0000803f";
const CANCEL: &str = "02 0700000000000000";
const HEARTBEAT: &str = "LOAD  06";
const LOAD: &str = "0100 02 03 00 fc 01 0500000000000000 0600 01";
const OFFER_6: &str = "0600 00 00  06";
const OFFER_7: &str = "0700 00 00  06";
const OFFER_8: &str = "0800 00 00  06";
const BUNDLE: Digest = Digest([0xab; 32]);

fn hex(text: &str) -> Vec<u8> {
    let text = text.replace("SEVEN", &format!("07{:030}", 0)).replace("OUTPUT", OUTPUT);
    let digits = text.replace("DIGEST", DIGEST).replace("LOAD", LOAD).replace(' ', "");
    let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
    (0..digits.len()).step_by(2).map(byte).collect()
}

/// Decodes version 6's bytes, and checks that they encode as they were.
fn old<M: Decode + Encode>(text: &str) -> M {
    read(Version::V6, text)
}

fn read<M: Decode + Encode>(version: Version, text: &str) -> M {
    let (message, mut again) = (M::decode(version, &hex(text)).unwrap(), Vec::new());
    message.encode(version, &mut again);
    assert_eq!(again, hex(text));
    message
}

#[test]
fn requests_keep_their_version_6_bytes() {
    let times = "0100000000000000 0200000000000000 0300000000000000";
    let run = |role, tail| match old(&format!("01 0700000000000000 DIGEST {role} {times} {tail}")) {
        Request::Run(job) => job,
        other => panic!("{other:?}"),
    };
    let job = run("00", "00 00 00 SEVEN 00 00 0809");
    assert_eq!((job.id, job.bundle, job.role), (JobId(7), Digest([0xab; 32]), Role::Model));
    assert_eq!(
        (job.sent_at.as_nanos(), job.start_by.as_nanos(), job.patience.as_nanos()),
        (1, 2, 3)
    );
    assert_eq!((job.extra, job.heartbeat, &job.input[..]), (false, None, &[8, 9][..]));

    let job = run(
        "04",
        &format!(
            "01 01 01 0400000000000000 SEVEN 09 01 {} 0500000000000000 0600000000000000 0809",
            "cd".repeat(16)
        ),
    );
    assert!(
        job.role == Role::Parity(SizeId(3)) && job.extra && job.keep.unwrap().until.as_nanos() == 5
    );
    assert_eq!((job.heartbeat.unwrap().as_nanos(), &job.input[..]), (4, &[8, 9][..]));
    assert_eq!(old::<Request>(CANCEL), ToServer::Cancel(JobId(7)));
    assert_eq!((job.keep.unwrap().owner, job.cpu_only), (6, true));
    assert_eq!((job.width, job.borrows_at), (1, None));
    assert_eq!((job.quiet.as_nanos(), job.tenant, job.priority.0), (7, 0, 9));
}

#[test]
fn replies_keep_their_version_6_bytes() {
    let Reply { load, update, .. } = old(SERVING);
    assert_eq!((load.others, load.busy_percent, load.extra_percent), (1, 2, 3));
    assert!(matches!(update, Update::Serving { lanes: 4, bundles, .. }
        if bundles == [Digest([0xab; 32])]));

    let done = "LOAD  04 0700000000000000 DIGEST 0500000000000000 0600000000000000 0000803f";
    assert!(
        matches!(old::<Reply>(done).update, Update::Done { job: JobId(7), output, queued, ran, .. }
        if output[..] == [1.0] && (queued.as_nanos(), ran.as_nanos()) == (5, 6))
    );

    use DropReason::{BackendFailed, Busy, Cancelled, Crashed, Failed, NotServing, Overran};
    for (byte, reason) in [
        (0, Busy),
        (1, Cancelled),
        (2, NotServing),
        (3, Failed),
        (4, BackendFailed),
        (7, Crashed),
        (8, Overran),
    ] {
        let dropped: Reply = old(&format!("LOAD  05 0700000000000000 0{byte}"));
        assert!(
            matches!(dropped.update, Update::Dropped { job: JobId(7), why, .. } if why == reason)
        );
    }
    old::<Reply>(HEARTBEAT);

    let every_flag = "0100 02 03 ff 0700000000000000 0800000000000000 0900000000000000 fc 00";
    let Reply { load, update } = old(&done.replace("LOAD", every_flag));
    assert_eq!(load.passing.unwrap().wait.as_nanos(), 9);
    assert!(matches!(update, Update::Done { ran_on: RanOn::Cpu, .. }));
    let heartbeat = Reply::decode(Version::V6, &hex(&format!("{every_flag} 06")));
    assert_eq!(heartbeat.unwrap(), Reply { load, update: Update::Heartbeat });
}

#[test]
fn a_backends_failure_is_a_dropped_job_in_version_6() {
    let [lost, faulty] = ["04", "06"].map(|it| hex(&format!("LOAD  05 0700000000000000 {it}")));
    let (job, ran_on, (queued, ran)) = (JobId(7), RanOn::CpuAfterFailure, Default::default());
    let mut bytes = Vec::new();
    reply(Update::Done {
        job,
        bundle: BUNDLE,
        output: output(),
        queued,
        ran,
        ran_on,
        sharing: Sharing::NONE,
    })
    .encode(Version::V6, &mut bytes);
    assert_eq!(bytes, lost);
    let dropped = reply(Update::Dropped { job, why: DropReason::BackendFailed });
    assert_eq!(Reply::decode(Version::V6, &faulty).unwrap(), dropped);
}

#[test]
fn version_6_hears_nothing_of_files() {
    let class = |takes_files| Update::Class(Class { id: 4, is_bit_exact: true, takes_files });
    let dropped = |why| Update::Dropped { job: JobId(7), why };
    for (new, old) in [
        (class(true), class(false)),
        (dropped(DropReason::Undecodable), dropped(DropReason::Failed)),
    ] {
        for (version, heard) in [(Version::V6, old), (Version::V7, new.clone())] {
            let mut bytes = Vec::new();
            reply(new.clone()).encode(version, &mut bytes);
            assert_eq!(Reply::decode(version, &bytes).unwrap().update, heard);
        }
    }
}

#[test]
fn a_job_has_a_width_only_from_version_8() {
    let times = "0100000000000000 0200000000000000 0300000000000000";
    let run =
        |lanes| format!("01 0700000000000000 DIGEST 00 {times} 00 00 00 SEVEN 00 00 {lanes} 0809");
    let wide: Request = read(Version::V8, &run("03 01 0400000000000000 05000000 01"));
    assert!(matches!(&wide, Request::Run(job) if job.tenant_millilanes == 5 && job.displaces));
    let mut bytes = Vec::new();
    wide.encode(Version::V7, &mut bytes);
    assert_eq!(bytes, hex(&run("")));

    for (request, expected) in [(wide, (3, Some(4))), (read(Version::V7, &run("")), (1, None))] {
        let Request::Run(job) = request else { panic!("{request:?}") };
        assert_eq!((job.width, job.borrows_at.map(|at| at.as_nanos())), expected);
        assert_eq!(job.input[..], [8, 9]);
    }
}

#[test]
fn an_output_says_how_it_was_shared_only_from_version_8() {
    let times = "0000000000000000 0000000000000000";
    let text = |sharing| format!("LOAD  0f 0700000000000000 DIGEST {times} 02 {sharing} OUTPUT");
    let done = |sharing| {
        let (job, ran_on, (queued, ran)) = (JobId(7), RanOn::CpuAfterFailure, Default::default());
        reply(Update::Done { job, bundle: BUNDLE, output: output(), queued, ran, ran_on, sharing })
    };
    let shared = done(Sharing { widest: 3, more_lanes: 4, saved_percent: 5 });
    assert_eq!(read::<Reply>(Version::V8, &text("03 0400 0500")), shared);
    assert_eq!(read::<Reply>(Version::V7, &text("")), done(Sharing::NONE));
    let mut bytes = Vec::new();
    shared.encode(Version::V7, &mut bytes);
    assert_eq!(bytes, hex(&text("")));
}

#[test]
fn what_version_7_added_keeps_its_bytes() {
    let class = Class { id: 4, is_bit_exact: true, takes_files: true };
    let undecodable = Update::Dropped { job: JobId(7), why: DropReason::Undecodable };
    for version in (Version::V7.0..=Version::NEWEST.0).map(Version) {
        let update = |text| read::<Reply>(version, text).update;
        assert_eq!(update("LOAD  38 0400000000000000 01"), Update::Class(class));
        assert_eq!(update("LOAD  05 0700000000000000 09"), undecodable);

        let openings =
            "0500000000000000 0600 01  0700000000000000 0800 00  0900000000000000 0a00 00";
        let Reply { load, .. } = read(version, &format!("0100 02 03 00 fc 03 {openings}  06"));
        assert_eq!(load.yielding.unwrap().map(|it| it.room), [8, 10]);
    }
}

/// Checks that each message has these bytes, from version `since` on, and is in no version before.
fn pin<M: Decode + Encode + PartialEq + std::fmt::Debug>(since: Version, messages: &[(&str, M)]) {
    for (text, message) in messages {
        assert_eq!(message.since(), since, "{message:?}");
        for version in (Version::OLDEST.0..=Version::NEWEST.0).map(Version) {
            let decoded = M::decode(version, &hex(text)).ok();
            assert_eq!(decoded.as_ref(), (version >= since).then_some(message));
            let mut bytes = Vec::new();
            message.encode(version.max(since), &mut bytes);
            assert_eq!(bytes, hex(text));
        }
    }
}

fn output() -> Output {
    Output { scores: [1.0].into(), others: Some([7].into()) }
}

#[test]
fn the_other_messages_keep_their_version_6_bytes() {
    let (name, tag) = (Fingerprint::from_bits(7), Tag(7u128.to_le_bytes()));
    pin(
        Version::V6,
        &[
            ("14 SEVEN", Request::Collect(tag)),
            ("1e DIGEST 0000803f 00", Request::Disputed(Dispute { bundle: BUNDLE, by: 1.0 })),
            ("21 DIGEST SEVEN", Request::Forget(BUNDLE, name)),
            ("22 DIGEST", Request::Summons(BUNDLE)),
            ("24 DIGEST 0809", Request::Remember(BUNDLE, [8, 9].into())),
        ],
    );
    let done: Reply =
        old("LOAD  0f 0700000000000000 DIGEST 0000000000000000 0000000000000000 OUTPUT");
    assert!(matches!(done.update, Update::Done { output: given, .. } if given == output()));
    let collected = |found| reply(Update::Collected { tag, found });
    pin(
        Version::V6,
        &[
            ("LOAD  15 SEVEN 00", collected(None)),
            ("LOAD  15 SEVEN 01 DIGEST 01 OUTPUT", collected(Some((BUNDLE, output())))),
            ("LOAD  1f 0000803f", reply(Update::Tolerates(1.0))),
            ("LOAD  23 DIGEST 0809", reply(Update::Appeals(BUNDLE, [8, 9].into()))),
        ],
    );
}

#[test]
fn messages_about_rechecks_keep_their_version_6_bytes() {
    let id = RecheckId(3);
    let recheck = Recheck { id, bundle: BUNDLE, input: [8, 9].into(), agreed: output() };
    pin(
        Version::V6,
        &[
            ("33 0300000000000000 DIGEST 02000000 0809 01 OUTPUT", Request::Recheck(recheck)),
            ("36 DIGEST 0300000000000000", Request::Fence(BUNDLE, id)),
            ("37 0300000000000000", Request::Lift(id)),
            ("3c 0809", Request::Epochs([8, 9].into())),
        ],
    );
    let class = Class { id: 4, is_bit_exact: true, takes_files: false };
    pin(
        Version::V6,
        &[
            ("LOAD  32 0400000000000000 01", reply(Update::Class(class))),
            ("LOAD  34 DIGEST", reply(Update::Rechecking(BUNDLE))),
            ("LOAD  35 DIGEST 0300000000000000", reply(Update::FailedRecheck(BUNDLE, id))),
            ("LOAD  3c 0809", reply(Update::Epochs([8, 9].into()))),
        ],
    );
}

#[test]
fn failures_are_told_from_version_8_on() {
    let rumours =
        || [tailcut_core::protocol::Rumour { input: Fingerprint::from_bits(7), hops: 2 }].into();
    pin(Version::V8, &[("3d SEVEN 02", Request::Failures(rumours()))]);
    pin(Version::V8, &[("LOAD  3d SEVEN 02", reply(Update::Failures(rumours())))]);
}

fn reply(update: Update<Output>) -> Reply {
    Reply { update, ..old(HEARTBEAT) }
}

/// A peer that says its script a byte at a time, and then waits.
#[derive(Default)]
struct Peer {
    script: Vec<u8>,
    received: Vec<u8>,
}

impl Read for Peer {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.script.is_empty() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        buffer[0] = self.script.remove(0);
        Ok(1)
    }
}

impl Write for Peer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.received.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A greeting with `version`, then `frames`.
fn said(version: u8, frames: &[&str]) -> Vec<u8> {
    let frames = frames.iter().map(|text| hex(text)).flat_map(|body| {
        let header = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
        [header.concat(), body].concat()
    });
    b"tailcut".iter().copied().chain([version]).chain(frames).collect()
}

/// Hears all of `script`, sends `reply`, and returns what it heard and all that it wrote.
fn converse<M: Decode>(
    open: fn(Peer) -> Link<Peer>,
    script: Vec<u8>,
    reply: impl Encode,
) -> Result<(Vec<M>, Vec<u8>), LinkError> {
    let (mut link, mut heard) = (open(Peer { script, ..Peer::default() }), Vec::new());
    while link.receive(&mut [0], |message| heard.push(message))? > 0 {}
    link.send(&reply)?;
    link.flush()?;
    Ok((heard, link.stream().received.clone()))
}

#[test]
fn a_frontend_speaks_the_newest_version_of_an_earlier_releases_server() {
    for (newest, offer) in [(6, OFFER_6), (7, OFFER_7)] {
        let script = said(newest - 1, &[offer, SERVING]);
        let (heard, wrote) =
            converse::<Reply>(Link::dialled, script, old::<Request>(CANCEL)).unwrap();
        assert_eq!((heard, wrote), (vec![old(SERVING)], said(newest, &[CANCEL])));
    }
}

#[test]
fn a_server_takes_the_version_of_an_earlier_releases_frontend() {
    for chosen in [6, 7] {
        let (_, wrote) =
            converse::<Request>(Link::accepted, said(chosen, &[]), old::<Reply>(SERVING)).unwrap();
        assert_eq!(wrote, said(6, &[OFFER_8, SERVING]));
    }
}

#[test]
fn a_frontend_picks_its_newest_from_a_later_releases_offer() {
    let script = said(Version::NEWEST.0, &["6300 00 00  06"]);
    let (heard, wrote) = converse::<Reply>(Link::dialled, script, old::<Request>(CANCEL)).unwrap();
    assert!(heard.is_empty() && wrote.starts_with(&said(Version::NEWEST.0, &[])));
}

#[test]
fn a_peer_with_no_version_in_common_is_told_apart() {
    let ends = [
        converse::<Reply>(Link::dialled, said(98, &["6300 00 00  06"]), old::<Request>(CANCEL))
            .err(),
        converse::<Reply>(Link::dialled, said(4, &["0500 00 00  06"]), old::<Request>(CANCEL))
            .err(),
        converse::<Request>(Link::accepted, said(5, &[]), old::<Reply>(HEARTBEAT)).err(),
    ];
    for end in ends {
        assert!(end.unwrap().to_string().contains("one release at a time"));
    }
}
