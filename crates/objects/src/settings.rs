//! S3's settings, from where AWS's own tools take them: the variables, and then a profile.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use configparser::ini::Ini;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::client::{HttpClient, HttpConnector, ReqwestConnector};
use object_store::{ClientConfigKey, ClientOptions};

/// A transfer may take any time, so long as it is never still for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);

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

fn variables() -> impl Iterator<Item = (Key, String)> {
    let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    let names = names.filter(|name| name.starts_with("AWS_"));
    names.filter_map(|name| name.to_ascii_lowercase().parse().ok().zip(variable(&name)))
}

fn endpoint(builder: &AmazonS3Builder) -> Option<String> {
    builder.get_config_value(&Key::S3Endpoint).or(builder.get_config_value(&Key::Endpoint))
}

pub fn s3_builder() -> Result<AmazonS3Builder> {
    let mut builder =
        variables().fold(AmazonS3Builder::new(), |it, (key, value)| it.with_config(key, value));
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
    let is_plain = endpoint(&builder).is_some_and(|it| it.starts_with("http://"))
        && variable("AWS_ALLOW_HTTP").is_none();
    Ok(if is_plain { builder.with_allow_http(true) } else { builder })
}

/// Where the library would send that bucket's requests.
pub(crate) fn bucket_url(builder: &AmazonS3Builder, name: &str, region: &str) -> String {
    let is_in_host = builder.get_config_value(&Key::VirtualHostedStyleRequest);
    match (endpoint(builder), is_in_host.is_some_and(|it| it == "true")) {
        (Some(endpoint), true) => endpoint.trim_end_matches('/').into(),
        (Some(endpoint), false) => format!("{}/{name}", endpoint.trim_end_matches('/')),
        (None, true) => format!("https://{name}.s3.{region}.amazonaws.com"),
        (None, false) => format!("https://s3.{region}.amazonaws.com/{name}"),
    }
}

pub(crate) fn client(builder: &AmazonS3Builder) -> Result<HttpClient> {
    let plain = Key::Client(ClientConfigKey::AllowHttp);
    let mut options =
        ClientOptions::new().with_timeout_disabled().with_read_timeout(LONGEST_SILENCE);
    for (key, value) in variables().chain(builder.get_config_value(&plain).map(|it| (plain, it))) {
        if let Key::Client(key) = key {
            options = options.with_config(key, value);
        }
    }
    Ok(ReqwestConnector::default().connect(&options)?)
}
