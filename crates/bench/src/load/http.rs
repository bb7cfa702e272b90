//! Just enough HTTP/1.1 for a client of the Open Inference Protocol with binary tensors.
//!
//! A general client would allocate for every request and decide by itself when to connect.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use serde::Deserialize;
use serde_json::json;
use tailcut_bundle::Manifest;

use crate::record::{QueryId, Response};

pub const PROBE: &[u8] = b"GET /v2/health/ready HTTP/1.1\r\nhost: tailcut\r\n\r\n";

/// Asks a frontend whether it is ready, and waits up to a second to hear.
pub fn is_ready(address: SocketAddr) -> bool {
    let ask = || {
        let mut stream = TcpStream::connect(address)?;
        stream.set_read_timeout(Some(Duration::from_secs(1)))?;
        stream.write_all(PROBE)?;
        let mut start = [0; 12];
        stream.read_exact(&mut start).map(|()| &start == b"HTTP/1.1 200")
    };
    ask().unwrap_or(false)
}

/// All of an inference request that comes before the image. Only the id differs between requests.
pub struct Template {
    bytes: Vec<u8>,
    id_at: usize,
}

impl Template {
    pub fn new(manifest: &Manifest) -> Self {
        let (input, placeholder) = (&manifest.input, "#".repeat(QueryId::LENGTH));
        let [a, b, c] = input.shape;
        let header = json!({
            "id": placeholder,
            "inputs": [{
                "name": input.name,
                "datatype": input.datatype.name(),
                "shape": [1, a, b, c],
                "parameters": {"binary_data_size": input.row_bytes()},
            }],
            "parameters": {"binary_data_output": true},
        })
        .to_string();
        let text = format!(
            "POST /v2/models/{}/infer HTTP/1.1\r\nhost: tailcut\r\ncontent-length: {}\r\n\
             inference-header-content-length: {}\r\n\r\n{header}",
            manifest.model,
            header.len() + input.row_bytes(),
            header.len(),
        );
        Self { id_at: text.find(&placeholder).expect("just written"), bytes: text.into() }
    }

    pub fn for_query(&mut self, query: QueryId) -> &[u8] {
        write!(&mut self.bytes[self.id_at..], "{query}").expect("ids have one length");
        &self.bytes
    }
}

pub enum Parsed<'a> {
    Whole { response: Response<'a>, length: usize, closes: bool },
    Partial,
    Garbage,
}

#[derive(Default, Deserialize)]
struct Body<'a> {
    id: Option<&'a str>,
    model_version: Option<&'a str>,
    reason: Option<&'a str>,
    #[serde(default, borrow)]
    parameters: Marks<'a>,
}

#[derive(Default, Deserialize)]
struct Marks<'a> {
    kind: Option<&'a str>,
    group: Option<&'a str>,
}

/// Reads the response at the start of `bytes`.
pub fn parse(bytes: &[u8]) -> Parsed<'_> {
    let mut headers = [httparse::EMPTY_HEADER; 24];
    let mut head = httparse::Response::new(&mut headers);
    let body_at = match head.parse(bytes) {
        Ok(httparse::Status::Complete(length)) => length,
        Ok(httparse::Status::Partial) => return Parsed::Partial,
        Err(_) => return Parsed::Garbage,
    };
    let header = |name| head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
    let number = |name| str::from_utf8(header(name)?.value).ok()?.parse::<usize>().ok();
    let Some(body_length) = number("content-length") else { return Parsed::Garbage };
    let Some(body) = bytes[body_at..].get(..body_length) else { return Parsed::Partial };
    let json_length = number("inference-header-content-length").unwrap_or(body_length);
    let Some((json, scores)) = body.split_at_checked(json_length) else { return Parsed::Garbage };

    let Body { id, model_version, reason, parameters: Marks { kind, group } } =
        serde_json::from_slice(json).unwrap_or_default();
    let status = head.code.unwrap_or_default();
    Parsed::Whole {
        response: Response { status, id, version: model_version, kind, group, reason, scores },
        length: body_at + body_length,
        closes: header("connection")
            .is_some_and(|header| header.value.eq_ignore_ascii_case(b"close")),
    }
}
