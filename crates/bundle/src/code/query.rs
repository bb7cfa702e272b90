//! A parity query of one size: how it is made, and which tensors its bytes are.

use super::grid::Grid;
use super::{Encoder, filter, sum, tile, window};
use crate::manifest::{InputSpec, SizeSpec, require};
use crate::{CodeName, Manifest};

/// One of the parity model's inputs, all of which are UINT8.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ParityInput {
    pub name: &'static str,
    /// One row, without the batch dimension.
    pub shape: Vec<usize>,
}

impl ParityInput {
    pub fn bytes(&self) -> usize {
        self.shape.iter().product()
    }
}

#[derive(Debug)]
pub struct Query {
    member: InputSpec,
    encoder: Box<dyn Encoder>,
    /// A parity query is these, end to end. The first is always the pixels.
    pub inputs: Vec<ParityInput>,
}

impl Query {
    pub fn new(manifest: &Manifest, size: &SizeSpec) -> Result<Self, String> {
        match size.tile {
            Some(tile) => Self::stack(manifest, size, tile),
            None => Self::mosaic(manifest),
        }
    }

    /// One tile for each member, so that an empty slot costs neither bytes nor time.
    fn stack(manifest: &Manifest, size: &SizeSpec, tile: [usize; 2]) -> Result<Self, String> {
        let (code, image) = (&manifest.code, manifest.input.size());
        require!(
            matches!(code.name, CodeName::Parity | CodeName::Slots),
            "only the sizes of `parity` and `slots` have a `tile`"
        );
        let encoder: Box<dyn Encoder> = match size.window {
            Some(window) => Box::new(window::Window::new(image, window, tile)?),
            None => {
                let grid = Grid::new(image, code.k)?.stacked();
                let filtered = [grid.tile_height, grid.tile_width];
                require!(tile == filtered, "a size with no `window` has a `tile` of {filtered:?}");
                Box::new(filter::Filter::new(grid, code.filter.as_ref())?)
            }
        };
        let shape = vec![size.members, image.channels, tile[0], tile[1]];
        Ok(Self {
            member: manifest.input.clone(),
            encoder,
            inputs: vec![ParityInput { name: "parity", shape }],
        })
    }

    /// One image of the model's size, and k flags that mark the filled slots.
    fn mosaic(manifest: &Manifest) -> Result<Self, String> {
        let (code, image) = (&manifest.code, manifest.input.size());
        let grid = || Grid::new(image, code.k);
        let encoder: Box<dyn Encoder> = match code.name {
            CodeName::Sum => Box::new(sum::Sum),
            CodeName::Tile => Box::new(tile::Tile::new(grid()?)),
            _ => Box::new(filter::Filter::new(grid()?, code.filter.as_ref())?),
        };
        let inputs = vec![
            ParityInput { name: "parity", shape: vec![image.channels, image.height, image.width] },
            ParityInput { name: "present", shape: vec![code.k] },
        ];
        Ok(Self { member: manifest.input.clone(), encoder, inputs })
    }

    pub fn bytes(&self) -> usize {
        self.inputs.iter().map(ParityInput::bytes).sum()
    }

    pub fn encode(&self, members: &[impl AsRef<[u8]>]) -> Vec<u8> {
        let images: Vec<_> = members.iter().map(|row| self.member.pixels(row.as_ref())).collect();
        let members: Vec<&[u8]> = images.iter().map(AsRef::as_ref).collect();
        let mut query = vec![0; self.bytes()];
        let (pixels, present) = query.split_at_mut(self.inputs[0].bytes());
        self.encoder.encode(&members, pixels);
        present.iter_mut().take(members.len()).for_each(|flag| *flag = 1);
        query
    }
}
