//! The flags that both `soak host` and `soak multi-host` take.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use decant_http::ControllerClient;
use decant_trust::Identity;

/// How to reach the fleet.
#[derive(clap::Args)]
pub struct Access {
    /// The controllers, with commas between
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDRESS")]
    controller: Vec<SocketAddr>,
    /// A directory that `decant certs` made
    #[arg(long, value_name = "DIRECTORY")]
    pub certs: PathBuf,
}

impl Access {
    pub fn connect(&self) -> Result<ControllerClient> {
        let operator = Identity::load(self.certs.join("operator"))?;
        Ok(ControllerClient::any_of(&self.controller, Some(&operator)))
    }
}
