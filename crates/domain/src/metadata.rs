//! What a domain brings that its destination gives to libvirt only at the end.
//!
//! It waits in a file beside the copy's stand-in for a RAM file, since it may be too big for the
//! [record](crate::record). Both go with a reboot, so a move that one cuts short leaves nothing.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use decant_vmm::Error;

/// Added to the stand-in's name.
pub const BELONGINGS_EXTENSION: &str = "domain";

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Belongings {
    pub definition: Option<String>,
    pub checkpoints: Vec<String>,
    /// The running domain as Prepare has made it, before any other call could change it.
    pub prepared_xml: Option<String>,
}

impl Belongings {
    /// An earlier release kept none, having defined the domain at once.
    pub fn load(file: &Path) -> Result<Self, Error> {
        let loaded = match fs::read(file.with_added_extension(BELONGINGS_EXTENSION)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            json => json.and_then(|json| Ok(serde_json::from_slice(&json)?)),
        };
        loaded.map_err(|error| Error::failed("be found", error))
    }

    /// Call it before the record is made, so that no agent reads half of it.
    pub fn save(&self, file: &Path) -> Result<(), Error> {
        let path = file.with_added_extension(BELONGINGS_EXTENSION);
        // A definition may hold passwords.
        let file = File::options().write(true).create_new(true).mode(0o600).open(path);
        let saved = file.and_then(|mut file| file.write_all(&serde_json::to_vec(self)?));
        saved.map_err(|error| Error::failed("be recorded", error))
    }
}
