//! The filters that libvirt puts above a disk's image, such as that of `copy_on_read`.
//!
//! libvirt resizes the image, and a QEMU before 10.2 leaves each filter at its old size. A mirror starts on the
//! top node, and needs a copy of just that size. See `journal/bug-disk-changes-under-a-filter.md`.

use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, Domain, Error};
use serde_json::{Value, json};

use super::mirror::jobs::is_drive_of;

const DRIVERS: [&str; 2] = ["copy-on-read", "throttle"];

/// The entry of the disk with that alias, in the reply to `query-block` or `query-blockstats`.
fn drive_of<'a>(drives: &'a Value, alias: &str) -> Option<&'a Value> {
    drives.as_array()?.iter().find(|drive| is_drive_of(drive, alias))
}

/// A drive's nodes in the reply to `query-block`, from its top one down to its image's.
fn levels(drive: &Value) -> impl Iterator<Item = &Value> {
    std::iter::successors(Some(&drive["inserted"]["image"]), |node| {
        DRIVERS.iter().any(|driver| node["format"] == *driver).then(|| &node["backing-image"])
    })
}

/// The size of a drive's image, in the reply to `query-block`. Its guest has that from its next start on.
pub(crate) fn image_bytes(drive: &Value) -> Option<u64> {
    levels(drive).last()?["virtual-size"].as_u64()
}

/// The name of the node below the filters of that `drive`, which is the disk's in the reply to `query-block`.
pub(crate) fn image_node(
    (monitor, domain): (&mut Connection, &Domain),
    (disk, drive): (&Disk, &Value),
) -> Result<Option<String>, Error> {
    let name_of = |node: &Value| node["node-name"].as_str().map(String::from);
    let filters = levels(drive).count() - 1;
    if filters == 0 {
        return Ok(name_of(&drive["inserted"]));
    }
    let stats = monitor.qmp(domain, "query-blockstats", json!({}))?;
    let top = drive_of(&stats, &disk.alias);
    Ok(top.and_then(|top| name_of((0..filters).fold(top, |node, _| &node["backing"]))))
}

/// A resize that has yet to reach a disk's filters.
pub(crate) struct Resize {
    top: String,
    bytes: u64,
}

impl Resize {
    /// Those of the `disks`.
    pub fn pending(
        (monitor, domain): (&mut Connection, &Domain),
        disks: &[&Disk],
    ) -> Result<Vec<Self>, Error> {
        if !disks.iter().any(|disk| disk.depth > disk.backing_formats.len()) {
            return Ok(Vec::new());
        }
        let drives = monitor.qmp(domain, "query-block", json!({}))?;
        let of = |disk: &&Disk| {
            let drive = drive_of(&drives, &disk.alias)?;
            let (top, bytes) = (drive["inserted"]["node-name"].as_str()?, image_bytes(drive)?);
            let is_pending = levels(drive).any(|node| node["virtual-size"] != bytes);
            is_pending.then(|| Self { top: top.into(), bytes })
        };
        Ok(disks.iter().filter_map(of).collect())
    }

    /// The image stays as it is, and the guest hears of its size. Call it only under libvirt's job, or it could
    /// undo a later resize, and with no export of the disk.
    pub fn complete(&self, (monitor, domain): (&mut Connection, &Domain)) -> Result<(), Error> {
        let resize = json!({ "node-name": self.top, "size": self.bytes });
        monitor.qmp(domain, "block_resize", resize).map(drop)
    }
}

/// Says why a domain cannot move, if a block copy has taken a disk's filter out of its guest's path. libvirt 9.0
/// does that, and goes on copying from the filter, which has the image from before. After a second block copy its
/// XML names an image that the guest has never written to.
pub(crate) fn check_in_place(
    (monitor, domain): (&mut Connection, &Domain),
    disks: &[Disk],
    is_copied: impl Fn(&Disk) -> bool,
) -> Result<Result<(), String>, Error> {
    let mut filtered = disks.iter().filter(|disk| disk.copies_on_read).peekable();
    if filtered.peek().is_none() {
        return Ok(Ok(()));
    }
    // Unlike `query-block`, it waits for no storage.
    let stats = monitor.qmp(domain, "query-blockstats", json!({}))?;
    let is_astray = |disk: &&Disk| {
        let top = drive_of(&stats, &disk.alias).and_then(|drive| drive["node-name"].as_str());
        let number = top.and_then(|top| top.strip_prefix("libvirt-")?.strip_suffix("-format"));
        let named = disk.image.as_ref().and(disk.numbered.first()).map(|(own, _)| own.to_string());
        number.is_some() && (is_copied(disk) || number != named.as_deref())
    };
    let Some(Disk { target, alias, .. }) = filtered.find(is_astray) else { return Ok(Ok(())) };
    let drives = monitor.qmp(domain, "query-block", json!({}))?;
    let image = drive_of(&drives, alias).and_then(|drive| drive["inserted"]["file"].as_str());
    Ok(Err(format!(
        "a block copy has dropped `copy_on_read` from its disk {target}, so libvirt no longer follows \
         that disk; the guest writes to `{}`, so shut it down, and start it on that image",
        image.unwrap_or_default()
    )))
}
