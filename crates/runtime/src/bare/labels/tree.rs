//! Lists and maps in JSON, YAML and Python, with their entries in order and as they are spelled.

use std::fmt;

use anyhow::{Result, bail, ensure};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use serde_saphyr::granit_parser::{Event, Parser};

use super::order::{self, Numbers};
use super::python;

#[derive(Clone, Debug)]
pub enum Tree {
    /// A string, or a number as it was typed.
    Text(String),
    List(Vec<Tree>),
    Map(Vec<(Tree, Tree)>),
    /// What can be no name, in words.
    Other(String),
}

/// What the keys of a map are.
#[derive(Clone, Copy)]
pub enum Keys {
    Classes,
    Names,
}

/// The fields that hold names in a larger file. The first that it has is read.
const FIELDS: [(&str, Option<Keys>); 6] = [
    ("id2label", Some(Keys::Classes)),
    ("label_names", Some(Keys::Classes)),
    ("label2id", Some(Keys::Names)),
    ("names", None),
    ("labels", None),
    ("classes", None),
];

impl Tree {
    pub fn json(text: &str) -> serde_json::Result<Self> {
        // This bounds the depth, which raw values do not.
        serde_json::from_str::<serde_json::Value>(text)?;
        Self::from_json(serde_json::from_str(text)?)
    }

    fn from_json(raw: &RawValue) -> serde_json::Result<Self> {
        let text = raw.get();
        Ok(match text.as_bytes()[0] {
            b'{' => raw.deserialize_map(JsonMap)?,
            b'[' => {
                let items: Vec<&RawValue> = serde_json::from_str(text)?;
                Self::List(items.into_iter().map(Self::from_json).collect::<Result<_, _>>()?)
            }
            b'"' => Self::Text(serde_json::from_str(text)?),
            b'-' | b'0'..=b'9' => Self::Text(text.into()),
            _ => Self::Other(text.into()),
        })
    }

    pub fn yaml(text: &str) -> Result<Self> {
        let (mut outer, mut items) = (Vec::new(), Vec::new());
        for event in Parser::new_from_str(text) {
            let item = match event?.0 {
                Event::Scalar { value, .. } if value.is_empty() => Self::Other("nothing".into()),
                Event::Scalar { value, .. } => Self::Text(value.into()),
                Event::Alias { .. } => Self::Other("an alias".into()),
                Event::SequenceStart { .. } | Event::MappingStart { .. } => {
                    outer.push(std::mem::take(&mut items));
                    continue;
                }
                end @ (Event::SequenceEnd { .. } | Event::MappingEnd { .. }) => {
                    let inner = std::mem::replace(&mut items, outer.pop().unwrap_or_default());
                    let pairs = inner.as_chunks().0.iter().cloned().map(<(Self, Self)>::from);
                    match end {
                        Event::MappingEnd { .. } => Self::Map(pairs.collect()),
                        _ => Self::List(inner),
                    }
                }
                _ => continue,
            };
            items.push(item);
        }
        ensure!(items.len() == 1, "it holds {} YAML documents", items.len());
        Ok(items.remove(0))
    }

    /// The list, tuple, set or map in JSON or Python that is all of the text.
    pub fn literal(text: &str) -> Option<Self> {
        let text = Some(text.trim()).filter(|it| it.starts_with(['[', '{', '(']))?;
        Self::json(text).ok().or_else(|| python::parse(text))
    }

    /// The list or map under this key. Of two, it is the last, as in Python.
    pub fn field(&self, name: &str) -> Option<&Self> {
        let Self::Map(pairs) = self else { return None };
        let pair = pairs.iter().rfind(|pair| matches!(&pair.0, Self::Text(key) if key == name))?;
        matches!(pair.1, Self::List(_) | Self::Map(_)).then_some(&pair.1)
    }

    /// In the model's order. `keys` is what a library defines a map's keys to be.
    pub fn names(&self, keys: Option<Keys>) -> Result<Vec<String>> {
        let inner = FIELDS.iter().find_map(|&(name, keys)| Some((self.field(name)?, keys)));
        let (pairs, keys) = match inner.unwrap_or((self, keys)) {
            (Self::List(names), _) => {
                return names.iter().map(|it| Ok(it.name()?.into())).collect();
            }
            (Self::Map(pairs), keys) => (pairs, keys),
            (Self::Other(what), _) => bail!("it has {what} where a list or a map should be"),
            (Self::Text(_), _) => bail!("it is neither a list nor a map"),
        };
        let numbered = |keys| {
            let mut entries = Vec::new();
            for (key, value) in pairs {
                entries.push(match keys {
                    Keys::Classes => (key.name()?, value.name()?.to_owned()),
                    Keys::Names => (value.name()?, key.name()?.to_owned()),
                });
            }
            order::check_numbering(entries.iter().map(|entry| entry.0)).map(|()| entries)
        };
        if let Some(keys) = keys {
            return order::arrange(numbered(keys)?, Numbers::Places);
        }
        let has_numbers =
            |pair: &(Self, Self)| pair.1.name().is_ok_and(|it| order::number(it).is_some());
        match [Keys::Classes, Keys::Names].map(numbered) {
            [Ok(one), Ok(other)] if one != other => {
                bail!("either the keys or the values of its map could be the classes' numbers")
            }
            [Ok(entries), _] => order::arrange(entries, Numbers::Keys),
            [_, by_name] if pairs.iter().all(has_numbers) => {
                order::arrange(by_name?, Numbers::Column)
            }
            [Err(problem), _] => Err(problem),
        }
    }

    fn name(&self) -> Result<&str> {
        let what = match self {
            Self::Text(name) => return Ok(name),
            Self::List(items) => match &items[..] {
                // Keras gives each class its WordNet id and then its name.
                [Self::Text(id), Self::Text(name)] if order::is_wordnet_id(id) => return Ok(name),
                _ => "a list",
            },
            Self::Map(_) => "a map",
            Self::Other(what) => what,
        };
        bail!("it has {what} where a name should be")
    }
}

/// Keeps an object's order and its repeated keys.
struct JsonMap;

impl<'de> Visitor<'de> for JsonMap {
    type Value = Tree;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Tree, A::Error> {
        let mut pairs = Vec::new();
        while let Some((key, value)) = map.next_entry()? {
            pairs
                .push((Tree::Text(key), Tree::from_json(value).map_err(serde::de::Error::custom)?));
        }
        Ok(Tree::Map(pairs))
    }
}
