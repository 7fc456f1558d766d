//! A testbed's certificates, or its choice to have none.

use std::path::{Path, PathBuf};

use anyhow::Result;
use decant_trust::{Authority, Identity, Principal};

use crate::sandbox::DIRECTORY;

/// Issues certificates as they are needed.
pub struct Trust(Option<Authority>);

impl Trust {
    pub(super) fn new(plaintext: bool) -> Result<Self> {
        Ok(Self((!plaintext).then(|| Authority::open_or_create(root())).transpose()?))
    }

    /// Who the lab is to the controller and the agents.
    pub fn operator() -> Principal {
        Principal::Operator("lab".into())
    }

    /// Where someone's certificate is, if there is TLS.
    pub fn directory(&self, principal: &Principal) -> Result<Option<PathBuf>> {
        let Some(authority) = &self.0 else { return Ok(None) };
        let directory = root().join(match principal {
            Principal::Operator(_) => "operator".into(),
            Principal::Controller(_) => "controller".into(),
            Principal::Monitor(_) => "monitor".into(),
            Principal::Viewer(_) => "viewer".into(),
            Principal::Host(name) => format!("hosts/{name}"),
        });
        if !directory.exists() {
            authority.issue(principal, &directory)?;
        }
        Ok(Some(directory))
    }

    /// Someone's certificate, if there is TLS.
    pub fn identity(&self, principal: &Principal) -> Result<Option<Identity>> {
        Ok(self.directory(principal)?.map(Identity::load).transpose()?)
    }

    /// Adds the choice to a daemon's configuration.
    pub(super) fn configure(&self, config: &mut toml::Table, daemon: &Principal) -> Result<()> {
        match self.directory(daemon)? {
            Some(certs) => config.insert("certs".into(), certs.display().to_string().into()),
            None => config.insert("plaintext".into(), true.into()),
        };
        Ok(())
    }
}

fn root() -> PathBuf {
    Path::new(DIRECTORY).join("certs")
}
