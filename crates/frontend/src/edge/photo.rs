//! Decodes photos, so that a damaged one is refused before it can join a group.
//!
//! A photo has one deadline, from its last byte, and decoding comes out of it. Its header says how
//! long that will take, so no time is spent on a photo that could not be answered.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tailcut_bundle::{Bundle, PhotoError};
use tailcut_core::frontend::{Cause, Refusal};
use tailcut_transport::error::{Error, Reason};

use super::workers::{TIMER_SLACK, Work};
use super::{Caller, Edge};

/// Photos that take longer than these have queues of their own. The first is above a 1080p
/// JPEG's time, and the second above a phone camera's.
const LARGE: Duration = Duration::from_millis(10);
const HUGE: Duration = Duration::from_millis(60);
/// How many times slower than a quick and idle core we allow for, when we advise a `timeout`.
const CAUTION: u32 = 3;

impl Edge {
    /// Turns files into rows for the model, and leaves the model time to answer them.
    pub(super) async fn decode_photos(
        &self,
        bundle: &Arc<Bundle>,
        files: Vec<Bytes>,
        caller: &Caller,
        deadline: Instant,
        exact_only: bool,
    ) -> Result<Vec<Bytes>, Error> {
        let count = files.len();
        let in_row = move |index: usize, error: PhotoError| match describe(error) {
            Error { reason, message, .. } if count > 1 => {
                Error::new(reason, format!("in row {index}, {message}"))
            }
            error => error,
        };
        let time_of = |(index, file): (usize, &Bytes)| {
            bundle.photo(file).map(|photo| photo.decoding_time()).map_err(|it| in_row(index, it))
        };
        let times: Vec<_> = files.iter().enumerate().map(time_of).collect::<Result<_, _>>()?;
        // Any more at once would only lengthen the queue for this tenant's other requests.
        let at_once = usize::from(self.settings.decode_threads).min(count);
        let shared = times.iter().sum::<Duration>() / at_once as u32;
        let decoding = times.iter().copied().fold(shared, Duration::max);

        caller.shed(deadline)?;
        let timeout = deadline - caller.arrived;
        let least = self.dispatcher.least_times(bundle.digest()).await.unwrap_or_default();
        let model = least.exact;
        let kept = match timeout.saturating_sub(model + 2 * TIMER_SLACK) {
            // A model that is too slow by itself is no fault of the photo's. The core will say so.
            Duration::ZERO => Duration::ZERO,
            // One that may leave the model too little time can still have a smaller job.
            spare if spare < CAUTION * decoding && !exact_only => least.any,
            _ => model,
        };
        let too_slow = || {
            let usual = self.timeout_of(bundle);
            too_slow(decoding, timeout, (CAUTION * decoding + usual).max(2 * (decoding + model)))
        };
        let decode = async |(index, (file, takes)): (usize, (Bytes, Duration))| {
            let work = match takes {
                _ if takes > HUGE => Work::HugePhoto,
                _ if takes > LARGE => Work::LargePhoto,
                _ => Work::Photo,
            };
            let bundle = bundle.clone();
            let job = move || bundle.input_from_photo(&file).map_err(|it| in_row(index, it));
            let row = self.workers.run_taking(takes, work, caller.tenant, deadline - kept, job);
            self.memory_of(caller.tenant).hold(row.await.map_err(|error| match error.reason {
                Reason::Refused(Refusal::Deadline) => too_slow(),
                _ => error,
            })?)
        };

        if decoding + kept + TIMER_SLACK > timeout {
            return Err(too_slow());
        }
        if deadline <= Instant::now() + decoding + kept + TIMER_SLACK {
            let delay = caller.delay(deadline).filter(|delay| delay.took > decoding);
            return Err(delay.map_or_else(too_slow, |it| Error::too_late("read").because(it.cause)));
        }
        let files = stream::iter(files.into_iter().zip(times).enumerate());
        files.map(decode).buffered(at_once).try_collect().await
    }
}

fn describe(error: PhotoError) -> Error {
    match error {
        PhotoError::TooLarge { .. } => Error::new(Reason::TooLarge, error.to_string()),
        PhotoError::Damaged(_) => Error::bad_input(format!("{error}; send the whole file")),
        _ => Error::bad_input(error.to_string()),
    }
}

fn too_slow(decoding: Duration, timeout: Duration, enough: Duration) -> Error {
    let [decoding, timeout] = [decoding, timeout].map(|time| time.as_secs_f64() * 1e3);
    let advice = format!(
        "the photo would spend {decoding:.1} ms or more being decoded, and leave the model too \
         little of the {timeout:.0} ms allowed; send a smaller JPEG, or set \
         `timeout={}` (it is in microseconds)",
        enough.as_micros().next_multiple_of(10_000)
    );
    Error::new(Reason::Refused(Refusal::Deadline), advice).because(Cause::Decoding)
}
