//! Shares a large baseline JPEG among threads, each of which makes a band of the model's rows.
//!
//! Only reading the codes shows where a band begins, unless there are restart markers. So one thread
//! hurries through them and keeps nothing, and leaves a copy of itself at the start of each band.

use std::thread;

use super::Decoder;
use crate::{Fit, PhotoError};

impl Decoder<'_> {
    /// `bands` has the fits for each, from the top. Together they read every code, as one would.
    pub(super) fn decode_bands(&mut self, bands: &mut [Vec<Fit>]) -> Result<(), PhotoError> {
        let rows =
            Vec::from_iter(bands.iter().map(|it| self.units_of(&Fit::part_of_all(it))[1].clone()));
        let (last, others) = bands.split_last_mut().expect("there are several");
        thread::scope(|scope| {
            let (mut threads, mut row) = (Vec::new(), 0);
            for (fits, [own, next]) in others.iter_mut().zip(rows.array_windows()) {
                let (mut copy, rows) = (self.clone(), row..own.end.max(next.start));
                let decode = move || copy.decode_rows(rows, fits).map(|()| copy.took_all);
                let builder = thread::Builder::new().name("band".into());
                threads.push(builder.spawn_scoped(scope, decode).map_err(PhotoError::NoProcess)?);
                self.skip((next.start - row) * self.units[0])?;
                row = next.start;
            }
            self.decode_rows(row..self.units[1], last)?;
            for thread in threads {
                self.took_all &=
                    thread.join().unwrap_or_else(|it| std::panic::resume_unwind(it))?;
            }
            Ok(())
        })
    }

    /// The band before reads these units too, so a restart interval that ends among them is left to that.
    fn skip(&mut self, mut units: usize) -> Result<(), PhotoError> {
        while units > self.units_left {
            units -= self.units_left;
            self.begin_interval()?;
        }
        self.read_units(units, false)
    }
}
