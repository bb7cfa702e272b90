//! How long a model takes as a server runs it, which may be on our own kernels (journal 3893).

use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use tailcut_bundle::Bundle;
use tailcut_bundle::answers::stripes;
use tailcut_core::{Code, Role, SizeId};

use crate::crew::Threads;
use crate::{Device, Runtime};

const ROUNDS: std::ops::Range<usize> = 5..500;

#[derive(serde::Serialize)]
pub struct Times {
    /// Of CPU, for one query.
    pub seconds: f64,
    /// Of each size of the parity model, over that.
    pub sizes: Vec<f64>,
}

/// Warm, and on one core. The error says why the kernels do not run it.
pub fn on_kernels(bundle: &Bundle) -> Result<Runtime> {
    Runtime::open_on_kernels(bundle, Device::ONE_CORE, crate::Order::InTurn)?.warm(Runtime::run)
}

/// As a server would have it.
pub fn load(bundle: &Bundle) -> Result<Runtime> {
    on_kernels(bundle).or_else(|_| Runtime::load(bundle))
}

/// Of one query.
pub fn of_model(bundle: &Bundle, runtime: &mut Runtime) -> Result<Duration> {
    let times = (0..ROUNDS.start).map(|_| cpu_time(bundle, runtime, Role::Model));
    Ok(Duration::from_secs_f64(lower_quartile(times.collect::<Result<_>>()?)))
}

/// Of one query that has so many lanes, by the clock. That is quicker only if it
/// [can be shared](Runtime::can_share), and as many cores are idle.
pub fn at_width(bundle: &Bundle, runtime: &mut Runtime, lanes: u8) -> Result<Duration> {
    let input = stripes(bundle, Role::Model, 3);
    let time = |_| {
        let start = Instant::now();
        runtime.run_with(&Threads(lanes.into()), Role::Model, &input)?;
        Ok(start.elapsed().as_secs_f64())
    };
    Ok(Duration::from_secs_f64(lower_quartile(
        (0..2 * ROUNDS.start).map(time).collect::<Result<_>>()?,
    )))
}

/// Takes turns for about so long, so that a busy machine slows all alike. Each size is compared with
/// the model's run just before it, and so finds the caches as a query leaves them.
pub fn in_turns(loaded: &mut [(&Bundle, Runtime)], enough: Duration) -> Result<Vec<Times>> {
    let for_each_size = |it: &(&Bundle, _)| (Vec::new(), vec![Vec::new(); it.0.sizes().len()]);
    let (mut seen, start) = (Vec::from_iter(loaded.iter().map(for_each_size)), Instant::now());
    for _ in (0..ROUNDS.end).take_while(|&it| it < ROUNDS.start || start.elapsed() < enough) {
        for ((bundle, runtime), (model, sizes)) in loaded.iter_mut().zip(&mut seen) {
            model.push(cpu_time(bundle, runtime, Role::Model)?);
            for (size, ratios) in (0..=u8::MAX).map(SizeId).zip(sizes) {
                let before = cpu_time(bundle, runtime, Role::Model)?;
                ratios.push(cpu_time(bundle, runtime, Role::Parity(size))? / before);
            }
        }
    }
    let times = seen.into_iter().map(|(model, sizes)| Times {
        seconds: lower_quartile(model),
        sizes: sizes.into_iter().map(lower_quartile).collect(),
    });
    Ok(times.collect())
}

fn cpu_time(bundle: &Bundle, runtime: &mut Runtime, role: Role) -> Result<f64> {
    let (input, start) = (stripes(bundle, role, 3), clock_gettime(ClockId::ThreadCPUTime));
    runtime.run(role, &input)?;
    Ok(Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start)?.as_secs_f64().max(1e-9))
}

/// It leaves out the runs that were disturbed.
fn lower_quartile(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 4]
}
