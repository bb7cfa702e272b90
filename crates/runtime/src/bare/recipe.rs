//! Chooses how a model's photos are resized: by the flags, or else by its configuration.

use anyhow::{Result, bail, ensure};
use tailcut_bundle::manifest::{InputSpec, Interpolation, Recipe, Resize};

use super::config::{Config, Geometry, before_crop, stated};

/// Models of up to this many pixels a side, such as those of MNIST and CIFAR, take whole images.
const SMALL_SIDE: usize = 64;
/// No JPEG keeps so many pixels a side if it is reduced. A recipe with no `reduce_to` reduces some.
const WHOLE: u32 = 65_535;

#[derive(Debug, Default, PartialEq, clap::Args)]
#[group(skip)]
pub struct Flags {
    /// How a photo is brought to the model's size [default: squeeze, up to 64 pixels a side]
    #[arg(long)]
    resize: Option<Resize>,
    /// The model's side over that which a photo is resized to, as timm's `crop_pct` [default: 0.875
    /// for a crop, and otherwise 1]
    #[arg(long, value_name = "SHARE")]
    crop_share: Option<f64>,
    /// The filter that resizes a photo: Pillow's, unless it is named for OpenCV, whose filters
    /// PyTorch's `interpolate` has too [default: bilinear]
    #[arg(long)]
    interpolation: Option<Interpolation>,
    /// The colour of the margins under `--resize pad`: a grey, or red, green and blue [default: 0]
    #[arg(long, value_name = "0-255", value_delimiter = ',')]
    pad_colour: Vec<u8>,
    /// Decode a large JPEG at a quarter or an eighth of its size, if that leaves this many pixels a
    /// side. It is quicker, and changes some labels
    // With 256, a 1080p photo is prepared in 0.8 of the time (journal 165). Off, as about 3% of
    // labels then differ from the model's own. Turn it on if frontends are short of CPU or memory
    // and near ties do not matter (journal 1361).
    #[arg(long, value_name = "PIXELS", value_parser = clap::value_parser!(u32).range(1..))]
    reduce_to: Option<u32>,
}

impl Flags {
    /// The `reduce_to` of a version that release 0.4 stored with these flags.
    pub fn reduction_in_0_4(&self, input: &InputSpec) -> Option<u32> {
        let size = input.size();
        let least = (size.height.max(size.width).saturating_mul(8) / 7).max(256) as u32;
        self.reduce_to.or(input.recipe.is_none().then_some(least))
    }

    /// Sets the input's `resize`, `recipe` and `reduce_to`.
    pub fn apply(
        &self,
        input: &mut InputSpec,
        config: &Config,
        notes: &mut Vec<String>,
    ) -> Result<()> {
        let sides @ [height, width] = [input.size().height, input.size().width];
        let needs_telling = height.max(width) > SMALL_SIDE && !input.tensors_only;
        let geometry = self.geometry(config, sides)?;
        let resize = self.resize.or(geometry.map(|it| it.resize));
        ensure!(
            resize.is_some() || !needs_telling,
            "nothing says how a photo is brought to the model's {height}x{width}, and a guess would \
             change many of its labels\n\
             hint: put its config.json (timm) or preprocessor_config.json (Hugging Face) beside the \
             ONNX file, or pass `--resize squeeze|crop|pad` with its `--crop-share` and \
             `--interpolation`. For torchvision's Resize(256) and CenterCrop(224), that is \
             `--resize crop --crop-share 0.875 --interpolation bilinear`"
        );
        input.resize = resize.unwrap_or_default();
        ensure!(
            input.resize == Resize::Pad || self.pad_colour.is_empty(),
            "`--pad-colour` is only for `--resize pad`\nhint: leave it out"
        );

        let has_recipe = config.geometry.is_some()
            || self.crop_share.is_some()
            || self.interpolation.is_some()
            || input.resize == Resize::Pad;
        if !has_recipe {
            input.reduce_to = self.reduce_to;
            notes.extend(needs_telling.then(|| {
                "`--resize` alone is quick and approximate; for the pixels of the model's own \
                 pipeline, pass its `--interpolation` and `--crop-share` too"
                    .to_owned()
            }));
            return Ok(());
        }
        ensure!(
            !input.tensors_only,
            "it takes floats, so a recipe for photos needs their scale too\n\
             hint: pass `--mean` and `--std`"
        );
        let recipe = self.recipe(input.resize, sides, geometry, config)?;
        (input.recipe, input.reduce_to) = (Some(recipe), self.reduce_to.or(Some(WHOLE)));
        notes.push(in_words(input, recipe, config));
        Ok(())
    }

    /// The configuration's, unless the flags set it aside.
    fn geometry(&self, config: &Config, sides: [usize; 2]) -> Result<Option<Geometry>> {
        let geometry = stated(&config.geometry_for(sides), "`--resize` and `--crop-share`");
        let geometry = match (self.resize, self.crop_share) {
            (None, _) | (Some(Resize::Crop), None) => geometry?,
            _ => geometry.unwrap_or_default(),
        };
        Ok(geometry.filter(|it| self.resize.is_none_or(|resize| resize == it.resize)))
    }

    fn recipe(
        &self,
        resize: Resize,
        sides: [usize; 2],
        geometry: Option<Geometry>,
        config: &Config,
    ) -> Result<Recipe> {
        let mut recipe = Recipe { rounding: config.rounding, ..Recipe::implied(resize, sides) };
        if let Some(Geometry { resize_to, pad_colour, .. }) = geometry {
            recipe = Recipe { resize_to, pad_colour, ..recipe };
        }
        if let Some(share) = self.crop_share {
            let Some(resize_to) = before_crop(sides, share) else {
                bail!("`--crop-share` is {share}\nhint: pass a share from 0.1 to 1, such as 0.875");
            };
            recipe.resize_to = resize_to;
        }
        recipe.interpolation = match self.interpolation {
            Some(interpolation) => interpolation,
            None => stated(&config.interpolation, "`--interpolation`")?.unwrap_or_default(),
        };
        recipe.pad_colour = match self.pad_colour[..] {
            [] => recipe.pad_colour,
            [grey] => [grey; 3],
            [red, green, blue] => [red, green, blue],
            _ => bail!("`--pad-colour` is {:?}\nhint: pass one number or three", self.pad_colour),
        };
        Ok(recipe)
    }
}

fn in_words(input: &InputSpec, recipe: Recipe, config: &Config) -> String {
    let Recipe { resize_to: [height, width], interpolation, pad_colour, .. } = recipe;
    let (verb, then) = match input.resize {
        Resize::Squeeze => ("", "cropped".into()),
        Resize::Crop => ("cover ", "cropped".into()),
        Resize::Pad => ("fit in ", format!("padded with {pad_colour:?}")),
    };
    let size = input.size();
    let is_done = input.resize == Resize::Squeeze && [height, width] == [size.height, size.width];
    let then = match is_done {
        true => String::new(),
        false => format!(" and {then} to {}x{}", size.height, size.width),
    };
    let source = match config.geometry {
        Some(Ok(_)) => format!("going by `{}`, ", config.path.display()),
        _ => String::new(),
    };
    format!(
        "{source}a photo is resized ({interpolation}) to {verb}{height}x{width}{then}, with the \
         mean {:?} and the std {:?}",
        input.mean, input.std
    )
}
