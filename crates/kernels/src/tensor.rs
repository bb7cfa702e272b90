//! Where a layer's inputs and outputs lie in a run's working space. All places count 32-bit words.

use std::ops::Range;

/// An image whose channels are together. A word holds one channel in floats, or four in bytes.
#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Tensor {
    pub at: usize,
    pub height: usize,
    pub width: usize,
    pub words: usize,
}

impl Tensor {
    /// From one pixel to the next. A large power of two would put them all in one set of the cache.
    pub fn step(&self) -> usize {
        self.words + if self.words.is_multiple_of(128) { 16 } else { 0 }
    }

    pub fn pixels(&self) -> usize {
        self.height * self.width
    }

    pub fn size(&self) -> usize {
        self.pixels() * self.step()
    }

    pub fn place(&self, y: usize, x: usize) -> usize {
        (y * self.width + x) * self.step()
    }

    /// Bands of rows, alike in size and of about so many pixels at most.
    pub fn bands(&self, pixels: usize) -> Parts {
        Parts::new(self.height, (pixels / self.width).max(1))
    }
}

/// `0..length`, cut into the fewest parts that are short enough, with the longer ones first.
#[derive(Clone, Copy, Hash)]
pub struct Parts {
    pub count: usize,
    each: usize,
    longer: usize,
}

impl Parts {
    #[inline(always)]
    pub fn new(length: usize, longest: usize) -> Self {
        let count = length.div_ceil(longest);
        Self { count, each: length / count, longer: length % count }
    }

    #[inline(always)]
    pub fn get(self, part: usize) -> Range<usize> {
        let start = |part: usize| part * self.each + part.min(self.longer);
        start(part)..start(part + 1)
    }

    #[inline(always)]
    pub fn length(self, part: usize) -> usize {
        self.each + usize::from(part < self.longer)
    }

    #[inline(always)]
    pub fn iter(self) -> impl Iterator<Item = Range<usize>> + Clone {
        (0..self.count).map(move |part| self.get(part))
    }
}

/// The square of input that gives one pixel of output.
#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Window {
    pub size: usize,
    pub stride: usize,
    /// Top, left, bottom and right.
    pub pads: [usize; 4],
}

impl Window {
    pub const POINT: Self = Self { size: 1, stride: 1, pads: [0; 4] };

    pub fn padded(&self, input: Tensor) -> Tensor {
        let [top, left, bottom, right] = self.pads;
        Tensor { height: top + input.height + bottom, width: left + input.width + right, ..input }
    }

    pub fn output(&self, input: Tensor, words: usize) -> Tensor {
        let side = |padded: usize| (padded - self.size) / self.stride + 1;
        let Tensor { height, width, .. } = self.padded(input);
        Tensor { at: 0, height: side(height), width: side(width), words }
    }

    /// The rows (axis 0) or columns (axis 1) of an input of `length` that one of the output's reads.
    pub fn reach(&self, axis: usize, output: usize, length: usize) -> Range<usize> {
        let unpadded = |it: usize| it.saturating_sub(self.pads[axis]).min(length);
        unpadded(output * self.stride)..unpadded(output * self.stride + self.size)
    }
}
