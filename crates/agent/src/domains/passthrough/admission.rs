//! What must hold before the proxy may pass a call on to libvirt.

use std::path::PathBuf;

use decant_api::MigrationId;
use decant_api::agent::GrantedDisks;
use decant_api::disks::REFUSAL;
use decant_api::proxy::{Copies, Unserved};
use decant_domain::definition::{self, Stamp};
use decant_domain::passthrough::{self, Passage, Record};
use decant_domain::{Definition, DomainQemu};
use decant_libvirt::{Connection, Domain, DomainXml, State, XmlView};

use super::{CALL_DELAY, Passages};
use crate::grant::VirshError;
use crate::peers::{Destination, PeerError};

const GROWTH: &str = "the destination could miss the growth of a qcow2 image on FUSE";
const CHECKPOINTS: &str = "its checkpoints would be lost";

/// Why libvirt may not make a migration. The domain is as it was.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("the domain is not running")]
    NotRunning,
    #[error("another migration of the domain has not ended")]
    Busy,
    #[error("the call names no host that decant could ask; use TCP, TLS or ssh")]
    NoHost,
    #[error("the domain is active on `{0}` already")]
    ActiveThere(String),
    #[error("{REFUSAL}: {0}")]
    Disks(String),
    #[error("{0}; migrate it with `--p2p`, by TCP, TLS or ssh")]
    NotPeerToPeer(&'static str),
    #[error("{0}: {1}")]
    NoAgent(&'static str, PeerError),
    #[error(
        "it has checkpoints or their bitmaps, and a qcow2 image on FUSE, where libvirt's own \
         migration can then leave the guest without its disk; delete them"
    )]
    BitmapsOnFuse,
    #[error("`{0}` refuses it: {1}")]
    FileInUse(String, String),
    #[error(
        "`{0}` did not say whose files the move would overwrite; see whether its storage hangs, and \
         try again: {1}"
    )]
    FilesUnknown(String, PeerError),
    /// The domain's own files or devices forbid any migration.
    #[error("{0}")]
    Unmovable(String),
    #[error(transparent)]
    Virsh(#[from] VirshError),
    #[error(transparent)]
    Libvirt(#[from] decant_libvirt::Error),
    #[error(transparent)]
    Definition(#[from] decant_vmm::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Guard(#[from] passthrough::Error),
}

/// One call, while it is checked.
struct Admission<'a> {
    passages: &'a Passages,
    call: &'a Unserved,
    domain: Domain,
    host: &'a str,
    destination: String,
}

impl Passages {
    /// Gives the record, and the definition that Perform's reply would carry to its caller.
    pub(super) fn admit(
        &self,
        id: MigrationId,
        call: &Unserved,
    ) -> Result<(Record, Option<String>), Refusal> {
        let mut connection = self.libvirt.connect()?;
        let mut active = connection.active_domains()?.into_iter();
        let domain =
            active.find(|it| it.uuid.to_string() == call.uuid).ok_or(Refusal::NotRunning)?;
        let qemu = DomainQemu::find(&domain)?.ok_or(Refusal::NotRunning)?.identity;
        let last = self.all.lock().get(&domain.name).cloned();
        // The last passage ends a moment after its caller's Confirm.
        if last
            .inspect(|it| _ = it.wait_for(CALL_DELAY, Passage::is_over))
            .is_some_and(|it| it.has(&qemu))
            || call.uri.is_some() && connection.job(&domain, false)?.is_some()
        {
            return Err(Refusal::Busy);
        }
        let destination = match &call.uri {
            Some(uri) => Some(self.peers.virsh.hostname(uri)?),
            None => call.destination.clone(),
        };
        let (host, destination) = call.host.as_deref().zip(destination).ok_or(Refusal::NoHost)?;
        let admission = Admission { passages: self, call, domain, host, destination };
        let record = admission.check(&mut connection, id, qemu)?;
        let definition = match &call.persistent_xml {
            _ if call.uri.is_some() || !call.persists => None,
            Some(xml) => Some(xml.clone()),
            None => Some(connection.xml(&admission.domain, XmlView::Definition)?),
        };
        Ok((record, definition))
    }
}

impl Admission<'_> {
    fn check(
        &self,
        connection: &mut Connection,
        id: MigrationId,
        qemu: String,
    ) -> Result<Record, Refusal> {
        let (Self { call, domain, .. }, libvirt) = (self, &self.passages.libvirt);
        let checkpoints = connection.checkpoints(domain)?;
        let (may_miss_growth, unlocked_files) = self.prove_disks()?;
        // Only the destination's agent can avert these.
        let risk = may_miss_growth.then_some(GROWTH).or(checkpoints.first().map(|_| CHECKPOINTS));
        match (&call.uri, risk) {
            // This caller calls Finish itself, and gives no URI for a grant.
            (None, Some(risk)) => return Err(Refusal::NotPeerToPeer(risk)),
            (None, None) => {}
            (Some(uri), _) => self.check_inactive_at(uri)?,
        }
        if may_miss_growth {
            let plan = libvirt.plan_disks(connection, domain)?;
            // Finish reads them before anyone can refresh a size.
            if !plan.with_bitmaps(connection, domain)?.is_empty() {
                return Err(Refusal::BitmapsOnFuse);
            }
        }
        libvirt.check_no_lazy_refcounts(connection, domain)?.map_err(Refusal::Unmovable)?;
        self.announce(id, self.overwritten_files(connection)?, risk)?;
        Ok(Record {
            id,
            name: domain.name.clone(),
            uuid: call.uuid.clone(),
            qemu,
            uri: call.uri.clone(),
            host: self.host.into(),
            destination: self.destination.clone(),
            is_blocked: true,
            undefines: call.undefines_source,
            stamp: Stamp::of(domain)?,
            digest: match call.copies {
                Copies::None => None,
                _ => definition::digest(connection, domain)?,
            },
            persists: call.persists,
            autostart: connection.is_persistent(domain)? && connection.autostart(domain)?,
            checkpoints,
            unlocked_files,
            arrives_paused: may_miss_growth,
            was_running: connection.state(domain)? == State::Running,
            stays_paused: call.stays_paused,
            was_never_held: true,
        })
    }

    /// See [`decant_domain::Libvirt::prove_uncopied`].
    fn prove_disks(&self) -> Result<(bool, Vec<PathBuf>), Refusal> {
        let call = self.call;
        let definition = match call.uri {
            _ if !call.persists || call.persistent_xml.is_some() => Definition::Stays,
            Some(_) => Definition::Goes,
            None => Definition::GoesUnproven,
        };
        let disks = (&call.copies, call.destination_xml.as_deref(), definition);
        let examine = |images| {
            self.passages
                .peers
                .examine(self.destination(), &call.uuid, images)
                .map_err(|it| it.to_string())
        };
        self.passages.libvirt.prove_uncopied(&self.domain, disks, examine).map_err(Refusal::Disks)
    }

    /// So a copy that is found there later is this migration's, and not, say, this very one. A caller
    /// that is not peer to peer has had libvirt prepare, which makes the same check.
    fn check_inactive_at(&self, uri: &str) -> Result<(), Refusal> {
        match self.passages.peers.virsh.state(uri, &self.call.uuid)? {
            Some(state) if !state.starts_with("shut off") => {
                Err(Refusal::ActiveThere(self.destination.clone()))
            }
            _ => Ok(()),
        }
    }

    /// The files that the domain will write on the destination, now or at its next start.
    fn overwritten_files(&self, connection: &mut Connection) -> Result<Vec<PathBuf>, Refusal> {
        let Self { call, domain, passages, .. } = self;
        let xml = connection.xml(domain, XmlView::Live)?;
        let arriving = DomainXml::parse(call.destination_xml.as_deref().unwrap_or(&xml))?;
        let differ =
            passages.libvirt.check_mapped_files_differ(&DomainXml::parse(&xml)?, &arriving);
        differ.map_err(Refusal::Unmovable)?;
        let mut files = arriving.overwritten_files();
        let defined = match &call.persistent_xml {
            None if call.persists => connection.definition(domain)?,
            xml => xml.clone(),
        };
        if let Some(xml) = &defined {
            files.extend(DomainXml::parse(xml)?.overwritten_files());
        }
        Ok(files)
    }

    /// Has the destination's agent reserve `files` and [follow the arrival](super::arrivals). Where
    /// there is none, this host compares the paths, unless there is a `risk` that needs one.
    fn announce(
        &self,
        id: MigrationId,
        files: Vec<PathBuf>,
        risk: Option<&'static str>,
    ) -> Result<(), Refusal> {
        let Self { call, domain, passages, .. } = self;
        let in_use = |why| Refusal::FileInUse(self.destination.clone(), why);
        let request = GrantedDisks {
            watch: Some(id),
            overwritten_files: files.clone(),
            needs_no_hand_over: risk.is_none(),
            uuid: call.uuid.clone(),
            ..GrantedDisks::default()
        };
        let error = match (passages.peers.ask_of_files(self.destination(), request), risk) {
            (Ok(findings), _) => {
                let difference = findings.into_iter().find_map(|it| it.difference);
                return difference.map(in_use).map_or(Ok(()), Err);
            }
            // An agent closes a host's connection after 10 s, sooner than it gives up on its storage.
            (Err(error), _) if error.was_cut_short() && !files.is_empty() => {
                return Err(Refusal::FilesUnknown(self.destination.clone(), error));
            }
            (Err(error), Some(risk)) => return Err(Refusal::NoAgent(risk, error)),
            (Err(error), None) => error,
        };
        if let Some(uri) = call.uri.as_ref().filter(|_| !files.is_empty()) {
            let domains = passages.peers.virsh.domains(uri)?;
            let is_other = |it: &Domain| it.uuid != domain.uuid;
            passages.libvirt.check_unowned_among(&files, is_other, &domains).map_err(in_use)?;
        }
        tracing::warn!(vm = domain.name, %error, "if Finish fails, the guest will be held");
        Ok(())
    }

    fn destination(&self) -> Destination<'_> {
        Destination { name: &self.destination, host: self.host, uri: self.call.uri.as_deref() }
    }
}
