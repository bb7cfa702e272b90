//! A parity query of one size: how it is made, and which tensors its bytes are.

use std::borrow::Cow;

use super::grid::Grid;
use super::{Encoder, Input, filter, sum, tile, window};
use crate::files::{self, Parity};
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

    /// The members' files, if they are to travel as they are.
    pub fn of_files(&self, members: &[Input]) -> Option<bytes::Bytes> {
        let file = |row| self.member.file_in(row).filter(|it| it.1 == Parity::Files).map(|it| it.0);
        let files: Option<Vec<_>> = members.iter().map(Input::as_ref).map(file).collect();
        Some(files::join(&files?, Parity::Files, |job| job.len() == self.bytes()))
    }

    /// On a server: encodes a job that came as files.
    pub fn finish<'a>(&self, job: &'a [u8], members: usize) -> Cow<'a, [u8]> {
        let is_whole =
            |files: &[_]| job.len() != self.bytes() && (1..=members).contains(&files.len());
        let Some((files, _)) = files::split(job).filter(|it| is_whole(&it.0)) else {
            return job.into();
        };
        let row =
            |file| files::join(&[file], Parity::Tiles, |row| self.member.has_length_of_row(row));
        self.encode(&files.into_iter().map(row).map(Input::from).collect::<Vec<_>>()).into()
    }

    pub fn has_files(&self, members: &[Input]) -> bool {
        members.iter().any(|row| self.member.file_in(row.as_ref()).is_some())
    }

    pub fn encode(&self, members: &[Input]) -> Vec<u8> {
        // A damaged photo is black here. Its own job fails, which is the one loss that its group covers.
        let black = |_| vec![0; self.member.size().values()].into();
        let rows =
            members.iter().map(|row| self.member.decoded(row.as_ref()).unwrap_or_else(black));
        let rows: Vec<_> = rows.collect();
        let images: Vec<_> = rows.iter().map(|row| self.member.pixels(row)).collect();
        let members: Vec<&[u8]> = images.iter().map(AsRef::as_ref).collect();
        let mut query = vec![0; self.bytes()];
        let (pixels, present) = query.split_at_mut(self.inputs[0].bytes());
        self.encoder.encode(&members, pixels);
        present.iter_mut().take(members.len()).for_each(|flag| *flag = 1);
        query
    }
}
