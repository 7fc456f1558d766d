//! Repeats the interrupt that QEMU can lose when it pauses a guest whose disk has an I/O thread.
//!
//! That thread may signal a queue's eventfd only after the main thread has closed it. The request is
//! done, and the guest waits for it for ever. QEMU has no command that signals the queue again, and
//! does not say which eventfd is whose. So all are signalled: virtio allows a needless interrupt or
//! kick, and the rest only wake a loop that then finds nothing to do. VFIO's and ivshmem's are not so.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::path::{Path, PathBuf};

use decant_libvirt::{Connection, Domain, DomainXml, Error, XmlView};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::Errno;
use rustix::process::{PidfdGetfdFlags, pidfd_getfd};

use crate::find_qemu;
use decant_vmm::Process;

const EVENTFD: &str = "anon_inode:[eventfd]";

/// Call it once the guest runs again after a migration's pause. It may be repeated.
pub fn repeat(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let xml = connection.xml(domain, XmlView::Live)?;
    // A vhost-user backend has no way to signal a request that it completes in the pause.
    let has_late_requests =
        |xml: &DomainXml<'_>| xml.served_devices().any(|device| !device.is_card);
    if !DomainXml::parse(&xml)
        .is_ok_and(|xml| xml.has_device_with_io_thread() || has_late_requests(&xml))
    {
        return Ok(());
    }
    if let Err(error) = for_each_eventfd(domain, &xml, signal) {
        tracing::error!(vm = domain.name, %error, "a disk that has an I/O thread or a backend may hang");
    }
    Ok(())
}

/// A guest that has taken QEMU over can make a write wait. So it is made only where Linux AIO is used
/// up or missing, and is cut short.
fn signal(mut eventfd: File) -> io::Result<()> {
    decant_memory::signal_eventfd(eventfd.as_fd()).or_else(|error| {
        tracing::debug!(%error, "cannot signal an eventfd through Linux AIO");
        decant_memory::interrupt::if_it_waits(|| eventfd.write(&1u64.to_ne_bytes())).map(drop)
    })
}

/// Why [`repeat`] would fail, if so.
pub fn why_not(domain: &Domain, xml: &str) -> Option<String> {
    DomainXml::parse(xml).ok().filter(DomainXml::has_device_with_io_thread)?;
    let cause = for_each_eventfd(domain, xml, |_| Ok(())).err()?;
    Some(format!(
        "a pause can hang its disk that has an I/O thread, and decant cannot wake that disk, since \
         {cause}; mend that, remove the `iothread`, or have libvirtd itself migrate it while the \
         disk is idle"
    ))
}

fn for_each_eventfd(
    domain: &Domain,
    xml: &str,
    act: impl Fn(File) -> io::Result<()>,
) -> io::Result<()> {
    // The first has the doorbells of other guests. The second is VFIO without a file in /dev.
    if let Some(device) = ["ivshmem-doorbell", "vfio-user"].iter().find(|it| xml.contains(*it)) {
        return Err(io::Error::other(format!("the domain also has the device {device}")));
    }
    let Some(qemu) = find_qemu(domain)? else { return Ok(()) };
    for number in eventfds_among(descriptors(&qemu)?)? {
        let copy = match pidfd_getfd(&qemu, number, PidfdGetfdFlags::empty()) {
            Err(Errno::BADF | Errno::SRCH) => continue,
            copy => {
                copy.map_err(|errno| io::Error::other(format!("pidfd_getfd fails: {errno}")))?
            }
        };
        // The number may mean another file by now. No queue has an eventfd that blocks.
        let file = fs::read_link(format!("/proc/self/fd/{}", copy.as_raw_fd()))?;
        if file == Path::new(EVENTFD) && fcntl_getfl(&copy)?.contains(OFlags::NONBLOCK) {
            act(copy.into())?;
        }
    }
    Ok(())
}

fn descriptors(qemu: &Process) -> io::Result<Vec<(RawFd, PathBuf)>> {
    let describe = |it: fs::DirEntry| {
        Some((it.file_name().to_str()?.parse().ok()?, fs::read_link(it.path()).ok()?))
    };
    Ok(fs::read_dir(format!("/proc/{}/fd", qemu.pid()))?.flatten().filter_map(describe).collect())
}

