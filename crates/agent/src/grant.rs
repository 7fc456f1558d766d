//! How a source proves to a destination that it may start a domain there.
//!
//! A host's certificate is not enough: whoever has libvirt start a domain is as good as root. So the
//! source first leaves a *grant* in the destination's libvirtd, by the caller's URI, with the
//! transport and the credentials that libvirt's own migration would use. A grant is the
//! definition of an empty domain, since only one who may define domains there should pass. Its UUID is
//! a hash of the attempt and its ticket, so listing it gives nothing away.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use aws_lc_rs::digest::{SHA256, digest};
use decant_api::agent::Attempt;
use decant_domain::Libvirt;
use decant_libvirt::{Connection, Domain, Uuid};

const PREFIX: &str = "decant-grant-";
/// Far longer than a source waits for the answer to the request that a grant is for.
const LIFETIME: Duration = Duration::from_secs(1800);

/// It includes a login by ssh.
const VIRSH_TIMEOUT: Duration = Duration::from_secs(30);
/// What `timeout` exits with.
const TIMED_OUT: i32 = 124;

/// An attempt's grant. The destination is whichever host has it.
pub fn of(attempt: &Attempt) -> Domain {
    let Attempt { id, ticket, vm, epoch, source, .. } = attempt;
    let domain = vm.domain().map(|settings| settings.uuid);
    let text = serde_json::json!(["decant grant", id, ticket, vm.name, domain, epoch, source]);
    Domain { name: format!("{PREFIX}{id}"), uuid: hash(&text.to_string()) }
}

/// The grant for one request about a domain's images.
pub fn of_ticket(ticket: &str) -> Domain {
    let uuid = hash(&format!("decant request {ticket}"));
    Domain { name: format!("{PREFIX}{uuid}"), uuid }
}

pub fn new_ticket() -> String {
    format!("{:032x}", rand::random::<u128>())
}

fn hash(text: &str) -> Uuid {
    let hash = digest(&SHA256, text.as_bytes());
    Uuid(*hash.as_ref().first_chunk().expect("SHA-256 is longer than a UUID"))
}

