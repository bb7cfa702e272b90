//! Promises 1 and 2: one response for each query, and that response marked and right.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tailcut_core::frontend::Cause;
use tailcut_workload::{Attempt, Change, Ending, Node};

use super::oracle::{Upload, resembles, scores};
use super::{Checker, Outcome, Query, Rebuilt, Violation};
use crate::record::{Entry, QueryId, Response};

/// How long after a fault's end its frontend may still break connections: a restart takes time.
const RECOVERY: Duration = Duration::from_secs(2);

impl<'a> Checker<'a> {
    pub(super) fn read(&mut self, entry: Entry<'a>) -> Result<()> {
        match entry {
            Entry::Sent { query: id, due, at, image, stream, frontend } => {
                let earlier = self.retries.before(id).map(|earlier| self.query(earlier).copied());
                let earlier = earlier.map(|it| it.context("a retry's query was never sent"));
                let earlier = earlier.transpose()?;
                let upload = Upload { image, stamp: self.are_stamped.then_some(id) };
                let query = Query {
                    id,
                    due,
                    sent: at,
                    attempt: Attempt {
                        frontend: frontend.unwrap_or(id.home) as usize,
                        stream,
                        first_due: earlier.map_or(due, |it| it.attempt.first_due),
                        is_first: earlier.is_none(),
                        is_last: self.retries.is_last(id),
                    },
                    upload: earlier.map_or(upload, |it| it.upload),
                    frontend,
                    ended: frontend.is_none(),
                    version: None,
                };
                let queries = self.queries.get_mut(id.home as usize);
                let queries = queries.context("the record does not fit its workload")?;
                ensure!(
                    queries.len() == id.number as usize,
                    "two records hold frontend-{}'s queries",
                    id.home
                );
                queries.push(query);
                if self.verdict.tally.measures(due) {
                    self.verdict.generator_lag.record(at.saturating_sub(due));
                }
                if frontend.is_none() {
                    self.count(query, due, Ending::Broken, Cause::Socket);
                }
            }
            Entry::Retry { .. } => {}
            Entry::Received { query: id, at, response } => {
                if let Some(query) = self.end(id)? {
                    let ending = self.judge(id, query, response);
                    let cause = self.blame(query, at, response);
                    self.count(query, at, ending, cause);
                }
            }
            Entry::Broken { query: id, at, last_used } => {
                if let Some(query) = self.end(id)? {
                    let mut since = query.due.saturating_sub(RECOVERY);
                    // A network can lose or hold up the news that a connection has ended.
                    if self.workload.needs_network() {
                        since = since.min(last_used);
                    }
                    if self.queries_move || !self.was_out_of_reach(query, since..at) {
                        self.flag(Violation::Disconnected, format_args!("query {id}, at {at:?}"));
                    }
                    self.count(query, at, Ending::Broken, Cause::OwnPause);
                }
            }
            Entry::Stray { frontend, bytes } => {
                self.flag(
                    Violation::StrayBytes,
                    format_args!("frontend-{frontend}: {}", bytes.escape_ascii()),
                );
            }
        }
        Ok(())
    }

    /// The runner revives every frozen frontend and waits, so nothing excuses a query left over.
    pub(super) fn find_dropped(&mut self) {
        for home in 0..self.queries.len() {
            for number in 0..self.queries[home].len() {
                let (id, query) = (
                    QueryId { home: home as u32, number: number as u32 },
                    self.queries[home][number],
                );
                if !query.ended {
                    self.flag(
                        Violation::Dropped,
                        format_args!("query {id}, due at {:?}", query.due),
                    );
                    self.count(query, Duration::MAX, Ending::Unanswered, Cause::OwnPause);
                }
            }
        }
    }

    /// Returns the query, unless it had already ended.
    fn end(&mut self, id: QueryId) -> Result<Option<Query>> {
        let query = self.query(id).with_context(|| format!("the record never sends query {id}"))?;
        if std::mem::replace(&mut query.ended, true) {
            self.flag(Violation::Doubled, format_args!("query {id}"));
            return Ok(None);
        }
        Ok(Some(*query))
    }