/// One of VFIO's eventfds would unplug its device, and another would stop the guest.
fn eventfds_among(descriptors: Vec<(RawFd, PathBuf)>) -> io::Result<Vec<RawFd>> {
    if descriptors.iter().any(|(_, file)| file.starts_with("/dev/vfio")) {
        return Err(io::Error::other("the domain also has a VFIO device"));
    }
    Ok(descriptors.into_iter().filter(|it| it.1 == Path::new(EVENTFD)).map(|it| it.0).collect())
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::sync::mpsc;
    use std::time::Duration;

    use rustix::event::{EventfdFlags, eventfd};
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    use super::*;

    /// Signals an eventfd that blocks and has that `count`. Gives its new count, unless that takes too long.
    fn signal_within(timeout: Duration, count: u64, has_aio: bool) -> Option<u64> {
        let mut counter = File::from(eventfd(0, EventfdFlags::CLOEXEC).unwrap());
        counter.write_all(&count.to_ne_bytes()).unwrap();
        let (copy, (done, signalled)) = (counter.try_clone().unwrap(), mpsc::channel());
        let thread = std::thread::spawn(move || {
            if !has_aio {
                forbid_aio();
            }
            let outcome = signal(copy);
            _ = done.send(());
            outcome
        });
        let is_in_time = signalled.recv_timeout(timeout).is_ok();
        // This also frees a thread that is held.
        let mut count = [0; 8];
        counter.read_exact(&mut count).unwrap();
        let outcome = thread.join().unwrap();
        assert!(outcome.err().is_none_or(|it| !has_aio && it.kind() == io::ErrorKind::Interrupted));
        is_in_time.then_some(u64::from_ne_bytes(count))
    }

    /// For the calling thread, as on a kernel that was built without it.
    fn forbid_aio() {
        let calls = [libc::SYS_io_setup, libc::SYS_io_submit].map(|it| (it, vec![]));
        let refusal = SeccompAction::Errno(libc::ENOSYS.cast_unsigned());
        let arch = std::env::consts::ARCH.try_into().unwrap();
        let filter = SeccompFilter::new(calls.into(), SeccompAction::Allow, refusal, arch).unwrap();
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
    }

    /// As a guest that has taken QEMU over can leave it, just after the agent has looked at its flags.
    #[test]
    fn k20_an_eventfd_that_is_full_and_blocks_holds_no_thread() {
        signal_within(Duration::from_secs(30), u64::MAX - 1, true).expect("the thread is held");
    }

    #[test]
    fn without_aio_a_full_eventfd_holds_no_thread_either() {
        signal_within(Duration::from_secs(30), u64::MAX - 1, false).expect("the thread is held");
    }

    #[test]
    fn a_disk_is_woken_without_aio_too() {
        assert_eq!(signal_within(Duration::from_secs(30), 1, false), Some(2));
    }

    /// More often than AIO has room for, unless each completion is collected.
    #[test]
    fn each_signal_adds_one() {
        let mut counter = File::from(eventfd(0, EventfdFlags::CLOEXEC).unwrap());
        (0..20_000).for_each(|_| decant_memory::signal_eventfd(counter.as_fd()).unwrap());
        let mut count = [0; 8];
        counter.read_exact(&mut count).unwrap();
        assert_eq!(u64::from_ne_bytes(count), 20_000);
    }

    #[test]
    fn only_eventfds_are_signalled_and_none_beside_a_vfio_device() {
        let among = |other: &str| eventfds_among(vec![(3, other.into()), (4, EVENTFD.into())]).ok();
        assert_eq!(among("/srv/vms/vfio.raw"), Some(vec![4]));
        assert_eq!(among("/dev/vfio/12"), None);
        assert_eq!(among("/dev/vfio/devices/vfio0"), None);
    }

    #[test]
    fn no_doorbell_is_rung() {
        let domain = Domain {
            name: "not running".into(),
            uuid: "00000000-0000-0000-0000-000000000001".parse().unwrap(),
        };
        let is_refused = |model| {
            let disk = "<disk><driver iothread='1'/></disk>";
            let shmem = format!("<shmem><model type='{model}'/></shmem>");
            why_not(&domain, &format!("<domain><devices>{disk}{shmem}</devices></domain>"))
                .is_some()
        };
        assert!(is_refused("ivshmem-doorbell") && !is_refused("ivshmem-plain"));
    }

    #[test]
    fn each_way_to_give_a_disk_an_io_thread_is_seen() {
        let has_one = |devices| {
            let text =
                format!("<domain><iothreads>1</iothreads><devices>{devices}</devices></domain>");
            DomainXml::parse(&text).unwrap().has_device_with_io_thread()
        };
        for devices in [
            "<disk><driver iothread='1'/></disk>",
            "<disk><driver><iothreads><iothread id='1'/></iothreads></driver></disk>",
            "<controller type='scsi'><driver iothread='1'/></controller>",
        ] {
            assert!(has_one(devices), "{devices}");
        }
        assert!(!has_one("<disk><driver type='raw'/></disk>"));
    }
}
