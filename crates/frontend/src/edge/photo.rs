//! Decodes photos, so that a damaged one is refused before it can join a group.
//!
//! A photo has one deadline, from its last byte, and decoding comes out of it. Its header says how
//! long that will take, so no time is spent on a photo that could not be answered.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tailcut_bundle::Bundle;
use tailcut_core::Digest;
use tailcut_core::frontend::{Cause, LeastTimes, Priority, Refusal, Tenant};
use tailcut_photo::{Photo, PhotoError};
use tailcut_transport::MAX_TIMEOUT;
use tailcut_transport::TIMER_SLACK;
use tailcut_transport::error::{Error, Reason};
use tokio::time::timeout_at;

use super::pixels::Need;
use super::request::Request;
use super::settings::cores;
use super::trial::TrialEntry;
use super::turns::{Shared, Sharer};
use super::workers::{Work, busy};
use super::{Caller, Edge, Settings};

/// Photos that take longer than this have queues of their own.
const LARGE: Duration = Duration::from_millis(10);
/// How many times slower than a quick and idle core we allow for, when we advise a `timeout`.
const CAUTION: u32 = 3;
/// An original gets about one part in this many of a core that other work keeps busy.
const BUSY_SHARE: u32 = 30;
/// What we advise for large JPEGs. It changes few labels.
const REDUCE_TO: u32 = 512;
/// A photo with a run of zeros is decoded twice, and its header does not show that.
const MOST_DECODINGS: u32 = 2;
/// The thread that serves queries reads no more headers than this, since each may take 50 us.
pub(super) const FEW_HEADERS: usize = 2;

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

/// For one part in so many of its time, a photo waits to share its decoding with a model that is behind.
const SHARING_PARTS: u32 = 8;

type Bundles = Arc<[Arc<Bundle>]>;

/// Files' places among their request's rows, each with its row or why it has none.
pub(super) type Decoded = Vec<(usize, Result<Bytes, Error>)>;

/// A photo whose header has been read.
struct File {
    place: usize,
    bytes: Bytes,
    takes: Duration,
    need: Need,
}

impl Shared {
    /// The models that decode the file as this one does.
    fn decoded_with(
        &self,
        bundle: &Bundle,
        file: &[u8],
        settings: &Settings,
    ) -> Result<Vec<&Sharer>, Error> {
        let own = Photo::of(bundle, file).map_err(describe)?;
        let is_apart = Need::of(&own, settings)?.is_apart;
        let fits = |it: &Photo| Need::of(it, settings).is_ok_and(|it| it.is_apart == is_apart);
        let is_alike = |it: &&Sharer| {
            own.view(&it.bundle.manifest().input).is_ok_and(|it| it.decodes_like(&own) && fits(&it))
        };
        Ok(self.sharers.iter().filter(is_alike).collect())
    }
}

fn views<'a>(bundles: &'a [Arc<Bundle>], file: &'a [u8]) -> Result<Vec<Photo<'a>>, PhotoError> {
    let photo = Photo::of(&bundles[0], file)?;
    bundles.iter().map(|bundle| photo.view(&bundle.manifest().input)).collect()
}

