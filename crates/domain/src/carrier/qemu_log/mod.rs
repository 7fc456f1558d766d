//! QEMU's own dirty log, as the engine's second tracker. See `journal/qemus-dirty-log.md`.
//!
//! QEMU's page tables miss what a vhost-user backend writes, and what the CPU writes for an inner guest,
//! and on hugetlbfs they tell only whole huge pages. QEMU's log has all of that, by 4 KiB. A library in
//! QEMU lends it to the agent ([`session`]). That calls QEMU's internals, so there are three guards:
//!
//! 1. It is used only after a [`rehearsal`] on that very program.
//! 2. The engine compares a sample of pages on both hosts before the commit.
//! 3. After any [`doubt`], QEMU's stream carries a domain that needs the log, and page tables track any other.
//!
//! The same library has a pause [wait for a backend's requests](Drain), whichever carrier moves the domain.

mod doubt;
mod rehearsal;
mod session;

use std::ops::Range;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fmt, io};

use decant_api::{DomainSettings, MigrationEngine};
use decant_libvirt::{Connection, Domain, DomainXml, Error, XmlView};
use decant_memory::{Doubt, HUGE_PAGE_BYTES, PAGE_BYTES, Ram, WriteLog};
use decant_sabotage::Sabotage;
use decant_vmm::{Process, Region};
use parking_lot::Mutex;
use serde::Deserialize;

use self::doubt::Term;
pub use self::doubt::find as find_doubt;
pub use self::rehearsal::rehearse;
use self::session::{Command, Session};
use crate::carrier::confinement::Confinement;
use crate::carrier::nesting;
use crate::{Libvirt, find_qemu};

/// Which domains the engine tracks by QEMU's dirty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LogUse {
    /// Those that need it, and those on hugetlbfs.
    #[default]
    Auto,
    /// All for which it works.
    // Costs a KVM guest one fault for a written page, where page tables cost two, and needs no hashing.
    // Off because it calls QEMU's internals for domains that can do without, and stops their balloons.
    // Turn it on if `bench drain --qemu-log always` loses less work on your hosts. See
    // journal/qemus-dirty-log.md.
    Always,
    /// None. QEMU's stream carries those that need it.
    Never,
}

/// What a domain has to gain by the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    Nothing,
    /// Page tables would do, but not as well.
    Speed,
    /// Page tables would miss writes, for this reason.
    Safety(&'static str),
}

impl Need {
    fn wants_log(self, setting: LogUse) -> bool {
        setting == LogUse::Always || setting == LogUse::Auto && self != Self::Nothing
    }
}

/// How a domain's writes are to be found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tracking {
    /// By QEMU's page tables.
    PageTables,
    /// By QEMU's log. It has the reason why nothing else will do, if so.
    Log(Option<&'static str>),
}

/// The error says why the engine must not carry the domain.
fn choose(
    need: Need,
    setting: LogUse,
    check: impl FnOnce() -> Result<(), String>,
) -> Result<Tracking, String> {
    match (need, setting) {
        _ if Sabotage::QemuLogUnused.is_on() => Ok(Tracking::PageTables),
        (Need::Safety(why), LogUse::Never) => Err(refusal(why, "`qemu_log` is \"never\"")),
        (Need::Safety(why), _) => {
            check().map(|()| Tracking::Log(Some(why))).map_err(|cause| refusal(why, &cause))
        }
        _ if need.wants_log(setting) => {
            Ok(check().map_or(Tracking::PageTables, |()| Tracking::Log(None)))
        }
        _ => Ok(Tracking::PageTables),
    }
}

fn refusal(why: &str, cause: &str) -> String {
    format!("{why}, so decant's engine needs QEMU's dirty log, but {cause}")
}

/// The log is whole only while the guest changes no more than the contents of its RAM. QEMU's own migration has
/// virtio-mem refuse the guest's requests, and the library stops only the balloon.
fn check_memory(xml: &DomainXml<'_>, is_on_tmpfs: bool) -> Result<(), String> {
    if xml.has_dynamic_memory_slots() {
        // That holds for vhost-net too. See `journal/bug-new-slot-ends-the-backends-log.md`.
        Err("that log lacks what vhost devices write once `dynamicMemslots` has added a slot"
            .into())
    } else if xml.has_virtio_mem() && !is_on_tmpfs {
        // The engine sees what is freed only in a file.
        Err("that log lacks what its virtio-mem frees of private RAM".into())
    } else {
        Ok(())
    }
}

/// The first and the third guard.
fn check(qemu: &Process, xml: &DomainXml<'_>, confinement: Confinement) -> Result<(), String> {
    find_doubt(qemu).map_or(Ok(()), Err)?;
    rehearse(&format!("/proc/{}/exe", qemu.pid()), xml.uses_kvm(), confinement.libraries())
}

