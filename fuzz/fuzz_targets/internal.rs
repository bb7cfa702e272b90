//! The protocol between nodes, in both directions. What parses goes on into the state machines,
//! since a well-formed message can still hold an absurd time or count.

#![no_main]

use std::io::{self, Read, Write};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use tailcut_bundle::Bundle;
use tailcut_core::frontend::{self, Frontend, Query, Ring, ServerInfo};
use tailcut_core::protocol::{Update, ToFrontend, ToServer, Version};
use tailcut_core::server::{self, PeerId, Server};
use tailcut_core::{Output, Role, Time};
use tailcut_wire::{Decode, Link};

static BUNDLE: LazyLock<Arc<Bundle>> = LazyLock::new(tailcut_fuzz::demo_bundle);
const STEP: Duration = Duration::from_millis(3);

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    for stream in [data, &framed(data)] {
        feed_server(parse(stream));
        feed_frontend(parse(stream));
    }
});

/// Reads `data` as messages, each after a byte of length, and gives them true checksums.
fn framed(mut data: &[u8]) -> Vec<u8> {
    let version = if data.len().is_multiple_of(2) { Version::OLDEST } else { Version::NEWEST };
    let mut stream = [&b"tailcut"[..], &[version.0]].concat();
    while let Some((&length, rest)) = data.split_first() {
        let message;
        (message, data) = rest.split_at(rest.len().min(length.into()));
        stream.extend((message.len() as u32).to_le_bytes());
        stream.extend(crc32fast::hash(message).to_le_bytes());
        stream.extend(message);
    }
    stream
}

fn parse<M: Decode>(stream: &[u8]) -> Vec<M> {
    let (mut link, mut messages) = (Link::dialled(Peer(stream)), Vec::new());
    while link.receive(&mut [0; 61], |message| messages.push(message)).is_ok() {}
    messages
}

fn feed_server(messages: Vec<ToServer<Bytes>>) {
    let (mut core, peer) = (Server::<Bytes, ()>::new(2).sharing(|_, _| true), PeerId(1));
    let (mut now, mut running) = (Time::from_nanos(1 << 40), Vec::new());
    core.handle(server::Event::Serving(vec![BUNDLE.digest()]), now);
    core.handle(server::Event::Connected(peer), now);
    for (count, mut message) in messages.into_iter().enumerate() {
        if let ToServer::Run(job) = &mut message
            && job.bundle.0[0] != 0xff
        {
            job.bundle = BUNDLE.digest();
        }
        now = now + STEP;
        core.handle(server::Event::Message { peer, message }, now);
        core.handle(server::Event::Tick, now);
        if let Some((lane, bundle)) = running.pop_if(|_| count % 3 == 0) {
            core.handle(server::Event::Finished { lane, result: Ok((bundle, ())), ran_on: Default::default() }, now);
        }
        while let Some(action) = core.poll_action(now) {
            if let server::Action::Start { lane, bundle, .. } = action {
                running.push((lane, bundle));
            }
        }
    }
}

/// Every query must get exactly one response, whatever the servers say.
fn feed_frontend(messages: Vec<ToFrontend<Output>>) {
    let server = |index: usize| {
        let name: Arc<str> = index.to_string().into();
        ServerInfo { address: name.clone(), rack: name.clone(), name, zone: Default::default() }
    };
    let mut core = Frontend::<Bundle, ()>::new(tailcut_fuzz::config());
    let (mut now, mut links, mut jobs) = (Time::from_nanos(1 << 40), Vec::new(), Vec::new());
    let ring = Ring::new((0..6).map(server).collect(), vec!["fuzz".into()]);
    core.handle(frontend::Event::Fleet(Arc::new(ring)), now);
    let mut unanswered = messages.len();
    let mut messages = messages.into_iter().enumerate();
    for _ in 0..messages.len() + 40 {
        while let Some(action) = core.poll_action() {
            match action {
                frontend::Action::Connect { link, .. } => links.push(link),
                frontend::Action::Respond { .. } => unanswered -= 1,
                frontend::Action::Send { link, message: ToServer::Run(job) } => {
                    jobs.push((link, job.id));
                }
                _ => {}
            }
        }
        now = now + STEP;
        if let Some((count, mut message)) = messages.next() {
            // No fuzzer guesses a digest or a job's id, so most messages are given true ones.
            let mut link = links[count % links.len()];
            match &mut message.update {
                Update::Serving { bundles, .. } => bundles.push(BUNDLE.digest()),
                Update::Done { job, bundle, .. } if bundle.0[0] != 0xff && !jobs.is_empty() => {
                    *bundle = BUNDLE.digest();
                    (link, *job) = jobs.remove(job.0 as usize % jobs.len());
                }
                Update::Dropped { job, .. } if !jobs.is_empty() => {
                    (link, *job) = jobs.remove(job.0 as usize % jobs.len());
                }
                _ => {}
            }
            core.handle(frontend::Event::Message { link, message }, now);
            core.handle(frontend::Event::Query(query(now)), now);
        }
        core.handle(frontend::Event::Tick, now);
    }
    assert_eq!(unanswered, 0);
}

fn query(now: Time) -> Query<Bundle, ()> {
    Query {
        client: (),
        code: BUNDLE.clone(),
        input: Bytes::from(vec![0; BUNDLE.input_bytes(Role::Model)]).into(),
        tenant: Default::default(),
        deadline: now + 20 * STEP,
        priority: Default::default(),
        exact_only: false,
        most_rebuilt: 0.05,
        min_confidence: 0.0,
        claim: None,
        batch: None,
    }
}

struct Peer<'a>(&'a [u8]);

impl Read for Peer<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Peer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