impl Edge {
    /// Turns files into rows for the model, and leaves the model time to answer them. Each file has its
    /// place among the request's rows.
    pub(super) async fn decode_photos(
        &self,
        request: &Request,
        files: Vec<(usize, Bytes)>,
        on_trial: Option<&mut TrialEntry>,
        caller: &Caller,
        deadline: Instant,
    ) -> Result<Decoded, Error> {
        let (Request { target, options, shared, .. }, rows) = (request, request.rows.len());
        let bundle = &target.bundle;
        let alike = match shared {
            Some(shared) => shared.decoded_with(bundle, &files[0].1, &self.settings)?,
            None => Vec::new(),
        };
        let bundles: Bundles = match shared {
            Some(_) => alike.iter().map(|it| it.bundle.clone()).collect(),
            None => [bundle.clone()].into(),
        };
        let count = files.len();
        let (models, settings) = (bundles.clone(), self.settings.clone());
        let read_headers = move || {
            let cost_of = |place, file: &Bytes| {
                let photos = views(&models, file).map_err(|it| in_row(place, rows, it))?;
                let most =
                    photos.iter().max_by_key(|it| it.decoding_memory()).expect("there is one");
                Ok((most.decoding_time_on(cores()), Need::of(most, &settings)?))
            };
            Ok(Vec::from_iter(files.into_iter().map(|(at, file)| (at, cost_of(at, &file), file))))
        };
        let headers = match count {
            ..=FEW_HEADERS => read_headers()?,
            _ => self.workers.run(Work::Tensor, caller.tenant, deadline, read_headers).await?,
        };
        let (mut files, mut bad_files) = (Vec::new(), Vec::new());
        for (place, cost, file) in headers {
            match cost {
                Ok((takes, need)) => files.push(File { place, bytes: file, takes, need }),
                Err(why) if request.spares_others(&why) => bad_files.push((place, Err(why))),
                Err(why) => return Err(why),
            }
        }
        if files.is_empty() {
            return Ok(bad_files);
        }
        // Any more at once would only lengthen the queue for this tenant's other requests.
        let at_once = self.settings.threads_for_photos().min(files.len());
        let spread = files.iter().map(|it| it.takes).sum::<Duration>() / at_once as u32;
        let decoding = files.iter().map(|it| it.takes).fold(spread, Duration::max);

        let is_reducible = decoding > LARGE
            && Photo::of(bundle, &files[0].bytes).is_ok_and(|it| it.would_be_reduced_to(REDUCE_TO));
        let timeout = deadline - caller.arrived;
        let least = self
            .dispatcher
            .least_times(bundle.digest(), timeout.saturating_sub(decoding))
            .await
            .unwrap_or_default();
        let (model, key) = (least.exact, (caller.tenant, bundle.digest()));
        let kept = match timeout.saturating_sub(model + 2 * TIMER_SLACK) {
            // A model that is too slow by itself is no fault of the photo's. The core will say so.
            Duration::ZERO => Duration::ZERO,
            _ if decoding + TIMER_SLACK < timeout && self.second_chances.take(key) => {
                Duration::ZERO
            }
            _ if options.exact_only => model,
            _ => time_to_keep(least, deadline.saturating_duration_since(Instant::now()), decoding),
        };
        let too_slow = || {
            if decoding + TIMER_SLACK < timeout {
                self.second_chances.begin(key);
            }
            let (usual, most) = (self.timeout_of(target), MOST_DECODINGS * decoding);
            too_slow(
                decoding,
                timeout,
                (CAUTION * most + usual).max(2 * (most + model)),
                is_reducible,
            )
        };
        // A photo that would have been decoded in time on an idle core is not to blame.
        let is_tight = CAUTION * decoding + kept + TIMER_SLACK > timeout;
        let too_late = || if is_tight { too_slow() } else { caller.too_late("decoded", deadline) };
        let is_live = options.priority != Priority::BACKGROUND;
        let decode_for = async |bundles: Bundles, File { place, bytes: file, takes, need }| {
            let end_by = deadline - kept;
            let work = match need {
                _ if !is_live => Work::BackgroundPhoto,
                Need { is_original: true, has_tiles: true, .. } => Work::TiledOriginal,
                Need { is_original: true, is_apart: true, .. } => Work::OriginalApart,
                Need { is_original: true, .. } => Work::Original,
                Need { is_apart: true, .. } => Work::PhotoApart,
                _ if takes > LARGE => Work::LargePhoto,
                _ => Work::Photo,
            };
            let turn = OptionFuture::from(shared.as_ref().map(|it| it.turns.to_decode(work)));
            let turn = timeout_at((end_by - takes - TIMER_SLACK).into(), turn).await;
            let _turn = turn.map_err(|_| too_late())?;
            let room = self.pixels.take(self.access.holder(caller.tenant), is_live, need);
            let room = timeout_at((end_by - 2 * takes - TIMER_SLACK).into(), room).await;
            let room = room.map_err(|_| busy())?;
            // Bands take more CPU in all, so they are only for cores that no other photo wants.
            let idle = if is_live { cores().saturating_sub(2 * self.workers.photos()) } else { 1 };
            // One that could not finish on busy cores anyway keeps off them, unless background work
            // would then go before it (journal 4203).
            let gives_way = is_live
                && need.is_original
                && timeout < BUSY_SHARE * takes
                && !self.workers.has_background_photos();
            let counted = self.dispatcher.meter.decoding();
            let decode = move || {
                let placed = views(&bundles, &file)?.into_iter();
                let placed = placed.map(|it| it.on_cores(idle).on_idle_cores(gives_way));
                Photo::decode_all(&Vec::from_iter(placed.map(|it| it.until(deadline))))
            };
            let job = move || {
                let room = room;
                match is_live {
                    true => counted.live(room.share, decode),
                    false => counted.background(decode),
                }
                .map_err(|it| in_row(place, rows, it))
            };
            let rows =
                self.workers.run_taking(takes, kept, work, caller.tenant, deadline, job).await;
            let rows = rows.map_err(|error| match error.reason {
                Reason::Refused(Refusal::Deadline) => too_late(),
                _ => error,
            })?;
            rows.into_iter()
                .map(|row| self.memory_of(caller.tenant).hold(row))
                .collect::<Result<Vec<_>, _>>()
        };
        let decode = async |file: File| {
            let Some(shared) = shared else {
                return decode_for(bundles.clone(), file).await.map(|mut rows| rows.swap_remove(0));
            };
            let room = shared.find_room(&alike, caller.arrived + timeout / SHARING_PARTS);
            let room = timeout_at((deadline - kept - file.takes - TIMER_SLACK).into(), room).await;
            room.map_err(|_| too_late())?;
            let decoding = timeout_at((deadline - TIMER_SLACK).into(), alike[0].decoding.lock());
            let _decoding = decoding.await.map_err(|_| too_late())?;
            if shared.own.row.get().is_none() {
                let slots = Vec::from_iter(alike.iter().filter_map(|it| it.empty_slot()));
                let bundles = slots.iter().map(|it| it.bundle.clone()).collect();
                for (slot, row) in slots.iter().zip(decode_for(bundles, file).await?) {
                    _ = slot.row.set(row);
                }
            }
            Ok(shared.own.row.get().expect("it is among them").clone())
        };

        if decoding + kept + TIMER_SLACK > timeout {
            if let Some(on_trial) = on_trial {
                let (other, left) = (on_trial.other_than(bundle), timeout.saturating_sub(decoding));
                let least = self.dispatcher.least_times(other.digest(), left).await;
                let least = least.unwrap_or_default();
                if left < if options.exact_only { least.exact } else { least.any } + TIMER_SLACK {
                    on_trial.turn_away();
                }
            }
            return Err(too_slow());
        }
        // Half of the model's runs beat its usual time, and more once a crowded spell is over. So a
        // photo that was held up is left to the core, as a tensor is, unless it is costly to decode.
        let needed = if decoding > LARGE { decoding + kept } else { decoding };
        if deadline <= Instant::now() + needed + TIMER_SLACK {
            let delay = caller.delay(deadline).filter(|delay| delay.took > decoding);
            return Err(delay.map_or_else(too_slow, |it| Error::too_late("read").because(it.cause)));
        }
        let decodings = Vec::from_iter(files.into_iter().map(|it| (it.place, decode(it))));
        bad_files.extend(decode_each(request, decodings, at_once).await?);
        Ok(bad_files)
    }
}

