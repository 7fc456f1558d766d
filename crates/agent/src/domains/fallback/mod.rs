//! libvirt's own migration, for the domains that decant's engine will not move.
//!
//! The source's libvirtd does all of it, peer to peer, and goes on if an agent dies. So both agents
//! only watch their own libvirtd, and a later agent can take up watching at any point. Neither says
//! more than libvirt shows: only the source can know that the VM stayed.

mod status;
mod watcher;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use decant_api::agent::{Attempt, Outgoing};
use decant_api::{MigrationId, Postcopy, Problem, ProblemKind};
use decant_engine::LocalState;
use decant_libvirt::{Connection, Domain, DomainXml, Error, Parameter, XmlView, flags};
use decant_vmm::libvirt::{DiskOwner, Libvirt};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::status::{CopyIs, Fallback};
use super::handle_of;
use crate::moving::{Moving, internal};

/// Perform's parameters, by name.
type Named = Vec<(&'static str, Parameter)>;

/// QEMU's default. Without postcopy, decant's own is out of reach for most guests.
const DEFAULT_DOWNTIME_MS: u64 = 300;
/// Ended migrations that are kept for people to look at.
const HISTORY: usize = 64;

/// A host's migrations by libvirt, each with a record in one directory.
pub struct Fallbacks {
    libvirt: Libvirt,
    directory: PathBuf,
    changes: watch::Sender<()>,
    all: Mutex<BTreeMap<MigrationId, Arc<Fallback>>>,
}

impl Fallbacks {
    /// Takes up watching the migrations that an earlier agent recorded.
    pub fn recover(
        libvirt: Libvirt,
        directory: &Path,
        changes: watch::Sender<()>,
    ) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let this = Self { libvirt, directory: directory.into(), changes, all: Mutex::default() };
        for file in fs::read_dir(directory)? {
            let path = file?.path();
            if path.extension().is_some_and(|it| it == "json") {
                let fallback = this.add(Fallback::load(path, this.changes.clone())?);
                watcher::spawn(&this.libvirt, fallback, None);
            }
        }
        Ok(this)
    }

    pub fn all(&self) -> Vec<Arc<Fallback>> {
        self.all.lock().values().cloned().collect()
    }

    /// Waits for a domain that another host's libvirtd is about to send.
    pub fn receive(&self, attempt: &Attempt) -> Result<Arc<Fallback>, Problem> {
        self.libvirt.connect().map_err(internal)?;
        let fallback = self.create(attempt, CopyIs::Incoming, Vec::new())?;
        watcher::spawn(&self.libvirt, fallback.clone(), None);
        Ok(fallback)
    }

    /// Has libvirt send a domain away.
    pub fn send(&self, Outgoing { attempt, address }: &Outgoing) -> Result<Arc<Fallback>, Problem> {
        let forbidden = || Problem::new(ProblemKind::Invalid, "`fallback_uri` is not set");
        let uris = self.libvirt.fallback_uris(&attempt.destination, address.ip());
        let ([uri, migrate_uri], domain) = (uris.ok_or_else(forbidden)?, handle_of(&attempt.vm)?);
        let mut connection = self.libvirt.connect().map_err(internal)?;
        let (mut parameters, flags) =
            self.set_up(&mut connection, &domain, attempt).map_err(internal)?;
        parameters.push(("migrate_uri", Parameter::Text(migrate_uri)));
        let xml = connection.xml(&domain, XmlView::Live).map_err(internal)?;
        let owners =
            DiskOwner::of_all(&DomainXml::parse(&xml).map_err(internal)?).map_err(internal)?;
        let fallback = self.create(attempt, CopyIs::Leaving, owners)?;
        let call =
            std::thread::spawn(move || connection.perform(&domain, &uri, &parameters, flags));
        watcher::spawn(&self.libvirt, fallback.clone(), Some(call));
        Ok(fallback)
    }

    /// Applies the attempt's parameters, and gives those that go with Perform, and its flags.
    fn set_up(
        &self,
        connection: &mut Connection,
        domain: &Domain,
        Attempt { parameters, .. }: &Attempt,
    ) -> Result<(Named, u32), Error> {
        if connection.job(domain, false)?.is_some() {
            return Err(Error::Monitor(
                "it is busy with another job; see `virsh domjobinfo`".into(),
            ));
        }
        let floor_ms = if parameters.postcopy == Postcopy::Never { 1 } else { DEFAULT_DOWNTIME_MS };
        connection.set_max_downtime(domain, parameters.max_downtime_ms.max(floor_ms))?;
        let xml = connection.xml(domain, XmlView::Live)?;
        let is_local =
            |file: &Path| self.libvirt.local_directories.iter().any(|it| file.starts_with(it));
        let mut named: Vec<_> = (DomainXml::parse(&xml)?.writable_files())
            .filter(|(_, file)| is_local(file))
            .map(|(target, _)| ("migrate_disks", target.into()))
            .collect();
        let flag_if = |is_wanted, flags| if is_wanted { flags } else { 0 };
        let flags = flags::LIVE
            | flags::PEER2PEER
            | flag_if(!named.is_empty(), flags::NON_SHARED_DISK)
            | flag_if(parameters.max_throttle_percent > 0, flags::AUTO_CONVERGE)
            | flag_if(
                connection.is_persistent(domain)?,
                flags::PERSIST_DEST | flags::UNDEFINE_SOURCE,
            );
        let mib_per_second = parameters.bandwidth.map(|bytes| (bytes >> 20).max(1));
        named.extend(mib_per_second.map(|rate| ("bandwidth", Parameter::Number(rate))));
        connection.set_timeout(None)?;
        Ok((named, flags))
    }

    fn create(
        &self,
        attempt: &Attempt,
        copy: CopyIs,
        owners: Vec<DiskOwner>,
    ) -> Result<Arc<Fallback>, Problem> {
        let (domain, path) =
            (handle_of(&attempt.vm)?, self.directory.join(format!("{}.json", attempt.id)));
        self.forget_old();
        let fallback = Fallback::create(attempt, domain, copy, owners, path, self.changes.clone());
        Ok(self.add(fallback.map_err(internal)?))
    }

    fn add(&self, fallback: Fallback) -> Arc<Fallback> {
        self.all.lock().entry(fallback.id()).or_insert(fallback.into()).clone()
    }

    fn forget_old(&self) {
        let mut ended = self.all();
        ended.retain(|it| matches!(it.local_state(), LocalState::Running | LocalState::Gone));
        ended.sort_by_cached_key(|it| it.migration().timeline.first().map(|mark| mark.at_us));
        for old in ended.iter().rev().skip(HISTORY) {
            self.all.lock().remove(&old.id());
            _ = fs::remove_file(&old.path);
        }
    }
}
