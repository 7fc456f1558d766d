//! Brings a guest's flash, which has its UEFI variables, to the destination's file.
//!
//! QEMU migrates the flash as a block of RAM, and falls short in two ways. Its dirty log does not see the
//! guest's writes there, so its own stream delivers the block as it was in the first pass. And the
//! destination writes the file only once the guest runs, and ignores an error. So a source whose flash has
//! changed under QEMU's stream adds it to the handover's state, which the destination loads before the
//! commit. And every destination has QEMU write the file before it resumes the guest. See `journal/guest-state.md`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain, Flash};
use decant_vmm::Region;
use decant_vmm::storage::Storage;
use serde_json::json;

use super::block_search;
use super::layout::{check_small, find_small_block};
use crate::copy::DomainCopy;
use crate::guest_state::fingerprint;
use crate::ledger::Fingerprint;
use crate::resume_blocker::give_file;
use crate::storage::images::activation::activate_node;
use crate::storage::images::flush::flush_node;

type Trouble = Box<dyn std::error::Error>;

/// Ends a destination's cookie. A source of 0.3.0 sends flash only to one that has it. To libvirt it is a comment.
const WELCOME: &str = "<!--decant:flash-->\0";

/// Names the job that writes the file, and the block node from which it reads.
const JOB: &str = "decant-flash";
const JOB_INTERVAL: Duration = Duration::from_micros(500);
const JOB_TIMEOUT: Duration = Duration::from_secs(10);

/// Prepare's cookie, with the word that this host takes flash with the state.
pub fn welcome(cookie: &str) -> String {
    format!("{}{WELCOME}", cookie.trim_end_matches('\0'))
}

/// Tells a source whether the guest has written to its flash while QEMU's stream ran.
pub struct FlashWatch {
    storage: Storage,
    chips: Vec<(Flash, Option<Fingerprint>)>,
}

impl FlashWatch {
    /// Call it before Perform. `None` if there are no `chips`.
    pub fn start(chips: &[Flash]) -> io::Result<Option<Self>> {
        if chips.is_empty() {
            return Ok(None);
        }
        let storage = Storage::spawn()?;
        let chips = chips.iter().map(|it| (it.clone(), look(&storage, it))).collect();
        Ok(Some(Self { storage, chips }))
    }

    /// Call it after Perform. Gives what is to follow Perform's cookie in the state: nothing, or the
    /// contents of each chip in turn.
    pub fn finish(self, job: &mut Connection, copy: &DomainCopy) -> Result<Vec<u8>, Trouble> {
        let mut contents = Vec::new();
        if self.chips.iter().all(|(chip, old)| old.is_some() && *old == look(&self.storage, chip)) {
            return Ok(contents);
        }
        for (chip, _) in &self.chips {
            contents.extend(Memory::open(job, copy, chip)?.read()?);
        }
        Ok(contents)
    }
}

/// `None` if nothing can be told of the chip's file, which then counts as changed.
fn look(storage: &Storage, chip: &Flash) -> Option<Fingerprint> {
    fingerprint(storage, chip.path.as_ref()?).ok()?
}

/// Parts the state of QEMU's stream into Perform's cookie, and what [`FlashWatch::finish`] gave.
pub fn split_state(state: &[u8]) -> (&[u8], &[u8]) {
    state.split_at(state.iter().position(|it| *it == 0).map_or(state.len(), |end| end + 1))
}

/// On a destination, before the commit: gives the QEMU `pid` the contents that its source has `sent`, if
/// any. They are then right whoever resumes the guest. That QEMU has loaded all of the stream, since the
/// source's waits for its word, but libvirt keeps the monitor to itself until Finish.
pub fn load(pid: i32, chips: &[Flash], mut sent: &[u8]) -> io::Result<()> {
    if sent.is_empty() {
        return Ok(());
    }
    let memory = open_memory(pid, true)?;
    let blocks = block_search::find_by_name(pid, chips.iter().map(|it| it.name))?;
    if blocks.iter().map(|it| u128::from(it.bytes)).sum::<u128>() != sent.len() as u128 {
        return Err(io::Error::other(
            "the UEFI variables that its source has sent do not fit its flash",
        ));
    }
    blocks.iter().try_for_each(|block| {
        let contents = sent.split_off(..block.bytes as usize).unwrap_or_default();
        memory.write_all_at(contents, block.address)
    })
}

