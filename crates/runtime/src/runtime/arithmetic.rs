//! A small model of our own whose answers are known for every processor.
//!
//! Its sums are of whole numbers that fit a float, so no order of adding changes them. Each is then
//! multiplied by a fraction, and there is only one right way to round that.

use anyhow::{Result, ensure};
use ort::value::Tensor;
use prost::Message;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use tailcut_bundle::onnx::{FLOAT, Graph, Model, Node, Opset, Port};

use super::Device;
use crate::library;

const SIDE: usize = 64;
/// So a sum of [`SIDE`] products is below 2^24.
const LARGEST: i32 = 511;

/// Fails if this process computes wrongly. It is for a version whose own known answers cannot show that.
pub fn check_arithmetic() -> Result<()> {
    let (mut random, places) = (Pcg64::seed_from_u64(0), 0..SIDE * SIDE);
    let [a, b, c] = [(); 3]
        .map(|()| Vec::from_iter(places.clone().map(|_| random.random_range(-LARGEST..=LARGEST))));
    let floats = |values: &[i32], by| Vec::from_iter(values.iter().map(|&it| it as f32 / by));
    let fractions = floats(&c, 7.0);
    let inputs = [("a", floats(&a, 1.0)), ("b", floats(&b, 1.0)), ("c", fractions.clone())]
        .map(|(name, values)| Ok((name, Tensor::from_array(([SIDE; 2], values))?)));

    let mut session = Device::ONE_CORE.open(library::environment()?, &model().encode_to_vec())?;
    let outputs = session.run(inputs.into_iter().collect::<Result<Vec<_>>>()?)?;
    let (_, given) = outputs[0].try_extract_tensor::<f32>()?;
    let is_right = |&at: &usize| {
        let (row, column) = (at - at % SIDE, at % SIDE);
        let sum: i32 = (0..SIDE).map(|it| a[row + it] * b[it * SIDE + column]).sum();
        let error = |it: f32| (f64::from(it) - f64::from(sum) * f64::from(fractions[at])).abs();
        error(given[at]) <= error(given[at].next_up()).min(error(given[at].next_down()))
    };
    let (count, right) = (places.len(), places.filter(is_right).count());
    ensure!(
        right == count,
        "tailcut's own test model misses {} of its {count} known answers on this machine\n\
         hint: replace the machine, or remove any library that changes how floats are rounded",
        count - right
    );
    Ok(())
}

fn model() -> Model {
    let node = |operator: &str, inputs: [&str; 2], output: &str| Node {
        operator: operator.into(),
        inputs: inputs.map(Into::into).into(),
        outputs: vec![output.into()],
        ..Node::default()
    };
    let port = |name| Port::new(name, FLOAT, &[SIDE as i64; 2]);
    let graph = Graph {
        nodes: vec![node("MatMul", ["a", "b"], "sums"), node("Mul", ["sums", "c"], "answers")],
        inputs: ["a", "b", "c"].map(port).into(),
        outputs: vec![port("answers")],
        ..Graph::default()
    };
    let opsets = vec![Opset { domain: String::new(), version: 13 }];
    Model { format: 8, graph: Some(graph), opsets, ..Model::default() }
}
