//! JPEG decoders at each DCT scale, with the resize to 224x224: `jpeg PHOTO...`

use std::time::Instant;

use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};

const SIDE: usize = 224;
type Rgb = (Vec<u8>, usize, usize);

fn zune(file: &[u8], _: usize) -> Rgb {
    let image = image::load_from_memory(file).unwrap().into_rgb8();
    let (width, height) = image.dimensions();
    (image.into_raw(), width as usize, height as usize)
}

fn turbo_rs(file: &[u8], shrink: usize) -> Rgb {
    use libjpeg_turbo_rs::{Decoder, PixelFormat, ScalingFactor};
    let mut decoder = Decoder::new(file).unwrap();
    decoder.set_output_format(PixelFormat::Rgb);
    decoder.set_scale(ScalingFactor::try_new(1, shrink as u32).unwrap());
    let image = decoder.decode_image().unwrap();
    (image.data, image.width, image.height)
}

fn jpeg_decoder(file: &[u8], shrink: usize) -> Rgb {
    let mut decoder = jpeg_decoder::Decoder::new(file);
    decoder.read_info().unwrap();
    let info = decoder.info().unwrap();
    let (width, height) =
        decoder.scale(info.width / shrink as u16, info.height / shrink as u16).unwrap();
    (decoder.decode().unwrap(), width.into(), height.into())
}

/// Without SIMD, which would need `nasm` on the user's machine.
fn mozjpeg(file: &[u8], shrink: usize) -> Rgb {
    let mut decoder = mozjpeg::Decompress::new_mem(file).unwrap();
    decoder.scale(8 / shrink as u8);
    let mut decoder = decoder.rgb().unwrap();
    let (width, height) = (decoder.width(), decoder.height());
    (decoder.read_scanlines().unwrap(), width, height)
}

fn resize((pixels, width, height): &Rgb) -> Vec<u8> {
    let source = ImageRef::new(*width as u32, *height as u32, pixels, PixelType::U8x3).unwrap();
    let mut target = Image::new(SIDE as u32, SIDE as u32, PixelType::U8x3);
    let options = ResizeOptions::new().resize_alg(ResizeAlg::Convolution(FilterType::Bilinear));
    Resizer::new().resize(&source, &mut target, &options).unwrap();
    target.into_vec()
}

fn median_ms<T>(mut work: impl FnMut() -> T) -> f64 {
    let time = |_| {
        let start = Instant::now();
        std::hint::black_box(work());
        start.elapsed()
    };
    let mut times: Vec<_> = (0..9).map(time).collect();
    times.sort();
    times[4].as_secs_f64() * 1e3
}

fn main() {
    let decoders: [(_, fn(&[u8], usize) -> Rgb); 4] = [
        ("zune", zune),
        ("turbo-rs", turbo_rs),
        ("jpeg-decoder", jpeg_decoder),
        ("mozjpeg", mozjpeg),
    ];
    for path in std::env::args().skip(1) {
        let file = std::fs::read(&path).unwrap();
        let full = mozjpeg(&file, 1);
        let reference = resize(&full);
        println!("{}x{}, {} kB", full.1, full.2, file.len() / 1000);
        for (name, decode) in decoders {
            for shrink in [1, 2, 4, 8] {
                if shrink > 1 && (name == "zune" || full.1.min(full.2) / shrink < SIDE) {
                    continue;
                }
                let image = decode(&file, shrink);
                let (decoding, resizing) =
                    (median_ms(|| decode(&file, shrink)), median_ms(|| resize(&image)));
                let errors: Vec<_> =
                    resize(&image).iter().zip(&reference).map(|(a, b)| a.abs_diff(*b)).collect();
                let mean = errors.iter().map(|&e| f64::from(e)).sum::<f64>() / errors.len() as f64;
                let worst = errors.iter().max().unwrap();
                println!(
                    "  {name:13} 1/{shrink} {decoding:7.2} + {resizing:5.2} ms, off by {mean:.2}, at most {worst}"
                );
            }
        }
    }
}
