//! Converts `ModelInfer`'s messages to a request and from a reply.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::Either;
use tailcut_bundle::Datatype;
use tailcut_transport::error::Error;
use tailcut_transport::grpc::proto::infer_parameter::Choice;
use tailcut_transport::grpc::proto::{
    InferParameter, ModelInferRequest, ModelInferResponse, RequestedOutput, Tensor,
};
use tailcut_transport::grpc::{Peeked, peek};
use tailcut_transport::memory::Lease;
use tailcut_transport::models::models_in;

use super::{LIGHT_BYTES, census, decode, given, several, usual_timeout};
use crate::edge::http::LIGHT_BODY_BYTES;
use crate::edge::options::{Options, check_misplaced};
use crate::edge::reply::{Parameter, Reply};
use crate::edge::request::{
    Declared, Images, Request, Target, count_rows, only_input, split_photos,
};
use crate::edge::selection::{Asked, Selection};
use crate::edge::several::Outcomes;
use crate::edge::unsupported;
use crate::edge::workers::Work;
use crate::edge::{Caller, Edge};

/// Up to this size, parsing takes a few milliseconds.
const SMALL_BYTES: usize = 4 << 20;

/// Frames a response, for a unary call or for a stream.
pub type Encode = fn(ModelInferResponse) -> Bytes;

pub(super) async fn answer(
    edge: &Edge,
    message: Bytes,
    caller: &mut Caller,
    encode: Encode,
) -> Result<Bytes, Error> {
    let named = || {
        let Peeked { model, timeout, .. } = peek(&message);
        (model, timeout)
    };
    edge.wait_for_reload(caller, named).await;
    let size = if message.len() <= SMALL_BYTES { Work::Tensor } else { Work::LargeTensor };
    let is_light =
        message.len() <= LIGHT_BODY_BYTES && census::parsed_bytes(&message) <= LIGHT_BYTES;
    let work = (!is_light).then_some(size);
    let (catalog, whole, entry) =
        (edge.catalog.clone(), message.clone(), Arc::downgrade(&caller.entry));
    let (earlier, max_batch) = (caller.earlier_bundle(0), edge.settings.max_batch);
    let sooner = || {
        let Peeked { model, timeout: own, .. } = peek(&message);
        own.into_iter().chain(caller.timeout).min().unwrap_or(usual_timeout(edge, &model))
    };
    let parse = move || {
        census::check(&whole, max_batch as usize)?;
        let asked: ModelInferRequest = decode(whole)?;
        if asked.model_name.contains(',') {
            return Ok(Either::Right(asked));
        }
        let target = || {
            Target::new(&*catalog.model(&asked.model_name)?, given(&asked.model_version), earlier)
        };
        let rows = asked.inputs.first().and_then(|it| it.shape.first().copied());
        let target =
            target().inspect_err(|_| _ = entry.upgrade().map(|it| it.has_rows(rows, max_batch)))?;
        request("", target, &asked, max_batch).map(Either::Left)
    };
    match edge.parse(work, caller, sooner, parse).await? {
        Either::Left(request) => {
            let write = move |reply| {
                let (response, lease) = response(reply);
                lease.end_with(encode(response))
            };
            edge.answer(request, message, caller, write).await
        }
        Either::Right(mut asked) => {
            drop(message);
            several::check(&asked)?;
            let (list, id) = (std::mem::take(&mut asked.model_name), asked.id.clone());
            let prepare = move |name: &str, target, _| request(name, target, &asked, 1);
            let (models, names) = (crate::edge::several::listed(&list)?, list.clone());
            let write = move |outcomes: Outcomes, lease: Lease| {
                let outcomes = outcomes.into_iter().map(|it| it.map(|it| response(it).0));
                let outcomes = models_in(&names).map(|it| it.name).zip(outcomes);
                Ok(lease.end_with(encode(several::merge(&names, id, outcomes)?)))
            };
            Box::pin(edge.answer_several(&models, 1, caller, prepare, write)).await?
        }
    }
}

