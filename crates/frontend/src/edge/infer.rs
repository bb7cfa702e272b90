//! Turns a request into queries, and their outcomes into a reply. All transports come through here.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tailcut_bundle::Input;
use tailcut_core::frontend::{Cause, Miss, Priority};
use tailcut_transport::TIMER_SLACK;
use tailcut_transport::error::Error;
use tailcut_transport::models::MOST_MODELS;
use tokio::time::timeout_at;

use super::footprint::Footprint;
use super::mirror::FirstRow;
use super::receipt::ProxyCall;
use super::reply::Reply;
use super::request::{Request, Target};
use super::selection::Sizes;
use super::trial::TrialEntry;
use super::workers::Work;
use super::{Caller, Edge};
use crate::dispatch::{self, Harmless, Prediction, RowCounts};

/// A response that takes longer than this to write is large work.
const SMALL_WRITING: Duration = Duration::from_millis(5);
/// A partial answer leaves only when its last row is given up on, and is lost if we are slow just then.
/// So its rows are given up on sooner, by one part in this many of its time.
pub(super) const PARTIAL_MARGIN: u32 = 32;

/// When to stop waiting for dispatching that is behind. A timer fires late, so this is before the
/// `deadline`. But dispatching may answer until a 32nd of the time is left, so it is well after that.
fn last_call(now: Instant, deadline: Instant) -> Instant {
    deadline - TIMER_SLACK.min((deadline - now) / 64)
}

impl Caller {
    /// A photo may take longer to upload than the whole deadline, so that does not count. But a
    /// call's own deadline counts from its start, as its client counts it.
    pub(super) fn count_from_upload(&mut self) {
        if self.timeout.is_none() {
            self.arrived = self.uploaded;
        }
    }

    /// Counts the `rows` of a response. An answer is counted only as it leaves, since it may yet be late.
    fn count<T>(
        &self,
        rows: RowCounts,
        response: Result<T, Error>,
        mut on_trial: Option<Box<TrialEntry>>,
    ) -> Result<T, Error> {
        let (entry, took) = (self.entry.clone(), self.arrived.elapsed());
        match &response {
            Ok(_) => self.due.on_leaving(move |refusal| match refusal {
                Some(late) => {
                    on_trial.iter_mut().for_each(|it| it.spoil());
                    entry.fail(late)
                }
                None => entry.end(&rows, took),
            }),
            Err(error) => entry.end(&rows.refused(error.cause), took),
        }
        response
    }
}

