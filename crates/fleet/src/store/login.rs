//! etcd's authentication: a user's password buys a token, which may expire or be revoked at any time.

use std::path::PathBuf;

use serde_json::{Value, json};

use super::{Error, EtcdConfig};

/// What etcd says of a request that a new token may mend. Its codes for these are shared with other
/// errors.
const WANTS_TOKEN: [&str; 3] =
    ["user name is empty", "invalid auth token", "revision of auth store is old"];

#[derive(Debug)]
pub(super) struct Login {
    user: String,
    password_file: PathBuf,
}

impl Login {
    pub fn of(config: &EtcdConfig) -> Result<Option<Self>, Error> {
        match (config.user.clone(), config.password_file.clone()) {
            (None, None) => Ok(None),
            (Some(user), Some(password_file)) => {
                let login = Self { user, password_file };
                login.request().map(|_| Some(login))
            }
            _ => Err(Error::Etcd("give both `user` and `password_file`, or neither".into())),
        }
    }

    /// The body of a request for a token. The file is read each time, so that a new password needs no
    /// restart.
    pub fn request(&self) -> Result<Value, Error> {
        let bad = |cause: &dyn std::fmt::Display| {
            Error::Etcd(format!("`password_file`, {}: {cause}", self.password_file.display()))
        };
        let text = std::fs::read_to_string(&self.password_file).map_err(|error| bad(&error))?;
        let mut lines = text.trim_start_matches('\u{feff}').lines().filter(|it| !it.is_empty());
        match (lines.next(), lines.next()) {
            (Some(password), None) => Ok(json!({ "name": self.user, "password": password })),
            _ => Err(bad(&"it must hold the password alone, on one line")),
        }
    }
}

pub(super) fn wants_token(refusal: &str) -> bool {
    WANTS_TOKEN.iter().any(|words| refusal.contains(words))
}
