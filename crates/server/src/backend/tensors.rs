//! A job as the body of a request, and the tensors of the answer as its output.

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Value, json};
use tailcut_bundle::others::{self, Element, Tensor, TensorSpec};
use tailcut_bundle::{Bundle, Datatype, InputTensor, Output, floats};
use tailcut_core::Role;

pub struct Job<'a> {
    pub bundle: &'a Bundle,
    pub role: Role,
    pub input: &'a [u8],
    /// Whether to use Triton's binary tensor extension.
    pub is_binary: bool,
    /// One of the model's own outputs, for the ranks that it does not declare.
    pub example: Option<&'a Output>,
}

#[derive(Deserialize)]
struct Described {
    name: String,
    datatype: Element,
    #[serde(default)]
    shape: Vec<usize>,
    data: Option<Value>,
    #[serde(default)]
    parameters: Value,
}

impl Job<'_> {
    fn scores(&self) -> Option<&str> {
        (self.bundle.output_values(self.role) > 0).then(|| self.bundle.output_name(self.role))
    }

    /// The JSON of a request, and the bytes that follow it.
    pub fn request(&self, id: &str) -> Result<(String, Vec<u8>)> {
        let (mut inputs, mut binary) = (Vec::new(), Vec::new());
        for InputTensor { name, datatype, shape, data } in
            self.bundle.tensors(self.role, self.input)?
        {
            let mut tensor = json!({ "name": name, "datatype": datatype, "shape": shape });
            match datatype {
                _ if self.is_binary => {
                    tensor["parameters"] = json!({ "binary_data_size": data.len() });
                    binary.extend_from_slice(&data);
                }
                Datatype::Uint8 => tensor["data"] = json!(data),
                Datatype::Fp32 => tensor["data"] = floats(&data).collect(),
            }
            inputs.push(tensor);
        }
        let others = self.bundle.other_outputs(self.role).iter().map(|spec| &*spec.name);
        let output =
            |name| json!({ "name": name, "parameters": { "binary_data": self.is_binary } });
        let outputs = Vec::from_iter(self.scores().into_iter().chain(others).map(output));
        Ok((json!({ "id": id, "inputs": inputs, "outputs": outputs }).to_string(), binary))
    }

    /// `binary` is what followed the JSON. The outputs may come in any order.
    pub fn read(&self, mut answer: Value, mut binary: &[u8]) -> Result<Output> {
        let described: Vec<Described> = serde_json::from_value(answer["outputs"].take())
            .context("its answer does not describe its outputs")?;
        let tensors = described.iter().map(|output| output.tensor(&mut binary));
        let tensors = tensors.collect::<Result<Vec<_>>>()?;
        let find = |name: &str, datatype| {
            let place = described.iter().position(|it| it.name == name && it.datatype == datatype);
            place
                .map(|place| &tensors[place])
                .with_context(|| format!("its answer has no {datatype} tensor named `{name}`"))
        };
        let scores = self.scores().map(|name| find(name, Element::Fp32)).transpose()?;
        let scores = scores.iter().flat_map(|tensor| floats(&tensor.data)).collect();
        let rank = |place: usize, spec: &TensorSpec| match spec.shape.len() {
            0 => Some(self.bundle.others(self.example?)?.get(place)?.shape.len()),
            declared => Some(declared),
        };
        let other = |(place, spec): (_, &TensorSpec)| {
            Ok(with_rank(rank(place, spec), find(&spec.name, spec.datatype)?))
        };
        let others = self.bundle.other_outputs(self.role).iter().enumerate().map(other);
        self.bundle.output(self.role, scores, &others.collect::<Result<Vec<_>>>()?)
    }
}

/// MLServer gives a number or a list more dimensions than the model's own output has.
fn with_rank(rank: Option<usize>, tensor: &Tensor<Vec<u8>>) -> Tensor<&[u8]> {
    let split = rank.and_then(|it| tensor.shape.split_at_checked(it));
    let own = split.filter(|(_, added)| added.iter().all(|&it| it == 1));
    let shape = own.map_or(&tensor.shape[..], |it| it.0);
    Tensor { shape: shape.to_vec(), data: &tensor.data }
}

impl Described {
    fn tensor(&self, binary: &mut &[u8]) -> Result<Tensor<Vec<u8>>> {
        let mut data = Vec::new();
        let filled = match &self.data {
            Some(values) => put(&mut data, self.datatype, values),
            None => {
                let size = self.parameters["binary_data_size"].as_u64();
                let raw = binary.split_off(..size.map_or(binary.len(), |size| size as usize));
                raw.map(|raw| data.extend_from_slice(raw))
            }
        };
        filled
            .with_context(|| format!("its `{}` is not all {} values", self.name, self.datatype))?;
        Ok(Tensor { shape: self.shape.clone(), data })
    }
}

/// Appends JSON values, flat or nested, in the raw layout.
fn put(data: &mut Vec<u8>, datatype: Element, value: &Value) -> Option<()> {
    match (value, datatype) {
        (Value::Array(items), _) => return items.iter().try_for_each(|it| put(data, datatype, it)),
        // JSON has no NaN.
        (Value::Null, _) => datatype.put_float(data, f64::NAN)?,
        (Value::Bool(flag), Element::Bool) => data.push(u8::from(*flag)),
        (Value::String(text), Element::Bytes) => others::put_bytes(data, text.as_bytes()),
        (_, _) if datatype.is_float() => datatype.put_float(data, value.as_f64()?)?,
        (_, _) => data.extend(&value.as_number()?.as_i128()?.to_le_bytes()[..datatype.size()?]),
    }
    Some(())
}
