//! The live demo's clients: the benchmark's load, with images that can be made to drift.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use tailcut_bundle::Manifest;
use tailcut_workload::Workload;

use crate::assets::Images;
use crate::interrupt::POLL_EVERY;
use crate::load::{Load, Progress};

pub struct Traffic<'a> {
    pub workload: &'a Workload,
    pub manifest: &'a Manifest,
    pub images: Images,
    pub frontends: Vec<SocketAddr>,
    /// Whether to send images unlike any that the parity model was trained on.
    pub shifted: AtomicBool,
    done: AtomicBool,
}

impl<'a> Traffic<'a> {
    pub fn new(
        workload: &'a Workload,
        manifest: &'a Manifest,
        images: Images,
        frontends: Vec<SocketAddr>,
    ) -> Self {
        Self { workload, manifest, images, frontends, shifted: false.into(), done: false.into() }
    }

    pub fn flowing_during(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        thread::scope(|scope| {
            scope.spawn(|| {
                while !self.done.load(Relaxed) {
                    if let Err(error) = self.play_once() {
                        return eprintln!("error: {error:#}");
                    }
                }
            });
            let result = work();
            self.done.store(true, Relaxed);
            result
        })
    }

    /// Plays the workload to its end, or until its images should change.
    fn play_once(&self) -> Result<()> {
        let shifted = self.shifted.load(Relaxed);
        let mut images = self.images.clone();
        if shifted {
            images.each = images.each.iter().map(noisy).collect();
        }
        let load = Load {
            workload: self.workload,
            manifest: self.manifest,
            images: &images,
            frontends: self.frontends.clone(),
            first_frontend: 0,
            trace_every: None,
            progress: Progress::default(),
        };
        let player = load.players(&[0])?.pop().expect("one frontend gets one player");
        thread::scope(|scope| {
            let playing = scope.spawn(|| player.play(Instant::now()));
            while !playing.is_finished() {
                let stop = self.done.load(Relaxed) || self.shifted.load(Relaxed) != shifted;
                load.progress.stop.fetch_or(stop, Relaxed);
                thread::sleep(POLL_EVERY);
            }
            playing
                .join()
                .expect("the load thread panicked")
                .map(drop)
                .context("the traffic stopped")
        })
    }
}

/// The demo's images are one byte to a pixel.
fn noisy(image: &Bytes) -> Bytes {
    image.iter().map(|pixel| pixel.saturating_add_signed(rand::random_range(-90..=90))).collect()
}
