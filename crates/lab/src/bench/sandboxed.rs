//! Gives each run of a benchmark fresh hosts, in a sandbox of its own.

use std::process::Stdio;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::sandbox::Sandbox;
use crate::testbed::Options;

/// Passes `trial` to one of the lab's hidden commands, and returns what that prints.
pub fn run<T: DeserializeOwned>(
    verb: &str,
    trial: &impl Serialize,
    options: &Options,
) -> Result<T> {
    let mut command = Sandbox::command(&options.lab);
    command.arg(&options.lab).args([verb, &serde_json::to_string(trial)?]);
    command.arg("--decant").arg(&options.decant).arg("--logs").arg(&options.logs);
    command.stdout(Stdio::piped());
    let output = Sandbox::start(command)?.wait()?;
    serde_json::from_slice(&output.stdout).ok().context("the run broke off")
}
