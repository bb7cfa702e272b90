//! Decodes photos, so that a damaged one is refused before it can join a group.
//!
//! A photo has one deadline, from its last byte, and decoding comes out of it. Its header says how
//! long that will take, so no time is spent on a photo that could not be answered.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tailcut_bundle::{Bundle, PhotoError};
use tailcut_core::Digest;
use tailcut_core::frontend::{Cause, Refusal, Tenant};
use tailcut_transport::error::{Error, Reason};
use tokio::time::timeout_at;

use super::workers::{TIMER_SLACK, Work, busy};
use super::{Caller, Edge, Settings};

/// Photos that take longer than these have queues of their own. The first is above a 1080p
/// JPEG's time, and the second above a phone camera's.
const LARGE: Duration = Duration::from_millis(10);
const HUGE: Duration = Duration::from_millis(60);
/// How many times slower than a quick and idle core we allow for, when we advise a `timeout`.
const CAUTION: u32 = 3;
/// A photo with a run of zeros is decoded twice, and its header does not show that.
const MOST_DECODINGS: u32 = 2;
/// Each worker may decode into this many MiB without asking, so that ordinary photos never wait for room.
const OWN_MIB: usize = 4;
/// The thread that serves queries reads no more headers than this, since each may take 50 us.
const FEW_HEADERS: usize = 2;

/// Photos that are refused for their model's time can never show that it has become quicker. So once
/// one has been refused, another now and then is decoded whatever that leaves the model.
#[derive(Default)]
pub struct SecondChances(Mutex<HashMap<(Tenant, Digest), Instant>>);

impl SecondChances {
    const EVERY: Duration = Duration::from_millis(250);

    fn begin(&self, key: (Tenant, Digest)) {
        self.0.lock().unwrap().entry(key).or_insert_with(Instant::now);
    }

    fn take(&self, key: (Tenant, Digest)) -> bool {
        let mut lasts = self.0.lock().unwrap();
        let due = lasts.get_mut(&key).filter(|last| last.elapsed() >= Self::EVERY);
        due.map(|last| *last = Instant::now()).is_some()
    }
}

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
        let (model, headers) = (bundle.clone(), files.clone());
        let read_headers = move || {
            let cost_of = |(index, file): (usize, &Bytes)| {
                let photo = model.photo(file).map_err(|it| in_row(index, it))?;
                Ok((photo.decoding_time(), photo.decoding_memory()))
            };
            headers.iter().enumerate().map(cost_of).collect::<Result<(Vec<_>, Vec<_>), Error>>()
        };
        let (times, memories) = match count {
            ..=FEW_HEADERS => read_headers()?,
            _ => self.workers.run(Work::Tensor, caller.tenant, deadline, read_headers).await?,
        };
        let rooms = memories.into_iter().map(|bytes| room_for(&self.settings, bytes));
        let rooms = rooms.collect::<Result<Vec<_>, _>>()?;
        // Any more at once would only lengthen the queue for this tenant's other requests.
        let at_once = usize::from(self.settings.decode_threads).min(count);
        let shared = times.iter().sum::<Duration>() / at_once as u32;
        let decoding = times.iter().copied().fold(shared, Duration::max);

        caller.shed(deadline)?;
        let timeout = deadline - caller.arrived;
        let least = self.dispatcher.least_times(bundle.digest()).await.unwrap_or_default();
        let (model, key) = (least.exact, (caller.tenant, bundle.digest()));
        let kept = match timeout.saturating_sub(model + 2 * TIMER_SLACK) {
            // A model that is too slow by itself is no fault of the photo's. The core will say so.
            Duration::ZERO => Duration::ZERO,
            _ if decoding + TIMER_SLACK < timeout && self.second_chances.take(key) => {
                Duration::ZERO
            }
            // One that may leave the model too little time can still have a smaller job.
            spare if spare < CAUTION * decoding && !exact_only => least.any,
            _ => model,
        };
        let too_slow = || {
            if decoding + TIMER_SLACK < timeout {
                self.second_chances.begin(key);
            }
            let (usual, most) = (self.timeout_of(bundle), MOST_DECODINGS * decoding);
            too_slow(decoding, timeout, (CAUTION * most + usual).max(2 * (most + model)))
        };
        let decode = async |(index, file): (usize, Bytes)| {
            let (takes, end_by) = (times[index], deadline - kept);
            let room = self.pixels.take(caller.tenant, rooms[index]);
            let room = timeout_at((end_by - 2 * takes - TIMER_SLACK).into(), room).await;
            let room = room.map_err(|_| busy())?;
            let work = match takes {
                _ if takes > HUGE => Work::HugePhoto,
                _ if takes > LARGE => Work::LargePhoto,
                _ => Work::Photo,
            };
            let bundle = bundle.clone();
            let job = move || {
                let _room = room;
                bundle.input_from_photo(&file).map_err(|it| in_row(index, it))
            };
            let row = self.workers.run_taking(takes, work, caller.tenant, end_by, job);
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
        let files = stream::iter(files.into_iter().enumerate());
        files.map(decode).buffered(at_once).try_collect().await
    }
}

/// How much of [`Edge::pixels`] a photo needs that takes this many bytes to decode.
pub(super) fn room_for(settings: &Settings, bytes: usize) -> Result<u32, Error> {
    let (mib, most) = (bytes.div_ceil(1 << 20), settings.pixels_mib() + OWN_MIB);
    if mib <= most {
        return Ok(mib.saturating_sub(OWN_MIB) as u32);
    }
    let advice = format!(
        "the photo would take {mib} MiB to decode, and there is room for {most}; shrink it, \
         send a JPEG that is not progressive, or raise `--max-buffered-mb` to {mib}"
    );
    Err(Error::new(Reason::TooLarge, advice))
}

fn describe(error: PhotoError) -> Error {
    match error {
        PhotoError::TooLarge { .. } | PhotoError::Bomb => {
            Error::new(Reason::TooLarge, error.to_string())
        }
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