/// A model that is among several has a `name`. The input's name then means nothing, since each model
/// may have another.
fn request(
    name: &str,
    target: Target,
    request: &ModelInferRequest,
    max_batch: u32,
) -> Result<Request, Error> {
    let manifest = target.bundle.manifest();
    let mut options = Options::default();
    for (name, value) in &request.parameters {
        options.set(name, &value.text())?;
    }
    let tensor = only_input(&manifest.input, &request.inputs)?;
    let mut parameters =
        request.outputs.iter().map(|it| &it.parameters).chain([&tensor.parameters]);
    for name in parameters.clone().flat_map(|it| it.keys()) {
        check_misplaced(name, "on a tensor")?;
    }
    if parameters.any(|it| it.contains_key("shared_memory_region")) {
        return Err(unsupported::error(unsupported::SHARED_MEMORY));
    }
    let asked: Vec<_> = request.outputs.iter().map(asked).collect::<Result<_, _>>()?;
    let own =
        asked.iter().filter_map(|it| Some(Asked { name: several::of(name, it.name)?, ..*it }));
    let selection = Selection::new(manifest, own, true)?;

    let input = if name.is_empty() { &tensor.name } else { &manifest.input.name };
    let declared = Declared { name: input, datatype: &tensor.datatype, shape: &tensor.shape };
    let (rows, raw) =
        (count_rows(&manifest.input, &declared, max_batch)?, &request.raw_input_contents);
    let images = match declared.is_photos() {
        true => files(rows, tensor, raw)?,
        false => Images::Tensor(rows, data(manifest.input.datatype, tensor, raw)?),
    };
    Request::new(target, Some(&request.id), options, selection, images)
}

fn asked(output: &RequestedOutput) -> Result<Asked<'_>, Error> {
    let classes = output.parameters.get("classification").map_or(Ok(0), |it| it.text().parse());
    let classes = classes.map_err(|_| {
        Error::bad_input("`classification` is how many classes you want; give a whole number")
    })?;
    // Always raw, as in Triton, whose client reads nothing else.
    Ok(Asked { name: &output.name, binary: true, classes })
}

fn files(rows: usize, tensor: &Tensor, raw: &[Bytes]) -> Result<Images, Error> {
    match (raw, tensor.contents.as_ref().map_or(&[][..], |contents| &contents.bytes_contents)) {
        ([raw], []) => split_photos(rows, raw),
        ([], files) if files.len() == rows => Ok(Images::Photos(files.to_vec())),
        _ => Err(Error::bad_input(format!(
            "give `{}` either one entry in `raw_input_contents`, or {rows} in `bytes_contents`",
            tensor.name
        ))),
    }
}

/// The tensor's bytes, from its typed contents or from `raw`.
fn data(datatype: Datatype, tensor: &Tensor, raw: &[Bytes]) -> Result<Bytes, Error> {
    let (integers, floats) = match &tensor.contents {
        Some(contents) => (&contents.uint_contents[..], &contents.fp32_contents[..]),
        None => (&[][..], &[][..]),
    };
    match (datatype, raw, integers, floats) {
        (_, [raw], [], []) => Ok(raw.clone()),
        (Datatype::Fp32, [], [], [_, ..]) => {
            Ok(floats.iter().flat_map(|value| value.to_le_bytes()).collect())
        }
        (Datatype::Uint8, [], [_, ..], []) => {
            let pixels: Result<_, _> = integers.iter().map(|&value| u8::try_from(value)).collect();
            pixels.map_err(|_| Error::bad_input("`uint_contents` is out of range; send 0 to 255"))
        }
        _ => Err(Error::bad_input(format!(
            "give `{}` either one entry in `raw_input_contents`, or `contents` of its datatype \
             (`uint_contents` for UINT8, `fp32_contents` for FP32)",
            tensor.name
        ))),
    }
}

/// The lease counts it as memory until it has been written.
fn response(reply: Reply) -> (ModelInferResponse, Lease) {
    let manifest = reply.bundle.manifest();
    let parameters = reply.parameters().into_iter().map(|(name, value)| {
        let choice = match value {
            Parameter::Text(text) => Choice::StringParam(text.into_owned()),
            Parameter::Number(number) => Choice::DoubleParam(number.into()),
        };
        (name.into(), InferParameter { choice: Some(choice) })
    });
    let outputs = reply.tensors.iter().map(|tensor| Tensor {
        name: tensor.source.name(manifest).into(),
        datatype: tensor.datatype.to_string(),
        shape: tensor.shape.iter().map(|&side| side as i64).collect(),
        ..Tensor::default()
    });
    let response = ModelInferResponse {
        model_name: manifest.model.clone(),
        model_version: manifest.version.clone(),
        id: reply.id.as_deref().unwrap_or_default().into(),
        parameters: parameters.collect(),
        outputs: outputs.collect(),
        raw_output_contents: reply.tensors.into_iter().map(|tensor| tensor.data.into()).collect(),
    };
    (response, reply.lease)
}
