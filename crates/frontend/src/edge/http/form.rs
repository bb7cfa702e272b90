//! Finds the photos in a body of `multipart/form-data` (RFC 7578), without copying them.

use bytes::Bytes;
use hyper::HeaderMap;
use hyper::header::CONTENT_TYPE;
use memchr::memmem;
use tailcut_transport::BACKGROUND;
use tailcut_transport::error::{Error, Reason};

use crate::edge::options::check_misplaced;

const MOST_FIELDS: usize = 64;
const MOST_HEADERS: usize = 8;

/// What parts the body's fields, if it says that it is a form. Java's clients leave out the quotes that
/// a boundary with `=` should have, so a strict parser will not do.
pub fn boundary(headers: &HeaderMap) -> Option<String> {
    let kind = headers.get(CONTENT_TYPE)?.to_str().ok()?;
    after(kind, "multipart/").map(|_| parameter(kind, "boundary=").unwrap_or_default().into())
}

/// What follows `start` in the first of a header's parameters that begins so, without its quotes.
fn parameter<'a>(header: &'a str, start: &str) -> Option<&'a str> {
    header.split(';').find_map(|it| after(it, start)).map(|it| it.trim_matches('"'))
}

fn after<'a>(text: &'a str, start: &str) -> Option<&'a str> {
    let (head, rest) = text.trim().split_at_checked(start.len())?;
    head.eq_ignore_ascii_case(start).then_some(rest)
}

/// The form's files, of which there may be `most`, or else its only field.
pub fn photos(body: &Bytes, boundary: &str, most: usize) -> Result<Vec<Bytes>, Error> {
    let mut fields = fields(body, boundary, most).ok_or_else(|| {
        Error::bad_input(format!(
            "the body is not a whole form of up to {MOST_FIELDS} fields and its files, with the \
             boundary in its Content-Type; send it as `curl -F file=@photo.jpg` or \
             `--data-binary @photo.jpg` does"
        ))
    })?;
    if fields.len() > 1 {
        // Whatever is sent under a photo's name has a place among the answers. But Rails puts an empty
        // field of that name before its files.
        let names = Vec::from_iter(fields.iter().filter(|it| it.is_file).map(|it| it.name.clone()));
        let has_filenames = fields.iter().any(|it| it.has_filename);
        let is_text = |it: &mut Field| {
            !it.is_file && (!names.contains(&it.name) || has_filenames && it.content.is_empty())
        };
        for Field { name, content, .. } in fields.extract_if(.., is_text) {
            check_misplaced(&name, "in a form")?;
            if changes_the_answer(&name, content) {
                return Err(Error::bad_input(format!(
                    "`{name}` is not read in a form; put it in the URL"
                )));
            }
            // It may stand for a photo that the client could not get.
            if !has_filenames {
                return Err(Error::bad_input(format!(
                    "`{name:.64}` may be a photo or not; give each photo's field a `filename`"
                )));
            }
        }
    }
    if fields.is_empty() {
        return Err(Error::bad_input("the form has 0 files; give each photo's field a `filename`"));
    }
    if fields.len() > most {
        let advice = format!("the form has over {most} files; send fewer, or raise `--max-batch`");
        return Err(Error::new(Reason::TooLarge, advice));
    }
    Ok(fields.iter().map(|field| body.slice_ref(field.content)).collect())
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
    /// A `filename` is optional, so its type or its bytes may say so too.
    is_file: bool,
    has_filename: bool,
    content: &'a [u8],
}

/// It stops at the first file too many.
fn fields<'a>(body: &'a [u8], boundary: &str, most_files: usize) -> Option<Vec<Field<'a>>> {
    let delimiter = format!("\r\n--{boundary}");
    let split = |bytes: &'a [u8], text: &str| {
        memmem::find(bytes, text.as_bytes()).map(|at| (&bytes[..at], &bytes[at + text.len()..]))
    };
    let (mut fields, (_, mut rest)) = (Vec::new(), split(body, delimiter.trim_start())?);
    let mut files = 0;
    while !rest.starts_with(b"--") && files <= most_files {
        let part;
        (part, rest) = split(rest, &delimiter)?;
        files += usize::from(fields.push_mut(field(split(part, "\r\n")?.1)?).is_file);
        if fields.len() - files >= MOST_FIELDS {
            return None;
        }
    }
    Some(fields).filter(|_| !boundary.is_empty())
}

fn field(part: &[u8]) -> Option<Field<'_>> {
    /// No more is read of a header, or of the content.
    const LOOKED_AT: usize = 1024;

    let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
    let httparse::Status::Complete((length, headers)) =
        httparse::parse_headers(part, &mut headers).ok()?
    else {
        return None;
    };
    let start = |bytes: &[u8]| bytes.len().min(LOOKED_AT);
    let header = |name| {
        let value = headers.iter().find(|it| it.name.eq_ignore_ascii_case(name))?.value;
        Some(String::from_utf8_lossy(&value[..start(value)]))
    };
    let (disposition, content) = (header("content-disposition")?, &part[length..]);
    let has_filename = parameter(&disposition, "filename").is_some();
    let is_binary = |kind: &str| {
        ["image/", "application/octet-stream"].iter().any(|it| after(kind, it).is_some())
    };
    let is_file = has_filename
        || header("content-type").is_some_and(|it| is_binary(&it))
        // Every photo's format has a zero near its start, and no text has.
        || content[..start(content)].contains(&0);
    let name = parameter(&disposition, "name=").unwrap_or_default().into();
    Some(Field { name, is_file, has_filename, content })
}
