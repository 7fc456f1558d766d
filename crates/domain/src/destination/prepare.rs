//! Starts the QEMU that waits for a domain. A failure here comes before the precopy, and leaves nothing.

use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

use decant_api::agent::{Attempt, Offer};
use decant_api::prepare_timeout;
use decant_libvirt::{Begun, Connection, Domain, DomainXml, XmlView, flags};
use decant_vmm::blocks::BlockFlows;
use decant_vmm::{Error, Invitation, Process, Region, Service};

use super::admission::{Admitted, admit, cannot_carry, failed};
use super::{Arrival, Carrier, Waiting, seal, with_last_words};
use crate::carrier::backends::late_writes;
use crate::carrier::confinement::Confinement;
use crate::carrier::loader::Loader;
use crate::carrier::preload::RamFiles;
use crate::carrier::sockets::Sockets;
use crate::carrier::{device_stream, emulator, flash, layout, qemu};
use crate::copy::DomainCopy;
use crate::guest_state::state_copies;
use crate::metadata::Belongings;
use crate::plan::flattening::definition_over;
use crate::record::{Pause, Record, Side};
use crate::recovery::notes::Entered;
use crate::storage::arriving::ArrivingDisks;
use crate::storage::files::owners::{DiskOwner, OwnersBeforePrepare};
use crate::storage::mirror::exports;
use crate::storage::proven_files::ProvenFiles;
use crate::workarounds::absent_switch::AbsentSwitch;
use crate::workarounds::tpm_placeholder;
use crate::{Libvirt, find_qemu};

/// Ends a prepared QEMU that no move has taken over. Closing its connection would too, but only when
/// libvirtd notices, and until then any other migration of the domain is refused.
struct Prepared<'a> {
    job: Option<Connection>,
    libvirt: &'a Libvirt,
    domain: &'a Domain,
    proven: Option<ProvenFiles>,
}

impl Drop for Prepared<'_> {
    fn drop(&mut self) {
        if let Some(job) = &mut self.job {
            // A cancelled Finish always fails.
            _ = job.finish(self.domain, flags::LIVE, true);
            self.proven.iter().for_each(|it| it.conclude((self.libvirt, self.domain), false));
        }
    }
}

