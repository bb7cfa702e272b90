//! Links over TLS, where bytes can wait in a place that epoll does not see.

use std::process::Command;
use std::time::Duration;

use tailcut_core::protocol::Version;
use tailcut_secure::{Acceptor, Dialer, Stream};
use tailcut_wire::{Decode, Encode, Heard, Link, LinkError, Links, now, prepare_socket};
use tokio::net::TcpListener;

struct Blob(Vec<u8>);

impl Encode for Blob {
    fn encode(&self, _: Version, out: &mut Vec<u8>) {
        out.extend(&self.0);
    }
}

impl Decode for Blob {
    const MAX_BYTES: usize = 16 << 20;

    fn decode(_: Version, frame: &[u8]) -> Result<Self, LinkError> {
        Ok(Self(frame.to_vec()))
    }
}

/// Both ends of one connection, which share a self-signed certificate.
async fn connected() -> [Links<Blob, Stream>; 2] {
    let dir = tempfile::tempdir().unwrap();
    let script = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout tls.key -out tls.crt \
        -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:server.tailcut \
        && cp tls.crt ca.crt";
    let made = Command::new("sh").args(["-c", script]).current_dir(&dir).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    let dir = Some(dir.path());
    let (dialer, acceptor) = (Dialer::new(dir).unwrap(), Acceptor::new(dir).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let admit = async { acceptor.accept(listener.accept().await?.0).await };
    let (near, far) = tokio::try_join!(dialer.dial(&address), admit).unwrap();
    [near, far].map(|stream| {
        prepare_socket(stream.socket()).unwrap();
        let mut links = Links::new().unwrap();
        links.insert(1, Link::new(stream));
        links
    })
}

#[tokio::test]
async fn more_than_the_sockets_hold_arrives_to_the_last_byte_and_then_the_end_does() {
    let [mut sender, mut receiver] = connected().await;
    let sizes = [1, 12 << 20, 65_536 - 8, 3, 9 << 20, 16_385];
    let blob = |size: usize| (0..size).map(|index| (index % 251) as u8).collect::<Vec<_>>();
    sizes.iter().for_each(|&size| sender.send(1, &Blob(blob(size))));
    let in_two_parts = [2, 7 << 20, 16_385, 200_000];
    for size in in_two_parts {
        sender.send_with(1, &Blob(blob(1)), blob(size).split_off(1).into());
    }
    sender.send(1, &Blob(blob(5)));
    let sizes = [&sizes[..], &in_two_parts, &[5]].concat();

    let give_up = now() + Duration::from_secs(60);
    let mut next_heard = |mut sender: Option<&mut Links<_, _>>| loop {
        assert!(now() < give_up, "bytes are stuck");
        if let Some(heard) = receiver.next_heard() {
            return heard;
        }
        for links in sender.as_deref_mut().into_iter().chain([&mut receiver]) {
            links.check().unwrap();
            links.end_turn(None).unwrap();
        }
    };
    for size in sizes {
        let heard = next_heard(Some(&mut sender));
        assert!(matches!(heard, Heard::Message(1, Blob(got)) if got == blob(size)));
    }
    drop(sender);
    assert!(matches!(next_heard(None), Heard::Closed(1, LinkError::Closed)));
}
