//! A parity query of one size: how it is made, and which tensors its bytes are.

use std::time::Duration;

use super::average;
use super::filter::Filter;
use super::grid::Grid;
use super::window::Window;
use crate::manifest::{CodeName, InputSpec, Manifest, SizeSpec, require};

#[derive(Debug)]
pub struct Query {
    member: InputSpec,
    encoder: Encoder,
    /// The names and shapes of the parity model's inputs, which are UINT8. A parity query is these,
    /// end to end, and the first is always the pixels.
    pub inputs: Vec<(&'static str, Vec<usize>)>,
}

#[derive(Debug)]
enum Encoder {
    Window(Window),
    Filter(Filter),
    Tile(Grid),
    Sum,
}

impl Query {
    pub fn new(Manifest { code, input, .. }: &Manifest, size: &SizeSpec) -> Result<Self, String> {
        let image = input.size();
        let grid = || Grid::new(image, code.k);
        let filter = |grid| Filter::new(grid, code.filter.as_ref()).map(Encoder::Filter);
        let encoder = match (code.name, size.tile, size.window) {
            (CodeName::Sum | CodeName::Tile, Some(_), _) => {
                return Err("only the sizes of `parity` and `slots` have a `tile`".into());
            }
            (CodeName::Sum, None, _) => Encoder::Sum,
            (CodeName::Tile, None, _) => Encoder::Tile(grid()?),
            (_, None, _) => filter(grid()?)?,
            (_, Some(tile), Some(window)) => Encoder::Window(Window::new(image, window, tile)?),
            (_, Some(tile), None) => {
                let grid = grid()?.stacked();
                let filtered = [grid.tile_height, grid.tile_width];
                require!(tile == filtered, "a size with no `window` has a `tile` of {filtered:?}");
                filter(grid)?
            }
        };
        let inputs = match size.tile {
            // A stack has one tile for each member, so an empty slot costs neither bytes nor time.
            Some([height, width]) => {
                vec![("parity", vec![size.members, image.channels, height, width])]
            }
            // A mosaic is one image of the model's size, with k flags that mark the filled slots.
            None => vec![
                ("parity", vec![image.channels, image.height, image.width]),
                ("present", vec![code.k]),
            ],
        };
        Ok(Self { member: input.clone(), encoder, inputs })
    }

    pub fn bytes(&self) -> usize {
        self.inputs.iter().map(|(_, shape)| shape.iter().product::<usize>()).sum()
    }

    pub fn pixel_bytes(&self) -> usize {
        self.inputs[0].1.iter().product()
    }

    /// About how long it takes to encode members of so many bytes in all.
    pub fn time_for(&self, bytes: usize) -> Duration {
        let nanos_a_byte = match &self.encoder {
            Encoder::Window(window) if window.shrinks() => 1.5,
            Encoder::Window(_) => 0.1,
            _ => 20.0,
        };
        Duration::from_nanos((bytes as f32 * nanos_a_byte) as u64)
    }

    /// Draws 1 to k members on black.
    pub fn encode(&self, members: &[impl AsRef<[u8]>]) -> Vec<u8> {
        let images: Vec<_> = members.iter().map(|row| self.member.pixels(row.as_ref())).collect();
        let members: Vec<&[u8]> = images.iter().map(AsRef::as_ref).collect();
        let mut query = vec![0; self.bytes()];
        let (pixels, present) = query.split_at_mut(self.pixel_bytes());
        let seated = members.iter().zip(0..);
        match &self.encoder {
            Encoder::Window(window) => window.encode(&members, pixels),
            Encoder::Filter(filter) => seated.for_each(|(it, slot)| filter.draw(it, slot, pixels)),
            Encoder::Tile(grid) => {
                seated.for_each(|(it, slot)| average::shrink(grid, it, slot, pixels));
            }
            Encoder::Sum => average::overlay(&members, pixels),
        }
        present.iter_mut().take(members.len()).for_each(|flag| *flag = 1);
        query
    }
}
