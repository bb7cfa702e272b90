//! The output tensors in a backend's answer.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;
use tailcut_bundle::others::{self, Element, Tensor, TensorSpec};
use tailcut_bundle::{Bundle, Output};
use tailcut_core::Role;

/// The outputs that a job asks for.
pub struct Wanted<'a> {
    scores: Option<&'a str>,
    others: &'a [TensorSpec],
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

impl<'a> Wanted<'a> {
    pub fn by(bundle: &'a Bundle, role: Role) -> Self {
        let others = if role.is_parity() { &[][..] } else { &bundle.manifest().other_outputs };
        Self { scores: (bundle.output_values(role) > 0).then(|| bundle.output_name(role)), others }
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.scores.into_iter().chain(self.others.iter().map(|spec| &*spec.name))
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
        let scores = self.scores.map(|name| find(name, Element::Fp32)).transpose()?;
        let scores = scores.map_or(&[][..], |tensor| tensor.data.as_chunks().0);
        let others = self
            .others
            .iter()
            .map(|spec| find(&spec.name, spec.datatype).map(|it| as_declared(spec, it)));
        let others = others::pack(&others.collect::<Result<Vec<_>>>()?);
        let bytes = size_of_val(scores) + others.as_deref().map_or(0, <[u8]>::len);
        ensure!(
            bytes <= others::MAX_OUTPUT_BYTES,
            "its outputs take {bytes} bytes, which is too many"
        );
        Ok(Output {
            scores: scores.iter().map(|&bytes| f32::from_le_bytes(bytes)).collect(),
            others,
        })
    }
}

/// MLServer gives a list of numbers a second dimension, which the model's own output does not have.
fn as_declared<'a>(spec: &TensorSpec, tensor: &'a Tensor<Vec<u8>>) -> Tensor<&'a [u8]> {
    let has_one_more = tensor.shape.len() == spec.shape.len() + 1 && !spec.shape.is_empty();
    let shape = tensor.shape.strip_suffix(&[1]).filter(|_| has_one_more).unwrap_or(&tensor.shape);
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
