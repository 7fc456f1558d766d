//! Finds the host's domains, and works out how each would be moved.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use decant_api::{DomainSettings, MigrationEngine, Veto, Vm};
use decant_libvirt::{
    Connection, Domain, DomainXml, Error, LongJob, PauseReason, State, Uuid, XmlView, flags,
};

use crate::carrier::backends;
use crate::carrier::confinement::Confinement;
use crate::carrier::layout::{Layout, check_small};
use crate::carrier::qemu_log::{Tracking, find_doubt};
use crate::carrier::{abilities, nesting, qemu_tls};
use crate::inventory::open_images::{Recorder, has_hung_image};
use crate::offer::{HANGS, check_files};
use crate::storage::files::owners::{KeptOwners, OwnersBeforePrepare};
use crate::storage::seed::source::sweep_if_orphaned;
use crate::traits::{Demands, FactFinder, HostFacts};
use crate::veto::Vetoed;
use crate::workarounds::{definition_probe, interrupts, stuck_prepare};
use crate::{Libvirt, STATUS_DIR, find_qemu, read_status, veto};
use decant_vmm::Process;

/// One QEMU that does not answer must not hide the other domains for long.
const MONITOR_TIMEOUT: Duration = Duration::from_secs(5);

/// A domain whose job has been held for this long is listed as busy. A call on it would wait 30 s.
const STUCK_TIME: Duration = Duration::from_secs(5);

/// A refusal may have a cause that passes, and a guest may begin to run guests of its own. So
/// those are looked into again after this long.
const VERDICT_LIFETIME: Duration = Duration::from_secs(10);

/// QEMU says that it has resumed a guest before it has started the devices, which may take this long.
const RESUME_TIME: Duration = Duration::from_secs(10);

/// A reason may quote the XML, and a controller rejects a report with settings that are too long.
const MAX_REASON_CHARS: usize = 1000;

const BUSY: &str = "a call of libvirt's on it does not return, as when its storage hangs";

const PROXIED: &str = "its host has `proxy_socket` set, so only libvirt's callers order its moves";

/// A domain that has a QEMU.
#[derive(Clone, Debug, PartialEq)]
pub struct Found {
    /// The domain's name.
    pub name: String,
    /// The size of the domain's RAM.
    pub memory_mib: u64,
    /// The domain's UUID, and how it would be moved.
    pub settings: DomainSettings,
    /// What keeps it from moving, if anything does.
    pub veto: Option<Veto>,
    /// What the domain is doing.
    pub activity: Activity,
    /// The cloud that runs the domain.
    pub cloud: Option<&'static str>,
    /// What the domain asks of a host.
    pub demands: Demands,
    /// Whether free page reporting would leave a move less to send.
    pub lacks_free_page_reporting: bool,
}

/// What a domain is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Activity {
    /// libvirt is starting the domain.
    Starting,
    /// A migration that is not decant's is bringing it here.
    Incoming,
    /// The domain runs.
    Running,
    /// Someone has paused the domain, which can move all the same.
    Paused,
    /// The domain does not run, and cannot move, for this reason.
    Stopped(&'static str),
}

/// A view of libvirt's domains. After an error, make a new one.
pub struct Survey {
    libvirt: Libvirt,
    connection: Connection,
    verdicts: BTreeMap<Uuid, Verdict>,
    /// Whether libvirt would migrate each domain that is left to it.
    answers: BTreeMap<Uuid, Answer>,
    recorder: Recorder,
    fact_finder: FactFinder,
    /// See [`Self::for_callers`].
    is_for_callers: bool,
    /// When a guest may last have been resumed, until a scan has begun [`RESUME_TIME`] after that.
    last_event: Option<Instant>,
}

/// What Begin said of a domain with this XML.
struct Answer {
    xml: String,
    refusal: Option<String>,
    at: Instant,
}

/// Whether the engine can move a domain.
struct Verdict {
    /// The QEMU that it is of.
    process: String,
    /// The domain's XML and definition.
    texts: (String, Option<String>),
    refusal: Option<String>,
    at: Instant,
}

impl Survey {
    /// Connects to libvirtd.
    pub fn open(libvirt: &Libvirt) -> Result<Self, Error> {
        let mut connection = libvirt.connect()?;
        connection.subscribe()?;
        Ok(Self {
            libvirt: libvirt.clone(),
            connection,
            verdicts: BTreeMap::new(),
            answers: BTreeMap::new(),
            recorder: Recorder::default(),
            fact_finder: FactFinder::default(),
            is_for_callers: false,
            last_event: Some(Instant::now()),
        })
    }

