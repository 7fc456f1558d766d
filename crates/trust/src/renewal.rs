//! A daemon's side of a renewal in which its key never leaves its machine.
//!
//! 1. The daemon makes a key, as `key-next.pem`, and gives out the public half.
//! 2. The authority certifies that. The daemon checks the certificate, and replaces `cert.pem`.
//! 3. It renames the key to `key.pem`.
//!
//! The second step is the commit. Whoever loads the directory takes the key that fits `cert.pem`, so
//! a crash at any point leaves a whole pair, the old or the new.

use std::fs;
use std::path::Path;

use rcgen::PublicKeyData;

use crate::authority::new_key;
use crate::credentials::{self, next_key_for};
use crate::{CERT, Error, KEY, NEXT_KEY, PUBLIC, SECRET, write_durably};

/// The first step. Returns the public key.
pub fn begin(dir: &Path) -> Result<Vec<u8>, Error> {
    // The key of a renewal that has stopped after its commit is the one in use.
    finish(dir)?;
    let key = new_key()?;
    write_durably(dir, NEXT_KEY, &key.serialize_pem(), SECRET).map(|()| key.der_bytes().into())
}

/// The second step, for a certificate that has been checked.
pub fn commit(dir: &Path, certificate: &str) -> Result<(), Error> {
    write_durably(dir, CERT, certificate, PUBLIC)
}

/// The last step, if the commit has been made.
pub fn finish(dir: &Path) -> Result<(), Error> {
    if next_key_for(&credentials::read(&dir.join(CERT))?, dir).is_none() {
        return Ok(());
    }
    let path = dir.join(KEY);
    fs::rename(dir.join(NEXT_KEY), &path)
        .and_then(|()| fs::File::open(dir)?.sync_all())
        .map_err(|cause| Error::Write { path, cause })
}