/// Removes a grant from this host's libvirtd, and says whether it was there.
pub fn take(connection: &mut Connection, grant: &Domain) -> Result<bool, decant_libvirt::Error> {
    match connection.undefine(grant) {
        Err(error) if error.is_no_domain() => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

/// Removes the grants that a source could not withdraw, since it died or was cut off.
#[derive(Default)]
pub struct Sweeper {
    /// The grants that the last look found, and when that was.
    last: Option<(Instant, Vec<Domain>)>,
}

impl Sweeper {
    /// Call it often. It looks once in a [`LIFETIME`].
    pub fn sweep(&mut self, libvirt: &Libvirt, now: Instant) -> Result<(), decant_libvirt::Error> {
        for grant in self.stale(now, || libvirt.connect()?.all_domains())? {
            let mut connection = libvirt.connect()?;
            // A domain that only has such a name has more than a grant's memory.
            if connection.memory_mib(&grant)? <= 1 {
                take(&mut connection, &grant)?;
            }
        }
        Ok(())
    }

    fn stale<E>(
        &mut self,
        now: Instant,
        list: impl FnOnce() -> Result<Vec<Domain>, E>,
    ) -> Result<Vec<Domain>, E> {
        if self.last.as_ref().is_some_and(|(at, _)| now < *at + LIFETIME) {
            return Ok(Vec::new());
        }
        let mut grants = list()?;
        grants.retain(|it| it.name.starts_with(PREFIX));
        let earlier = self.last.replace((now, grants.clone())).map(|it| it.1).unwrap_or_default();
        grants.retain(|it| earlier.contains(it));
        Ok(grants)
    }
}

/// Reaches another host's libvirtd as this one's would.
#[derive(Clone, Copy)]
pub struct Virsh {
    timeout: Duration,
}

#[derive(Debug, thiserror::Error)]
pub enum VirshError {
    #[error("libvirtd at {0} has not answered for {1} s")]
    Silent(String, u64),
    #[error("{0}")]
    Failed(String),
}

impl Virsh {
    /// It waits no longer for a host than a move does.
    pub fn new(move_timeout: Duration) -> Self {
        Self { timeout: move_timeout.min(VIRSH_TIMEOUT) }
    }

    /// The first label of the name of the host at `uri`.
    pub fn hostname(self, uri: &str) -> Result<String, VirshError> {
        self.run(uri, "hostname", "").map(first_label)
    }

    /// Leaves a grant in the libvirtd at `uri`, and gives its [`Self::hostname`].
    pub fn leave(self, uri: &str, Domain { name, uuid }: &Domain) -> Result<String, VirshError> {
        let xml = format!(
            "<domain type='qemu'><name>{name}</name><uuid>{uuid}</uuid>\
             <memory unit='MiB'>1</memory><os><type>hvm</type></os></domain>"
        );
        self.run(uri, "hostname; define /proc/self/fd/0", &xml).map(first_label)
    }

    /// Removes a grant from the libvirtd at `uri`, unless the destination has taken it. The caller's
    /// answer does not wait long for a host that is lost.
    pub fn withdraw(self, uri: &str, grant: &Domain) {
        let (uri, command) = (uri.to_owned(), format!("undefine {}", grant.uuid));
        let (done, is_done) = std::sync::mpsc::channel();
        _ = decant_threads::spawn("withdraw", move || done.send(self.run(&uri, &command, "")));
        _ = is_done.recv_timeout(Duration::from_secs(1));
    }

    fn run(self, uri: &str, commands: &str, input: &str) -> Result<String, VirshError> {
        let seconds = self.timeout.as_secs();
        let run = || {
            let mut child = Command::new("timeout")
                .args([
                    &seconds.to_string(),
                    "virsh",
                    "--quiet",
                    &format!("--connect={uri}"),
                    commands,
                ])
                .env("LC_ALL", "C")
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .stderr(Stdio::piped())
                .spawn()?;
            // If virsh has exited already, its own words say why.
            _ = child.stdin.take().expect("it is piped").write_all(input.as_bytes());
            child.wait_with_output()
        };
        let output = run().map_err(|it| VirshError::Failed(format!("cannot run virsh: {it}")))?;
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        match output.status.code() {
            Some(0) => Ok(text(&output.stdout)),
            Some(TIMED_OUT) => Err(VirshError::Silent(uri.into(), seconds)),
            _ => Err(VirshError::Failed(format!(
                "virsh failed on {uri} ({}): {}",
                output.status,
                text(&output.stderr)
            ))),
        }
    }
}

fn first_label(output: String) -> String {
    output.split(['.', '\n']).next().unwrap_or_default().into()
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::{UnixListener, UnixStream};
    use std::sync::Arc;

    use decant_libvirt::message::{Message, Procedure};
    use decant_libvirt::xdr::{Decoder, Encoder};
    use parking_lot::Mutex;

    use super::*;

    /// Answers as a libvirtd that has these definitions, each with its memory in KiB.
    fn serve(socket: &UnixStream, defined: &Mutex<Vec<(Domain, u64)>>) {
        let [get_max_memory, undefine, list_all] = [17, 231, 273].map(Procedure::remote);
        while let Ok(call) = Message::read(socket) {
            let (mut defined, mut body) = (defined.lock(), Encoder::default());
            let named = || Domain::decode(&mut Decoder::new(&call.body)).unwrap();
            if call.procedure == list_all {
                let start = body.u32(defined.len() as u32);
                body = defined.iter().fold(start, |to, it| to.fixed(&it.0.encode().finish()));
            } else if call.procedure == get_max_memory {
                body = body.u64(defined.iter().find(|it| it.0 == named()).unwrap().1);
            } else if call.procedure == undefine {
                defined.retain(|it| it.0 != named());
            }
            let body = body.u32(0).finish();
            Message { kind: Message::REPLY, body, ..call }.write(socket).unwrap();
        }
    }

    #[test]
    fn x16_a_sweep_removes_a_stale_grant_and_spares_a_domain_of_such_a_name() {
        let directory = tempfile::tempdir().unwrap();
        let libvirt = Libvirt { socket: directory.path().join("socket"), ..Libvirt::default() };
        let (stale, namesake) = ((of_ticket("old"), 1024), (of_ticket("namesake"), 2048));
        let defined = Arc::new(Mutex::new(vec![stale.clone(), namesake.clone()]));
        let (listener, served) = (UnixListener::bind(&libvirt.socket).unwrap(), defined.clone());
        let accept = move || listener.incoming().for_each(|it| serve(&it.unwrap(), &served));
        decant_threads::spawn("libvirtd", accept).unwrap();

        let (mut sweeper, start) = (Sweeper::default(), Instant::now());
        sweeper.sweep(&libvirt, start).unwrap();
        assert_eq!(*defined.lock(), [stale, namesake.clone()]);
        let fresh = (of_ticket("new"), 1024);
        defined.lock().push(fresh.clone());
        sweeper.sweep(&libvirt, start + LIFETIME).unwrap();
        assert_eq!(*defined.lock(), [namesake, fresh]);
    }

    #[test]
    fn x16_only_a_grant_that_has_outlasted_its_request_is_stale() {
        let (mut sweeper, start) = (Sweeper::default(), Instant::now());
        let [old, new] = ["old", "new"].map(of_ticket);
        let web = Domain { name: "web".into(), uuid: hash("web") };
        let mut stale = |after, all: &[&Domain]| {
            let list = || Ok::<_, ()>(all.iter().copied().cloned().collect());
            sweeper.stale(start + after, list).unwrap()
        };
        assert_eq!(stale(Duration::ZERO, &[&web, &old]), []);
        assert_eq!(stale(LIFETIME / 2, &[&web, &old]), []);
        assert_eq!(stale(LIFETIME, &[&web, &old, &new]), [old]);
    }
}
