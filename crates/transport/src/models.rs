//! Lists such as `tags,nsfw/2`, which name several models for one upload.

use std::time::Duration;

pub const MOST_MODELS: usize = 8;

#[derive(Clone, Copy)]
pub struct Listed<'a> {
    /// `MODEL` or `MODEL/VERSION`, as the list has it.
    pub name: &'a str,
    pub model: &'a str,
    pub version: Option<&'a str>,
}

/// A model's name has no comma, so one name is a list too.
pub fn models_in(list: &str) -> impl Iterator<Item = Listed<'_>> {
    list.split(',').map(str::trim).take(MOST_MODELS).map(|name| {
        let (model, version) = name.split_once('/').map_or((name, None), |it| (it.0, Some(it.1)));
        Listed { name, model, version }
    })
}

/// The longest of its models' `usual` timeouts.
pub fn longest_timeout(list: &str, usual: impl Fn(&str) -> Option<Duration>) -> Option<Duration> {
    models_in(list).filter_map(|it| usual(it.model)).max()
}
