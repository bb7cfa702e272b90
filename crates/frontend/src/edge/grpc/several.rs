//! A `model_name` that lists several models. Their outputs and marks are named `MODEL:NAME`.

use tailcut_transport::error::Error;
use tailcut_transport::grpc::proto::infer_parameter::Choice;
use tailcut_transport::grpc::proto::{InferParameter, ModelInferRequest, ModelInferResponse};
use tailcut_transport::models::models_in;

/// What `model` calls this `output`, if it is one of its own. A model that is alone has no prefix.
pub fn of<'a>(model: &str, output: &'a str) -> Option<&'a str> {
    if model.is_empty() { Some(output) } else { output.strip_prefix(model)?.strip_prefix(':') }
}

pub fn check(request: &ModelInferRequest) -> Result<(), Error> {
    let is_listed = |output| models_in(&request.model_name).any(|it| of(it.name, output).is_some());
    let advice = if !request.model_version.is_empty() {
        "leave out `model_version`, and list each as `MODEL/VERSION`"
    } else if !matches!(&request.inputs[..], [it] if it.datatype == "BYTES" && it.shape.first() == Some(&1))
    {
        "send one photo, as a BYTES input of shape [1]"
    } else if !request.outputs.iter().all(|output| is_listed(&output.name)) {
        "name each output as `MODEL:OUTPUT`, with a model as it is listed"
    } else {
        return Ok(());
    };
    Err(Error::bad_input(format!("`model_name` lists several models; {advice}")))
}

/// If no model has answered, the first one's refusal stands for the request.
pub fn merge<'a>(
    list: &str,
    id: String,
    outcomes: impl Iterator<Item = (&'a str, Result<ModelInferResponse, Error>)>,
) -> Result<ModelInferResponse, Error> {
    let text = |text: &str| InferParameter { choice: Some(Choice::StringParam(text.into())) };
    let mut whole = ModelInferResponse { model_name: list.into(), id, ..Default::default() };
    let (mut refusal, mut kind) = (None, None);
    for (name, outcome) in outcomes {
        let part = outcome.unwrap_or_else(|error| {
            let (reason, cause) = (error.reason.word(), error.cause.name());
            let marks = [
                ("kind", "refused"),
                ("reason", reason),
                ("cause", cause),
                ("error", &error.to_string()),
            ];
            let parameters = marks.iter().map(|&(mark, it)| (mark.into(), text(it))).collect();
            refusal.get_or_insert(error);
            ModelInferResponse { parameters, ..Default::default() }
        });
        // The later of the two is the weaker.
        let is_own = |kind: &&str| part.parameters["kind"] == text(kind);
        kind = kind.max(["exact", "reconstructed"].into_iter().find(is_own));
        let marks = part.parameters.into_iter();
        whole.parameters.extend(marks.map(|(mark, it)| (format!("{name}:{mark}"), it)));
        for mut output in part.outputs {
            output.name = format!("{name}:{}", output.name);
            whole.outputs.push(output);
        }
        whole.raw_output_contents.extend(part.raw_output_contents);
    }
    let kind = match (kind, refusal) {
        (None, Some(refusal)) => return Err(refusal),
        (Some(kind), None) => kind,
        _ => "partial",
    };
    whole.parameters.insert("kind".into(), text(kind));
    Ok(whole)
}
