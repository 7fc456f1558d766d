//! What a file or device holds, before a disk is copied to its path.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use crate::storage::images::qcow2::{BACKING_FORMAT, Header, bytes_in, number_in};
use crate::storage::images::qemu_img::{Alone, Contents, Medium};

const SECTOR_BYTES: usize = 512;

/// The file or device at a copy's path, or its image on the network.
pub(crate) struct Occupant<'a> {
    pub medium: Medium,
    /// The format in which QEMU would open it.
    pub format: &'a str,
    pub is_encrypted: bool,
    /// Whether the QEMU that awaits the copy may have it open, as after the Prepare of the proxy's caller.
    pub may_be_open: bool,
    /// Its first bytes.
    pub start: &'a [u8],
}

impl Occupant<'_> {
    pub fn header(&self) -> Header<'_> {
        Header(if self.format == "qcow2" { self.start } else { &[] })
    }

    /// Whether a copy into it would destroy anything. Snapshots count, and so do an overlay's own zeros.
    /// It fails if the copy would land in other files.
    pub fn contents(&self) -> io::Result<Contents> {
        self.judge(|image| image.contents())
    }

    /// Whether a brief look shows that it would not.
    pub fn is_plainly_blank(&self) -> bool {
        self.judge(|image| image.glance()).is_ok_and(|it| it == Contents::Zeros)
    }

    fn judge(&self, look: impl Fn(Alone) -> io::Result<Contents>) -> io::Result<Contents> {
        let (header, image) =
            (self.header(), self.medium.image(self.format).maybe_open(self.may_be_open));
        let number = |at, length| number_in(self.start, at, length).map_err(io::Error::other);
        let part =
            |offset, bytes| self.medium.part(offset, bytes).maybe_open(self.may_be_open).contents();
        // `qemu-img` would follow their names as root.
        if self.has_data_elsewhere() {
            Err(io::Error::other(
                "it has an external data file, so a copy would land in other files",
            ))
        } else if header.has_snapshots() {
            Ok(Contents::Data)
        } else if header.is_encrypted() {
            // Without the key, only its L1 table can tell.
            part(number(40, 8)?, Some((number(36, 4)? * 8).next_multiple_of(SECTOR_BYTES)))
        } else if self.is_encrypted && self.start.starts_with(b"LUKS\xba\xbe\0\x01") {
            part(number(104, 4)? * SECTOR_BYTES, None)
        } else if header.has_backing_file() {
            Ok(if image.is_empty()? { Contents::Zeros } else { Contents::Data })
        } else {
            look(image)
        }
    }

    /// Its size as a guest would see it.
    pub fn bytes(&self) -> io::Result<u64> {
        let format = if self.is_encrypted && self.format == "raw" { "luks" } else { self.format };
        self.medium.image(format).bytes()
    }

    fn has_data_elsewhere(&self) -> bool {
        // Any other VMDK file is a descriptor, which lists the files that have the data.
        let is_one_extent = self.start.starts_with(b"KDMV")
            && number_in(self.start, 12, 8).is_ok_and(|capacity| capacity != 0);
        self.header().has_data_file() || self.format == "vmdk" && !is_one_extent
    }

    /// The backing file that its header names, and that file's format.
    pub fn backing(&self) -> Option<(PathBuf, String)> {
        let header = Some(self.header()).filter(Header::has_backing_file)?;
        let number = |at, length| number_in(header.0, at, length).ok();
        let name = bytes_in(header.0, number(8, 8)?, number(16, 4)?).ok()?;
        let format = header.extension(BACKING_FORMAT).ok()??;
        Some((OsStr::from_bytes(name).into(), String::from_utf8_lossy(format).into()))
    }
}