    /// A survey of how each domain would move if a caller of the proxy asked for that.
    pub fn for_callers(libvirt: &Libvirt) -> Result<Self, Error> {
        let mut survey = Self::open(&Libvirt { proxy_socket: None, ..libvirt.clone() })?;
        survey.is_for_callers = true;
        Ok(survey)
    }

    /// Why the engine can bring no domain here, if the host's security policy forbids it.
    pub fn confinement(&mut self) -> Result<Option<String>, Error> {
        Ok(Confinement::of_host(&mut self.connection)?.check_engine().err())
    }

    /// Waits up to `timeout` for an event, and gives the names of the domains that may have changed.
    pub fn wait(&mut self, timeout: Duration) -> Result<BTreeSet<String>, Error> {
        let mut names = self.connection.wait_for_names(timeout)?;
        names.remove(definition_probe::NAME);
        if !names.is_empty() {
            self.last_event = Some(Instant::now());
        }
        Ok(names)
    }

    /// Whether [`Self::facts`] has left something for the next scan to ask.
    pub fn owes_facts(&self) -> bool {
        !self.fact_finder.has_asked()
    }

    /// Clears up after the copies that have ended. Only the agent knows which ones a move still has.
    pub fn clear_up(&mut self, is_moving: impl Fn(&str) -> bool) {
        KeptOwners::check_all();
        definition_probe::remove_leftover(&mut self.connection);
        OwnersBeforePrepare::settle_all(&mut self.connection, &is_moving);
        crate::workarounds::tpm_placeholder::finish_all(&mut self.connection, is_moving);
    }

    /// Every domain that has a QEMU, but for those that are `skipped` by name.
    pub fn scan(&mut self, skipped: impl Fn(&str) -> bool) -> Result<Vec<Found>, Error> {
        let domains = self.connection.active_domains()?;
        self.verdicts.retain(|uuid, _| domains.iter().any(|domain| domain.uuid == *uuid));
        self.answers.retain(|uuid, _| self.verdicts.contains_key(uuid));
        self.recorder.forget_all_but(&domains);
        let (mut found, began) = (Vec::new(), Instant::now());
        for domain in domains.iter().filter(|domain| !skipped(&domain.name)) {
            match self.look_at(domain) {
                Err(error) if error.is_no_domain() => {}
                outcome => found.extend(outcome?),
            }
        }
        self.last_event.take_if(|at| began > *at + RESUME_TIME);
        Ok(found)
    }

    /// What the host has, and what the domains need that a scan has `found` or skipped as `moving`.
    pub fn facts(&mut self, found: &[Found], moving: &[String]) -> HostFacts {
        // libvirt lists domains in no fixed order, and another order would pass for a change.
        let domains = BTreeMap::from_iter(found.iter().map(|it| (&*it.name, &it.demands)));
        self.fact_finder.look(&self.libvirt, &mut self.connection, domains.into_iter(), moving)
    }

