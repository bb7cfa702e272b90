//! A job as the protocol's tensors, and the scores in the answer.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tailcut_bundle::{Bundle, Datatype};
use tailcut_core::Role;

#[derive(Clone, Copy, PartialEq)]
pub enum Encoding {
    /// Triton's binary tensor extension.
    Binary,
    Json,
}

/// One row.
pub struct Tensor<'a> {
    name: &'a str,
    datatype: Datatype,
    shape: Vec<usize>,
    data: &'a [u8],
}

impl<'a> Tensor<'a> {
    fn new(name: &'a str, datatype: Datatype, row: &[usize], data: &'a [u8]) -> Self {
        Self { name, datatype, shape: [&[1], row].concat(), data }
    }

    fn describe(&self, encoding: Encoding) -> Value {
        let Self { name, datatype, shape, data } = self;
        let mut tensor = json!({ "name": name, "datatype": datatype.name(), "shape": shape });
        match (encoding, datatype) {
            (Encoding::Binary, _) => tensor["parameters"] = json!({"binary_data_size": data.len()}),
            (Encoding::Json, Datatype::Uint8) => tensor["data"] = json!(data),
            (Encoding::Json, Datatype::Fp32) => tensor["data"] = json!(floats(data)),
        }
        tensor
    }
}

/// A job's input tensors, and the name of its output.
pub fn of_job<'a>(
    bundle: &'a Bundle,
    role: Role,
    input: &'a [u8],
) -> Result<(Vec<Tensor<'a>>, &'a str)> {
    ensure!(input.len() == bundle.input_bytes(role), "its input has the wrong length");
    let spec = &bundle.manifest().input;
    let inputs = match role {
        Role::Model => vec![Tensor::new(&spec.name, spec.datatype, &spec.shape, input)],
        Role::Parity(size) => {
            let mut rest = input;
            let tensors = bundle.parity_inputs(size).iter().map(|tensor| {
                let data = rest.split_off(..tensor.bytes()).expect("the length was checked");
                Tensor::new(tensor.name, Datatype::Uint8, &tensor.shape, data)
            });
            tensors.collect()
        }
    };
    Ok((inputs, bundle.output_name(role)))
}

/// The body of a request, and the length of the JSON that it starts with.
pub fn request(id: &str, inputs: &[Tensor], output: &str, encoding: Encoding) -> (Vec<u8>, usize) {
    let binary = encoding == Encoding::Binary;
    let described: Vec<_> = inputs.iter().map(|input| input.describe(encoding)).collect();
    let output = json!({ "name": output, "parameters": { "binary_data": binary } });
    let mut body =
        json!({ "id": id, "inputs": described, "outputs": [output] }).to_string().into_bytes();
    let json_length = body.len();
    if binary {
        inputs.iter().for_each(|input| body.extend_from_slice(input.data));
    }
    (body, json_length)
}

pub fn scores(answer: &Value, binary: &[u8], name: &str) -> Result<Vec<f32>> {
    // With a second output, the binary part would hold more than our scores.
    let output = match answer["outputs"].as_array().map(Vec::as_slice) {
        Some([only]) if only["name"] == name && only["datatype"] == "FP32" => only,
        _ => anyhow::bail!("its answer is not one FP32 tensor named `{name}`"),
    };
    if output["data"].is_null() {
        return Ok(floats(binary));
    }
    let mut scores = Vec::new();
    flatten(&output["data"], &mut scores).context("its scores are not all numbers")?;
    Ok(scores)
}

fn flatten(data: &Value, scores: &mut Vec<f32>) -> Option<()> {
    match data {
        Value::Array(items) => items.iter().try_for_each(|item| flatten(item, scores)),
        // JSON has no NaN.
        Value::Null => {
            scores.push(f32::NAN);
            Some(())
        }
        number => number.as_f64().map(|score| scores.push(score as f32)),
    }
}

fn floats(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes)).collect()
}
