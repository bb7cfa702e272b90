//! Release 0.2's bytes, written out by hand. If a change breaks these tests, it breaks upgrades:
//! mend the codec, and leave the bytes alone.

use std::io::{self, Read, Write};

use bytes::Bytes;
use tailcut_core::protocol::{
    Dispute, DropReason, Evidence, JobId, Recall, ToFrontend, ToServer, Update, Version,
};
use tailcut_core::{Digest, Output, Role, SizeId};
use tailcut_wire::{Decode, Encode, Link, LinkError};

type Request = ToServer<Bytes>;
type Reply = ToFrontend<Output>;

const DIGEST: &str = "abababababababababababababababababababababababababababababababab";
const SERVING: &str = "LOAD  03 0400 DIGEST";
const CANCEL: &str = "02 0700000000000000";
const HEARTBEAT: &str = "LOAD  06";
const LOAD: &str = "0100 02 03 00 fc 01 0500000000000000 0600 01";
const OFFER: &str = "0300 00 00  06";

fn hex(text: &str) -> Vec<u8> {
    let digits = text.replace("DIGEST", DIGEST).replace("LOAD", LOAD).replace(' ', "");
    let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
    (0..digits.len()).step_by(2).map(byte).collect()
}

/// Decodes version 3's bytes, and checks that they encode as they were.
fn old<M: Decode + Encode>(text: &str) -> M {
    let (message, mut again) = (M::decode(Version::V3, &hex(text)).unwrap(), Vec::new());
    message.encode(Version::V3, &mut again);
    assert_eq!(again, hex(text));
    message
}

#[test]
fn requests_keep_their_version_3_bytes() {
    let times = "0100000000000000 0200000000000000 0300000000000000";
    let run = |role, tail| match old(&format!("01 0700000000000000 DIGEST {role} {times} {tail}")) {
        Request::Run(job) => job,
        other => panic!("{other:?}"),
    };
    let job = run("00", "00 00 00 00 0809");
    assert_eq!((job.id, job.bundle, job.role), (JobId(7), Digest([0xab; 32]), Role::Model));
    assert_eq!(
        (job.sent_at.as_nanos(), job.start_by.as_nanos(), job.patience.as_nanos()),
        (1, 2, 3)
    );
    assert_eq!((job.extra, job.heartbeat, &job.input[..]), (false, None, &[8, 9][..]));

    let job = run(
        "04",
        &format!("01 01 0400000000000000 00 01 {} 0500000000000000 0809", "cd".repeat(16)),
    );
    assert!(
        job.role == Role::Parity(SizeId(3)) && job.extra && job.keep.unwrap().until.as_nanos() == 5
    );
    assert_eq!((job.heartbeat.unwrap().as_nanos(), &job.input[..]), (4, &[8, 9][..]));
    assert_eq!(old::<Request>(CANCEL), ToServer::Cancel(JobId(7)));

    // Release 0.2 could ask for a job to run alone.
    let alone = hex(&format!("01 0700000000000000 DIGEST 00 {times} 00 00 01 00 0809"));
    assert!(
        matches!(Request::decode(Version::V3, &alone), Ok(Request::Run(job)) if job.input[..] == [8, 9])
    );
}

