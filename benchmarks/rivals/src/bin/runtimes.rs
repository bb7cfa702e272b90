//! ONNX Runtime against rten on one thread, by batch size: `runtimes MODEL.onnx CHANNELS SIDE`

use std::time::{Duration, Instant};

use ort::session::Session;
use ort::value::TensorRef;
use rten_tensor::prelude::*;
use rten_tensor::{NdTensor, NdTensorView};

fn us_per_row(rows: usize, mut run: impl FnMut() -> Vec<f32>) -> f64 {
    let (start, mut times) = (Instant::now(), Vec::new());
    while start.elapsed() < Duration::from_millis(400) || times.len() < 5 {
        let start = Instant::now();
        std::hint::black_box(run());
        times.push(start.elapsed());
    }
    times.sort();
    times[times.len() / 2].as_secs_f64() * 1e6 / rows as f64
}

fn apart(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| (a - b).abs()).fold(0.0, f32::max)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, path, channels, side] = &std::env::args().collect::<Vec<_>>()[..] else {
        panic!("see the top of this file")
    };
    let (channels, side): (usize, usize) = (channels.parse()?, side.parse()?);
    let environment = ort::init_from(std::env::var("ORT_DYLIB_PATH")?)?.build()?;
    let mut session =
        Session::builder(&environment)?.with_intra_threads(1)?.commit_from_file(path)?;
    let model = rten::ModelOptions::with_all_ops().prepack_weights(true).load_file(path)?;
    // Calling from inside its pool spares rten two thread switches for each run.
    let pool = std::sync::Arc::new(rten::ThreadPool::with_num_threads(1));
    let options = rten::RunOptions::default().with_thread_pool(Some(pool.clone()));

    let mut alone = None;
    for rows in [1, 2, 4, 8, 16] {
        let shape = [rows, channels, side, side];
        let pixels: Vec<u8> =
            (0..shape.iter().product()).map(|i: usize| (i * i / 7) as u8).collect();
        let mut with_ort = || {
            let input = TensorRef::from_array_view((shape, &pixels[..])).unwrap();
            session.run(ort::inputs![input]).unwrap()[0]
                .try_extract_tensor::<f32>()
                .unwrap()
                .1
                .to_vec()
        };
        let with_rten = || {
            let input = NdTensorView::from_data(shape, &pixels[..]);
            let output: NdTensor<f32, 2> =
                model.run_one(input.into(), Some(options.clone())).unwrap().try_into().unwrap();
            output.to_vec()
        };
        let scores = with_ort();
        let (batching, rival) =
            (apart(alone.get_or_insert(scores.clone()), &scores), apart(&with_rten(), &scores));
        let (ort, rten) = (us_per_row(rows, with_ort), pool.run(|| us_per_row(rows, with_rten)));
        println!(
            "batch {rows:2}: ort {ort:.1} us a row (off by {batching:.0e}), rten {rten:.1} (off by {rival:.0e})"
        );
    }
    Ok(())
}
