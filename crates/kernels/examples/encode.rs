//! Runs a quantised transformer's encoder on each image of floats that arrives on standard input.
//!
//! encode MODEL SIDE HEAD [INSTRUCTION_SET [THREADS]] writes the rest of the model to the file HEAD. For each
//! image it prints the tokens' length in four bytes, and the tokens.

use std::io::{Read, Write, stdin, stdout};
use std::{env, fs};

use anyhow::{Context, Result};
use tailcut_kernels::crew::Threads;
use tailcut_kernels::{Encoder, Images, InstructionSet, head_after};

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args());
    let side = arguments[2].parse()?;
    let is_wanted =
        |set: &InstructionSet| arguments.get(4).is_none_or(|it| *it == format!("{set:?}"));
    let set = InstructionSet::available().find(is_wanted).context("no such instructions here")?;
    let file = bytes::Bytes::from(fs::read(&arguments[1])?);
    let (encoder, tokens) = Encoder::split(file.clone(), &[[1, 3, side, side]], set)?;
    let crew = Threads(arguments.get(5).map_or(Ok(1), |it| it.parse())?);
    fs::write(&arguments[3], head_after(&file, &tokens)?)?;
    let (mut space, mut image) = (encoder.working_space()?, vec![0.0_f32; 3 * side * side]);
    while stdin().read_exact(bytemuck::cast_slice_mut(&mut image)).is_ok() {
        let tokens =
            encoder.run((0, Images::Floats(&image)), &mut space, (&crew, &false.into()))?.data;
        stdout().write_all(&[&(tokens.len() as u32).to_le_bytes(), &*tokens].concat())?;
        stdout().flush()?;
    }
    Ok(())
}