/// Runs so many `at_once`, until one fails in a way that fails the whole request.
pub(super) async fn decode_each<F: Future<Output = Result<Bytes, Error>>>(
    request: &Request,
    decodings: Vec<(usize, F)>,
    at_once: usize,
) -> Result<Decoded, Error> {
    let run = async |(place, decoding): (usize, F)| match decoding.await {
        Err(why) if !request.spares_others(&why) => Err(why),
        row => Ok((place, row)),
    };
    stream::iter(decodings).map(run).buffered(at_once).try_collect().await
}

/// A photo that may leave the model too little time can still have a smaller job.
fn time_to_keep(least: LeastTimes, left: Duration, decoding: Duration) -> Duration {
    if left < least.exact + CAUTION * decoding + 2 * TIMER_SLACK { least.any } else { least.exact }
}

/// Why the photo in this `place` among a request's `rows` is refused.
pub(super) fn in_row(place: usize, rows: usize, error: PhotoError) -> Error {
    match describe(error) {
        Error { reason, message, .. } if rows > 1 => {
            Error::new(reason, format!("in row {place}, {message}"))
        }
        error => error,
    }
}

fn describe(error: PhotoError) -> Error {
    match error {
        PhotoError::TooLarge { .. } | PhotoError::Bomb => {
            Error::new(Reason::TooLarge, error.to_string())
        }
        PhotoError::Damaged(_) => Error::bad_input(format!("{error}; send the whole file")),
        PhotoError::NoProcess(_) => Error::overloaded(error.to_string()).because(Cause::Decoding),
        PhotoError::NeedsLibheif(_) | PhotoError::DecoderEnded(_) | PhotoError::DecoderHung(_) => {
            Error::unavailable(error.to_string()).because(Cause::Decoding)
        }
        PhotoError::TensorsOnly
        | PhotoError::UnknownFormat
        | PhotoError::Unsupported(_)
        | PhotoError::Misread
        | PhotoError::BeyondLibheif(_) => Error::bad_input(error.to_string()),
    }
}

fn too_slow(decoding: Duration, timeout: Duration, enough: Duration, is_reducible: bool) -> Error {
    let reduce = is_reducible.then(|| format!("deploy the model with `--reduce-to {REDUCE_TO}`, "));
    let reduce = reduce.unwrap_or_default();
    let [decoding, timeout] = [decoding, timeout].map(|time| time.as_secs_f64() * 1e3);
    let advice = format!(
        "the photo would spend {decoding:.1} ms or more being decoded, and leave the model too \
         little of the {timeout:.0} ms allowed; send a smaller JPEG, {reduce}or set \
         `timeout={}` (it is in microseconds)",
        enough.min(MAX_TIMEOUT).as_micros().next_multiple_of(10_000)
    );
    Error::new(Reason::Refused(Refusal::Deadline), advice).because(Cause::Decoding)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_photo_that_is_large_or_was_held_up_may_have_a_smaller_job() {
        let ms = Duration::from_millis;
        let least = LeastTimes { exact: ms(30), any: ms(10) };
        assert_eq!(time_to_keep(least, ms(60), ms(2)), least.exact);
        assert_eq!(time_to_keep(least, ms(60), ms(20)), least.any);
        assert_eq!(time_to_keep(least, ms(25), ms(2)), least.any);
    }
}
