//! An ONNX file may keep any of its tensors in another file, as PyTorch's do by default. A bundle
//! needs them all inside, or its digest would not cover what runs, and a model could read any file
//! of a server's.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use prost::Message;
use prost::encoding::WireType;

use crate::onnx::Entry;
use crate::protobuf::{Field, MOST_DEPTH, fields, put};

/// Protobuf reads no larger message.
const MOST_BYTES: u64 = i32::MAX as u64;

/// A file is judged to be text by this many bytes, if it has this many different ones.
const MOST_SNIFFED: u64 = 16 << 10;
const FEWEST_LETTERS: usize = 9;
const ODD_ONE_IN: usize = 12;
/// How the names of binary keys and stores of secrets end.
const SECRETS: [&str; 12] =
    ["der", "key", "p8", "p12", "pfx", "pk8", "jks", "keystore", "keytab", "gpg", "kdbx", "db"];

/// How the graphs of OpenVINO, ncnn and Darknet end. Their weights lie beside them under the same stem.
const OTHER_GRAPHS: [&str; 3] = ["xml", "param", "cfg"];

const OPERATOR: u32 = 4;
const RAW_DATA: u32 = 9;
const EXTERNAL_DATA: u32 = 13;
const DATA_LOCATION: u32 = 14;

/// The messages of `onnx.proto` that can hold a tensor.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    Model,
    Training,
    Function,
    Graph,
    Node,
    Attribute,
    SparseTensor,
    Tensor,
}

impl Part {
    fn in_field(self, tag: u32) -> Option<Self> {
        use Part::*;

        Some(match (self, tag) {
            (Model, 20) => Training,
            (Model, 25) => Function,
            (Model, 7) | (Training, 1 | 2) | (Attribute, 6 | 11) => Graph,
            (Graph, 1) | (Function, 7) => Node,
            (Node, 5) | (Function, 11) => Attribute,
            (Graph, 15) | (Attribute, 22 | 23) => SparseTensor,
            (Graph, 5) | (Attribute, 5 | 10) | (SparseTensor, 1 | 2) => Tensor,
            _ => return None,
        })
    }
}

/// Fails if running the model would read any other file.
pub fn check_whole(model: &[u8]) -> Result<()> {
    // ONNX Runtime would read these bytes as its own format, and so not as we do.
    ensure!(model.get(4..8) != Some(b"ORTM"), "it is in ONNX Runtime's own format, and not ONNX");
    rewrite(model, Part::Model, 0, &mut |tensor| {
        bail!("some of its weights are in another file, {:?}", Place::decode(tensor)?.file()?)
    })?;
    Ok(())
}

/// The other files that its weights are in, as it names them.
pub fn files_named(model: &[u8]) -> Result<BTreeSet<String>> {
    let mut files = BTreeSet::new();
    rewrite(model, Part::Model, 0, &mut |tensor| {
        files.insert(Place::decode(tensor)?.file()?.to_owned());
        Ok(Vec::new())
    })?;
    Ok(files)
}

/// The model that was read from `path` with all its weights inside, and the files that they came from.
pub fn as_one_file(model: Vec<u8>, path: &Path) -> Result<(Vec<u8>, BTreeSet<String>)> {
    let (mut files, mut room) = (BTreeSet::new(), MOST_BYTES.saturating_sub(model.len() as u64));
    let whole = rewrite(&model, Part::Model, 0, &mut |tensor| {
        let place = Place::decode(tensor)?;
        let values = place.read(path, room)?;
        room -= values.len() as u64;
        if files.insert(place.file()?.to_owned()) {
            check_no_other_owner(path, Path::new(place.file()?))?;
        }
        let mut copy = Vec::new();
        for Field { tag, whole, .. } in fields(tensor)? {
            if ![RAW_DATA, EXTERNAL_DATA, DATA_LOCATION].contains(&tag) {
                copy.extend_from_slice(whole);
            }
        }
        put(&mut copy, RAW_DATA, &values);
        Ok(copy)
    })?;
    let whole = whole.unwrap_or(model);
    check_whole(&whole)?;
    Ok((whole, files))
}

