//! What must hold before the proxy may pass a call on to libvirt.

use decant_api::MigrationId;
use decant_api::agent::{GrantedDisks, PassedOn};
use decant_api::disks::{Image, REFUSAL};
use decant_api::proxy::{Copies, Unserved};
use decant_domain::definition::{self, Stamp};
use decant_domain::passthrough::{self, Passage, Record, has_safe_multifd};
use decant_domain::workarounds::interrupts;
use decant_domain::{Definition, DiskOwner, DomainQemu, Examined};
use decant_libvirt::{Connection, Domain, DomainXml, PauseReason, State, XmlView, flags};

use super::{CALL_DELAY, Passages};
use crate::epochs::now_ms;
use crate::grant::VirshError;
use crate::peers::{Destination, PeerError};

const GROWTH: &str = "the destination could miss the growth of a qcow2 image on FUSE";
const CHECKPOINTS: &str = "its checkpoints would be lost";
const DEFINED_FILE: &str = "only its definition names a file that its next start would overwrite";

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
    #[error(
        "its QEMU would abort if a migration with `--parallel` failed; leave that out, or add \
         `--p2p`"
    )]
    UnsafeMultifd,
    #[error(
        "it has checkpoints or their bitmaps, and a qcow2 image on FUSE, where libvirt's own \
         migration can then leave the guest without its disk; delete them"
    )]
    BitmapsOnFuse,
    #[error("`{0}` refuses it: {1}")]
    FileInUse(String, String),
    #[error(transparent)]
    Destination(#[from] PeerError),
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

/// A call that may be passed on.
pub(super) struct Admitted {
    pub record: Record,
    /// The definition that Perform's reply would carry to its caller.
    pub definition: Option<String>,
    /// See [`decant_api::proxy::Consent::drops_multifd`].
    pub drops_multifd: bool,
}

/// See [`DomainXml::check_may_pass_on`]. The domain's next start counts too.
pub fn check_may_pass_on(
    connection: &mut Connection,
    domain: &Domain,
    persistent_xml: Option<&str>,
) -> Result<Result<(), String>, decant_libvirt::Error> {
    let (live, defined) = (connection.xml(domain, XmlView::Live)?, connection.definition(domain)?);
    let all = [Some(&*live), defined.as_deref(), persistent_xml].into_iter().flatten();
    let all = all.map(DomainXml::parse).collect::<Result<Vec<_>, _>>()?;
    Ok(all.iter().try_for_each(DomainXml::check_may_pass_on))
}

impl Passages {
    pub(super) fn admit(&self, id: MigrationId, call: &Unserved) -> Result<Admitted, Refusal> {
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
        check_may_pass_on(&mut connection, &domain, call.persistent_xml.as_deref())?
            .map_err(Refusal::Unmovable)?;
        let may_hang = interrupts::why_not(&domain, &connection.xml(&domain, XmlView::Live)?);
        may_hang.map_or(Ok(()), |why| Err(Refusal::Unmovable(why)))?;
        let drops_multifd = call.is_parallel && !has_safe_multifd(&mut connection, &domain)?;
        // This caller has had the destination prepare for multifd already.
        if drops_multifd && call.uri.is_none() {
            return Err(Refusal::UnsafeMultifd);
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
        Ok(Admitted { record, definition, drops_multifd })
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
        let Examined { marks: _marks, images, may_miss_growth, unlocked: unlocked_files, .. } =
            self.prove_disks()?;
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
        let disk_owners = self.shared_disks_owners(connection)?;
        self.announce(id, self.describe(connection, images)?, risk.is_some())?;
        Ok(Record {
            id,
            began_ms: Some(now_ms()),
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
            copies_disks: call.copies != Copies::None,
            persists: call.persists,
            autostart: connection.is_persistent(domain)? && connection.autostart(domain)?,
            checkpoints,
            unlocked_files,
            disk_owners,
            max_downtime_ms: Some(connection.max_downtime(domain)?),
            arrives_paused: may_miss_growth,
            was_running: match connection.state(domain)? {
                // It was suspended after its caller's Begin, so libvirt takes it for running.
                State::Paused(PauseReason::Migration) => call.uri.is_none(),
                state => state == State::Running,
            },
            is_live: call.is_live,
            stays_paused: call.stays_paused,
            was_never_held: true,
            earlier_peers: passthrough::peers_of(domain),
        })
    }

    fn shared_disks_owners(&self, connection: &mut Connection) -> Result<Vec<DiskOwner>, Refusal> {
        let copied = match &self.call.copies {
            Copies::None => Vec::new(),
            Copies::Whole(all) | Copies::Top(all) if all.is_empty() => return Ok(Vec::new()),
            Copies::Whole(named) | Copies::Top(named) => named.iter().map(String::as_str).collect(),
        };
        let xml = connection.xml(&self.domain, XmlView::Live)?;
        Ok(DiskOwner::of_all_but(connection, &DomainXml::parse(&xml)?, &copied)?)
    }

    /// See [`decant_domain::Libvirt::prove_passed_on`].
    fn prove_disks(&self) -> Result<Examined, Refusal> {
        let call = self.call;
        let goes = if call.uri.is_some() { Definition::Goes } else { Definition::GoesUnproven };
        let definition = Definition::of_call(call.persists, call.persistent_xml.as_deref(), goes);
        let xml = call.destination_xml.as_deref();
        let (shared, _) = self.passages.libvirt.split_copies(&self.domain, &call.copies, xml)?;
        if let Some(target) = shared.first() {
            return Err(Refusal::Disks(format!(
                "both hosts have the same image on the network for {target}, which libvirt would \
                 copy onto itself; name the other disks in `--migrate-disks`, or copy none"
            )));
        }
        let disks = (&call.copies, xml, definition);
        let examine = |images| {
            self.passages
                .peers
                .examine(self.destination(), &call.uuid, images)
                .map_err(|it| it.to_string())
        };
        self.passages.libvirt.prove_passed_on(&self.domain, disks, examine).map_err(Refusal::Disks)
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

    /// The domain as the destination will get it.
    fn describe(
        &self,
        connection: &mut Connection,
        images: Vec<Image>,
    ) -> Result<PassedOn, Refusal> {
        let Self { call, domain, passages, .. } = self;
        let live = connection.xml(domain, XmlView::Live)?;
        let named = [
            ("destination_xml", &call.destination_xml),
            ("destination_name", &call.destination_name),
        ];
        let named = named.into_iter().filter_map(|(name, it)| Some((name, it.as_deref()?.into())));
        let xml = match call.uri {
            // libvirt fills in the paths that the caller has left out.
            Some(_) => {
                connection
                    .begin_with(domain, &Vec::from_iter(named), flags::LIVE | flags::UNSAFE)?
                    .xml
            }
            // The caller's own Begin has the job. The destination asks its libvirtd instead.
            None => call.destination_xml.as_ref().unwrap_or(&live).clone(),
        };
        let (here, there) = (DomainXml::parse(&live)?, DomainXml::parse(&xml)?);
        passages.libvirt.check_mapped_files_differ(&here, &there).map_err(Refusal::Unmovable)?;
        let definition = match &call.persistent_xml {
            None if call.persists => connection.definition(domain)?,
            xml => xml.clone(),
        };
        let defined = definition.as_deref().map(DomainXml::parse).transpose()?;
        let mut later = defined.iter().flat_map(DomainXml::overwritten_files);
        if call.uri.is_none() && later.any(|it| !there.overwritten_files().contains(&it)) {
            return Err(Refusal::NotPeerToPeer(DEFINED_FILE));
        }
        let name = call.destination_name.as_ref().unwrap_or(&domain.name);
        Ok(PassedOn {
            xml: there.with_name(name),
            definition: defined.map(|it| it.with_name(name)),
            images,
        })
    }

    /// Has the destination's agent admit the domain, and [follow its arrival](super::arrivals).
    fn announce(
        &self,
        id: MigrationId,
        domain: PassedOn,
        needs_hand_over: bool,
    ) -> Result<(), Refusal> {
        let mut overwritten_files = Vec::new();
        for xml in domain.definition.iter().chain([&domain.xml]) {
            overwritten_files.extend(DomainXml::parse(xml)?.overwritten_files());
        }
        let request = GrantedDisks {
            watch: Some(id),
            overwritten_files,
            domain: Some(domain),
            needs_no_hand_over: !needs_hand_over,
            uuid: self.call.uuid.clone(),
            ..GrantedDisks::default()
        };
        let findings = self.passages.peers.ask_of_files(self.destination(), request)?;
        let difference = findings.into_iter().find_map(|it| it.difference);
        difference.map_or(Ok(()), |why| Err(Refusal::FileInUse(self.destination.clone(), why)))
    }

    fn destination(&self) -> Destination<'_> {
        Destination { name: &self.destination, host: self.host, uri: self.call.uri.as_deref() }
    }
}