    fn look_at(&mut self, domain: &Domain) -> Result<Option<Found>, Error> {
        let activity = match self.connection.state(domain)? {
            State::ShutOff { .. } => return Ok(None),
            State::Running => Activity::Running,
            State::Paused(PauseReason::StartingUp) => {
                if stuck_prepare::remove(&mut self.connection, domain)? {
                    return Ok(None);
                }
                Activity::Starting
            }
            State::Paused(PauseReason::Migration)
                if read_status(domain).is_ok_and(|status| status.is_incoming()) =>
            {
                Activity::Incoming
            }
            // libvirt gives a tenant's suspend this reason too, once a move's job is open.
            State::Paused(PauseReason::Migration) => Activity::Stopped(
                "it was paused during a migration, by libvirt or by `virsh suspend`",
            ),
            State::Paused(PauseReason::IoError) => Activity::Stopped(Vm::DISK_FAILED),
            State::Paused(PauseReason::User) => Activity::Paused,
            State::Paused(reason) if reason.is_fault() => Activity::Stopped(Vm::HALTED),
            State::Paused(_) => Activity::Stopped(
                "libvirt has paused it; see `virsh domstate --reason`, and `virsh resume`",
            ),
            State::Asleep => Activity::Stopped("it has suspended itself; see `virsh dompmwakeup`"),
            State::Crashed => Activity::Stopped(Vm::HALTED),
            State::ShuttingDown => Activity::Stopped("it has shut down; see `virsh destroy`"),
            State::Unknown(_) => {
                Activity::Stopped("decant does not know its state; see `virsh domstate --reason`")
            }
        };
        if self.libvirt.proxy_socket.is_some()
            && read_status(domain)
                .is_ok_and(|status| status.job == Some(LongJob::Incoming { awaits_finish: true }))
            && let Err(error) =
                crate::workarounds::tpm_placeholder::protect_incoming(&mut self.connection, domain)
        {
            tracing::warn!(vm = domain.name, %error, "cannot protect its TPM's state");
        }
        // A controller rejects a whole report for one such name.
        let is_printable = !domain.name.contains(char::is_control);
        let name = if is_printable { domain.name.clone() } else { domain.uuid.to_string() };
        let xml = match self.connection.is_stuck(domain, STUCK_TIME)? {
            true => None,
            false => match self.connection.xml(domain, XmlView::Live) {
                Err(error) if error.is_timeout() => None,
                xml => Some(xml?),
            },
        };
        // It is still listed, so that its host is not taken for empty.
        let Some(xml) = xml else {
            // libvirt is only clearing up after its QEMU. To list it would pass for a living copy.
            if activity != Activity::Starting && matches!(find_qemu(domain), Ok(None)) {
                return Ok(None);
            }
            return self.unreadable(domain, name, activity, Vetoed::for_now(BUSY)).map(Some);
        };
        // A move that the proxy leaves to libvirt may have no step here that follows its pause.
        if self.libvirt.proxy_socket.is_some()
            && self.last_event.is_some()
            && activity == Activity::Running
        {
            interrupts::repeat(&mut self.connection, domain)?;
        }
        if !matches!(activity, Activity::Starting | Activity::Incoming)
            && let Err(error) = self.recorder.look_at(&mut self.connection, domain)
        {
            tracing::debug!(vm = domain.name, error, "cannot note which files are its images");
        }
        if !matches!(activity, Activity::Starting | Activity::Incoming)
            && let Ok(Some(qemu)) = find_qemu(domain)
            && let Err(error) = sweep_if_orphaned(&mut self.connection, (domain, &qemu))
        {
            tracing::warn!(vm = domain.name, %error, "cannot clear up after a seeding yet");
        }
        let facts = DomainXml::parse(&xml).and_then(|it| {
            self.libvirt.remember_bridges(&it);
            Ok((it.memory_mib()?, it.cloud(), Demands::of(&it), it.lacks_free_page_reporting()))
        });
        let (memory_mib, cloud, demands, lacks_free_page_reporting) = match facts {
            Ok(facts) if is_printable => facts,
            facts => {
                let why = match facts {
                    Ok(_) => format!("its name, {:?}, has a control character", domain.name),
                    Err(error) => error.to_string(),
                };
                let why = format!("{why}; mend that, or move it with `virsh migrate`");
                return self.unreadable(domain, name, activity, Vetoed::lasting(why)).map(Some);
            }
        };
        let chosen = match cloud.filter(|_| !self.is_for_callers) {
            Some(cloud) => Err(Vetoed::of_cloud(cloud)),
            None if self.libvirt.proxy_socket.is_some() => Err(Vetoed::lasting(PROXIED)),
            None => self.choose_engine(domain, xml, &activity),
        };
        let (engine, why, veto) = match chosen {
            Ok((engine, why)) => (Some(engine), why, None),
            Err(Vetoed { veto, why }) => (None, Some(why), Some(veto)),
        };
        let why = why.map(|why| why.chars().take(MAX_REASON_CHARS).collect());
        let settings = DomainSettings { uuid: domain.uuid.to_string(), engine, why };
        Ok(Some(Found {
            name,
            memory_mib,
            settings,
            veto,
            activity,
            cloud,
            demands,
            lacks_free_page_reporting,
        }))
    }

    /// A domain whose XML tells nothing, so that nothing can move it.
    fn unreadable(
        &mut self,
        domain: &Domain,
        name: String,
        activity: Activity,
        Vetoed { veto, why }: Vetoed,
    ) -> Result<Found, Error> {
        Ok(Found {
            name,
            memory_mib: self.connection.memory_mib(domain)?,
            settings: DomainSettings {
                uuid: domain.uuid.to_string(),
                engine: None,
                why: Some(why),
            },
            veto: Some(veto),
            activity,
            cloud: None,
            demands: Demands::default(),
            lacks_free_page_reporting: false,
        })
    }

