//! What a model takes. Its file says some of that, and flags or its configuration say the rest.

use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use ort::session::Session;
use ort::value::TensorElementType;
use serde::Deserialize;
use tailcut_bundle::manifest::{Channels, Datatype, HeifColours, InputSpec, Layout};

use super::config::{Config, Scale, stated};
use super::recipe;

#[derive(Debug, Default, PartialEq, clap::Args)]
#[group(skip)]
pub struct Flags {
    /// Ignore the configuration beside the file, and names in its metadata. Otherwise those give
    /// the labels, the form of the scores and what the next flags do, and a flag overrides them
    #[arg(long)]
    no_model_config: bool,
    /// A float input is (pixel - mean) / std, for pixels of 0-255: one number, or one for each
    /// channel. Only photos need these
    #[arg(long, value_delimiter = ',', num_args = 1..=3)]
    mean: Vec<f32>,
    /// See `--mean`
    #[arg(long, value_delimiter = ',', num_args = 1..=3)]
    std: Vec<f32>,
    /// The order in which it takes a photo's colours, and that of `--mean` and `--std` [default: rgb]
    #[arg(long)]
    channels: Option<Channels>,
    /// The size of its images, if it takes any
    #[arg(long, value_name = "HxW", value_parser = height_x_width)]
    size: Option<[usize; 2]>,
    #[command(flatten)]
    pub recipe: recipe::Flags,
}

impl Flags {
    pub fn config(&self, model: &Path) -> Result<Config> {
        if self.no_model_config { Ok(Config::default()) } else { Config::beside(model) }
    }
}

/// A model's input as its file declares it. A side that is left open is -1.
#[derive(Clone, Debug, Deserialize)]
pub struct Port {
    name: String,
    datatype: Datatype,
    shape: Vec<i64>,
}

impl Port {
    pub fn of(session: &Session) -> Result<Self> {
        let [input] = session.inputs() else {
            let count = session.inputs().len();
            bail!("it has {count} inputs\nhint: export it with one input, a batch of images");
        };
        let datatype = match input.dtype().tensor_type() {
            Some(TensorElementType::Uint8) => Datatype::Uint8,
            Some(TensorElementType::Float32) => Datatype::Fp32,
            _ => bail!("it takes {}\nhint: export it with float32 or uint8 input", input.dtype()),
        };
        let shape = input.dtype().tensor_shape().map_or_else(Vec::new, |shape| shape.to_vec());
        Ok(Self { name: input.name().into(), datatype, shape })
    }

    /// Its layout, and the shape of one row.
    fn row(&self, flags: &Flags, config: &Config) -> Result<(Layout, [usize; 3])> {
        let (layout, batch, channels, sides) = match self.shape[..] {
            [batch, channels @ (1 | 3), height, width] => {
                (Layout::Chw, batch, channels, [height, width])
            }
            [batch, height, width, channels @ (1 | 3)] => {
                (Layout::Hwc, batch, channels, [height, width])
            }
            // Optimum leaves even the channels open. A model that takes others fails its trial run.
            [batch, -1, height, width] => (Layout::Chw, batch, 3, [height, width]),
            _ => bail!(
                "it takes shape {:?}, which is not a batch of images\n\
                 hint: export it with input [N, C, H, W] or [N, H, W, C], where C is 1 or 3",
                self.shape
            ),
        };
        ensure!(
            batch <= 1,
            "it only takes batches of {batch}\n\
             hint: export it with a dynamic batch size, or one of 1"
        );
        let [height, width] = match (sides.map(usize::try_from), flags.size) {
            ([Ok(height), Ok(width)], size) if size.is_none_or(|size| size == [height, width]) => {
                [height, width]
            }
            ([Ok(height), Ok(width)], _) => {
                bail!("it takes only {height}x{width} images\nhint: leave out `--size`")
            }
            (_, Some(size)) => size,
            (_, None) => match stated(&config.geometry, "`--size` and `--resize`")? {
                Some(geometry) => geometry.size,
                None => bail!(
                    "it takes images of any size\n\
                     hint: say which size it will be served at, such as `--size 224x224`"
                ),
            },
        };
        Ok(match layout {
            Layout::Chw => (layout, [channels as usize, height, width]),
            Layout::Hwc => (layout, [height, width, channels as usize]),
        })
    }
}

pub fn describe(
    port: &Port,
    flags: &Flags,
    config: &Config,
    notes: &mut Vec<String>,
) -> Result<InputSpec> {
    let (layout, shape) = port.row(flags, config)?;
    let channels = flags.channels.unwrap_or(config.channels);
    let scale = scale(port.datatype, channels, flags, config)?;
    let tensors_only = port.datatype == Datatype::Fp32 && scale.is_none();
    let Scale { mean, std } = scale.unwrap_or_default();
    let mut input = InputSpec {
        name: port.name.clone(),
        datatype: port.datatype,
        shape,
        layout,
        channels,
        mean,
        std,
        resize: Default::default(),
        recipe: None,
        reduce_to: None,
        heif_colours: if tensors_only { Default::default() } else { HeifColours::Planes },
        tensors_only,
    };
    flags.recipe.apply(&mut input, config, notes)?;
    input.validate().map_err(|problem| anyhow!(problem))?;
    Ok(input)
}

/// In the order of the model's `channels`, if anything says how it scales pixels.
fn scale(
    datatype: Datatype,
    channels: Channels,
    Flags { mean, std, .. }: &Flags,
    config: &Config,
) -> Result<Option<Scale>> {
    let is_flagged = !mean.is_empty() || !std.is_empty();
    if datatype == Datatype::Uint8 {
        ensure!(
            !is_flagged,
            "it takes uint8 pixels, which are not normalised\nhint: leave out `--mean` and `--std`"
        );
        return Ok(None);
    }
    let is_fraction = |value: &f32| *value != 0.0 && value.abs() < 1.0;
    for (flag, values) in [("--std", std), ("--mean", mean)] {
        ensure!(
            !values.iter().any(is_fraction),
            "`{flag}` is {values:?}, too small for pixels of 0-255\n\
             hint: if `--mean` and `--std` are for pixels of 0-1, multiply both by 255"
        );
    }
    let stated = match mean.is_empty() || std.is_empty() {
        true => stated(&config.scale, "`--mean` and `--std`")?,
        false => None,
    };
    ensure!(
        stated.is_some() || mean.is_empty() == std.is_empty(),
        "only one of `--mean` and `--std` is given, and no configuration has the other\n\
         hint: pass both, such as `--mean 0 --std 255` for pixels from 0 to 1"
    );
    let Some(mut scale) = stated.or(is_flagged.then(Scale::default)) else { return Ok(None) };
    for (values, flag) in [(&mut scale.mean, mean), (&mut scale.std, std)] {
        if !flag.is_empty() {
            values.clone_from(flag);
        } else if channels == Channels::Bgr {
            values.reverse();
        }
    }
    Ok(Some(scale))
}

fn height_x_width(text: &str) -> Result<[usize; 2], std::num::ParseIntError> {
    let (height, width) = text.split_once('x').unwrap_or((text, text));
    Ok([height.parse()?, width.parse()?])
}
