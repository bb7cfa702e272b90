//! Promises 3 and 4: every reconstruction comes from one group of one version, with few enough lost.
//!
//! The audit log is the frontend's own word, so it is held against what clients saw: the answer
//! must be what the logged members' images give, from scratch, under the answer's version.

use anyhow::Result;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use tailcut_bundle::Input;
use tailcut_core::{Code, Role, SizeId};

use super::oracle::{TOLERANCE, Upload, on_all_cores, scores};
use super::{Checker, Query, Rebuilt, Violation};
use crate::record::QueryId;

#[derive(Deserialize)]
struct Line<'a> {
    group: &'a str,
    version: &'a str,
    digest: &'a str,
    /// Frontends from before bundles had sizes log none.
    #[serde(default)]
    size: u8,
    slot: usize,
    #[serde(borrow)]
    members: Vec<Member<'a>>,
}

#[derive(Deserialize)]
struct Member<'a> {
    id: Option<&'a str>,
    row: u32,
    arrived: bool,
}

impl Member<'_> {
    fn query(&self) -> Option<QueryId> {
        QueryId::parse(self.id?).filter(|_| self.row == 0)
    }
}

/// A reconstruction whose audit line is sound, ready to be computed again.
struct Recipe<'a> {
    answer: Rebuilt<'a>,
    size: SizeId,
    slot: usize,
    /// Each member's input, and whether the decoder had its output.
    members: Vec<(Upload, bool)>,
}

/// Which queries each group has, and which group each query is in, as first logged.
#[derive(Default)]
struct Membership<'a> {
    of_group: FxHashMap<&'a str, Vec<QueryId>>,
    of_query: FxHashMap<(QueryId, &'a str), (&'a str, usize)>,
}

impl<'a> Checker<'a> {
    pub(super) fn check_groups(
        &mut self,
        audit_lines: impl Iterator<Item = &'a str>,
    ) -> Result<()> {
        let mut membership = Membership::default();
        let mut audited = FxHashMap::default();
        // A line that cannot be read vouches for nothing, which shows if a client got its answer.
        for line in audit_lines.filter_map(|line| serde_json::from_str::<Line>(line).ok()) {
            let Some(id) = line.members.get(line.slot).and_then(Member::query) else { continue };
            let mut members = line.members.iter().filter_map(Member::query);
            if members.any(|member| self.lost_clients.contains(&(member.home as usize))) {
                audited.insert((id, line.group), None);
                continue;
            }
            let verdict = self.examine(&line, &mut membership);
            if let Err(violation) = verdict {
                self.flag(violation, format_args!("query {id} in group {}", line.group));
            }
            audited.insert(
                (id, line.group),
                verdict.ok().map(|members| (SizeId(line.size), line.slot, members)),
            );
        }

        let mut recipes: Vec<Vec<Recipe>> = self.versions.iter().map(|_| Vec::new()).collect();
        for answer in std::mem::take(&mut self.rebuilt) {
            match answer.group.and_then(|group| audited.remove(&(answer.id, group))) {
                Some(Some((size, slot, members))) => {
                    recipes[answer.version].push(Recipe { answer, size, slot, members })
                }
                Some(None) => {}
                None if self.lost_audit_logs.iter().any(|frontend| {
                    answer.group.is_some_and(|group| group.starts_with(frontend))
                }) => {}
                None => self.flag(
                    Violation::Unaudited,
                    format_args!("query {}, group {:?}", answer.id, answer.group),
                ),
            }
        }
        recipes
            .iter()
            .enumerate()
            .try_for_each(|(version, recipes)| self.recompute(version, recipes))
    }