    fn count(&mut self, query: Query, at: Duration, ending: Ending, cause: Cause) {
        let latency = at.saturating_sub(query.due);
        self.verdict.tally.record_attempt(query.attempt, latency, ending, cause);
        if self.verdict.tally.measures(query.due) {
            let deadline = self.workload.deadline_of(query.attempt.stream);
            self.verdict.outcomes.push(Outcome::new(&query, latency, deadline, ending, cause));
        }
    }

    /// What to blame if this response is a miss. A refusal says, but no frontend can know that its
    /// client was paused. An answer was in time when it left, so one that is late was held up by its
    /// client or on the way.
    fn blame(&self, query: Query, at: Duration, response: Response) -> Cause {
        let paused = self.pauses.within(query.due..at);
        let deadline = self.workload.deadline_of(query.attempt.stream);
        let was_late_anyway = at > query.due + deadline + paused;
        match response.cause.and_then(Cause::named) {
            Some(cause) if was_late_anyway || paused < deadline / 4 => cause,
            None if was_late_anyway => Cause::Socket,
            _ => Cause::Client,
        }
    }

    /// A response that a client could make nothing of counts as broken.
    fn judge(&mut self, id: QueryId, query: Query, response: Response<'a>) -> Ending {
        let Response { status, kind, version, reason, .. } = response;
        // A refusal need not repeat the id, since the connection says whose it is.
        if (status == 200 || response.id.is_some())
            && response.id.and_then(QueryId::parse) != Some(id)
        {
            self.flag(Violation::WrongId, format_args!("query {id} got {:?}", response.id));
            return Ending::Broken;
        }
        match status {
            200 => {}
            429 | 503 | 504 if reason.is_some_and(|reason| !reason.is_empty()) => {
                return Ending::Refused;
            }
            _ => {
                self.flag(
                    Violation::UnexplainedRefusal,
                    format_args!("query {id}: status {status}, reason {reason:?}"),
                );
                return Ending::Broken;
            }
        }

        // Another system serves one bundle, and may have its own name for it: Triton's are numbers.
        let served = version.and_then(|name| {
            self.versions.iter().position(|served| self.is_external || served.name() == name)
        });
        let kind = kind.or(self.is_external.then_some("exact"));
        let (Some(served), Some(kind @ ("exact" | "reconstructed"))) = (served, kind) else {
            self.flag(
                Violation::Unmarked,
                format_args!("query {id}: kind {kind:?}, version {version:?}"),
            );
            return Ending::Broken;
        };
        self.query(id).expect("it has just ended").version = Some(served);

        let version = &self.versions[served];
        if !self.is_external && response.digest != Some(&version.digest) {
            self.flag(Violation::WrongDigest, format_args!("query {id}: {:?}", response.digest));
        }
        let direct = version.direct(query.upload);
        let got = scores(response.scores.get(..size_of_val(&*direct.scores)).unwrap_or_default());
        let good = f64::from(version.same_answer(&got, direct));
        if kind == "reconstructed" {
            self.rebuilt.push(Rebuilt {
                id,
                version: served,
                group: response.group,
                confidence: response.confidence,
                scores: response.scores,
            });
            return Ending::Reconstructed { good };
        }
        let is_near = self.has_own_decoder && resembles(&got, direct);
        if !is_near && !version.matches(response.scores, direct) {
            self.flag(
                Violation::WrongExact,
                format_args!("query {id}: {got:?}, not {:?}", direct.scores),
            );
        }
        Ending::Exact { good }
    }

    /// Whether the query's frontend was dead or cut off at any moment of this time. One
    /// that is only frozen or slow keeps its connections.
    fn was_out_of_reach(&self, query: Query, time: Range<Duration>) -> bool {
        let frontend = query.frontend.map(|index| Node::Frontend(index as usize));
        let (mut dead, mut cut) = (false, false);
        for event in self
            .frontend_faults
            .iter()
            .filter(|event| Some(event.node) == frontend && event.at <= time.end)
        {
            match event.change {
                Change::Kill => dead = true,
                Change::Restart { .. } => dead = false,
                Change::Cut | Change::Reconnect => cut = event.change == Change::Cut,
                Change::Pause
                | Change::Resume
                | Change::Slow { .. }
                | Change::Starve { .. }
                | Change::Link { .. }
                | Change::Replace
                | Change::StallModel
                | Change::ResumeModel => continue,
            }
            if event.at >= time.start {
                return true;
            }
        }
        dead || cut
    }
}
