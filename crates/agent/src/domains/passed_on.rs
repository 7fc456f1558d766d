//! The records of migrations that an earlier release has left to libvirt, and not seen to their end.
//!
//! Such a guest may be barred from resuming here, or may have run on both hosts. Only that release's
//! agent can tell, so this one does not start beside a record.

use std::path::Path;
use std::{fs, io};

use crate::Error;
use crate::files::unusable;

const DIRECTORY: &str = "/var/lib/libvirt/decant-escorted";

pub fn check_none_open() -> Result<(), Error> {
    let records = match fs::read_dir(DIRECTORY) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        records => records.map_err(unusable(Path::new(DIRECTORY)))?,
    };
    for record in records {
        let record = record.map_err(unusable(Path::new(DIRECTORY)))?.path();
        if record.extension().is_some_and(|extension| extension == "json") {
            return Err(Error::OpenCall { record });
        }
    }
    Ok(())
}
