//! Lists and maps in JSON, YAML and Python, with their entries in order and as they are spelled.

use std::collections::HashMap;
use std::fmt;

use anyhow::{Result, bail, ensure};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use serde_saphyr::granit_parser::{Event, Parser};

use super::order::{self, Numbers};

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

/// The fields that hold names in a larger file. Only the first row that it has is read.
const FIELDS: [(&[&str], Option<Keys>); 4] = [
    (&["id2label"], Some(Keys::Classes)),
    (&["label_names"], Some(Keys::Classes)),
    (&["label2id"], Some(Keys::Names)),
    (&["labels", "names", "classes"], None),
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
        let (mut outer, mut items, mut anchors) = (Vec::new(), Vec::new(), HashMap::new());
        for event in Parser::new_from_str(text) {
            let (event, span) = event?;
            let (item, anchor) = match event {
                Event::Scalar { .. } if span.is_empty() => (Self::Other("nothing".into()), 0),
                Event::Scalar { value, anchor_id, .. } => (Self::Text(value.into()), anchor_id),
                // Each is followed once, so that a small file cannot grow without bound.
                Event::Alias { anchor_id, .. } => {
                    (anchors.remove(&anchor_id).unwrap_or(Self::Other("an alias".into())), 0)
                }
                Event::SequenceStart { anchor_id, .. } | Event::MappingStart { anchor_id, .. } => {
                    outer.push((std::mem::take(&mut items), anchor_id));
                    continue;
                }
                end @ (Event::SequenceEnd { .. } | Event::MappingEnd { .. }) => {
                    let (before, anchor) = outer.pop().unwrap_or_default();
                    let inner = std::mem::replace(&mut items, before);
                    let pairs = inner.as_chunks().0.iter().cloned().map(<(Self, Self)>::from);
                    match end {
                        Event::MappingEnd { .. } => (Self::Map(pairs.collect()), anchor),
                        _ => (Self::List(inner), anchor),
                    }
                }
                _ => continue,
            };
            if anchor != 0 {
                anchors.insert(anchor, item.clone());
            }
            items.push(item);
        }
        items.retain(|document| !matches!(document, Self::Other(_)));
        ensure!(items.len() == 1, "it holds {} YAML documents", items.len());
        Ok(items.remove(0))
    }

    /// The lists and maps under any of these keys.
    pub fn fields<'a>(&'a self, names: &'a [&str]) -> impl Iterator<Item = &'a Self> {
        let pairs = if let Self::Map(pairs) = self { &pairs[..] } else { &[] };
        let is_wanted = |key: &Self| matches!(key, Self::Text(key) if names.contains(&&**key));
        let values = pairs.iter().filter(move |pair| is_wanted(&pair.0)).map(|pair| &pair.1);
        values.filter(|it| matches!(it, Self::List(_) | Self::Map(_)))
    }

    /// In the model's order. `keys` is what a library defines a map's keys to be.
    pub fn names(&self, keys: Option<Keys>) -> Result<Vec<String>> {
        for (fields, keys) in FIELDS {
            let each = self.fields(fields).map(|it| it.names(keys)).collect::<Result<Vec<_>>>()?;
            if let [names, others @ ..] = &each[..] {
                ensure!(
                    others.iter().all(|it| it == names),
                    "it has several lists of names, which differ"
                );
                return Ok(names.clone());
            }
        }
        let pairs = match self {
            Self::List(names) => return names.iter().map(|it| Ok(it.name()?.into())).collect(),
            Self::Map(pairs) => pairs,
            Self::Other(what) => bail!("it has {what} where a list or a map should be"),
            Self::Text(_) => bail!("it is neither a list nor a map"),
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
                [Self::Text(id), Self::Text(name)] if order::is_id(id) => return Ok(name),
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
