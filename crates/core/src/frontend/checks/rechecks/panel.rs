//! Who votes on an input, and with what weight.
//!
//! Each machine has one vote, however many servers it runs. Where there are few machines, several
//! servers of each share that vote, so that one wrong process can still be told from its neighbours.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::Code;
use crate::frontend::checks::case::Case;
use crate::frontend::servers::{MachineId, Machines, Servers};
use crate::point::ServerId;

/// No more servers than this run one input, however large the fleet.
const MOST_ASKED: usize = 9;
/// One machine's vote. Any number of servers up to [`MOST_ASKED`] divides it evenly.
const VOTE: usize = 2520;

pub struct Panel<'a, 's, C: Code> {
    case: &'a Case<C>,
    machines: &'s Machines,
    counts: FxHashMap<MachineId, Count>,
}

/// Of one machine's servers.
#[derive(Default)]
struct Count {
    asked: usize,
    unasked: usize,
}

impl<'a, 's, C: Code> Panel<'a, 's, C> {
    pub fn new(case: &'a Case<C>, servers: &'s Servers) -> Self {
        let (machines, mut counts) = (servers.machines(), FxHashMap::<_, Count>::default());
        let all = servers.voters(case.code.digest()).chain(case.asked.iter().copied());
        for server in FxHashSet::from_iter(all) {
            let Count { asked, unasked } = counts.entry(machines.of(server)).or_default();
            *(if case.asked.contains(&server) { asked } else { unasked }) += 1;
        }
        Self { case, machines, counts }
    }

    fn votes(&self) -> usize {
        self.counts.len().min(MOST_ASKED)
    }

    /// How many servers of this one's machine have been asked, and how many share its vote.
    fn seats(&self, server: ServerId) -> (usize, usize) {
        let Count { asked, unasked } = self.counts[&self.machines.of(server)];
        (asked, (asked + unasked).min(MOST_ASKED / self.votes()).max(asked))
    }

    /// Servers with a lower one are asked first, and those with none are not asked.
    pub fn turn(&self, server: ServerId) -> Option<usize> {
        let (asked, seats) = self.seats(server);
        let has_room = asked < seats && self.case.asked.len() < MOST_ASKED;
        (has_room && !self.case.asked.contains(&server)).then_some(asked)
    }

    fn weight(&self, servers: impl Iterator<Item = ServerId>) -> usize {
        servers.map(|server| VOTE / self.seats(server).1).sum()
    }

    /// The output that most machines give, whatever the servers that have given none would say.
    pub fn agreed(&self) -> Option<&'a C::Output> {
        let Case { code, role, answers, .. } = self.case;
        let outputs = || answers.iter().map(|(_, output)| output);
        let support = |output| self.weight(self.case.giving(output));
        let first = outputs().max_by_key(|output| support(output))?;
        let second = outputs().filter(|it| !code.is_same(*role, first, it)).map(support).max();
        let cast = self.weight(answers.iter().map(|it| it.0.server));
        let unknown = (self.votes() * VOTE).saturating_sub(cast);
        (support(first) > second.unwrap_or(0) + unknown).then_some(first)
    }
}