    /// Also says why, unless it is decant's.
    fn choose_engine(
        &mut self,
        domain: &Domain,
        xml: String,
        activity: &Activity,
    ) -> Result<(MigrationEngine, Option<String>), Vetoed> {
        let unseen = |cause: &dyn std::fmt::Display| {
            Vetoed::for_now(&format!("it cannot be inspected just now: {cause}"))
        };
        let vetoed = veto::of_domain(&mut self.connection, domain, &xml);
        vetoed.map_err(|cause| unseen(&cause))?.map_or(Ok(()), Err)?;
        if *activity == Activity::Running {
            let connected = backends::check_connected(&mut self.connection, domain, &xml);
            connected.map_err(|cause| Vetoed::for_now(&cause.to_string()))?;
        }
        // Neither engine could move it safely.
        let plan = self.libvirt.plan_disks(&mut self.connection, domain);
        let plan =
            plan.map_err(|cause| Vetoed::for_now(&format!("its disks cannot be found: {cause}")))?;
        plan.refusal.clone().map_or(Ok(()), Err).map_err(Vetoed::lasting)?;
        let labels = self.libvirt.check_leaving_labels(&mut self.connection, domain, &plan);
        labels.map_err(Vetoed::lasting)?;

        let why = match self.judge(domain, xml.clone(), activity).map_err(|it| unseen(&it))? {
            None => return Ok((MigrationEngine::Decant, None)),
            // Begin would hang too, and hold the domain's job against every other caller.
            Some(why) if why == HANGS => return Err(Vetoed::for_now(HANGS)),
            Some(why) => why,
        };
        match self.libvirt.stream_refusal(&mut self.connection, domain, &xml) {
            None => self
                .ask_libvirt(domain, xml, activity)
                .map_or(Ok((MigrationEngine::Libvirt, Some(why))), Err),
            Some(cause) if cause.starts_with(&why) => Err(Vetoed::lasting(cause)),
            Some(cause) => Err(Vetoed::lasting(format!("{why}, and {cause}"))),
        }
    }

    /// Why libvirt would not migrate a domain, as for a host device. A Begin that opens no job tells.
    fn ask_libvirt(&mut self, domain: &Domain, xml: String, activity: &Activity) -> Option<Vetoed> {
        let last = self.answers.get(&domain.uuid).filter(|last| last.xml == xml);
        let is_current = |it: &Answer| it.refusal.is_none() || it.at.elapsed() < VERDICT_LIFETIME;
        // Begin would wait for another job.
        let is_idle = || read_status(domain).is_ok_and(|status| status.job.is_none());
        let can_move = matches!(activity, Activity::Running | Activity::Paused);
        if last.is_some_and(is_current) || !can_move || !is_idle() {
            return last?.refusal.clone().map(Vetoed::lasting);
        }
        if has_hung_image(&mut self.connection, domain) {
            return Some(Vetoed::for_now(HANGS));
        }
        let begun = self.libvirt.connect().and_then(|mut connection| {
            connection.set_timeout(Some(MONITOR_TIMEOUT))?;
            // The disks have been judged already, and may be copied.
            connection.begin(domain, flags::LIVE | flags::UNSAFE | qemu_tls::forced_flag())
        });
        let refusal = match begun {
            Ok(_) => self.libvirt.refusal_of_files(&mut self.connection, domain, &xml),
            Err(error @ Error::Refused { .. }) => Some(format!("it cannot be migrated; {error}")),
            Err(_) => return last?.refusal.clone().map(Vetoed::lasting),
        };
        let answer = Answer { xml, refusal: refusal.clone(), at: Instant::now() };
        self.answers.insert(domain.uuid, answer);
        refusal.map(Vetoed::lasting)
    }

