//! From a scan's codes to its blocks' coefficients. Each code must be read to find the next, and
//! that is half of the work. So a large photo's are read by a second thread, ahead of the rest.

use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::{panic, thread};

use fearless_simd::{Level, dispatch};

use super::huffman::{self, AcTable, Bits, DcTable};
use super::transform::{Blocks, LANES};
use crate::jpeg::scans::{Scan, next_marker};
use crate::jpeg::{NONSENSE, PART_MISSING};
use crate::{PhotoError, damaged};

/// Runs pass between the threads in so many batches, of so many each.
const BATCHES: usize = 3;
const RUNS_IN_BATCH: usize = 24;
/// What those take, since a unit has six blocks at most.
pub const READ_AHEAD_BYTES: usize = BATCHES * RUNS_IN_BATCH * 6 * size_of::<Blocks>();

/// Up to [`LANES`] units, side by side.
#[derive(Clone, Default)]
pub struct Run {
    pub row: usize,
    pub columns: Range<usize>,
    /// Each component's in turn, row by row.
    pub blocks: Vec<Blocks>,
}

pub struct Reader<'a> {
    file: &'a [u8],
    scan: &'a Scan<'a>,
    components: Vec<Component<'a>>,
    /// In each row, a run begins at this column.
    break_at: usize,
    units_read: usize,
    /// The restart interval that is being read: where it is in the file, its data, and its units to come.
    interval: Range<usize>,
    data: Vec<u8>,
    bits: Bits,
    units_left: usize,
    has_left_bytes: bool,
    level: Level,
}

struct Component<'a> {
    density: [usize; 2],
    tables: Arc<(Box<DcTable<'a>>, Box<AcTable<'a>>)>,
    /// Its first block's place in a unit.
    first: usize,
    /// The first coefficient of its latest block.
    dc: i16,
}

impl<'a> Reader<'a> {
    /// `None` if a table is not one that it can use.
    pub fn new(
        file: &'a [u8],
        scan: &'a Scan,
        densities: impl Iterator<Item = [usize; 2]>,
        break_at: usize,
    ) -> Option<Self> {
        let (mut components, mut first) = (Vec::<Component>::new(), 0);
        for density in densities {
            let [dc, ac] = scan.blocks[first];
            dc.iter().skip(16).all(|&size| size < 16).then_some(())?;
            let tables = match components.last() {
                Some(last) if scan.blocks[first - 1] == [dc, ac] => last.tables.clone(),
                _ => Arc::new((DcTable::new(dc, false)?, AcTable::new(ac, true)?)),
            };
            components.push(Component { density, tables, first, dc: 0 });
            first += density[0] * density[1];
        }
        let (units_read, interval, data, bits, units_left, has_left_bytes) = Default::default();
        let level = Level::new();
        Some(Self {
            file,
            scan,
            components,
            break_at,
            units_read,
            interval,
            data,
            bits,
            units_left,
            has_left_bytes,
            level,
        })
    }

    /// Gives every run to `take`, in order. Says whether they took all of the scan's bytes.
    pub fn read_all(
        mut self,
        reads_ahead: bool,
        mut take: impl FnMut(&Run),
    ) -> Result<bool, PhotoError> {
        let mut run = Run { blocks: vec![Blocks::EMPTY; self.scan.blocks.len()], ..Run::default() };
        if reads_ahead {
            self.read_ahead(&run, &mut take)?;
        }
        while self.has_more() {
            self.read(&mut run)?;
            take(&run);
        }
        Ok(!self.has_left_bytes && self.bits.bytes_read() == self.data.len())
    }

    /// Reads nothing if no thread can be started.
    fn read_ahead(&mut self, empty: &Run, mut take: impl FnMut(&Run)) -> Result<(), PhotoError> {
        thread::scope(|scope| {
            let ((give_back, spare), (pass_on, filled)) =
                (mpsc::channel::<Vec<Run>>(), mpsc::channel());
            let read = move || {
                while self.has_more()
                    && let Ok(mut batch) = spare.recv()
                {
                    let mut count = 0;
                    while count < batch.len() && self.has_more() {
                        self.read(&mut batch[count])?;
                        count += 1;
                    }
                    _ = pass_on.send((batch, count));
                }
                Ok(())
            };
            let Ok(reader) = thread::Builder::new().spawn_scoped(scope, read) else {
                return Ok(());
            };
            for _ in 0..BATCHES {
                _ = give_back.send(vec![empty.clone(); RUNS_IN_BATCH]);
            }
            for (batch, count) in filled {
                batch[..count].iter().for_each(&mut take);
                _ = give_back.send(batch);
            }
            reader.join().unwrap_or_else(|it| panic::resume_unwind(it))
        })
    }

    fn has_more(&self) -> bool {
        self.units_read < self.scan.units[0] * self.scan.units[1]
    }

    fn read(&mut self, run: &mut Run) -> Result<(), PhotoError> {
        let across = self.scan.units[0];
        let column = self.units_read % across;
        let end = if column < self.break_at { self.break_at } else { across };
        (run.row, run.columns) = (self.units_read / across, column..end.min(column + LANES));
        let (count, mut lane) = (run.columns.len(), 0);
        self.units_read += count;
        while lane < count {
            if self.units_left == 0 {
                self.has_left_bytes |= self.bits.bytes_read() != self.data.len();
                self.begin_interval().ok_or_else(|| damaged(PART_MISSING))?;
            }
            let lanes = lane..count.min(lane + self.units_left);
            (lane, self.units_left) = (lanes.end, self.units_left - lanes.len());
            let read = dispatch!(self.level, _ => self.read_lanes(lanes, &mut run.blocks));
            if self.bits.bytes_read() > self.data.len() {
                return Err(damaged(PART_MISSING));
            }
            read.ok_or_else(|| damaged(NONSENSE))?;
        }
        Ok(())
    }

    #[inline(always)]
    fn read_lanes(&mut self, lanes: Range<usize>, blocks: &mut [Blocks]) -> Option<()> {
        if lanes.start == 0 {
            blocks.iter_mut().for_each(Blocks::clear);
        }
        // A copy can stay in registers.
        let (mut bits, data) = (self.bits, &self.data[..]);
        for unit in lanes {
            for Component { density, tables, first, dc } in &mut self.components {
                let ([across, down], blocks) = (*density, &mut blocks[*first..]);
                for row in 0..down {
                    for place in (row * LANES + unit) * across..(row * LANES + unit + 1) * across {
                        let (Blocks(coefficients), lane) =
                            (&mut blocks[place / LANES], place % LANES);
                        let put = |at: u8, value| coefficients[usize::from(at)][lane] = value;
                        bits.block(data, (&tables.0, &tables.1), dc, put)?;
                    }
                }
            }
        }
        self.bits = bits;
        Some(())
    }

    fn begin_interval(&mut self) -> Option<()> {
        let Scan { data, last_interval, restart_interval, units, .. } = self.scan;
        let start = if self.interval.end == 0 { data.start } else { self.interval.end + 2 };
        let end =
            if start == last_interval.0 { data.end } else { next_marker(self.file, start)?.0 };
        huffman::unstuff(&self.file[start..end], &mut self.data);
        (self.interval, self.bits) = (start..end, Bits::default());
        self.units_left =
            if *restart_interval == 0 { units[0] * units[1] } else { *restart_interval };
        self.components.iter_mut().for_each(|component| component.dc = 0);
        Some(())
    }
}