#[test]
fn replies_keep_their_version_3_bytes() {
    let Reply { load, update, .. } = old(SERVING);
    assert_eq!((load.others, load.busy_percent, load.extra_percent), (1, 2, 3));
    assert!(matches!(update, Update::Serving { lanes: 4, bundles, .. }
        if bundles == [Digest([0xab; 32])]));

    let done = "LOAD  04 0700000000000000 DIGEST 0500000000000000 0600000000000000 0000803f";
    assert!(
        matches!(old::<Reply>(done).update, Update::Done { job: JobId(7), output, queued, ran, .. }
        if output[..] == [1.0] && (queued.as_nanos(), ran.as_nanos()) == (5, 6))
    );

    use DropReason::{Busy, Cancelled, Failed, Lost, NotServing};
    for (byte, reason) in [Busy, Cancelled, NotServing, Failed, Lost].into_iter().enumerate() {
        let dropped: Reply = old(&format!("LOAD  05 0700000000000000 0{byte}"));
        assert!(
            matches!(dropped.update, Update::Dropped { job: JobId(7), why, .. } if why == reason)
        );
    }
    old::<Reply>(HEARTBEAT);

    // Release 0.2 could say that it held our jobs, and that a failure was not confirmed.
    let unsure = Reply::decode(Version::V3, &hex("0100 02 03 01 00 00  05 0700000000000000 05"));
    assert_eq!(unsure.unwrap().update, Update::Dropped { job: JobId(7), why: Failed });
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
fn a_frontend_speaks_version_3_to_a_server_of_release_0_2() {
    let (heard, wrote) =
        converse::<Reply>(Link::dialled, said(2, &[OFFER, SERVING]), old::<Request>(CANCEL))
            .unwrap();
    assert_eq!((heard, wrote), (vec![old(SERVING)], said(3, &[CANCEL])));
}

#[test]
fn a_server_of_release_0_2_hears_of_no_dispute_as_it_would_leave_for_good() {
    let (bundle, name) = (Digest([0xab; 32]), tailcut_core::Fingerprint::new(7u8));
    let outvoted_on = Some(Evidence { name, input: [1, 2, 3].into() });
    for message in [
        Request::Reload,
        Request::Disputed(Dispute { bundle, by: 1.0, outvoted_on }),
        Request::Disputed(Dispute { bundle, by: 1.0, outvoted_on: None }),
        Request::Recall(Recall::unsigned(bundle)),
        Request::Acquitted(bundle, name),
        Request::Summons(bundle),
    ] {
        let mut bytes = Vec::new();
        message.encode(Version::V4, &mut bytes);
        assert_eq!(Request::decode(Version::V4, &bytes).unwrap(), message);
        let (_, wrote) = converse::<Reply>(Link::dialled, said(2, &[OFFER]), message).unwrap();
        assert_eq!(wrote, said(3, &[]));
    }
}

#[test]
fn a_frontend_of_release_0_2_blames_no_input_for_a_backends_fault() {
    let reply = |why| Reply { update: Update::Dropped { job: JobId(7), why }, ..old(HEARTBEAT) };
    for (version, heard) in
        [(Version::V3, DropReason::NotServing), (Version::V4, DropReason::Faulty)]
    {
        let mut bytes = Vec::new();
        reply(DropReason::Faulty).encode(version, &mut bytes);
        assert_eq!(Reply::decode(version, &bytes).unwrap(), reply(heard));
    }
}

#[test]
fn a_frontend_of_release_0_2_hears_of_no_tolerance_and_no_verdict() {
    let bundle = Digest([0xab; 32]);
    let appeal = Update::Appeals(bundle, vec![1; Evidence::MOST_BYTES].into());
    for update in [Update::Tolerates(0.5), Update::WasOutvoted(bundle), appeal] {
        let (reply, mut bytes) = (Reply { update, ..old(HEARTBEAT) }, Vec::new());
        reply.encode(Version::V4, &mut bytes);
        assert!(bytes.len() <= Reply::MAX_BYTES);
        assert_eq!(Reply::decode(Version::V4, &bytes).unwrap(), reply);
        let (_, wrote) = converse::<Request>(Link::accepted, said(3, &[]), reply).unwrap();
        assert_eq!(wrote, said(3, &["0400 00 00  06"]));
    }
}

#[test]
fn a_server_speaks_version_3_to_a_frontend_of_release_0_2() {
    let (_, wrote) =
        converse::<Request>(Link::accepted, said(3, &[]), old::<Reply>(SERVING)).unwrap();
    assert_eq!(wrote, said(3, &["0400 00 00  06", SERVING]));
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
        converse::<Reply>(Link::dialled, said(2, &[SERVING]), old::<Request>(CANCEL)).err(),
        converse::<Request>(Link::accepted, said(2, &[]), old::<Reply>(HEARTBEAT)).err(),
    ];
    for end in ends {
        assert!(end.unwrap().to_string().contains("one release at a time"));
    }
}
