//! What a server's traffic says about whether to give it work.

use std::time::Duration;

use crate::Time;

/// One or two jobs that fail in a row may be their inputs' fault.
const FAILED_JOBS_TO_SUSPECT: u32 = 3;
/// One slow inference is bad luck.
const OVERDUE_JOBS_TO_SUSPECT: u32 = 2;
/// How often a slow server is given a spare copy of a query, to see whether it has recovered.
const PROBE_EVERY: Duration = Duration::from_millis(200);

/// Silence ends with any message. Slowness ends only with a job that finishes promptly.
#[derive(Default)]
pub struct Condition {
    silent: bool,
    pace: Pace,
    /// Jobs that its model has failed since the last one that it finished.
    failed_jobs: u32,
    /// Jobs that it has let go overdue since the last one that it finished promptly.
    overdue_jobs: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Pace {
    #[default]
    Prompt,
    Slow {
        next_probe: Time,
    },
}

impl Condition {
    pub fn is_silent(&self) -> bool {
        self.silent
    }

    pub fn is_suspect(&self) -> bool {
        self.silent || self.pace != Pace::Prompt
    }

    pub fn spoke(&mut self) {
        self.silent = false;
    }

    pub fn missed_heartbeat(&mut self) {
        self.silent = true;
    }

    pub fn let_job_go_overdue(&mut self, now: Time) {
        self.overdue_jobs = self.overdue_jobs.saturating_add(1);
        if self.overdue_jobs >= OVERDUE_JOBS_TO_SUSPECT {
            self.pace = Pace::Slow { next_probe: now };
        }
    }

    pub fn finished_job(&mut self, promptly: bool) {
        self.failed_jobs = 0;
        if promptly {
            (self.pace, self.overdue_jobs) = (Pace::Prompt, 0);
        }
    }

    /// A server that fails every job at once would look emptiest, and draw all the traffic.
    /// Returns whether this failure has put it under suspicion.
    pub fn failed_job(&mut self, now: Time) -> bool {
        self.failed_jobs = self.failed_jobs.saturating_add(1);
        let suspected = self.failed_jobs >= FAILED_JOBS_TO_SUSPECT && self.pace == Pace::Prompt;
        if suspected {
            self.pace = Pace::Slow { next_probe: now };
        }
        suspected
    }

    pub fn is_due_a_probe(&self, now: Time) -> bool {
        matches!(self.pace, Pace::Slow { next_probe } if now >= next_probe)
    }

    pub fn probed(&mut self, now: Time) {
        self.pace = Pace::Slow { next_probe: now + PROBE_EVERY };
    }
}
