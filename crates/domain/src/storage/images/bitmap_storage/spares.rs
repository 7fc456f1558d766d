//! Copies of a guest's bitmaps, which stay in the source's memory while its images are handed over.
//!
//! A destination that takes an image marks its bitmaps as in use. If it then dies, or gives the guest
//! back, the source finds them *inconsistent*, and no backup can use them again. A spare is not
//! persistent, so QEMU keeps it through the handover, and it then takes that bitmap's place.

use std::fs;
use std::path::PathBuf;

use decant_libvirt::{Connection, Domain, Error};
use serde::Deserialize;
use serde_json::{Value, json};

use super::full_bitmap;
use crate::carrier::sockets::private_directory;
use crate::resume_blocker::give_file;
use crate::{Libvirt, find_qemu};

/// Stands before the name of the bitmap that a spare copies.
const SPARE: &str = "decant-spare-";
/// Takes that prefix's place while the bitmap is replaced, which takes two commands. A later agent can
/// so tell a bitmap that was half replaced from one whose checkpoint someone has deleted.
const REPLACEMENT: &str = "decant-replacement-";
/// In QEMU's own directory while there may be spares. To ask QEMU would read disks that may hang.
const MARK: &str = "decant-spare-bitmaps";

#[derive(Deserialize)]
struct Bitmap {
    #[serde(skip)]
    node: Value,
    /// The size of that node.
    #[serde(skip)]
    bytes: Value,
    /// A block job's bitmap has none.
    #[serde(default)]
    name: String,
    granularity: u64,
    recording: bool,
    persistent: bool,
    #[serde(default)]
    inconsistent: bool,
}

impl Bitmap {
    fn copy_to(&self, name: &str, persistent: bool) -> Vec<Value> {
        let Self { node, granularity, .. } = self;
        let new = json!({
            "node": node, "name": name, "granularity": granularity,
            "persistent": persistent, "disabled": !self.recording,
        });
        let merge = json!({ "node": node, "target": name, "bitmaps": [self.name] });
        vec![action("add", new), action("merge", merge)]
    }

    fn rename_to(&self, name: &str, persistent: bool) -> Vec<Value> {
        [self.copy_to(name, persistent), self.remove()].concat()
    }

    fn remove(&self) -> Vec<Value> {
        vec![action("remove", json!({ "node": self.node, "name": self.name }))]
    }
}

fn action(verb: &str, data: Value) -> Value {
    json!({ "type": format!("block-dirty-bitmap-{verb}"), "data": data })
}

fn transact(libvirt: &mut Connection, domain: &Domain, actions: &[Value]) -> Result<(), Error> {
    libvirt.qmp(domain, "transaction", json!({ "actions": actions })).map(drop)
}

fn bitmaps(libvirt: &mut Connection, domain: &Domain) -> Result<Vec<Bitmap>, Error> {
    let nodes = libvirt.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
    let mut all = Vec::new();
    for node in nodes.as_array().into_iter().flatten() {
        for bitmap in node["dirty-bitmaps"].as_array().into_iter().flatten() {
            let bitmap =
                Bitmap::deserialize(bitmap).map_err(|it| Error::Monitor(it.to_string()))?;
            let bytes = node["image"]["virtual-size"].clone();
            all.push(Bitmap { node: node["node-name"].clone(), bytes, ..bitmap });
        }
    }
    Ok(all)
}

/// Makes a spare of each sound, persistent bitmap of these block nodes.
pub(super) fn make(job: &mut Connection, domain: &Domain, nodes: &[Value]) -> Result<(), Error> {
    use_up(job, domain)?;
    give_file(domain, MARK, &[])?;
    let mut all = bitmaps(job, domain)?;
    all.retain(|it| it.persistent && !it.inconsistent && nodes.contains(&it.node));
    let copies = all.iter().flat_map(|it| it.copy_to(&format!("{SPARE}{}", it.name), false));
    transact(job, domain, &Vec::from_iter(copies))
}

/// Replaces each inconsistent bitmap by its spare, and removes the other spares. Call it once a guest
/// that stays has its disks again. It may be repeated or cut short.
pub(crate) fn use_up(libvirt: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let Some(mark) = find_mark(domain) else { return Ok(()) };
    while let Some(actions) = next_transaction(&bitmaps(libvirt, domain)?) {
        transact(libvirt, domain, &actions)?;
    }
    _ = fs::remove_file(mark);
    Ok(())
}

/// Call it before an operator resumes a guest that may have written to its images on another host. The
/// spares lack those writes, so a backup by one of them must take the whole disk.
pub fn mark_all_dirty(host: &Libvirt, domain: &Domain) -> Result<(), Error> {
    if !may_exist(domain) {
        return Ok(());
    }
    let libvirt = &mut host.connect()?;
    let all = bitmaps(libvirt, domain)?;
    for spare in all.iter().filter(|it| it.name.starts_with(SPARE)) {
        match full_bitmap::fill(libvirt, domain, (&spare.node, &spare.name), &spare.bytes) {
            // libvirt then refuses that backup.
            Err(Error::Monitor(_)) => transact(libvirt, domain, &spare.remove())?,
            filled => filled?,
        }
        // QEMU keeps a bitmap that its stream has carried, and never finds that one inconsistent.
        let name = &spare.name[SPARE.len()..];
        if all.iter().any(|it| it.node == spare.node && it.name == name && !it.inconsistent)
            && let Err(error) =
                full_bitmap::fill(libvirt, domain, (&spare.node, name), &spare.bytes)
        {
            tracing::error!(vm = domain.name, name, %error, "a bitmap may lack writes; make a full backup");
        }
    }
    Ok(())
}

/// Whether [`use_up`] has anything to do. It asks nothing of libvirtd.
pub(crate) fn may_exist(domain: &Domain) -> bool {
    find_mark(domain).is_some()
}

fn find_mark(domain: &Domain) -> Option<PathBuf> {
    let qemu = find_qemu(domain).ok()??;
    Some(private_directory(&qemu).ok()?.join(MARK)).filter(|it| it.exists())
}

fn next_transaction(all: &[Bitmap]) -> Option<Vec<Value>> {
    all.iter().find_map(|copy| {
        let original = |name| all.iter().find(|it| it.node == copy.node && it.name == name);
        if let Some(name) = copy.name.strip_prefix(REPLACEMENT) {
            return Some(match original(name) {
                None => copy.rename_to(name, true),
                Some(broken) if broken.inconsistent => broken.remove(),
                Some(_) => copy.remove(),
            });
        }
        let name = copy.name.strip_prefix(SPARE)?;
        Some(match original(name).is_some_and(|it| it.inconsistent) {
            true => copy.rename_to(&format!("{REPLACEMENT}{name}"), false),
            false => copy.remove(),
        })
    })
}
