//! S3's settings, from where AWS's own tools take them: the variables, and then a profile.

use std::path::PathBuf;

use anyhow::{Result, anyhow, bail, ensure};
use configparser::ini::Ini;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};

/// A profile with one of these has no keys of its own.
const INDIRECT: [&str; 5] =
    ["role_arn", "sso_session", "sso_start_url", "credential_process", "login_session"];

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

fn read(variable_name: &str, file: &str) -> Result<Ini> {
    let usual = || Some(std::env::home_dir()?.join(".aws").join(file));
    let path = variable(variable_name).map(PathBuf::from).or_else(usual).filter(|it| it.is_file());
    let mut ini = Ini::new_cs();
    if let Some(path) = path {
        let text = std::fs::read_to_string(&path)
            .map_err(|why| anyhow!("cannot read `{}`: {why}", path.display()))?;
        // The parser's reason could quote a key.
        ini.read(text.trim_start_matches('\u{feff}').into())
            .map_err(|_| anyhow!("`{}` is not an INI file", path.display()))?;
    }
    Ok(ini)
}

pub fn s3_builder() -> Result<AmazonS3Builder> {
    let mut builder = AmazonS3Builder::new();
    let variables = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    for name in variables.filter(|name| name.starts_with("AWS_")) {
        if let (Ok(key), Some(value)) = (name.to_ascii_lowercase().parse(), variable(&name)) {
            builder = builder.with_config(key, value);
        }
    }
    let has = |builder: &AmazonS3Builder, key| builder.get_config_value(&key).is_some();

    let named = variable("AWS_PROFILE").or_else(|| variable("AWS_DEFAULT_PROFILE"));
    let profile = named.as_deref().unwrap_or("default");
    let section = if profile == "default" { profile.into() } else { format!("profile {profile}") };
    let (credentials, config) =
        (read("AWS_SHARED_CREDENTIALS_FILE", "credentials")?, read("AWS_CONFIG_FILE", "config")?);
    let get = |name| credentials.get(profile, name).or_else(|| config.get(&section, name));
    let mut settings = vec![(Key::Region, "region"), (Key::Endpoint, "endpoint_url")];
    let is_anonymous = builder.get_config_value(&Key::SkipSignature).is_some_and(|it| it == "true");
    if !(has(&builder, Key::AccessKeyId)
        || has(&builder, Key::WebIdentityTokenFile)
        || is_anonymous)
    {
        let exists = credentials.sections().iter().any(|it| it == profile)
            || config.sections().contains(&section);
        ensure!(
            exists || named.is_none(),
            "AWS has no profile `{profile}` here\nhint: check AWS_PROFILE, or run `aws configure --profile {profile}`"
        );
        if let Some(way) = INDIRECT.into_iter().find(|it| get(it).is_some()) {
            bail!(
                "the AWS profile `{profile}` gets its keys by `{way}`, which tailcut cannot follow\n\
                 hint: first run `eval \"$(aws configure export-credentials --format env)\"`"
            );
        }
        settings.extend([
            (Key::AccessKeyId, "aws_access_key_id"),
            (Key::SecretAccessKey, "aws_secret_access_key"),
            (Key::Token, "aws_session_token"),
        ]);
    }
    for (key, name) in settings {
        if let Some(value) = get(name).filter(|_| !has(&builder, key)) {
            builder = builder.with_config(key, value);
        }
    }
    let endpoint =
        builder.get_config_value(&Key::S3Endpoint).or(builder.get_config_value(&Key::Endpoint));
    let is_plain = endpoint.is_some_and(|it| it.starts_with("http://"))
        && variable("AWS_ALLOW_HTTP").is_none();
    Ok(if is_plain { builder.with_allow_http(true) } else { builder })
}
