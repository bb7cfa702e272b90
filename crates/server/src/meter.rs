//! Counts what the serving loop does.

use tailcut_core::Role;
use tailcut_core::protocol::{DropReason, RanOn, Update};
use tailcut_core::server::Action;
use tailcut_observe::metrics::JobCounts;

pub fn count<I, O>(jobs: &mut JobCounts, action: &Action<I, O>) {
    match action {
        Action::Start { role: Role::Model, .. } => jobs.model_runs += 1,
        Action::Start { role: Role::Parity(_), .. } => jobs.parity_runs += 1,
        Action::Stop { .. } | Action::Resize { .. } => {}
        Action::Send { message, .. } => match message.update {
            Update::Done { queued, ran, ran_on, sharing, .. } => {
                jobs.shared += u64::from(sharing.saved_percent > 0);
                jobs.on_cpu += u64::from(ran_on == RanOn::Cpu);
                jobs.on_cpu_after_failure += u64::from(ran_on == RanOn::CpuAfterFailure);
                jobs.queued.record(queued);
                jobs.ran.record(ran.mul_f64(sharing.lanes().into()));
            }
            Update::Dropped { why: DropReason::Busy, .. } => jobs.busy += 1,
            Update::Dropped { why: DropReason::Cancelled | DropReason::Overran, .. } => {
                jobs.cancelled += 1
            }
            Update::Dropped { why: DropReason::NotServing, .. } => jobs.not_serving += 1,
            Update::Dropped { why: DropReason::Failed, .. } => jobs.failed += 1,
            Update::Dropped { why: DropReason::Undecodable, .. } => jobs.undecodable += 1,
            Update::Dropped { why: DropReason::BackendFailed | DropReason::Crashed, .. } => {
                jobs.lost += 1
            }
            Update::Serving { .. }
            | Update::Collected { .. }
            | Update::Tolerates(_)
            | Update::Appeals(..)
            | Update::Class(_)
            | Update::Rechecking(_)
            | Update::FailedRecheck(..)
            | Update::Epochs(_)
            | Update::Failures(_)
            | Update::Heartbeat => {}
        },
    }
}
