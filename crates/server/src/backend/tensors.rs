//! A job as the protocol's tensors.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tailcut_bundle::{Bundle, Datatype};
use tailcut_core::Role;

use super::answer::Wanted;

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

pub fn of_job<'a>(bundle: &'a Bundle, role: Role, input: &'a [u8]) -> Result<Vec<Tensor<'a>>> {
    ensure!(input.len() == bundle.input_bytes(role), "its input has the wrong length");
    let spec = &bundle.manifest().input;
    Ok(match role {
        Role::Model => vec![Tensor::new(&spec.name, spec.datatype, &spec.shape, input)],
        Role::Parity(size) => {
            let mut rest = input;
            let tensors = bundle.parity_inputs(size).iter().map(|tensor| {
                let data = rest.split_off(..tensor.bytes()).expect("the length was checked");
                Tensor::new(tensor.name, Datatype::Uint8, &tensor.shape, data)
            });
            tensors.collect()
        }
    })
}

/// The body of a request, and the length of the JSON that it starts with.
pub fn request(
    id: &str,
    inputs: &[Tensor],
    wanted: &Wanted,
    encoding: Encoding,
) -> (Vec<u8>, usize) {
    let binary = encoding == Encoding::Binary;
    let described: Vec<_> = inputs.iter().map(|input| input.describe(encoding)).collect();
    let output = |name| json!({ "name": name, "parameters": { "binary_data": binary } });
    let outputs: Vec<_> = wanted.names().map(output).collect();
    let mut body =
        json!({ "id": id, "inputs": described, "outputs": outputs }).to_string().into_bytes();
    let json_length = body.len();
    if binary {
        inputs.iter().for_each(|input| body.extend_from_slice(input.data));
    }
    (body, json_length)
}

fn floats(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes)).collect()
}
