//! Credentials and the like, from where the AWS command line takes them.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;

use holdfast_wire::{Place, StoreSettings};
use ini::Ini;

const KEYS: [&str; 3] = ["aws_access_key_id", "aws_secret_access_key", "aws_session_token"];

/// The `AWS_*` variables of an environment.
pub fn settings_in(environment: impl IntoIterator<Item = (OsString, OsString)>) -> StoreSettings {
    let text =
        environment.into_iter().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    StoreSettings(text.filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty()).collect())
}

/// What the pool's machines need of [`own_settings`] to reach `place`.
pub fn settings_for_machines(place: &Place) -> StoreSettings {
    match place {
        Place::Bucket { .. } => own_settings(),
        Place::Folder(_) => StoreSettings(BTreeMap::new()),
    }
}

/// This process's variables, completed from its profile in `~/.aws`. The files are read each time, since tokens expire.
pub fn own_settings() -> StoreSettings {
    let StoreSettings(mut settings) = settings_in(std::env::vars_os());
    let profile = settings.get("AWS_PROFILE").map_or("default", String::as_str).to_owned();
    let mut found = BTreeMap::new();
    for (variable, name) in [("AWS_CONFIG_FILE", "config"), ("AWS_SHARED_CREDENTIALS_FILE", "credentials")] {
        let path = settings.get(variable).map(PathBuf::from);
        let path = path.or_else(|| Some(std::env::home_dir()?.join(".aws").join(name)));
        let Some(file) = path.and_then(|path| Ini::load_from_file_noescape(path).ok()) else { continue };
        let section = file.section(Some(format!("profile {profile}"))).or(file.section(Some(&profile)));
        found.extend(section.into_iter().flatten().map(|(key, value)| (key.to_owned(), value.to_owned())));
    }
    // A key of the environment must not get the profile's token.
    if !settings.contains_key("AWS_ACCESS_KEY_ID") {
        settings.extend(KEYS.into_iter().filter_map(|key| Some((key.to_uppercase(), found.remove(key)?))));
    }
    for (key, variable) in [("region", "AWS_DEFAULT_REGION"), ("endpoint_url", "AWS_ENDPOINT_URL")] {
        if let Some(value) = found.remove(key) {
            settings.entry(variable.into()).or_insert(value);
        }
    }
    StoreSettings(settings)
}