    /// Returns each member's input and whether it arrived, if the line keeps the promises.
    fn examine(
        &mut self,
        line: &Line<'a>,
        seen: &mut Membership<'a>,
    ) -> Result<Vec<(Upload, bool)>, Violation> {
        let require = |holds: bool, violation| if holds { Ok(()) } else { Err(violation) };
        let version =
            self.versions.iter().position(|v| v.name() == line.version && v.digest == line.digest);
        let bundle = self.versions[version.ok_or(Violation::MixedVersions)?].bundle;

        let ids: Option<Vec<_>> = line.members.iter().map(Member::query).collect();
        let ids = ids.ok_or(Violation::CrossGroup)?;
        let queries: Option<Vec<_>> = ids.iter().map(|&id| self.query(id).copied()).collect();
        let queries = queries.ok_or(Violation::CrossGroup)?;
        // A group's name is that of its frontend's run, and a number.
        let run = line.group.rsplit_once('-').filter(|_| self.queries_move).unwrap_or_default().0;
        let one_place_each = ids.iter().enumerate().all(|(slot, &id)| {
            *seen.of_query.entry((id, run)).or_insert((line.group, slot)) == (line.group, slot)
        });
        let same_members = *seen.of_group.entry(line.group).or_insert_with(|| ids.clone()) == ids;
        let one_frontend =
            self.queries_move || queries.iter().all(|query| query.frontend == queries[0].frontend);
        let tenant = |query: &Query| {
            self.workload.traffic.streams.get(usize::from(query.attempt.stream))?.tenant.as_ref()
        };
        let one_tenant = queries.iter().all(|query| tenant(query) == tenant(&queries[0]));
        require(
            one_place_each
                && same_members
                && one_frontend
                && one_tenant
                && ids.len() <= bundle.group_size(),
            Violation::CrossGroup,
        )?;

        // One that moved may have had its answer from elsewhere. Computing the reconstruction again,
        // all from the answer's version, still shows a mix.
        require(
            self.queries_move
                || queries.iter().all(|query| query.version.is_none() || query.version == version),
            Violation::MixedVersions,
        )?;

        let lost = line.members.iter().filter(|member| !member.arrived).count();
        require(lost <= bundle.losses_covered(), Violation::TooManyLost)?;
        require(usize::from(line.size) < bundle.sizes().len(), Violation::WrongReconstruction)?;
        // Promise 4 wants the exact output whenever there is one.
        require(!line.members[line.slot].arrived, Violation::WrongReconstruction)?;
        Ok(queries
            .iter()
            .zip(&line.members)
            .map(|(query, member)| (query.upload, member.arrived))
            .collect())
    }

    fn recompute(&mut self, version: usize, recipes: &[Recipe]) -> Result<()> {
        let version = &self.versions[version];
        let expected = on_all_cores(
            version.bundle,
            recipes,
            |runtime, Recipe { size, slot, members, .. }| {
                let inputs =
                    members.iter().map(|&(upload, _)| version.row(upload).map(Input::from));
                let inputs = inputs.collect::<Result<Vec<_>>>()?;
                let parity = runtime
                    .run(Role::Parity(*size), version.bundle.encode(*size, &inputs).as_ref())?;
                let outputs: Vec<_> = members
                    .iter()
                    .map(|&(upload, arrived)| arrived.then(|| version.direct(upload).clone()))
                    .collect();
                Ok(version.bundle.decode(*size, *slot, &parity, &outputs))
            },
        )?;
        for (Recipe { answer, .. }, expected) in recipes.iter().zip(expected) {
            let is_close = |got: f32| (got - expected.confidence).abs() <= TOLERANCE;
            if !version.matches(answer.scores, &expected.output) {
                let (got, expected) = (scores(answer.scores), expected.output.scores);
                self.flag(
                    Violation::WrongReconstruction,
                    format_args!("query {}: {got:?}, not {expected:?}", answer.id),
                );
            } else if !answer.confidence.is_some_and(is_close) {
                let (got, expected) = (answer.confidence, expected.confidence);
                self.flag(
                    Violation::WrongConfidence,
                    format_args!("query {}: {got:?}, not {expected}", answer.id),
                );
            }
        }
        Ok(())
    }
}