impl Edge {
    /// Gives the response that `write` makes of the reply to a request, which came in `body`.
    pub(super) async fn answer<T: Send + 'static>(
        &self,
        mut request: Request,
        body: Bytes,
        caller: &mut Caller,
        write: impl FnOnce(Reply) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let _intake = request.target.intake.take();
        if request.is_photos {
            caller.count_from_upload();
        }
        let deadline = caller.arrived + self.timeout_for(&request, caller);
        caller.due.set(deadline);
        let is_hopeless = deadline <= Instant::now() + TIMER_SLACK;
        request.target.on_trial.iter_mut().for_each(|on_trial| on_trial.is_hopeless = is_hopeless);
        let name = || self.access.name_of(caller.tenant);
        caller.entry.set_background(request.options.priority == Priority::BACKGROUND);
        caller.entry.is_for(&request.target.bundle, request.rows.len(), caller.tenant, name);
        request.hold(&self.memory_of(caller.tenant), body)?;
        let mirrored = self.draw_for_mirror(&mut request);
        let harmless = mirrored.as_ref().map(FirstRow::harmless);
        let answering = async {
            let mut footprint = Footprint::of(&request, self, caller.tenant);
            if request.is_photos {
                footprint.check_decoding(request.bytes())?;
                Box::pin(self.prepare_photos(&mut request, caller, deadline)).await?;
            }
            self.infer(request, footprint, (caller, deadline), harmless, write).await
        };
        let outcome = timeout_at(last_call(Instant::now(), deadline).into(), answering).await;
        let outcome = outcome.unwrap_or_else(|_| Err(Error::too_late("dispatched")));
        if let (Some(row), Err(Error { cause: Cause::SlowModel, .. })) = (mirrored, &outcome) {
            self.mirror.compare_missed(row);
        }
        outcome
    }

    /// It writes the response on a worker, if that takes long. `harmless` is about its first row.
    async fn infer<T: Send + 'static>(
        &self,
        mut request: Request,
        mut footprint: Footprint,
        (caller, deadline): (&Caller, Instant),
        harmless: Option<Harmless>,
        write: impl FnOnce(Reply) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (manifest, count) = (request.target.bundle.manifest(), request.rows.len());
        let least = Sizes::least(manifest, count);
        footprint.reserve(request.selection.bytes(manifest, &least).max(least.bytes()))?;
        let mut writing = request.selection.time_to_write(&Sizes::guessed(manifest, count));
        let mut due = deadline - writing.map_or(Duration::ZERO, |writing| writing + TIMER_SLACK);
        if request.options.allow_partial && count > 1 {
            due -= (deadline - caller.arrived) / PARTIAL_MARGIN;
        }
        caller.shed(deadline)?;
        if due <= Instant::now() {
            return Err(caller.too_late("read", deadline));
        }
        caller.proxy_call.as_ref().inspect(|proxy_call| proxy_call.set_deadline(deadline));
        let mut on_trial = request.target.on_trial.take();
        on_trial.iter_mut().for_each(|it| it.note_sent(due));
        let rows = async {
            loop {
                match self.ask(&request, &mut footprint, (caller, due), &harmless).await? {
                    Some(rows) => return Ok::<_, Error>(rows),
                    None => Box::pin(self.decode_returned(&mut request, caller, deadline)).await?,
                }
            }
        };
        let rows = rows.await.inspect_err(|_| on_trial.iter_mut().for_each(|it| it.turn_away()))?;
        let manifest = request.target.bundle.manifest();
        if !manifest.other_outputs.is_empty() {
            let outputs = rows.iter().flatten().map(|it| &it.scores);
            let sizes = Sizes::of(&request.target.bundle, outputs, count);
            footprint.reserve(request.selection.bytes(manifest, &sizes))?;
            writing = request.selection.time_to_write(&sizes);
        }
        let lease = footprint.lease;
        if let Some(on_trial) = &mut on_trial {
            self.compare_versions(on_trial, &request, &rows, due - caller.arrived);
        }
        let counts = RowCounts::of(&rows);
        let explain = |error| self.access.explain(caller.tenant, error);
        let Some(writing) = writing.filter(|_| rows.iter().any(Result::is_ok)) else {
            // An answer for a proxy gets no last look here.
            if rows.iter().any(Result::is_ok) {
                caller
                    .due
                    .check()
                    .inspect_err(|_| on_trial.iter_mut().for_each(|it| it.spoil()))?;
            }
            let response = Reply::new(request, rows, lease).map(write);
            return caller.count(counts, response, on_trial).map_err(explain);
        };

        let work = if writing <= SMALL_WRITING { Work::Tensor } else { Work::LargeTensor };
        let job = move || Ok(Reply::new(request, rows, lease).map(write));
        match Box::pin(self.workers.run(work, caller.tenant, deadline, job)).await {
            // We may have been paused since the worker finished.
            Ok(response) if Instant::now() < deadline => {
                caller.count(counts, response, on_trial).map_err(explain)
            }
            _ => {
                on_trial.iter_mut().for_each(|it| it.spoil());
                Err(Error::too_late("answered in JSON, which is slower than binary")
                    .because(Cause::Decoding))
            }
        }
    }

    /// Only running the model shows how large its outputs are, so they are counted as they come.
    /// Gives `None`, and cancels the other rows, as soon as a lane hands back a file.
    async fn ask(
        &self,
        request: &Request,
        footprint: &mut Footprint,
        (caller, deadline): (&Caller, Instant),
        harmless: &Option<Harmless>,
    ) -> Result<Option<Vec<Result<Prediction, Miss>>>, Error> {
        let Request { target: Target { bundle, defaults, .. }, options, .. } = request;
        let delay = caller.delay(deadline);
        let submit = |mut input: Input| {
            let track =
                |call: &Arc<ProxyCall>| call.track(bundle, caller.tenant, &input, caller.part);
            let tracking = caller.proxy_call.as_ref().map(track);
            let opens_batch = (input.row == 0).then_some(request.rows.len());
            // A form's photos are requests of their own, and the audit log must tell them apart.
            input.row += (caller.part / MOST_MODELS) as u32;
            self.dispatcher.submit(dispatch::Request {
                bundle: bundle.clone(),
                tracking,
                harmless: opens_batch.and(harmless.clone()),
                opens_batch,
                part_of: request.shared.is_some().then_some(caller.arrived),
                input,
                tenant: caller.tenant,
                deadline,
                delay,
                priority: options.priority,
                exact_only: options.exact_only,
                min_confidence: options.min_confidence.unwrap_or(defaults.min_confidence),
                most_rebuilt: defaults.most_rebuilt(),
                trace_parent: caller.trace_parent,
            })
        };
        let (mut rows, mut bytes) = (Vec::with_capacity(request.rows.len()), 0);
        // Every row is queued before the first is awaited.
        let numbered = |(at, input)| submit(input).map(move |row| (at, row));
        let mut pending = FuturesUnordered::from_iter(request.inputs().enumerate().map(numbered));
        while let Some((at, row)) = pending.next().await {
            if matches!(row, Err(Miss::UNDECODED))
                && bundle.manifest().input.is_file(&request.rows[at])
            {
                return Ok(None);
            }
            bytes += row.as_ref().map_or(0, |it| it.scores.bytes());
            footprint.reserve_for(rows.len() + 1, bytes)?;
            rows.push((at, row));
        }
        rows.sort_unstable_by_key(|&(at, _)| at);
        Ok(Some(rows.into_iter().map(|(_, row)| row).collect()))
    }

    pub(super) fn timeout_for(&self, request: &Request, caller: &Caller) -> Duration {
        let named = request.options.timeout().into_iter().chain(caller.timeout).min();
        named.unwrap_or_else(|| self.timeout_of(&request.target))
    }

    /// For a request that names none.
    pub(super) fn timeout_of(&self, target: &Target) -> Duration {
        target.defaults.deadline().unwrap_or_else(|| self.settings.deadline())
    }

    /// Parses here if that is no `work` to speak of, since a worker is two thread switches away.
    /// The request's `timeout` is in the very body that waits to be parsed, so `peek` must find it,
    /// or else its model's default.
    pub(super) async fn parse<T: Send + 'static>(
        &self,
        work: Option<Work>,
        caller: &Caller,
        peek: impl FnOnce() -> Duration,
        job: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let Some(work) = work else { return job() };
        // It may be a photo, whose deadline is the later one.
        let deadline = caller.uploaded + peek();
        caller.due.set(deadline);
        caller.shed(deadline)?;
        if deadline <= Instant::now() {
            return Err(caller.too_late("decoded", deadline));
        }
        Box::pin(self.workers.run(work, caller.tenant, deadline, job)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_timer_may_fire_late_and_cuts_no_dispatching_short() {
        let now = Instant::now();
        let spare = |allowed| now + allowed - last_call(now, now + allowed);
        assert_eq!(spare(Duration::from_millis(300)), TIMER_SLACK);
        for allowed in [1, 5, 60, 60_000].map(Duration::from_millis) {
            assert!(!spare(allowed).is_zero() && spare(allowed) < allowed / 32);
        }
    }
}
