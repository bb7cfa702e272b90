//! Makes each query's input unlike any other's, as real uploads are.
//!
//! Repeats would flatter a system that remembers inputs. A stamp is the query's id, written into
//! its image.

mod jpeg;
mod tensor;

pub use self::jpeg::JpegStamp;
pub use self::tensor::TensorStamp;
use crate::query_id::QueryId;

pub enum Stamp {
    Tensor(TensorStamp),
    Jpeg(JpegStamp),
}

impl Stamp {
    /// It changes nothing after this many of an image's bytes.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Tensor(stamp) => stamp.bytes(),
            Self::Jpeg(stamp) => stamp.bytes(),
        }
    }

    /// Replaces any earlier stamp.
    pub fn apply(&self, query: QueryId, image: &mut [u8]) {
        match self {
            Self::Tensor(stamp) => stamp.apply(query, image),
            Self::Jpeg(stamp) => stamp.apply(query, image),
        }
    }
}
