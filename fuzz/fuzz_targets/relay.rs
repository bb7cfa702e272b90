//! Any bytes on a proxy's connection must end in a closed connection: frames, heads and receipts.

#![no_main]

use tailcut_transport::relay::{CHECKSUMS, PROTOCOL, prefix};
use tailcut_fuzz::{Port, connect};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Reads frames of two lengths, a head and a body, and adds the checksums that no fuzzer would guess.
/// Whatever is left over is sent as it is.
fn with_checksums(mut data: &[u8]) -> Vec<u8> {
    let (mut sent, length) = (Vec::new(), |bytes: &[u8; 4]| u32::from_le_bytes(*bytes) as usize);
    while let Some((head_length, rest)) = data.split_first_chunk()
        && let Some((body_length, rest)) = rest.split_first_chunk()
        && let Some((head, rest)) = rest.split_at_checked(length(head_length))
        && let Some((body, rest)) = rest.split_at_checked(length(body_length))
    {
        sent.extend([&prefix(head, body), head, body].concat());
        data = rest;
    }
    [&sent, data].concat()
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    connect(Port::Http, async |socket| {
        let upgrade = format!("GET / HTTP/1.1\r\nupgrade: {PROTOCOL}\r\n{CHECKSUMS}: yes\r\n\r\n");
        socket.write_all(upgrade.as_bytes()).await.unwrap();
        let mut response = Vec::new();
        while !response.ends_with(b"\r\n\r\n") {
            response.push(socket.read_u8().await.unwrap());
        }
        let _ = socket.write_all(&with_checksums(data)).await;
        // The end of the connection cancels its requests, so they are given a few turns first.
        for _ in 0..8 {
            tokio::task::yield_now().await;
        }
        let _ = socket.shutdown().await;
        let _ = socket.read_to_end(&mut response).await;
    });
});
