//! What one piece of a layer has to work with.

use std::ops::Range;
use std::slice;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::input::Source;
use crate::product::{Arithmetic, Matrix, Nonzeros, Pixels};
use crate::simd::Vector;
use crate::tensor::Tensor;
use crate::weights::Reader;

/// A layer. Its pieces may run in any order and on any threads, as none touches what another writes.
pub trait Pieces {
    fn count(&self) -> usize {
        1
    }

    /// # Safety
    /// It was planned for `V` and for this run's working space, and the layers before it have ended.
    unsafe fn run<V: Vector>(&self, piece: usize, run: &mut Run);
}

/// What a thread keeps from one piece to the next, beside its scratch words.
#[derive(Default)]
pub struct Lists {
    pub places: Vec<(u32, u32)>,
    /// The offsets of a panel whose rows are sorted.
    pub offsets: Vec<u32>,
    nonzeros: Nonzeros,
    /// The phase and the band that they and the scratch words were prepared for.
    pub prepared: Option<(usize, usize)>,
}

pub struct Run<'a> {
    pub phase: usize,
    pub tensors: *mut f32,
    /// This thread's own.
    pub scratch: *mut f32,
    pub lists: &'a mut Lists,
    pub source: Source<'a>,
    pub output: *mut [u8],
    pub weights: Reader<'a>,
    pub stop: &'a AtomicBool,
    pub is_unfinished: bool,
}

impl<'a> Run<'a> {
    #[inline(always)]
    pub fn at(&self, tensor: Tensor) -> *mut f32 {
        self.tensors.wrapping_add(tensor.at)
    }

    #[inline(always)]
    pub fn scratch(&self, at: usize) -> *mut f32 {
        self.scratch.wrapping_add(at)
    }

    /// # Safety
    /// Nothing writes to it meanwhile.
    pub unsafe fn read(&self, tensor: Tensor) -> &'a [f32] {
        unsafe { slice::from_raw_parts(self.at(tensor), tensor.size()) }
    }

    /// # Safety
    /// Nothing else uses it meanwhile.
    pub unsafe fn write(&self, tensor: Tensor) -> &'a mut [f32] {
        unsafe { slice::from_raw_parts_mut(self.at(tensor), tensor.size()) }
    }

    /// # Safety
    /// Nothing else uses it meanwhile.
    pub unsafe fn output(&self) -> &'a mut [u8] {
        unsafe { &mut *self.output }
    }

    /// Whether this thread's last piece was of another band, so that it has yet to prepare for this one.
    pub fn is_new(&mut self, band: usize) -> bool {
        self.lists.prepared.replace((self.phase, band)) != Some((self.phase, band))
    }

    /// Whether this thread's last piece was the band before this one.
    pub fn follows_on(&mut self, band: usize) -> bool {
        let last = self.lists.prepared.replace((self.phase, band));
        last.map(|(phase, band)| (phase, band + 1)) == Some((self.phase, band))
    }

    /// For a layer that is one long piece. `None` if the run is to stop, and the layer unfinished.
    pub fn begin_band(&mut self, is_last: bool) -> Option<()> {
        self.weights.is_last_pass = is_last;
        let stops = self.stop.load(Relaxed);
        self.is_unfinished |= stops;
        (!stops).then_some(())
    }

    /// For the next products. `places` gives each one's input and output, by its row and column. In a row they
    /// are evenly spaced.
    pub fn choose_pixels(
        &mut self,
        rows: Range<usize>,
        width: usize,
        places: impl Fn(usize, usize) -> (usize, usize),
    ) {
        self.lists.places.clear();
        for y in rows {
            let [(from, to), next] =
                [0, 1].map(|x| places(y, x)).map(|it| (it.0 as u32, it.1 as u32));
            let place = |x: u32| (from + x * (next.0 - from), to + x * (next.1 - to));
            self.lists.places.extend((0..width as u32).map(place));
        }
    }

    pub unsafe fn multiply<V: Vector>(&mut self, by: &Matrix, input: Tensor, how: impl Arithmetic) {
        let pixels = Pixels { input: self.at(input), places: &self.lists.places };
        unsafe { by.multiply::<V, _>(pixels, how, &mut self.weights, &mut self.lists.nonzeros) }
    }
}