impl Libvirt {
    /// Why page tables would track a domain that the engine moves, and that would do better with the log.
    pub fn why_log_is_unused(&self, name: &str, settings: &DomainSettings) -> Option<String> {
        let uuid = settings
            .uuid
            .parse()
            .ok()
            .filter(|_| settings.engine == Some(MigrationEngine::Decant))?;
        let domain = &Domain { name: name.into(), uuid };
        let (mut connection, qemu) = (self.connect().ok()?, find_qemu(domain).ok()??);
        let xml = connection.xml(domain, XmlView::Live).ok()?;
        let xml = DomainXml::parse(&xml).ok()?;
        let need = if xml.has_only_huge_pages() { Need::Speed } else { Need::Nothing };
        let confinement = Confinement::of_host(&mut connection).ok()?;
        need.wants_log(self.qemu_log).then(|| check(&qemu, &xml, confinement).err())?
    }
}

impl Tracking {
    /// How a running domain with those `regions` can be tracked, or why it cannot.
    pub(crate) fn of(
        setting: LogUse,
        (connection, domain): (&mut Connection, &Domain),
        (qemu, regions): (&Process, &[Region]),
        xml: &DomainXml<'_>,
    ) -> Result<Result<Self, String>, Error> {
        let (page_bytes, is_on_tmpfs) = match Ram::of_process(qemu.as_fd(), regions) {
            Ok(ram) => (ram.largest_page_bytes(), ram.is_on_tmpfs()),
            Err(error) => return Ok(Err(error.to_string())),
        };
        let nesting = xml.uses_kvm().then(|| nesting::sign(connection, domain));
        let need = match nesting.transpose()?.flatten() {
            _ if xml.has_backend() => Need::Safety("another process writes its RAM, by vhost-user"),
            _ if page_bytes > HUGE_PAGE_BYTES => Need::Safety("it has pages of 1 GiB"),
            Some(why) => Need::Safety(why),
            None if page_bytes > PAGE_BYTES => Need::Speed,
            None => Need::Nothing,
        };
        let confinement = Confinement::of_host(connection)?;
        Ok(choose(need, setting, || {
            check_memory(xml, is_on_tmpfs).and_then(|()| check(qemu, xml, confinement))
        }))
    }

    /// Loads the library, by way of the directory `libraries`, if it is to be used. The error says why the engine must not carry the domain.
    pub fn open(
        self,
        qemu: &Process,
        libraries: &Path,
        uses_kvm: bool,
    ) -> Result<Option<Arc<QemuLog>>, String> {
        let Self::Log(need) = self else { return Ok(None) };
        let open = || Ok((Session::open(qemu, libraries)?, qemu.try_clone()?));
        let (session, qemu) = match open().map_err(|error| on_error(qemu, &error)) {
            Ok(opened) => opened,
            Err(cause) => return need.map_or(Ok(None), |why| Err(refusal(why, &cause))),
        };
        let (is_on, marked, stopping) = Default::default();
        Ok(Some(Arc::new(QemuLog {
            session: session.into(),
            qemu,
            need,
            uses_kvm,
            is_on,
            marked,
            stopping,
        })))
    }
}

/// While this is kept, a pause of QEMU's lets its vhost-user disks and file systems finish their requests first.
/// A [`QemuLog`] that is on does the same.
pub struct Drain {
    _session: Session,
}

impl Drain {
    /// For QEMU's stream, which goes on without it. The error says why the library cannot be used.
    pub(crate) fn start(
        libvirt: &Libvirt,
        (qemu, confinement): (&Process, Confinement),
        xml: &DomainXml<'_>,
    ) -> Result<Self, String> {
        if libvirt.qemu_log == LogUse::Never {
            return Err("`qemu_log` is \"never\"".into());
        }
        libvirt.check_injection().and_then(|()| confinement.check_engine())?;
        rehearse(&format!("/proc/{}/exe", qemu.pid()), xml.uses_kvm(), confinement.libraries())?;
        let session = Session::open(qemu, confinement.libraries());
        let drain = |session: Session| session.ask(Command::Drain, 0..0).map(|_| session);
        session.and_then(drain).map(|_session| Self { _session }).map_err(|error| error.to_string())
    }
}

/// Notes the doubt that an error casts, and words it.
fn on_error(qemu: &Process, error: &session::Error) -> String {
    let why = format!("QEMU's dirty log has failed: {error}");
    if error.is_lasting() && qemu.is_alive() {
        tracing::warn!(pid = qemu.pid(), why, "this QEMU's dirty log will not be used again");
        doubt::note(qemu, Term::Lasting, &why);
    }
    why
}

/// One move's use of a QEMU's dirty log.
pub struct QemuLog {
    session: Arc<Session>,
    qemu: Process,
    need: Option<&'static str>,
    uses_kvm: bool,
    is_on: AtomicBool,
    /// See [`Self::mark_dirty`].
    marked: Mutex<Vec<Range<u64>>>,
    stopping: Mutex<Stopping>,
}

/// How the log is to be stopped.
#[derive(Default)]
enum Stopping {
    #[default]
    AtOnce,
    After(Box<dyn FnOnce() + Send>),
    Begun,
}

impl fmt::Debug for QemuLog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("QemuLog").field("qemu", &self.qemu).finish_non_exhaustive()
    }
}

impl Drop for QemuLog {
    fn drop(&mut self) {
        self.stop();
    }
}

