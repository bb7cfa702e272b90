//! Any bytes on a proxy's connection must end in a closed connection: frames, heads and receipts.

#![no_main]

use tailcut_transport::relay::PROTOCOL;
use tailcut_fuzz::{Port, connect};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    connect(Port::Http, async |socket| {
        let upgrade = format!("GET / HTTP/1.1\r\nupgrade: {PROTOCOL}\r\n\r\n");
        socket.write_all(upgrade.as_bytes()).await.unwrap();
        let mut response = Vec::new();
        while !response.ends_with(b"\r\n\r\n") {
            response.push(socket.read_u8().await.unwrap());
        }
        let _ = socket.write_all(data).await;
        // The end of the connection cancels its requests, so they are given a few turns first.
        for _ in 0..8 {
            tokio::task::yield_now().await;
        }
        let _ = socket.shutdown().await;
        let _ = socket.read_to_end(&mut response).await;
    });
});
