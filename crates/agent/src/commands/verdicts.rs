//! Brings the verdict on a domain's held copy to the move's destination, which may be [in doubt](doubt).
//!
//! The source keeps each verdict across reboots, and reports it. A controller passes it on. With none, the
//! destination asks.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::symlink;
use std::path::Path;

use decant_api::agent::{self as api, Arrival, Verdict};
use decant_api::{Migration, MigrationId, Problem};
use decant_domain::doubt::{self, Doubt};
use decant_domain::{Libvirt, with_room};
use serde::{Deserialize, Serialize};

use super::Agent;
use crate::inventory::CopyState;
use crate::moving::internal;
use crate::peers::Peers;

/// Has a link for each move whose held copy was resolved. Its target is a [`Kept`].
const DIRECTORY: &str = "/var/lib/libvirt/decant/verdicts";

/// A destination that is away for longer than this many verdicts must be told by an operator.
const MAX_KEPT: usize = 256;

#[derive(Serialize, Deserialize)]
struct Kept {
    verdict: Verdict,
    /// `None` if the move's record was lost.
    destination: Option<String>,
}

/// What the agent reports of both, as of its last look at the disk.
#[derive(Clone, Default)]
pub(super) struct Listed {
    pub doubts: Vec<api::Doubt>,
    pub verdicts: Vec<Verdict>,
}

impl Agent {
    /// Call it once the held copy runs or has ended. A failure only leaves the destination in doubt.
    pub(super) fn keep_verdict(&self, id: MigrationId, has_resumed: bool) {
        let destination = self.find(id).map(|moving| moving.migration().destination);
        if let Err(error) = write(&Kept { verdict: Verdict { id, has_resumed }, destination }) {
            tracing::warn!(%id, %error, "cannot keep a verdict for the move's destination");
        }
        self.list_verdicts();
    }

    /// Call it while libvirtd answers.
    pub(super) fn review_doubts(&self, libvirt: &Libvirt) {
        let never_ran = self.never_ran.lock().clone();
        if let Err(error) = libvirt.drop_idle_doubts(|id| never_ran.iter().any(|it| it.0 == id)) {
            tracing::warn!(%error, "cannot review the moves that are in doubt");
        }
        self.list_verdicts();
    }

    /// Acts on a verdict, and says whether this host had a doubt that `is_meant`.
    pub(super) fn settle_doubt(
        &self,
        is_meant: impl Fn(&Doubt) -> bool,
        is_elsewhere: bool,
    ) -> Result<bool, Problem> {
        let Some(doubt) = doubt::open().into_iter().find(is_meant) else { return Ok(false) };
        let settled = self.libvirt()?.settle_doubt(&doubt, is_elsewhere);
        self.list_verdicts();
        settled.map(|()| true).map_err(internal)
    }

    /// What this host tells the destination of a move that it has sent. `None` for any other move or host.
    pub(super) fn verdict_for(
        &self,
        id: MigrationId,
        is_caller: impl Fn(&str) -> bool,
    ) -> Option<Arrival> {
        let is_sent =
            |sent: &Migration| sent.source == self.config.name && is_caller(&sent.destination);
        let sent = self.find(id).map(|moving| moving.migration()).filter(is_sent);
        let kept = read(&Path::new(DIRECTORY).join(id.to_string()))
            .filter(|kept| kept.destination.as_deref().is_some_and(&is_caller));
        let runs_here = sent.as_ref().is_some_and(|sent| {
            let host = self.fresh_host();
            host.inventory.entries.get(&sent.vm).is_some_and(|it| it.state == CopyState::Running)
        });
        match Verdict::is_elsewhere(sent.as_ref(), kept.map(|kept| kept.verdict), runs_here) {
            Some(true) => Some(Arrival::Completed),
            Some(false) => Some(Arrival::Ceded),
            None => sent.map(|_| Arrival::Pending),
        }
    }

    /// Does for the moves in doubt what a controller would.
    pub(super) fn ask_for_verdicts(&self, peers: &Peers) {
        for Doubt { id, source, address, .. } in doubt::open() {
            let Some(address) = address else { continue };
            let is_elsewhere = match peers.arrival(&source, &address.to_string(), id) {
                Ok(Arrival::Completed) => true,
                Ok(Arrival::Ceded) => false,
                Ok(Arrival::Pending | Arrival::NeverRan | Arrival::Unknown) | Err(_) => continue,
            };
            if let Err(error) = self.settle_doubt(|doubt| doubt.id == id, is_elsewhere) {
                tracing::warn!(%id, %error, "cannot act on a verdict; trying again");
            }
        }
    }

    fn list_verdicts(&self) {
        let mut listed = self.verdicts.lock();
        let describe =
            |doubt: Doubt| api::Doubt { id: doubt.id, vm: doubt.name, source: doubt.source };
        listed.doubts = doubt::open().into_iter().map(describe).collect();
        listed.verdicts = links().filter_map(|link| Some(read(&link.path())?.verdict)).collect();
    }
}

fn write(kept: &Kept) -> io::Result<()> {
    let (directory, target) = (Path::new(DIRECTORY), serde_json::to_string(kept)?);
    let mut older = Vec::from_iter(links());
    older.sort_by_cached_key(|link| link.metadata().and_then(|link| link.modified()).ok());
    older.iter().rev().skip(MAX_KEPT - 1).try_for_each(|link| fs::remove_file(link.path()))?;
    let link = directory.join(kept.verdict.id.to_string());
    _ = fs::remove_file(&link);
    with_room(|| fs::create_dir_all(directory).and_then(|()| symlink(&target, &link)))?;
    directory.ancestors().take(3).try_for_each(|directory| File::open(directory)?.sync_all())
}

fn read(link: &Path) -> Option<Kept> {
    serde_json::from_str(fs::read_link(link).ok()?.to_str()?).ok()
}

fn links() -> impl Iterator<Item = fs::DirEntry> {
    fs::read_dir(DIRECTORY).into_iter().flatten().flatten()
}