    /// What keeps the engine from moving a domain, if that can be told.
    fn judge(
        &mut self,
        domain: &Domain,
        xml: String,
        activity: &Activity,
    ) -> Result<Option<String>, Box<dyn std::error::Error>> {
        let qemu = find_qemu(domain)?.ok_or(format!("{STATUS_DIR} does not lead to its QEMU"))?;
        let (process, texts) = (qemu.identity()?, (xml, self.connection.definition(domain)?));
        let last = self.verdicts.get(&domain.uuid).filter(|last| last.process == process);
        let uses_kvm = DomainXml::parse(&texts.0)?.uses_kvm();
        let is_unchanged = last.is_some_and(|last| last.texts == texts);
        let has_passed = is_unchanged && last.is_some_and(|last| last.refusal.is_none());
        // A move's retry must not find the verdict that the move began with.
        let is_unchanged = is_unchanged && !(has_passed && find_doubt(&qemu).is_some());
        let has_passed = has_passed && is_unchanged;
        let is_current = |last: &&Verdict| {
            is_unchanged && last.at.elapsed() < VERDICT_LIFETIME || has_passed && !uses_kvm
        };
        if let Some(last) = last.filter(is_current) {
            return Ok(last.refusal.clone());
        }
        let inspect = || {
            // libvirt keeps the monitor of a domain that is starting or arriving to itself.
            if matches!(activity, Activity::Starting | Activity::Incoming) {
                return Err("it has not started yet".into());
            }
            let mut connection = self.libvirt.connect()?;
            connection.set_timeout(Some(MONITOR_TIMEOUT))?;
            if has_passed && nesting::sign(&mut connection, domain)?.is_none() {
                return Ok(None);
            }
            Ok(self.libvirt.disks_to_mirror(&mut connection, (domain, &qemu), None)?.err())
        };
        // A move asks again when it begins, so an old verdict does no harm.
        let refusal = match inspect() {
            Ok(refusal) => refusal,
            Err(error) => return last.map(|last| last.refusal.clone()).ok_or(error),
        };
        let verdict = Verdict { process, texts, refusal: refusal.clone(), at: Instant::now() };
        self.verdicts.insert(domain.uuid, verdict);
        Ok(refusal)
    }
}

impl Libvirt {
    /// What keeps the engine from moving a domain away, if anything does.
    pub(crate) fn refusal(
        &self,
        connection: &mut Connection,
        domain: &Domain,
        qemu: &Process,
    ) -> Result<Option<String>, Error> {
        let (live, defined) =
            (connection.xml(domain, XmlView::Live)?, connection.definition(domain)?);
        let live = DomainXml::parse(&live)?;
        let defined = defined.as_deref().map(DomainXml::parse).transpose()?;
        let files = [live.files(), defined.iter().flat_map(DomainXml::files).collect()];
        let vet = |xml: &DomainXml<'_>| self.vet(xml).for_engine(self.trusts_sources());
        let confinement = Confinement::of_host(connection)?;
        let checked = (self.check_injection())
            .and_then(|()| qemu_tls::check_engine())
            .and_then(|()| confinement.check_engine())
            .and_then(|()| confinement.socket(domain).map(drop))
            .and_then(|()| vet(&live))
            .and_then(|()| {
                let vetted = defined.iter().try_for_each(vet);
                vetted.map_err(|reason| format!("in its definition, {reason}"))
            })
            .and_then(|()| check_files(self, domain, files));
        if let Err(refusal) = checked {
            return Ok(Some(refusal));
        }
        if let Some(refusal) = self.engine_refusal_of(&self.plan_disks(connection, domain)?) {
            return Ok(Some(refusal));
        }
        if let Some(refusal) = abilities::refusal(connection, domain, &live)? {
            return Ok(Some(refusal));
        }
        if !self.allow_unseen_aborts
            && let Some(refusal) = abilities::why_aborts_are_unseen(connection, domain)?
        {
            return Ok(Some(refusal));
        }
        let Layout { regions, small_blocks, .. } = match Layout::query(connection, domain) {
            Err(Error::Monitor(refusal)) => return Ok(Some(refusal)),
            layout => layout?,
        };
        // With its RAM in shared files, a destination would have a block for each cell.
        if live.has_numa_cells() && regions.iter().any(|region| region.name == "pc.ram") {
            return Ok(Some(
                "its old machine type keeps all NUMA cells in one block of RAM".into(),
            ));
        }
        if let Err(refusal) = check_small(&small_blocks) {
            return Ok(Some(refusal));
        }
        if let Err(refusal) = decant_memory::check_regions(qemu.as_fd(), &regions) {
            return Ok(Some(refusal.to_string()));
        }
        Ok(Tracking::of(self.qemu_log, (connection, domain), (qemu, &regions), &live)?.err())
    }
}
