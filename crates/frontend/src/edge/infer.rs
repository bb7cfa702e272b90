//! Turns a request into queries, and their outcomes into a reply. All transports come through here.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tailcut_bundle::Input;
use tailcut_core::frontend::{Cause, Miss, Priority, Refusal};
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
use super::writing::Writing;
use super::{Caller, Edge};
use crate::dispatch::{self, Harmless, Prediction, RowCounts};

/// Holds the place of one of a request's [bad files](Request::bad_files), which have reasons of their own.
const BAD_FILE: Miss = Miss { refusal: Refusal::ModelFailed, cause: Cause::Input };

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
        let name = || self.access.name_of(caller.tenant);
        caller.entry.set_background(request.options.priority == Priority::BACKGROUND);
        caller.entry.is_for(&request.target.bundle, request.rows.len(), caller.tenant, name);
        let mut on_trial = request.target.on_trial.take();
        on_trial.iter_mut().for_each(|it| it.begin(deadline));
        let mut mirrored = None;
        let answering = async {
            request.hold(&self.memory_of(caller.tenant), body)?;
            mirrored = on_trial.as_mut().and_then(|it| self.draw_for_mirror(it, &request));
            let mut footprint = Footprint::of(&mut request, self, caller.tenant);
            if request.is_photos {
                // An album's memory has been checked as a whole.
                if request.shared.is_none() {
                    footprint.check_decoding(request.bytes())?;
                }
                let on_trial = on_trial.as_deref_mut();
                Box::pin(self.prepare_photos(&mut request, on_trial, caller, deadline)).await?;
            }
            let harmless = mirrored.as_ref().map(FirstRow::harmless);
            self.infer(request, footprint, (caller, deadline), (&mut on_trial, harmless), write)
                .await
        };
        let outcome = timeout_at(last_call(Instant::now(), deadline).into(), answering).await;
        let outcome = outcome.unwrap_or_else(|_| Err(Error::too_late("dispatched")));
        if let (Some(on_trial), Err(error)) = (&mut on_trial, &outcome) {
            on_trial.fail(error);
        }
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
        (on_trial, harmless): (&mut Option<Box<TrialEntry>>, Option<Harmless>),
        write: impl FnOnce(Reply) -> T + Send + 'static,
    ) -> Result<T, Error> {
        footprint.reserve(request.output_bytes())?;
        let (mut writing, count) = (request.writing(), request.rows.len());
        let due = deadline - writing.margin(deadline - caller.arrived, request.may_be_partial());
        caller.shed(deadline)?;
        if due <= Instant::now() {
            return Err(caller.too_late("read", deadline));
        }
        caller.proxy_call.as_ref().inspect(|proxy_call| proxy_call.set_deadline(deadline));
        on_trial.iter_mut().for_each(|it| it.note_sent(due));
        let rows = loop {
            if request.bad_files.len() == count {
                return Err(request.bad_files.pop_first().expect("it has a row").1);
            }
            match self.ask(&request, &mut footprint, (caller, due), &harmless).await? {
                Some(rows) => break rows,
                None => Box::pin(self.decode_returned(&mut request, caller, deadline)).await?,
            }
        };
        let manifest = request.target.bundle.manifest();
        if !manifest.other_outputs.is_empty() {
            let outputs = rows.iter().flatten().map(|it| &it.scores);
            let sizes = Sizes::of(&request.target.bundle, outputs, count);
            footprint.reserve(request.selection.bytes(manifest, &sizes))?;
            writing = Writing(request.selection.time_to_write(&sizes));
        }
        let lease = footprint.lease;
        if let Some(on_trial) = on_trial {
            self.compare_versions(on_trial, &request, &rows, due - caller.arrived);
        }
        let counts = RowCounts::of(&rows);
        let explain = |error| self.access.explain(caller.tenant, error);
        let is_answered = rows.iter().any(Result::is_ok);
        let write = move || Reply::new(request, rows, lease).map(write);
        let response = if is_answered && writing.needs_worker() {
            self.write_apart(writing, caller.tenant, deadline, write).await?
        } else {
            // An answer for a proxy gets no last look here.
            if is_answered {
                caller.due.check()?;
            }
            write()
        };
        caller.count(counts, response, on_trial.take()).map_err(explain)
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
        let mut opens_batch = Some(request.rows.len() - request.bad_files.len());
        let mut submit = |mut input: Input| {
            let track =
                |call: &Arc<ProxyCall>| call.track(bundle, caller.tenant, &input, caller.part);
            let tracking = caller.proxy_call.as_ref().map(track);
            let harmless = harmless.clone().filter(|_| input.row == 0);
            // A form's photos are requests of their own, and the audit log must tell them apart.
            input.row += (caller.part / MOST_MODELS) as u32;
            self.dispatcher.submit(dispatch::Request {
                bundle: bundle.clone(),
                tracking,
                harmless,
                opens_batch: opens_batch.take(),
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
        rows.extend(request.bad_files.keys().map(|&at| (at, Err(BAD_FILE))));
        // Every row is queued before the first is awaited.
        let numbered = |input: Input| {
            let at = input.row as usize;
            submit(input).map(move |row| (at, row))
        };
        let mut pending = FuturesUnordered::from_iter(request.inputs().map(numbered));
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
