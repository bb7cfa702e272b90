//! Finds the photo in a body of `multipart/form-data` (RFC 7578), without copying it.

use bytes::Bytes;
use hyper::HeaderMap;
use hyper::header::CONTENT_TYPE;
use memchr::memmem;
use mime::Mime;
use tailcut_transport::BACKGROUND;
use tailcut_transport::error::Error;

use crate::edge::options::check_misplaced;

const MOST_FIELDS: usize = 64;
const MOST_HEADERS: usize = 8;

/// What parts the body's fields, if it says that it is a form.
pub fn boundary(headers: &HeaderMap) -> Option<String> {
    let kind: Mime = headers.get(CONTENT_TYPE)?.to_str().ok()?.parse().ok()?;
    let boundary = || kind.get_param(mime::BOUNDARY).map(|it| it.to_string()).unwrap_or_default();
    (kind.type_() == mime::MULTIPART).then(boundary)
}

/// The form's only file, or else its only field.
pub fn photo(body: &Bytes, boundary: &str) -> Result<Bytes, Error> {
    let mut fields = fields(body, boundary).ok_or_else(|| {
        Error::bad_input(format!(
            "the body is not a whole form of up to {MOST_FIELDS} fields, with the boundary in its \
             Content-Type; send it as `curl -F file=@photo.jpg` or `--data-binary @photo.jpg` does"
        ))
    })?;
    if fields.len() > 1 {
        for Field { name, content, .. } in fields.iter().filter(|field| !field.is_file) {
            check_misplaced(name, "in a form")?;
            if changes_the_answer(name, content) {
                return Err(Error::bad_input(format!(
                    "`{name}` is not read in a form; put it in the URL"
                )));
            }
        }
        fields.retain(|field| field.is_file);
    }
    match &fields[..] {
        [only] => Ok(body.slice_ref(only.content)),
        _ => Err(Error::bad_input(format!(
            "the form has {} files; send one photo in a request",
            fields.len()
        ))),
    }
}

/// Forms have an `id` and a `priority` for other things too.
fn changes_the_answer(name: &str, value: &[u8]) -> bool {
    match name.to_ascii_lowercase().trim_end_matches("[]") {
        "top" | "output" | "models" | "model" | "model_name" | "model_version" => true,
        "priority" => value == BACKGROUND.as_bytes(),
        _ => false,
    }
}

struct Field<'a> {
    name: String,
    is_file: bool,
    content: &'a [u8],
}

fn fields<'a>(body: &'a [u8], boundary: &str) -> Option<Vec<Field<'a>>> {
    let delimiter = format!("\r\n--{boundary}");
    let split = |bytes: &'a [u8], text: &str| {
        memmem::find(bytes, text.as_bytes()).map(|at| (&bytes[..at], &bytes[at + text.len()..]))
    };
    let (mut fields, (_, mut rest)) = (Vec::new(), split(body, delimiter.trim_start())?);
    while !rest.starts_with(b"--") {
        let part;
        (part, rest) = split(rest, &delimiter).filter(|_| fields.len() < MOST_FIELDS)?;
        fields.push(field(split(part, "\r\n")?.1)?);
    }
    Some(fields).filter(|_| !boundary.is_empty())
}

fn field(part: &[u8]) -> Option<Field<'_>> {
    const LONGEST_DISPOSITION: usize = 1024;

    let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
    let httparse::Status::Complete((length, headers)) =
        httparse::parse_headers(part, &mut headers).ok()?
    else {
        return None;
    };
    let value =
        headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-disposition"))?.value;
    let disposition = String::from_utf8_lossy(&value[..value.len().min(LONGEST_DISPOSITION)]);
    let parameter = |start| disposition.split(';').find_map(|it| it.trim().strip_prefix(start));
    Some(Field {
        name: parameter("name=").unwrap_or_default().trim_matches('"').into(),
        is_file: parameter("filename").is_some(),
        content: &part[length..],
    })
}
