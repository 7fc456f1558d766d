//! A client for the few calls to Keystone and Nova that a drain needs. See `journal/nova-drains.md`.

mod clouds;
mod compute;
mod session;

use std::path::PathBuf;

use serde::Deserialize;

pub use compute::Nova;

/// The controller's `[openstack]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The cloud's name in the file. It may be left out if there is only one.
    pub cloud: Option<String>,
    /// A `clouds.yaml`. A `secure.yaml` and a `clouds-public.yaml` beside it are read too.
    #[serde(default = "default_file")]
    pub clouds_file: PathBuf,
    /// The region, in place of the file's.
    pub region: Option<String>,
}

fn default_file() -> PathBuf {
    "/etc/openstack/clouds.yaml".into()
}

/// Why a call failed. No message has a secret in it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("{}: {cause}", file.display())]
    File { file: PathBuf, cause: String },
    #[error("{service} does not answer at {address}: {cause}")]
    Unanswered { service: &'static str, address: String, cause: String },
    #[error("Keystone refuses the credentials in {}: {message}", file.display())]
    Credentials { file: PathBuf, message: String },
    #[error("{service} answers with {status}: {message}{}", advice(*status))]
    Refused { service: &'static str, status: u16, message: String },
    #[error("cannot use the answer of {service}: {cause}")]
    Unusable { service: &'static str, cause: String },
}

impl Error {
    fn status(&self) -> Option<u16> {
        if let Self::Refused { service: "Nova", status, .. } = self { Some(*status) } else { None }
    }
}

fn advice(status: u16) -> &'static str {
    match status {
        401 => {
            " (even a new token is refused; check Nova's `[keystone_authtoken]`, and the clocks)"
        }
        403 => " (give decant's user the `admin` role)",
        406 => " (decant needs Nova 17 or later)",
        _ => "",
    }
}
