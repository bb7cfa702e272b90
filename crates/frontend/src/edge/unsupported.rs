//! Triton's extensions that we do not offer. A client that uses one is told so, since ignoring it
//! would look like success.

use super::error::{Error, Reason};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extension {
    SharedMemory,
    Sequences,
}

impl From<Extension> for Error {
    fn from(extension: Extension) -> Self {
        let advice = match extension {
            Extension::SharedMemory => {
                "shared memory is not offered, since models run on other machines; send and \
                 receive tensors in the messages themselves"
            }
            Extension::Sequences => {
                "sequences are not offered, since each query may go to any server; leave out \
                 `sequence_id`, `sequence_start` and `sequence_end`"
            }
        };
        Self::new(Reason::Unsupported, advice)
    }
}
