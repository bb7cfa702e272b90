//! One frontend's queries, drawn as they are asked for.

use std::iter::Peekable;
use std::time::Duration;

use rand::Rng;
use rand_distr::{Exp1, Zipf};
use rand_pcg::Pcg64Mcg;

use crate::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub due: Duration,
    /// The image's rank in popularity, from 0.
    pub image: u32,
    /// Its place in `traffic.streams`.
    pub stream: u16,
}

/// A stretch of the run over which the rate of bursts changes linearly.
#[derive(Clone, Debug)]
struct Ramp {
    start_s: f64,
    end_s: f64,
    rate: f64,
    slope: f64,
}

/// The queries of all streams in order of time, from the start of the warm-up to the run's end.
#[derive(Clone, Debug)]
pub struct Arrivals(Vec<Peekable<Bursts>>);

/// One stream's queries: a Poisson process of bursts.
#[derive(Clone, Debug)]
struct Bursts {
    stream: u16,
    rng: Pcg64Mcg,
    /// What is left of the run, last first.
    ramps: Vec<Ramp>,
    images: Zipf<f64>,
    now_s: f64,
    burst_goes_on: f64,
    in_burst: bool,
}

impl Workload {
    /// The queries meant for `frontend`, over a set of `images` test images.
    pub fn arrivals(&self, frontend: usize, images: usize) -> Arrivals {
        let bursts = |(stream, qps): (u16, Vec<_>)| self.bursts(frontend, stream, &qps, images);
        Arrivals((0..).zip(self.traffic.rates()).map(bursts).map(Iterator::peekable).collect())
    }

    fn bursts(&self, frontend: usize, stream: u16, qps: &[(f64, f64)], images: usize) -> Bursts {
        let traffic = &self.traffic;
        let scale = traffic.share_of(frontend, self.fleet.frontends) / traffic.burst;
        let end_s = self.warmup_s + self.duration_s;

        let mut points = vec![(0.0, qps[0].1)];
        points.extend(qps.iter().map(|&(second, rate)| (self.warmup_s + second, rate)));
        points.push((f64::MAX, points[points.len() - 1].1));
        let ramps = points.windows(2).rev().filter_map(|pair| {
            let ((start_s, from), (until_s, to)) = (pair[0], pair[1]);
            (start_s < until_s.min(end_s)).then(|| Ramp {
                start_s,
                end_s: until_s.min(end_s),
                rate: from * scale,
                slope: (to - from) * scale / (until_s - start_s),
            })
        });

        Bursts {
            stream,
            rng: crate::stream(self.seed, [0, frontend, stream.into()]),
            ramps: ramps.collect(),
            images: Zipf::new(images.max(1) as f64, traffic.image_zipf).expect("checked at load"),
            now_s: 0.0,
            burst_goes_on: 1.0 - 1.0 / traffic.burst,
            in_burst: false,
        }
    }
}

impl Iterator for Arrivals {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let heads = self.0.iter_mut().filter_map(|bursts| Some((bursts.peek()?.due, bursts)));
        heads.min_by_key(|&(due, _)| due)?.1.next()
    }
}

impl Bursts {
    /// Moves to the next burst: the moment when the area under the rate has grown by an Exp(1) draw.
    fn advance(&mut self) -> Option<()> {
        let mut area: f64 = self.rng.sample(Exp1);
        loop {
            let ramp = self.ramps.last()?;
            let rate = ramp.rate + ramp.slope * (self.now_s - ramp.start_s);
            let left_s = ramp.end_s - self.now_s;
            let area_left = (rate + ramp.slope * left_s / 2.0) * left_s;
            if area < area_left {
                // This form of the quadratic's root also holds when the slope is zero.
                let rate_then = (rate * rate + 2.0 * ramp.slope * area).max(0.0).sqrt();
                self.now_s += (2.0 * area / (rate + rate_then)).min(left_s);
                return Some(());
            }
            area -= area_left;
            self.now_s = ramp.end_s;
            self.ramps.pop();
        }
    }
}

impl Iterator for Bursts {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        if !self.in_burst {
            self.advance()?;
        }
        self.in_burst = self.rng.random_bool(self.burst_goes_on);
        let image = self.rng.sample(self.images) as u32 - 1;
        let due = Duration::from_nanos((self.now_s * 1e9) as u64);
        Some(Arrival { due, image, stream: self.stream })
    }
}