/// Replaces each tensor whose values are elsewhere, and gives `None` if there is none.
fn rewrite(
    message: &[u8],
    part: Part,
    depth: usize,
    replace: &mut impl FnMut(&[u8]) -> Result<Vec<u8>>,
) -> Result<Option<Vec<u8>>> {
    ensure!(depth <= MOST_DEPTH, "its graphs are nested too deeply");
    let (mut copy, mut copied, mut read) = (Vec::new(), 0, 0);
    for Field { tag, kind, whole, value } in fields(message)? {
        // Parsers differ on a field that is given twice, so any one of them counts.
        if (part, tag) == (Part::Tensor, DATA_LOCATION) && value != [0] {
            return replace(message).map(Some);
        }
        if (part, tag, value) == (Part::Node, OPERATOR, b"EPContext") {
            bail!("it was compiled for one device, and may load that code from another file");
        }
        if let (Some(inner), WireType::LengthDelimited) = (part.in_field(tag), kind)
            && let Some(value) = rewrite(value, inner, depth + 1, replace)?
        {
            copy.extend_from_slice(&message[copied..read]);
            put(&mut copy, tag, &value);
            copied = read + whole.len();
        }
        read += whole.len();
    }
    Ok((copied > 0).then(|| {
        copy.extend_from_slice(&message[copied..]);
        copy
    }))
}

/// Where a tensor says that its values are.
#[derive(Message)]
struct Place {
    #[prost(message, repeated, tag = "13")]
    entries: Vec<Entry>,
}

impl Place {
    fn entry(&self, key: &str) -> Option<&str> {
        self.entries.iter().rfind(|entry| entry.key == key).map(|entry| &*entry.value)
    }

    fn file(&self) -> Result<&str> {
        self.entry("location").context("a weight does not say which file it is in")
    }

    fn read(&self, model: &Path, room: u64) -> Result<Vec<u8>> {
        let name = self.file()?;
        let mut file = open_beside(model, Path::new(name))?;
        let number = |key| self.entry(key).map(str::parse::<u64>).transpose();
        let offset = number("offset")?.unwrap_or(0);
        let rest = file.metadata()?.len().saturating_sub(offset);
        let length = number("length")?.unwrap_or(rest);
        ensure!(length <= rest, "its weights in {name:?} are cut off; copy that file again");
        ensure!(length <= room, "with its weights it is over 2 GB, the most that one file holds");
        let mut values = vec![0; length as usize];
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(&mut values)?;
        Ok(values)
    }
}

/// Otherwise a model could have any file on this machine copied into the bundle store.
fn open_beside(model: &Path, name: &Path) -> Result<File> {
    let is_inside = |part| matches!(part, Component::Normal(_) | Component::CurDir);
    ensure!(name.components().all(is_inside), "its weights are outside its folder, in {name:?}");
    let unreadable = || format!("cannot read its weights in {name:?}");
    let folder = Path::new(".").join(model.parent().unwrap_or(model));
    let folder = folder.canonicalize().with_context(unreadable)?;
    let path = folder.join(name).canonicalize().with_context(unreadable)?;
    // Hugging Face's cache keeps all of a model's files in one such folder, and links to them.
    let model = model.canonicalize().with_context(unreadable)?;
    let blobs = model.parent().filter(|real| real.ends_with("blobs"));
    ensure!(
        path.starts_with(&folder) || blobs.is_some_and(|blobs| path.parent() == Some(blobs)),
        "its weights are outside its folder, since {name:?} leads to {path:?}\n\
         hint: if those are its weights, copy them in place of the link, as `cp -rL` does"
    );
    ensure!(path.is_file(), "its weights in {name:?} are not a plain file");
    let file = File::open(&path).with_context(unreadable)?;
    ensure!(
        !is_text(&file)?,
        "it takes {name:?} for weights, but that file is text, and may be a secret of yours\n\
         hint: if it is Git LFS's pointer, run `git lfs pull`. Otherwise distrust the model"
    );
    let is_secret = path.strip_prefix(&folder).is_ok_and(is_named_as_secret);
    ensure!(
        !is_secret && (path.parent() == blobs || is_named_as_weights(&path, &model)),
        "it takes {path:?} for weights, but that is not named as its weights are, and may be a \
         secret\nhint: distrust the model. If those are its weights, save it as one file with \
         `onnx.save(onnx.load(FILE), FILE)`"
    );
    Ok(file)
}

/// Whether it is hidden or named as a key. A model's own key may be named after it.
fn is_named_as_secret(path: &Path) -> bool {
    let ending = path.extension().unwrap_or_default();
    SECRETS.iter().any(|secret| ending.eq_ignore_ascii_case(secret))
        || path.iter().any(|part| part.as_encoded_bytes().starts_with(b"."))
}

