//! What a model takes.

use anyhow::{Result, bail, ensure};
use ort::session::Session;
use ort::value::TensorElementType;

use super::Args;
use crate::manifest::{Datatype, InputSpec, Layout};

pub fn describe(session: &Session, args: &Args) -> Result<InputSpec> {
    let [input] = session.inputs() else {
        let count = session.inputs().len();
        bail!("it has {count} inputs\nhint: export it with one input, a batch of images");
    };
    let datatype = match input.dtype().tensor_type() {
        Some(TensorElementType::Uint8) => Datatype::Uint8,
        Some(TensorElementType::Float32) => Datatype::Fp32,
        _ => bail!("it takes {}\nhint: export it with float32 or uint8 input", input.dtype()),
    };
    let declared = input.dtype().tensor_shape().map_or(&[][..], |shape| shape);
    let (layout, batch, channels, sides) = match *declared {
        [batch, channels @ (1 | 3), height, width] => {
            (Layout::Chw, batch, channels, [height, width])
        }
        [batch, height, width, channels @ (1 | 3)] => {
            (Layout::Hwc, batch, channels, [height, width])
        }
        _ => bail!(
            "it takes shape {declared:?}, which is not a batch of images\n\
             hint: export it with input [N, C, H, W] or [N, H, W, C], where C is 1 or 3"
        ),
    };
    ensure!(
        batch <= 1,
        "it only takes batches of {batch}\nhint: export it with a dynamic batch size, or one of 1"
    );
    let [height, width] = match (sides.map(usize::try_from), args.size) {
        ([Ok(height), Ok(width)], size) if size.is_none_or(|size| size == [height, width]) => {
            [height, width]
        }
        ([Ok(height), Ok(width)], _) => {
            bail!("it takes only {height}x{width} images\nhint: leave out `--size`")
        }
        (_, Some(size)) => size,
        (_, None) => bail!(
            "it takes images of any size\n\
             hint: say which size it will be served at, such as `--size 224x224`"
        ),
    };

    let is_scaled = !args.mean.is_empty() || !args.std.is_empty();
    ensure!(
        datatype == Datatype::Fp32 || !is_scaled,
        "it takes uint8 pixels, which are not normalised\nhint: leave out `--mean` and `--std`"
    );
    ensure!(
        args.std.iter().all(|&std| std >= 1.0),
        "`--std` is too small for pixels of 0-255\n\
         hint: if `--mean` and `--std` are for pixels of 0-1, multiply both by 255"
    );
    let or = |given: &[f32], default| if given.is_empty() { vec![default] } else { given.to_vec() };
    Ok(InputSpec {
        name: input.name().into(),
        datatype,
        shape: match layout {
            Layout::Chw => [channels as usize, height, width],
            Layout::Hwc => [height, width, channels as usize],
        },
        layout,
        channels: args.channels.unwrap_or_default(),
        mean: or(&args.mean, 0.0),
        std: or(&args.std, 1.0),
        resize: args.resize.unwrap_or_default(),
        // As in training: never below what a crop is cut from, and with room to spare for a small model.
        reduce_to: Some((height.max(width) * 8 / 7).max(256) as u32),
        tensors_only: datatype == Datatype::Fp32 && !is_scaled,
    })
}

pub fn height_x_width(text: &str) -> Result<[usize; 2], std::num::ParseIntError> {
    let (height, width) = text.split_once('x').unwrap_or((text, text));
    Ok([height.parse()?, width.parse()?])
}