/// On a destination, between Finish and the resume: has QEMU write each chip to its file. It may be repeated.
pub fn store(
    connection: &mut Connection,
    copy: &DomainCopy,
    chips: &[Flash],
) -> Result<(), Trouble> {
    for chip in chips {
        let memory = match Memory::open(connection, copy, chip) {
            // The host's policy hides QEMU's memory. The resume that follows writes the file.
            Err(error) if is_forbidden(&*error) && !copy.stays_paused() => continue,
            memory => memory?,
        };
        write_file(connection, &copy.domain, chip, &memory.read()?)?;
    }
    Ok(())
}

fn open_memory(pid: i32, is_written: bool) -> io::Result<File> {
    let path = format!("/proc/{pid}/mem");
    File::options().read(true).write(is_written).open(&path).map_err(|error| {
        let why = format!("its UEFI variables are in {path}, which cannot be opened: {error}");
        io::Error::new(error.kind(), why)
    })
}

fn is_forbidden(error: &(dyn std::error::Error + 'static)) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::PermissionDenied)
}

/// A chip's contents in its QEMU. The monitor would give what the guest sees, which in the middle of a
/// write is the chip's status.
struct Memory {
    file: File,
    block: Region,
}

impl Memory {
    fn open(connection: &mut Connection, copy: &DomainCopy, chip: &Flash) -> Result<Self, Trouble> {
        let file = open_memory(copy.process()?.pid(), false)?;
        let block = find_small_block(connection, &copy.domain, chip.name)?;
        check_small(std::slice::from_ref(&block))?;
        Ok(Self { file, block })
    }

    fn bytes(&self) -> usize {
        self.block.bytes as usize
    }

    fn read(&self) -> io::Result<Vec<u8>> {
        let mut contents = vec![0; self.bytes()];
        self.file.read_exact_at(&mut contents, self.block.address).map(|()| contents)
    }
}

/// A backup job writes in the file's own format, wherever that is, and reports a failure.
fn write_file(
    connection: &mut Connection,
    domain: &Domain,
    chip: &Flash,
    contents: &[u8],
) -> Result<(), Trouble> {
    let drive = json!({ "path": format!("/machine/{}", chip.name), "property": "drive" });
    let node = connection.qmp(domain, "qom-get", drive)?;
    let node = node.as_str().unwrap_or_default();
    activate_node(connection, domain, node)?;
    let path = give_file(domain, JOB, contents)?;
    let source = json!({
        "driver": "file", "node-name": JOB, "filename": path, "read-only": true, "locking": "off",
    });
    if connection.qmp(domain, "blockdev-add", source.clone()).is_err() {
        // An earlier agent has died here.
        end_job(connection, domain)?;
        connection.qmp(domain, "blockdev-add", source)?;
    }
    let job = json!({ "job-id": JOB, "device": JOB, "target": node, "sync": "full", "auto-dismiss": false });
    connection.qmp(domain, "blockdev-backup", job)?;
    if let Some(error) = end_job(connection, domain)? {
        return Err(format!("its UEFI variables cannot be written here: {error}").into());
    }
    fs::remove_file(path)?;
    Ok(flush_node(connection, domain, node, "its UEFI variables")?)
}

/// Waits for the job, if there is one, and removes it and its node. Gives its error.
fn end_job(connection: &mut Connection, domain: &Domain) -> Result<Option<String>, Trouble> {
    let deadline = Instant::now() + JOB_TIMEOUT;
    let error = loop {
        let jobs = connection.qmp(domain, "query-jobs", json!({}))?;
        match jobs.as_array().into_iter().flatten().find(|it| it["id"] == JOB) {
            None => break None,
            Some(job) if job["status"] == "concluded" => {
                connection.qmp(domain, "job-dismiss", json!({ "id": JOB }))?;
                break job["error"].as_str().map(String::from);
            }
            Some(_) if Instant::now() > deadline => {
                return Err("the storage of its UEFI variables does not answer".into());
            }
            Some(_) => std::thread::sleep(JOB_INTERVAL),
        }
    };
    connection.qmp(domain, "blockdev-del", json!({ "node-name": JOB }))?;
    Ok(error)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flash_follows_the_cookies_end_and_may_hold_zeros() {
        assert_eq!(split_state(b"<a/>\0"), (&b"<a/>\0"[..], &b""[..]));
        assert_eq!(split_state(b"<a/>\0\0x\0"), (&b"<a/>\0"[..], &b"\0x\0"[..]));
    }
}