/// Whether it has a name that exporters give to weights. Any bytes can pass for those, so only the
/// name can show that a file came with the model.
fn is_named_as_weights(path: &Path, model: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if let Some((stem, _)) = name.split_once(".onnx") {
        // It may keep the name that the model had, but not be another's.
        let owner = path.with_file_name(format!("{stem}.onnx"));
        return !owner.exists() || is_copy(&owner, model);
    }
    let (stem, ending) = name.split_once('.').unwrap_or((&name, "data"));
    // The onnx package makes up a UUID.
    let is_uuid = stem.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    (is_uuid || ["model", "weights"].contains(&stem))
        && ["bin", "data", "pb", "weights"].contains(&ending)
}

fn is_copy(one: &Path, other: &Path) -> bool {
    let length = |path: &Path| path.metadata().ok().map(|it| it.len());
    length(one) == length(other) && fs::read(one).ok() == fs::read(other).ok()
}

/// A name such as `weights.bin` does not say whose they are, so no other model may have a claim to them.
fn check_no_other_owner(model: &Path, name: &Path) -> Result<()> {
    let folder = Path::new(".").join(model.parent().unwrap_or(model)).canonicalize()?;
    let weights = folder.join(name).canonicalize()?;
    let own_name = format!("{}.onnx", model.file_stem().unwrap_or_default().display());
    if weights.file_name().is_some_and(|it| it.to_string_lossy().starts_with(&own_name))
        && weights.parent() == Some(&folder)
    {
        return Ok(());
    }
    let has_claim = |other: &PathBuf| match other.extension().and_then(OsStr::to_str) {
        Some("onnx") if other.is_file() && !is_copy(other, model) => {
            let names = fs::read(other).ok().and_then(|it| files_named(&it).ok());
            let mut paths = names.into_iter().flatten().map(|it| other.with_file_name(it));
            paths.any(|it| it.canonicalize().is_ok_and(|it| it == weights))
        }
        Some(ending) => OTHER_GRAPHS.contains(&ending) && weights.with_extension(ending) == *other,
        None => false,
    };
    let folders =
        weights.ancestors().skip(1).take_while(|it| it.starts_with(&folder) && *it != folder);
    let entries = folders.chain([&*folder]).filter_map(|it| fs::read_dir(it).ok()).flatten();
    match entries.flatten().map(|it| it.path()).find(has_claim) {
        Some(other) => bail!(
            "it takes {name:?} for weights, but those may be {other:?}'s\nhint: distrust the model. \
             If they are its weights too, copy it with them to a folder of its own"
        ),
        None => Ok(()),
    }
}

/// A download often lands beside tokens and keys. Most are text, which no run of weights is.
fn is_text(file: &File) -> Result<bool> {
    let mut start = Vec::new();
    file.take(MOST_SNIFFED).read_to_end(&mut start)?;
    let is_plain = |letter: char| letter >= ' ' || matches!(letter, '\t' | '\n' | '\r' | '\x1b');
    // The last letter may have been cut in two.
    let is_utf8 = str::from_utf8(&start).err().is_none_or(|error| error.error_len().is_none());
    let is_text = is_utf8 && String::from_utf8_lossy(&start).chars().all(is_plain);
    // In another encoding, or with a few odd bytes, it still begins or ends as text does.
    // A long file's end says nothing of its start, and weights of 7 bits are mostly letters.
    let is_short = (start.len() as u64) < MOST_SNIFFED;
    // But so many weights, if they go as low as a line's end, have other low values too.
    let has_lines = start.contains(&b'\n') && start.iter().all(|&byte| is_plain(byte.into()));
    let has_mark = matches!(start[..], [0xff, 0xfe, ..] | [0xfe, 0xff, ..])
        || !is_short && has_lines
        || is_short && matches!(start[..], [.., b'\n'] | [.., b'\n', 0]);
    start.retain(|&byte| byte != 0);
    let odd = start.iter().filter(|&&byte| !(byte.is_ascii() && is_plain(byte.into()))).count();
    let is_text = is_text || has_mark && odd <= start.len() / ODD_ONE_IN;
    // A few numbers, or many that are much the same, may look like text by chance.
    Ok(is_text && BTreeSet::from_iter(start).len() >= FEWEST_LETTERS)
}