impl Arrival {
    /// Has libvirt start a QEMU that waits for the offered domain, which must be `domain`. The source is
    /// asked for a verdict at `address`, if no controller has ordered the move.
    pub fn prepare(
        libvirt: &Libvirt,
        (attempt, address): (&Attempt, Option<IpAddr>),
        (domain, offer): (&Domain, &Offer),
        (mut disks, flows): (ArrivingDisks, &dyn BlockFlows),
        file: &Path,
    ) -> Result<Arc<Self>, Error> {
        let memory_mib = attempt.vm.memory_mib;
        let Admitted { accepted, settings, tls_name } =
            admit(libvirt, (domain, memory_mib), offer, &mut disks)?;
        let (mut offer, confinement) = (accepted.offer.clone(), accepted.confinement);
        let socket = confinement.socket(domain).map_err(Error::Untested)?;
        let offered_xml = offer.xml.clone();
        let xml = DomainXml::parse(&offered_xml).map_err(failed)?;
        let defined = offer.definition.as_deref().map(DomainXml::parse).transpose();
        let defined = defined.map_err(failed)?;
        let copies_disks = !disks.local.copied.is_empty();
        let entered = Entered::new(libvirt, (domain, &xml), (attempt, address), copies_disks);
        let entered =
            entered.map_err(|error| failed(format!("cannot record its move: {error}")))?;

        let mut job = libvirt.connect().map_err(failed)?;
        // Every domain is transient until it has run here, and libvirt deletes the TPM state of such a
        // one as it stops. One that is to stay transient must lose it then, but not before it has run.
        match (xml.has_transient_tpm(), defined.is_some()) {
            (true, true) => offer.xml = xml.with_persistent_tpm(),
            (true, false) => tpm_placeholder::expect_tpm(&mut job, domain).map_err(failed)?,
            (false, _) => {}
        }
        OwnersBeforePrepare::note(&mut job, domain, &xml).map_err(failed)?;
        let timeout = prepare_timeout(memory_mib);
        let mut exported = None;
        let sockets;
        let switch = AbsentSwitch::watch(domain, &xml).map_err(failed)?;
        let (mut invitation, is_sealed) = match &offer.stream {
            Some(stream) => {
                let confinement = Confinement::of_host(&mut job).map_err(failed)?;
                sockets =
                    Sockets::choose(qemu::services(stream), domain, confinement).map_err(failed)?;
                let prepared = seal::apply(libvirt, &offer.cookie, |cookie| {
                    let offer = Offer { cookie, ..offer.clone() };
                    qemu::prepare(
                        &mut job,
                        &offer,
                        (stream, &sockets),
                        tls_name.as_deref(),
                        timeout,
                    )
                });
                let (Invitation { cookie }, is_sealed) =
                    prepared.map_err(|error| switch.explain(failed(error)))?;
                let cookie = state_copies::with_word_on_store(domain.uuid, &cookie);
                (
                    Some(Invitation { cookie: flash::welcome(&late_writes::welcome(&cookie)) }),
                    is_sealed,
                )
            }
            None => {
                // Vetting has found it among `emulators`.
                xml.emulator().into_iter().for_each(emulator::ask_version_ahead);
                let _ram_files =
                    RamFiles::request(libvirt, domain, confinement).map_err(cannot_carry)?;
                confinement.make_room_for(&socket).map_err(cannot_carry)?;
                let copied = disks.exports(&mut job, &xml, &offer.outlines).map_err(failed)?;
                let services = if copied.is_empty() { &[][..] } else { &[Service::Nbd] };
                sockets = Sockets::choose(services, domain, confinement).map_err(failed)?;
                let prepared = seal::apply(libvirt, &offer.cookie, |cookie| {
                    let begun = (domain, &Begun { xml: offer.xml.clone(), cookie });
                    exports::prepare(&mut job, begun, (&socket, &sockets), &copied, timeout)
                });
                let is_sealed;
                (exported, is_sealed) =
                    prepared.map_err(|error| switch.explain(cannot_carry(error)))?;
                (None, is_sealed)
            }
        };
        drop(switch);
        let mut prepared = Prepared { job: None, libvirt, domain, proven: None };
        let job = prepared.job.insert(job);
        let process = find_qemu(domain).map_err(failed)?.ok_or(Error::Exited)?;
        match offer.stream {
            None => accepted.check_started(&settings, job, (domain, &process))?,
            Some(_) if libvirt.trusts_sources() => {}
            Some(_) => accepted.check_images(&settings, &process).map_err(failed)?,
        }
        // Before the copies get other names.
        let disk_owners = DiskOwner::of_all(job, &xml).map_err(failed)?;
        let proven = disks.after_prepare(job, process.pid());
        let proven = prepared.proven.insert(proven.map_err(failed)?);
        proven.heritage.id = Some(attempt.id);
        let (mut seedbed, mut definition) = (None, offer.definition.clone());
        if let Some(exported) = exported {
            let own = job.definition(domain).map_err(failed)?;
            definition = definition_over(&exported.flat(), definition.as_deref(), own.as_deref())
                .map_err(failed)?;
            let own_definition =
                own.as_deref().map(DomainXml::parse).transpose().map_err(failed)?;
            let definitions = defined.iter().chain(&own_definition);
            let defined = Vec::from_iter(definitions.flat_map(DomainXml::disks));
            let (peer, qemu) = ((flows, &*attempt.source), (&process, &sockets));
            let invited = exported.invite(peer, qemu, (proven, &defined));
            (invitation, seedbed) = invited.map(|(to, bed)| (Some(to), bed)).map_err(failed)?;
        }
        let live = job.xml(domain, XmlView::Live).map_err(failed)?;
        let taps =
            DomainXml::parse(&live).map_err(failed)?.raised_taps().map(String::from).collect();

        let (carrier, regions) = match &offer.stream {
            Some(stream) => {
                let (flags, connections) = (qemu::flags(stream), qemu::connections(stream));
                (Carrier::Stream { flags, connections, cookie: None }, Vec::new())
            }
            None => {
                let head = device_stream::head(xml.machine().map_err(failed)?, &offer.small_blocks);
                let head = head.ok_or_else(|| cannot_carry("its ROMs are too big"))?;
                let loader = Loader::open(domain, &socket, &process, &head);
                let loader = loader.map_err(|it| cannot_carry(with_last_words(it, job, domain)))?;
                (Carrier::Engine(loader), find_regions(&process, offer.region_names())?)
            }
        };
        let record = Record {
            regions,
            autostart: offer.autostart,
            disk_owners,
            is_sealed,
            proven: prepared.proven.clone(),
            stays_paused: offer.is_paused(),
            side: Side::Destination { may_have_run: false },
            ..Record::of_source(domain, &process, Pause::None)?
        };
        let checkpoints = offer.checkpoints.clone();
        let belongings = Belongings { definition, checkpoints, prepared_xml: Some(live) };
        belongings.save(file)?;
        let this = Self::start(DomainCopy::create(libvirt, file, record)?, belongings, invitation)?;
        entered
            .block_starts(domain)
            .map_err(|error| failed(format!("cannot keep it from starting: {error}")))?;
        OwnersBeforePrepare::forget(domain);
        *this.disks.lock() = Some(disks);
        *this.waiting.lock() =
            prepared.job.take().map(|job| Waiting { seedbed, job, carrier, sockets, taps });
        Ok(this)
    }
}

/// Where a waiting QEMU maps the RAM that the engine is to fill.
fn find_regions(qemu: &Process, names: &[String]) -> Result<Vec<Region>, Error> {
    // A source of 0.3.0 lists notes for older destinations among them. No block's name has a space.
    let names = Vec::from_iter(names.iter().filter(|name| !name.contains(' ')));
    // A record with no region is that of QEMU's stream.
    if names.is_empty() {
        return Err(failed("it was offered with no RAM"));
    }
    let maps = fs::read_to_string(format!("/proc/{}/maps", qemu.pid()));
    let maps = maps.map_err(|_| Error::Exited)?;
    let find = |name: &String| {
        layout::find_region(&maps, name)
            .ok_or_else(|| cannot_carry(format!("no file holds `{name}`")))
    };
    names.into_iter().map(find).collect()
}
