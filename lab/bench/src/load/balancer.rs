//! Chooses a frontend for each query as a load balancer would: from what the clients have seen,
//! never from the fault schedule.

use std::time::Duration;

const PROBE_EVERY: Duration = Duration::from_millis(20);
const LEAST_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Health {
    #[default]
    Up,
    /// It has been silent or has closed a connection. Still better than nothing.
    Suspect,
    /// It does not even take a probe.
    Dead,
}

#[derive(Clone, Default)]
struct Frontend {
    health: Health,
    waiting: usize,
    silent_since: Duration,
    /// `None` while a probe is out.
    next_probe: Option<Duration>,
}

pub struct Balancer {
    frontends: Vec<Frontend>,
    /// How long a frontend may owe responses and send none.
    patience: Duration,
    turn: usize,
    to_probe: Vec<usize>,
}

impl Balancer {
    pub fn new(frontends: usize, deadline: Duration) -> Self {
        let frontend = Frontend { next_probe: Some(Duration::ZERO), ..Frontend::default() };
        let patience = LEAST_PATIENCE.max(2 * deadline);
        Self { frontends: vec![frontend; frontends], patience, turn: 0, to_probe: Vec::new() }
    }

    /// `home` if it is up, or else the others in turn. Drain `poll_probe` afterwards.
    pub fn choose(&mut self, home: usize, now: Duration) -> Option<usize> {
        if self.health(home, now) == Health::Up {
            return Some(home);
        }
        let (count, turn) = (self.frontends.len(), self.turn);
        let order = [home].into_iter().chain((1..=count).map(|step| (turn + step) % count));
        let mut first = |wanted| order.clone().find(|&index| self.health(index, now) == wanted);
        self.turn = first(Health::Up).or_else(|| first(Health::Suspect))?;
        Some(self.turn)
    }

    fn health(&mut self, index: usize, now: Duration) -> Health {
        let frontend = &mut self.frontends[index];
        if frontend.health == Health::Up
            && frontend.waiting > 0
            && now > frontend.silent_since + self.patience
        {
            frontend.health = Health::Suspect;
        }
        if frontend.health != Health::Up && frontend.next_probe.take_if(|at| *at <= now).is_some() {
            self.to_probe.push(index);
        }
        frontend.health
    }

    /// A frontend to ask whether it is ready. Report the outcome to `probed`.
    pub fn poll_probe(&mut self) -> Option<usize> {
        self.to_probe.pop()
    }

    pub fn probed(&mut self, index: usize, health: Health, now: Duration) {
        let frontend = &mut self.frontends[index];
        (frontend.health, frontend.silent_since, frontend.next_probe) =
            (health, now, Some(now + PROBE_EVERY));
    }

    pub fn sent(&mut self, index: usize, now: Duration) {
        let frontend = &mut self.frontends[index];
        if frontend.waiting == 0 {
            frontend.silent_since = now;
        }
        frontend.waiting += 1;
    }

    pub fn ended(&mut self, index: usize, now: Duration) {
        self.frontends[index].waiting -= 1;
        self.frontends[index].silent_since = now;
    }

    pub fn lost_connection(&mut self, index: usize) {
        if self.frontends[index].health == Health::Up {
            self.frontends[index].health = Health::Suspect;
        }
    }

    /// The queries that have been sent and have not ended.
    pub fn waiting(&self) -> usize {
        self.frontends.iter().map(|frontend| frontend.waiting).sum()
    }
}
