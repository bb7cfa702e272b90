//! The jobs that can stand in for a query's own, and which is best in the time that is left.

use smallvec::SmallVec;

use super::latency::{Curve, Latency};
use super::tuning::WRONG_LABEL;
use crate::{ParitySize, Role, SizeId};

/// The ways to get a second answer for a version's query, as they run here and now.
pub struct Tools<'a> {
    pub query: Curve<'a>,
    all: SmallVec<[Tool<'a>; 12]>,
    pub losses_covered: usize,
}

/// An exact copy, or one size of parity query.
#[derive(Clone, Copy)]
pub struct Tool<'a> {
    pub role: Role,
    pub members: usize,
    pub curve: Curve<'a>,
    agreement: f32,
    /// In inferences.
    pub cost: f32,
}

impl Tool<'_> {
    /// How much of a miss is left if it is sent with `left` to go.
    pub fn failure(&self, left: f32) -> f32 {
        let late = self.curve.unfinished(left);
        late + (1.0 - late) * (1.0 - self.agreement) * WRONG_LABEL
    }
}

impl<'a> Tools<'a> {
    /// On so many lanes. Sizes whose agreement is below `floor` are left out. `None` until queries have been timed.
    pub fn new(
        (sizes, losses_covered): (&[ParitySize], usize),
        (latency, lanes): (&'a Latency, u8),
        floor: f32,
    ) -> Option<Self> {
        let query = latency.curve(Role::Model, lanes)?;
        let copy = Tool { role: Role::Model, members: 1, curve: query, agreement: 1.0, cost: 1.0 };
        let sizes = (0..=u8::MAX).map(SizeId).zip(sizes);
        let sizes = sizes.filter(|(_, size)| size.agreement >= floor).filter_map(|(id, size)| {
            let (role, members, agreement) = (Role::Parity(id), size.members, size.agreement);
            Some(Tool {
                role,
                members,
                curve: latency.curve(role, lanes)?,
                agreement,
                cost: latency.cost(role),
            })
        });
        let all = [copy].into_iter().chain(sizes).collect();
        Some(Self { query, all, losses_covered })
    }

    pub fn sizes(&self) -> &[Tool<'a>] {
        &self.all[1..]
    }

    pub fn copy(&self) -> &Tool<'a> {
        &self.all[0]
    }

    /// Those that serve one query alone.
    pub fn backups(&self) -> impl Iterator<Item = &Tool<'a>> {
        self.all.iter().filter(|tool| tool.members == 1)
    }

    /// The most faithful way to cover this many members that fits the time left. For one member,
    /// that may be a copy.
    pub fn best(&self, members: usize, left: f32) -> Option<&Tool<'a>> {
        let fitting = self.all.iter().filter(|tool| tool.members == members);
        let rated = fitting.map(|tool| (tool.failure(left), tool.curve.median, tool));
        Some(
            rated
                .reduce(|best, next| if (next.0, next.1) < (best.0, best.1) { next } else { best })?
                .2,
        )
    }
}
