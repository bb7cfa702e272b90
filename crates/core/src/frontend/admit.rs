//! A query's first steps: admission, a seat in a group, and its way to a server.

use smallvec::SmallVec;

use super::group::{GroupId, Place};
use super::routing::{Needs, Route};
use super::task::{Purpose, Task, Waiting};
use super::timers::Timer;
use super::timing::Timing;
use super::{Action, Frontend, Policy, Query, Refusal};
use crate::{Code, Digest, Time};

impl<C: Code, T> Frontend<C, T> {
    pub(super) fn admit(&mut self, query: Query<C, T>, now: Time) {
        let Query { client, code, input, deadline, exact_only, min_confidence } = query;
        let expires = deadline - self.config.margin.min((deadline - now) / 4);
        let version = self.versions.get_or_add(&code);
        let timing = version.stopwatch.timing(expires - now);
        let coded = self.config.policy != Policy::Plain && !exact_only;
        let open_group = version.open_group.filter(|_| coded);

        let (route, group) = match self.place(code.digest(), open_group, timing, expires, now) {
            Ok(placed) => placed,
            Err(refusal) => {
                return self.actions.push_back(Action::Respond { client, outcome: Err(refusal) });
            }
        };

        let id = self.new_task_id();
        let seat = coded.then(|| {
            let group = group.unwrap_or_else(|| self.open_group(&code, now));
            (group, self.join_group(group, id, input.clone(), expires, timing))
        });
        let hold_until = match self.config.policy {
            Policy::Parm => now,
            _ => (now + route.wait + timing.overdue).min(expires),
        };
        let purpose =
            Purpose::Query(Waiting { client, deadline, min_confidence, hold_until, seat });
        self.tasks.insert(id, Task { code, input, expires, purpose, tried: SmallVec::new() });
        if seat.is_some() && hold_until > now {
            self.timers.set(hold_until, Timer::Release(id));
        }
        self.timers.set(expires, Timer::Expire(id));

        // Members never wait for their group: only the parity query does.
        self.send(id, route, now);
        if let Some((group, _)) = seat {
            self.seal_if_full(group, now);
        }
    }

    /// Finds the query a server, in `group` if there is one left for it there.
    fn place(
        &mut self,
        bundle: Digest,
        group: Option<GroupId>,
        timing: Timing,
        expires: Time,
        now: Time,
    ) -> Result<(Route, Option<GroupId>), Refusal> {
        if now >= expires {
            return Err(Refusal::Deadline);
        }
        let longest_wait = (expires - timing.nearly_all) - now;
        let in_time = |route: &Route| route.wait <= longest_wait;

        if let Some(group) = group {
            let places: SmallVec<[Place; 8]> = self.groups[&group].places.clone();
            let route = self.route(&Needs { bundle, timing, apart_from: &places }, now);
            if let Some(route) = route.filter(in_time) {
                return Ok((route, Some(group)));
            }
        }
        let route = self.route(&Needs { bundle, timing, apart_from: &[] }, now);
        let route = Some(route.ok_or(Refusal::Unavailable)?).filter(in_time);
        Ok((route.ok_or(Refusal::Overloaded)?, None))
    }
}
