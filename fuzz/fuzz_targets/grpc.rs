//! Any call on the gRPC port must end, and so must any bytes in place of HTTP/2 frames.

#![no_main]

use tailcut_fuzz::{Port, connect};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const METHODS: [&str; 4] = ["ModelInfer", "ModelMetadata", "ModelReady", "ServerMetadata"];
const ENCODINGS: [&str; 4] = ["", "gzip", "deflate", "zstd"];

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const GO_AWAY: u8 = 7;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

// The first byte chooses among raw frames and the kinds of call.
libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((&choice, rest)) = data.split_first() else { return };
    connect(Port::Grpc, async |socket| {
        if choice >= 0x80 {
            let _ = socket.write_all(&[PREFACE, rest].concat()).await;
            let _ = socket.shutdown().await;
            let _ = socket.read_to_end(&mut Vec::new()).await;
        } else {
            let _ = socket.write_all(&call(choice.into(), rest)).await;
            wait_for_the_end(socket).await.expect("a well-framed call gets a response");
        }
    });
});

fn call(choice: usize, mut message: &[u8]) -> Vec<u8> {
    let path = format!("/inference.GRPCInferenceService/{}", METHODS[choice & 3]);
    let encoding = ENCODINGS[choice >> 2 & 3];
    let mut headers: Vec<(&str, &[u8])> = vec![
        (":method", b"POST"),
        (":scheme", b"http"),
        (":path", path.as_bytes()),
        ("grpc-encoding", encoding.as_bytes()),
    ];
    if choice & 16 != 0 {
        let text = message.iter().take(12).take_while(|byte| byte.is_ascii_graphic()).count();
        headers.push(("grpc-timeout", &message[..text]));
        message = &message[text..];
    }
    // HPACK's literal form: a zero, then the name and the value, each after its length.
    let literal = |(name, value): (&str, &[u8])| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value].concat()
    };
    let headers: Vec<u8> = headers.into_iter().flat_map(literal).collect();

    let message = &message[..message.len().min(16_000)];
    let prefix = [&[u8::from(!encoding.is_empty())][..], &(message.len() as u32).to_be_bytes()];
    let prefix = if choice & 32 == 0 { prefix.concat() } else { Vec::new() };
    let body = [&prefix, message].concat();
    [PREFACE, &frame(HEADERS, END_HEADERS, &headers), &frame(DATA, END_STREAM, &body)].concat()
}

fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 1], payload].concat()
}

async fn wait_for_the_end(socket: &mut TcpStream) -> io::Result<()> {
    loop {
        let mut head = [0; 9];
        socket.read_exact(&mut head).await?;
        let [a, b, c, kind, flags, ..] = head;
        socket.read_exact(&mut vec![0; u32::from_be_bytes([0, a, b, c]) as usize]).await?;
        if matches!(kind, RESET | GO_AWAY) || (kind == HEADERS && flags & END_STREAM != 0) {
            return Ok(());
        }
    }
}
