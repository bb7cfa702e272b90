//! `Content-Digest` (RFC 9530): the hash that a client has taken of a body, as it was sent.

use hyper::HeaderMap;
use hyper::header::HeaderName;
use sfv::{Dictionary, ListEntry, Parser};
use sha2::{Digest, Sha256, Sha512};

use crate::error::Error;

pub static CONTENT_DIGEST: HeaderName = HeaderName::from_static("content-digest");

/// Room for a hash by every registered algorithm.
const MOST_BYTES: usize = 1 << 10;

/// What a request says of its body. It has at least one hash.
pub struct ContentDigest {
    sha256: Vec<[u8; 32]>,
    sha512: Vec<[u8; 64]>,
}

impl ContentDigest {
    /// Other algorithms are passed over. If there are only those, the client is told, since it
    /// counts on a check.
    pub fn from_headers(headers: &HeaderMap) -> Result<Option<Self>, Error> {
        let lines = headers.get_all(&CONTENT_DIGEST);
        if lines.iter().next().is_none() {
            return Ok(None);
        } else if lines.iter().map(|line| line.len()).sum::<usize>() > MOST_BYTES {
            return Err(unusable("is too long"));
        }
        let mut digest = Self { sha256: Vec::new(), sha512: Vec::new() };
        for line in lines {
            let members = Parser::new(line).parse::<Dictionary>();
            for (algorithm, hash) in &members.map_err(|_| unusable("is malformed"))? {
                match algorithm.as_str() {
                    "sha-256" => digest.sha256.push(bytes_of(hash)?),
                    "sha-512" => digest.sha512.push(bytes_of(hash)?),
                    _ => {}
                }
            }
        }
        if digest.sha256.is_empty() && digest.sha512.is_empty() {
            return Err(unusable("names no algorithm that we can check"));
        }
        Ok(Some(digest))
    }

    /// It takes a millisecond or two for each megabyte.
    pub fn check(&self, body: &[u8]) -> Result<(), Error> {
        if matches::<Sha256>(&self.sha256, body) && matches::<Sha512>(&self.sha512, body) {
            return Ok(());
        }
        Err(Error::bad_input(
            "the body does not match its `Content-Digest`, so it may have been damaged on its way; \
             send it again, and hash the bytes that are sent, after any compression, with the \
             five-byte prefix of a gRPC message",
        ))
    }
}

fn matches<D: Digest>(hashes: &[impl AsRef<[u8]>], body: &[u8]) -> bool {
    let actual = (!hashes.is_empty()).then(|| D::digest(body));
    actual.is_none_or(|actual| hashes.iter().all(|hash| *hash.as_ref() == actual[..]))
}

fn bytes_of<const LENGTH: usize>(hash: &ListEntry) -> Result<[u8; LENGTH], Error> {
    let ListEntry::Item(item) = hash else { return Err(unusable("is malformed")) };
    let bytes = item.bare_item.as_byte_sequence().ok_or_else(|| unusable("is malformed"))?;
    bytes.try_into().map_err(|_| unusable("has a hash of the wrong length, perhaps in hex"))
}

fn unusable(fault: &str) -> Error {
    Error::bad_input(format!(
        "`Content-Digest` {fault}; write `sha-256=:BASE64:` or `sha-512=:BASE64:`, with the colons"
    ))
}