impl QemuLog {
    /// Whether the engine has taken the log up.
    pub fn is_on(&self) -> bool {
        self.is_on.load(Ordering::SeqCst)
    }

    /// Has the pages at these addresses of QEMU's count as dirty from now on, for a write that the log lacks.
    pub fn mark_dirty(&self, addresses: Range<u64>) {
        self.marked.lock().push(addresses);
    }

    /// Has QEMU's log stay on after the move until `wait` has returned, on a thread of its own.
    pub fn stop_only_after(&self, wait: impl FnOnce() + Send + 'static) {
        *self.stopping.lock() = Stopping::After(Box::new(wait));
    }

    fn ask(&self, command: Command, addresses: Range<u64>) -> io::Result<Vec<u64>> {
        if matches!(*self.stopping.lock(), Stopping::Begun) {
            return Err(io::Error::other("QEMU's dirty log has been stopped"));
        }
        let answer = self.session.ask(command, addresses);
        answer.map_err(|error| io::Error::other(on_error(&self.qemu, &error)))
    }

    fn read(&self, command: Command, addresses: Range<u64>) -> io::Result<Vec<u64>> {
        let mut words = self.ask(command, addresses.clone())?;
        if Sabotage::LogMissesPages.is_on() {
            words.iter_mut().for_each(|word| *word &= 0xaaaa_aaaa_aaaa_aaaa);
        }
        for marked in self.marked.lock().iter() {
            let (start, end) = (marked.start.max(addresses.start), marked.end.min(addresses.end));
            if start < end {
                let page = |address| (address - addresses.start) as usize / PAGE_BYTES;
                (page(start)..=page(end - 1)).for_each(|page| words[page / 64] |= 1 << (page % 64));
            }
        }
        Ok(words)
    }
}

impl WriteLog for QemuLog {
    fn why_needed(&self) -> Option<&'static str> {
        self.need
    }

    fn start(&self) -> io::Result<()> {
        if !Sabotage::LateRequestsIgnored.is_on() {
            self.ask(Command::Drain, 0..0)?;
        }
        self.ask(Command::Start, 0..0).map(|_| self.is_on.store(true, Ordering::SeqCst))
    }

    fn sync(&self) -> io::Result<()> {
        self.ask(Command::Sync, 0..0).map(drop)
    }

    fn peek(&self, addresses: Range<u64>) -> io::Result<Vec<u64>> {
        self.read(Command::Peek, addresses)
    }

    fn take(&self, addresses: Range<u64>) -> io::Result<Vec<u64>> {
        self.read(Command::Take, addresses)
    }

    fn is_emulated(&self) -> bool {
        !self.uses_kvm
    }

    fn stop(&self) {
        let stopping = std::mem::replace(&mut *self.stopping.lock(), Stopping::Begun);
        match stopping {
            Stopping::AtOnce => self.session.close(),
            Stopping::After(wait) => {
                let session = self.session.clone();
                let stop = move || {
                    wait();
                    session.close();
                };
                if std::thread::Builder::new().name("stop-log".into()).spawn(stop).is_err() {
                    self.session.close();
                }
            }
            Stopping::Begun => {}
        }
    }

    fn distrust(&self, doubt: Doubt) {
        let term = if doubt == Doubt::Unchecked { Term::Passing } else { Term::Lasting };
        doubt::note(&self.qemu, term, &doubt.to_string());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_takes_virtio_mem_only_with_fixed_slots_in_shared_files() {
        let is_whole = |slots, is_on_tmpfs| {
            let xml = format!(
                "<domain><devices><memory model='virtio-mem'><target dynamicMemslots='{slots}'/>\
                 </memory></devices></domain>"
            );
            check_memory(&DomainXml::parse(&xml).unwrap(), is_on_tmpfs).is_ok()
        };
        assert!(is_whole("no", true) && !is_whole("no", false) && !is_whole("yes", true));
    }

    #[test]
    fn only_a_domain_that_needs_the_log_is_refused_without_it() {
        let (works, fails) = (|| Ok(()), || Err("it is broken".to_owned()));
        let needy = Need::Safety("it has a backend");
        assert_eq!(choose(needy, LogUse::Auto, works), Ok(Tracking::Log(Some("it has a backend"))));
        assert!(choose(needy, LogUse::Always, fails).unwrap_err().ends_with("but it is broken"));
        assert!(choose(needy, LogUse::Never, works).unwrap_err().contains("`qemu_log`"));

        assert_eq!(choose(Need::Speed, LogUse::Auto, works), Ok(Tracking::Log(None)));
        assert_eq!(choose(Need::Speed, LogUse::Auto, fails), Ok(Tracking::PageTables));
        assert_eq!(choose(Need::Speed, LogUse::Never, works), Ok(Tracking::PageTables));
        assert_eq!(choose(Need::Nothing, LogUse::Always, works), Ok(Tracking::Log(None)));
        let unasked = || unreachable!("no QEMU is started for a domain that has no use for it");
        assert_eq!(choose(Need::Nothing, LogUse::Auto, unasked), Ok(Tracking::PageTables));
    }
}
