//! Any bytes on the HTTP port must end in a closed connection: routes, headers, compression,
//! JSON, raw tensors and photos.

#![no_main]

use tailcut_fuzz::{Port, connect};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// This stands for the body's true length, which mutations would almost never keep right.
const LENGTH: &[u8] = b"LENGTH";

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let find = |word: &[u8]| data.windows(word.len()).position(|window| window == word);
    let request = match (find(LENGTH), find(b"\r\n\r\n")) {
        (Some(at), Some(head)) => {
            let length = (data.len() - head - 4).to_string();
            [&data[..at], length.as_bytes(), &data[at + LENGTH.len()..]].concat()
        }
        _ => data.to_vec(),
    };
    connect(Port::Http, async |socket| {
        let _ = socket.write_all(&request).await;
        let _ = socket.shutdown().await;
        let mut response = Vec::new();
        let _ = socket.read_to_end(&mut response).await;
        assert!(response.is_empty() || response.starts_with(b"HTTP/1."));
    });
});
