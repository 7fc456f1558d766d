//! The header of a qcow2 image. See QEMU's `docs/interop/qcow2.rst`.

use decant_api::disks::Qcow2Options;

/// A header, its extensions and the backing file's name are all in the first cluster, at its start.
pub(crate) const HEADER_BYTES: u64 = 64 << 10;

/// The extension that has the backing file's format.
pub(crate) const BACKING_FORMAT: usize = 0xe279_2aca;

pub(crate) const DAMAGED: &str = "is not a sound qcow2 image";

/// The start of a qcow2 image, or nothing for another format.
pub(crate) struct Header<'a>(pub &'a [u8]);

impl<'a> Header<'a> {
    pub fn has_backing_file(&self) -> bool {
        self.0.get(8..16).is_some_and(|offset| offset != [0; 8])
    }

    pub fn is_encrypted(&self) -> bool {
        self.0.get(32..36).is_some_and(|method| method != [0; 4])
    }

    pub fn has_snapshots(&self) -> bool {
        self.0.get(60..64).is_some_and(|count| count != [0; 4])
    }

    pub fn has_data_file(&self) -> bool {
        self.has_feature(79, 2)
    }

    pub fn has_bitmaps(&self) -> bool {
        self.has_feature(95, 0)
    }

    /// Whether it is of version 3, is not marked as dirty or corrupt, and holds one disk by itself, in the clear.
    pub fn is_plain(&self) -> bool {
        let is_marked = self.has_feature(79, 0) || self.has_feature(79, 1);
        self.is_version_3()
            && !(is_marked || self.is_encrypted() || self.has_snapshots() || self.has_data_file())
    }

    /// Its size as a guest sees it.
    pub fn bytes(&self) -> Option<u64> {
        number_in(self.0, 24, 8).ok().map(|bytes| bytes as u64)
    }

    /// `None` for another format.
    pub fn cluster_bytes(&self) -> Option<u64> {
        let bits = number_in(self.0, 20, 4).ok().filter(|bits| (9..=21).contains(bits))?;
        self.0.starts_with(b"QFI\xfb").then_some(1 << bits)
    }

    /// `None` for another format.
    pub fn options(&self) -> Option<Qcow2Options> {
        const ZSTD: u8 = 1;
        let order = if self.is_version_3() { number_in(self.0, 96, 4).ok()? } else { 4 };
        Some(Qcow2Options {
            cluster_bytes: self.cluster_bytes()?,
            has_subclusters: self.has_feature(79, 4),
            refcount_bits: (order <= 6).then(|| 1 << order)?,
            uses_zstd: self.has_feature(79, 3) && self.0.get(104) == Some(&ZSTD),
        })
    }

    /// The contents of its last extension of that kind, which is the one that QEMU heeds.
    pub fn extension(&self, kind: usize) -> Result<Option<&'a [u8]>, &'static str> {
        let number = |at, length| number_in(self.0, at, length);
        let mut at = match (self.0.get(..4), number(4, 4)?) {
            (Some(b"QFI\xfb"), 2) => 72,
            (Some(b"QFI\xfb"), 3) => number(100, 4)?,
            _ => return Err(DAMAGED),
        };
        let (name_at, mut found) = (number(8, 8)?, None);
        while (name_at == 0 || at < name_at) && number(at, 4)? != 0 {
            let length = number(at + 4, 4)?;
            if number(at, 4)? == kind {
                found = Some(bytes_in(self.0, at + 8, length)?);
            }
            at += 8 + length.next_multiple_of(8);
        }
        Ok(found)
    }

    /// Version 2 has no features, and holds no bitmaps.
    pub fn is_version_3(&self) -> bool {
        self.0.starts_with(b"QFI\xfb\0\0\0\x03")
    }

    fn has_feature(&self, byte: usize, bit: u8) -> bool {
        self.is_version_3() && self.0.get(byte).is_some_and(|it| it & 1 << bit != 0)
    }
}

pub(crate) fn bytes_in(part: &[u8], at: usize, length: usize) -> Result<&[u8], &'static str> {
    part.get(at..).and_then(|it| it.get(..length)).ok_or(DAMAGED)
}

/// A big-endian field.
pub(crate) fn number_in(part: &[u8], at: usize, length: usize) -> Result<usize, &'static str> {
    Ok(bytes_in(part, at, length)?.iter().fold(0, |sum, byte| sum << 8 | usize::from(*byte)))
}
