//! Converts `ModelInfer`'s messages to a request and from a reply.

use bytes::Bytes;
use tailcut_bundle::Datatype;
use tailcut_transport::error::Error;
use tailcut_transport::grpc::proto::infer_parameter::Choice;
use tailcut_transport::grpc::proto::{
    InferParameter, ModelInferRequest, ModelInferResponse, RequestedOutput, Tensor,
};
use tailcut_transport::grpc::{Peeked, peek};

use super::{LIGHT_BYTES, census, decode, given};
use crate::catalog::Catalog;
use crate::edge::options::{Options, check_misplaced};
use crate::edge::reply::{Parameter, Reply};
use crate::edge::request::{Declared, Images, Request, count_rows, only_input, split_photos};
use crate::edge::selection::{Asked, Selection};
use crate::edge::trial::Ballot;
use crate::edge::unsupported;
use crate::edge::workers::Work;
use crate::edge::{Caller, Edge};

/// Up to this size, parsing takes a few milliseconds.
const SMALL_BYTES: usize = 4 << 20;

/// Gives the response that `write` makes of the request's reply.
pub(super) async fn answer<T: Send + 'static>(
    edge: &Edge,
    message: Bytes,
    caller: Caller,
    write: impl FnOnce(Reply) -> T + Send + 'static,
) -> Result<T, Error> {
    let size = if message.len() <= SMALL_BYTES { Work::Tensor } else { Work::LargeTensor };
    let work = (message.len() > LIGHT_BYTES).then_some(size);
    let (catalog, whole, max_batch) =
        (edge.catalog_for(&caller), message.clone(), edge.settings.max_batch);
    let sooner = || {
        let Peeked { model, timeout: own, .. } = peek(&message);
        own.into_iter().chain(caller.timeout).min().or(edge.catalog.defaults_of(&model).deadline())
    };
    let request =
        edge.parse(work, &caller, sooner, move || request(&catalog, whole, max_batch)).await?;
    edge.answer(request, message, caller, write).await
}

fn request(catalog: &Catalog, message: Bytes, max_batch: u32) -> Result<Request, Error> {
    census::check(&message, max_batch as usize)?;
    let request: ModelInferRequest = decode(message)?;
    let intake = catalog.intake_of(&request.model_name);
    let bundle = catalog.resolve(&request.model_name, given(&request.model_version))?;
    let ballot = Ballot::for_request(catalog, &bundle, given(&request.model_version));
    let manifest = bundle.manifest();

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
    let selection = Selection::new(manifest, asked.into_iter(), true)?;

    let declared =
        Declared { name: &tensor.name, datatype: &tensor.datatype, shape: &tensor.shape };
    let (rows, raw) =
        (count_rows(&manifest.input, &declared, max_batch)?, &request.raw_input_contents);
    let images = match declared.is_photos() {
        true => files(rows, tensor, raw)?,
        false => Images::Tensor(rows, data(manifest.input.datatype, tensor, raw)?),
    };
    Ok(Request {
        ballot,
        intake,
        ..Request::new(bundle, Some(&request.id), options, selection, images)?
    })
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

/// The message that `encode` makes of a reply. It counts as memory until it has been written.
pub fn response(reply: Reply, encode: impl FnOnce(ModelInferResponse) -> Bytes) -> Bytes {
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
    reply.lease.end_with(encode(response))
}
