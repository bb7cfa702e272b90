//! Decodes photos, so that a damaged one is refused before it can join a group.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tailcut_bundle::Photo;
use tailcut_core::frontend::Refusal;

use super::batch::Batch;
use super::error::{Error, Reason};
use super::question::Question;
use super::workers::Work;
use super::{Caller, Edge};

/// Decoding a camera's photo takes longer than the usual deadline. Unless the client sets a
/// `timeout`, up to this much time for uploading and decoding is not counted.
const DECODING_ALLOWANCE: Duration = Duration::from_secs(2);

impl Edge {
    /// Turns JPEG or PNG files into rows for the model. The caller comes back with the time from
    /// which its deadline counts.
    pub(super) async fn decode_photos(
        &self,
        question: Question,
        files: Vec<Bytes>,
        caller: Caller,
    ) -> Result<(Batch, Caller), Error> {
        let (count, deadline) = (files.len(), self.decode_by(&question, caller));
        let decode = async |(index, file): (usize, Bytes)| {
            let is_small = |photo: Photo| photo.decoding_time() <= Duration::from_millis(8);
            let work = if question.bundle.photo(&file).map_or(true, is_small) {
                Work::Photo
            } else {
                Work::LargePhoto
            };
            let bundle = question.bundle.clone();
            let job = move || match bundle.input_from_photo(&file).map_err(Error::from) {
                Err(Error { reason, message }) if count > 1 => {
                    Err(Error::new(reason, format!("in row {index}, {message}")))
                }
                row => row,
            };
            self.memory_of(caller.tenant)
                .hold(self.workers.run(work, caller.tenant, deadline, job).await?)
        };
        // Any more at once would only lengthen the queue for this tenant's other requests.
        let at_once = self.settings.decode_threads.into();
        let rows = stream::iter(files.into_iter().enumerate()).map(decode).buffered(at_once);
        let rows = rows.try_collect().await.inspect_err(|error| {
            if error.reason == Reason::Refused(Refusal::Deadline) {
                self.count_late(&question.bundle, count, caller);
            }
        })?;
        let caller =
            Caller { arrived: Instant::now().min(last_start(&question, caller)), ..caller };
        Ok((Batch::of_photos(question, rows), caller))
    }

    pub(super) fn decode_by(&self, question: &Question, caller: Caller) -> Instant {
        self.deadline(&question.bundle, last_start(question, caller), question.options.timeout)
    }
}

/// The latest time from which a photo's deadline may count.
fn last_start(question: &Question, caller: Caller) -> Instant {
    caller.arrived + question.options.timeout.map_or(DECODING_ALLOWANCE, |_| Duration::ZERO)
}
