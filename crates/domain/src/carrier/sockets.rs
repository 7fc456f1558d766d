//! The Unix sockets between each host's QEMU and [the relay](decant_vmm::Relay).
//!
//! Each host chooses its own, where AppArmor and SELinux allow them with no added rule.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, lchown};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

use decant_libvirt::{Domain, Parameter};
use decant_vmm::socket::Socket;
use decant_vmm::{Process, Relay, Service};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};

use super::confinement::Confinement;
use super::loopback::Loopback;
use crate::QEMU_DIR;

/// One host's socket for each of a move's services. Dropping this removes their files.
#[derive(Default)]
pub struct Sockets(BTreeMap<Service, PathBuf>, Option<Loopback>);

impl Sockets {
    /// On a source: listens in QEMU's own directory, and has the relay carry whatever QEMU connects.
    pub fn listen(
        services: &[Service],
        (qemu, confinement): (&Process, Confinement),
        relay: &dyn Relay,
    ) -> io::Result<Self> {
        let (mut this, directory) = (Self::default(), private_directory(qemu)?);
        let owner = fs::metadata(format!("/proc/{}", qemu.pid()))?;
        for &service in services {
            let path = directory.join(sources_name(service));
            _ = fs::remove_file(&path);
            let listener = match confinement {
                Confinement::SeLinux => bind_with_label_of(qemu, &path)?,
                _ => UnixListener::bind(&path)?,
            };
            lchown(this.0.entry(service).or_insert(path), Some(owner.uid()), Some(owner.gid()))?;
            relay.serve(service, listener).map_err(io::Error::other)?;
        }
        Ok(this)
    }

    /// On a source, before Perform: fits these sockets to the own TLS of the QEMU `pid`.
    pub fn allow_tls(&mut self, pid: i32) -> io::Result<()> {
        let open = |socket: &PathBuf| Loopback::open(socket.clone(), pid);
        self.1 = self.0.get(&Service::Nbd).map(open).transpose()?;
        Ok(())
    }

    /// The socket of a service that was asked for.
    pub fn path(&self, service: Service) -> &Path {
        &self.0[&service]
    }

    /// On a destination, before Prepare: chooses where QEMU is to listen.
    pub fn choose(
        services: &[Service],
        domain: &Domain,
        confinement: Confinement,
    ) -> io::Result<Self> {
        let first = confinement.socket(domain).map_err(io::Error::other)?;
        // AppArmor goes by the end of the name.
        let second = format!("n{}", first.file_name().unwrap_or_default().display());
        let path_of = |service| match service {
            Service::Migration => first.clone(),
            Service::Nbd => first.with_file_name(&second),
        };
        services.iter().try_for_each(|&it| confinement.make_room_for(&path_of(it)))?;
        Ok(Self(services.iter().map(|&it| (it, path_of(it))).collect(), None))
    }

    /// On a destination: connects to the QEMU `pid`.
    pub fn connect(&self, service: Service, pid: i32) -> io::Result<UnixStream> {
        let missing = || io::Error::other(format!("this move has no socket for {service:?}"));
        connect_to(self.0.get(&service).ok_or_else(missing)?, pid)
    }

    /// What tells Prepare or Perform of these sockets.
    pub fn parameters(&self) -> Vec<(&'static str, Parameter)> {
        let named = self.0.iter().map(|(service, path)| match (service, &self.1) {
            (Service::Migration, _) => ("migrate_uri", uri(path)),
            (Service::Nbd, None) => ("disks_uri", uri(path)),
            (Service::Nbd, Some(port)) => ("disks_uri", format!("tcp://{}", port.address)),
        });
        named.map(|(name, uri)| (name, Parameter::Text(uri))).collect()
    }
}

impl Drop for Sockets {
    fn drop(&mut self) {
        self.0.values().for_each(|path| _ = fs::remove_file(path));
    }
}

/// Connects to the socket at which the QEMU `pid` listens.
pub fn connect_to(path: &Path, pid: i32) -> io::Result<UnixStream> {
    let socket = Socket::connect(path)?;
    // Every domain's QEMU has the same user, and could have replaced the socket.
    match socket.peer()? == pid {
        true => Ok(socket.into()),
        false => Err(io::Error::other("another process listens on its socket")),
    }
}

/// The directory that libvirt made for this QEMU alone, and gave it as its home.
pub fn private_directory(qemu: &Process) -> io::Result<PathBuf> {
    let environment = fs::read(format!("/proc/{}/environ", qemu.pid()))?;
    let environment = String::from_utf8_lossy(&environment);
    let home = environment.split('\0').find_map(|it| it.strip_prefix("HOME=")).map(Path::new);
    let is_libvirts =
        |home: &&Path| home.parent() == Some(QEMU_DIR.as_ref()) && home.file_name().is_some();
    home.filter(is_libvirts)
        .map(Into::into)
        .ok_or_else(|| io::Error::other("QEMU has no directory"))
}

/// No name is longer than `monitor.sock`, for which libvirt has left room.
fn sources_name(service: Service) -> &'static str {
    match service {
        Service::Migration => "decant-ram",
        Service::Nbd => "decant-nbd",
    }
}

/// A path may hold part of a domain's name, and so any character.
pub fn uri(path: &Path) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.');
    format!("unix://{}", percent_encode(path.as_os_str().as_bytes(), ESCAPED))
}

/// SELinux lets a QEMU connect only to a socket of its own label. The setting is a thread's, and ends
/// with it.
fn bind_with_label_of(qemu: &Process, path: &Path) -> io::Result<UnixListener> {
    let label = fs::read(format!("/proc/{}/attr/current", qemu.pid()))?;
    let bind = || {
        fs::write("/proc/thread-self/attr/sockcreate", label)?;
        UnixListener::bind(path)
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, bind)?.join().expect("it does not panic")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_domains_name_stays_part_of_the_path() {
        let path = Path::new("/q/domain-1-a b?é#%/decant-ram");
        assert_eq!(uri(path), "unix:///q/domain-1-a%20b%3F%C3%A9%23%25/decant-ram");
    }

    #[test]
    fn a_destination_connects_only_to_its_own_qemu_and_for_a_service_that_it_has_chosen() {
        let directory = tempfile::tempdir().unwrap();
        let (path, pid) = (directory.path().join("socket"), std::process::id() as i32);
        let _listener = UnixListener::bind(&path).unwrap();
        let sockets = Sockets([(Service::Migration, path.clone())].into(), None);
        assert!(sockets.connect(Service::Migration, pid).is_ok());
        assert!(sockets.connect(Service::Migration, pid + 1).is_err());
        assert!(sockets.connect(Service::Nbd, pid).is_err());
        drop(sockets);
        assert!(!path.exists());
    }
}
