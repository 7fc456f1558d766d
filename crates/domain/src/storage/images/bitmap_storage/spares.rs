//! Copies of a guest's bitmaps, which take the place of those that a failed move has broken.
//!
//! A bitmap that QEMU finds marked as in use is *inconsistent*, and no backup can use it again.
//!
//! - A destination that takes a **shared** image marks its bitmaps so, and may then die or give the guest
//!   back. Their spares are not persistent, so the source's QEMU keeps them through the handover.
//! - QEMU never stores a bitmap of a **copied** disk that its stream has begun to send. So if the domain
//!   shuts down meanwhile, that one stays marked, or is not in the image at all. Its spare is persistent,
//!   and takes its place in the domain's next QEMU. See `journal/bug-ss11-shutdown-breaks-checkpoints.md`.

use std::path::PathBuf;
use std::{fs, io};

use decant_libvirt::{Connection, Domain, Error, State, Uuid};
use serde::Deserialize;
use serde_json::{Value, json};

use super::full_bitmap;
use crate::carrier::sockets::private_directory;
use crate::ledger::{self, Entry, Stage};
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
    /// Whether that node is, as a backing image is.
    #[serde(skip)]
    is_read_only: bool,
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
            let (bytes, is_read_only) = (node["image"]["virtual-size"].clone(), node["ro"] == true);
            all.push(Bitmap { node: node["node-name"].clone(), bytes, is_read_only, ..bitmap });
        }
    }
    Ok(all)
}

/// Makes a spare of each sound, persistent bitmap of these block nodes.
pub(super) fn make(
    job: &mut Connection,
    domain: &Domain,
    (shared, mut copied): (&[Value], &[Value]),
) -> Result<(), Error> {
    use_up_all(job, domain)?;
    give_file(domain, MARK, &[])?;
    // A host whose disk is full must still be drained.
    if !copied.is_empty() && ledger::append(domain, Entry::Spares(true)).is_err() {
        copied = &[];
    }
    let mut actions = Vec::new();
    for bitmap in bitmaps(job, domain)? {
        let is_copied = copied.contains(&bitmap.node);
        if bitmap.persistent && !bitmap.inconsistent && (is_copied || shared.contains(&bitmap.node))
        {
            actions.extend(bitmap.copy_to(&format!("{SPARE}{}", bitmap.name), is_copied));
        }
    }
    transact(job, domain, &actions)
}

/// Replaces each inconsistent bitmap by its spare, and removes the other spares. Call it once a guest
/// that stays has its disks again. It may be repeated or cut short.
pub(crate) fn use_up(libvirt: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let Some(mark) = find_mark(domain) else { return Ok(()) };
    use_up_all(libvirt, domain)?;
    _ = fs::remove_file(mark);
    Ok(())
}

fn use_up_all(libvirt: &mut Connection, domain: &Domain) -> Result<(), Error> {
    while let Some(actions) = next_transaction(&bitmaps(libvirt, domain)?) {
        transact(libvirt, domain, &actions)?;
    }
    Ok(())
}

/// Uses up the spares that a move has left in images, once their guest runs and no move needs them. A domain
/// that may come back can have lost its definition for now. With no spares, it asks nothing of libvirt.
pub(crate) fn use_up_stored(host: &Libvirt) -> io::Result<()> {
    let is_done = |uuid: Uuid, may_come_back: bool| {
        let libvirt = &mut host.connect()?;
        let Some(domain) = libvirt.all_domains()?.into_iter().find(|known| known.uuid == uuid)
        else {
            return Ok(!may_come_back);
        };
        // Only then is QEMU sure to have its images active.
        while libvirt.state(&domain)? == State::Running && !may_exist(&domain) {
            let actions = next_transaction(&bitmaps(libvirt, &domain)?);
            // A move that has just begun makes its mark before its spares.
            match actions {
                _ if may_exist(&domain) => break,
                Some(actions) => transact(libvirt, &domain, &actions)?,
                None => return Ok(true),
            }
        }
        Ok::<_, Error>(false)
    };
    let mut outcome = Ok(());
    for (domain, ledger) in ledger::all().filter(|(_, ledger)| ledger.has_spares) {
        let may_come_back = ledger.departure.is_some_and(|leaving| leaving.stage != Stage::Here);
        let is_done = is_done(domain.uuid, may_come_back).map_err(io::Error::other);
        let forget =
            |is_done| if is_done { ledger::append(&domain, Entry::Spares(false)) } else { Ok(()) };
        outcome = outcome.and(is_done.and_then(forget));
    }
    outcome
}

/// Call it before an operator resumes a guest that may have written to its images on another host. The
/// spares lack those writes, so a backup by one of them must take the whole disk.
pub fn mark_all_dirty(host: &Libvirt, domain: &Domain) -> Result<(), Error> {
    if !may_exist(domain) {
        return Ok(());
    }
    let libvirt = &mut host.connect()?;
    let all = bitmaps(libvirt, domain)?;
    // No other host has written to a disk that is copied.
    for spare in all.iter().filter(|it| it.name.starts_with(SPARE) && !it.persistent) {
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
        let is_own = [SPARE, REPLACEMENT].iter().any(|own| copy.name.starts_with(own));
        // A snapshot has come first, and nothing that the image stores can be changed any more.
        if copy.is_read_only {
            return (is_own && !copy.persistent).then(|| copy.remove());
        }
        // Its QEMU was killed.
        if copy.inconsistent && is_own {
            return Some(copy.remove());
        }
        if let Some(name) = copy.name.strip_prefix(REPLACEMENT) {
            return Some(match original(name) {
                None => copy.rename_to(name, true),
                Some(broken) if broken.inconsistent => broken.remove(),
                Some(_) => copy.remove(),
            });
        }
        let name = copy.name.strip_prefix(SPARE)?;
        // An image lists a new bitmap only once that has been stored.
        Some(match original(name).map_or(copy.persistent, |it| it.inconsistent) {
            true => copy.rename_to(&format!("{REPLACEMENT}{name}"), copy.persistent),
            false => copy.remove(),
        })
    })
}
