//! What a job carries to its server.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;

use crate::code::Query;

/// The longest input that a job can carry. A server's largest message has 16 MiB, header and all.
pub const MAX_INPUT_BYTES: usize = (16 << 20) - 1024;

/// Encoding that takes no longer is done sooner than another thread could be woken, and heard from.
const QUICK: Duration = Duration::from_micros(350);

/// One query, or one parity query. As bytes, the first is a [row](crate::manifest::InputSpec::check),
/// and the second is its [tensors](crate::Bundle::tensors), end to end. Either may hold
/// [files](crate::files) instead.
#[derive(Clone, Debug)]
pub struct Input {
    data: Data,
    /// The client's name for the request, which the audit log repeats.
    pub id: Option<Arc<str>>,
    /// Which row of that request this is.
    pub row: u32,
}

#[derive(Clone, Debug)]
enum Data {
    Ready(Bytes),
    Group(Arc<Group>),
}

/// A parity query that is encoded when its bytes are first read, on whichever thread that is.
#[derive(Debug)]
struct Group {
    query: Arc<Query>,
    members: Vec<Input>,
    encoded: OnceLock<Vec<u8>>,
}

impl Input {
    pub fn new(data: Bytes, id: Option<Arc<str>>, row: u32) -> Self {
        Self { data: Data::Ready(data), id, row }
    }

    pub(crate) fn parity(query: &Arc<Query>, members: &[Self]) -> Self {
        if query.time_for(members.iter().map(|member| member.as_ref().len()).sum()) <= QUICK {
            return Bytes::from(query.encode(members)).into();
        }
        let group =
            Group { query: query.clone(), members: members.into(), encoded: OnceLock::new() };
        Self { data: Data::Group(group.into()), id: None, row: 0 }
    }

    /// Whether reading its bytes takes no time. If not, read a clone's on another thread first.
    pub fn is_encoded(&self) -> bool {
        match &self.data {
            Data::Ready(_) => true,
            Data::Group(group) => group.encoded.get().is_some(),
        }
    }
}

impl From<Bytes> for Input {
    fn from(data: Bytes) -> Self {
        Self::new(data, None, 0)
    }
}

impl AsRef<[u8]> for Input {
    fn as_ref(&self) -> &[u8] {
        match &self.data {
            Data::Ready(bytes) => bytes,
            Data::Group(group) => group.encoded.get_or_init(|| group.query.encode(&group.members)),
        }
    }
}

/// Inputs are equal if their bytes are, whoever sent them.
impl PartialEq for Input {
    fn eq(&self, other: &Self) -> bool {
        self.as_ref() == other.as_ref()
    }
}
