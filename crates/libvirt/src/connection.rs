//! A client's connection to libvirtd, on which it makes one call at a time.

use std::collections::BTreeSet;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

use crate::message::{Message, Procedure};
use crate::qemu_events::{QEMU_EVENT, QemuEvent};
use crate::xdr::{Decoder, Encoder};
use crate::{Domain, Error, Lifecycle, Uuid};

const OPEN: Procedure = Procedure::remote(1);
const CLOSE: Procedure = Procedure::remote(2);
const AUTH_LIST: Procedure = Procedure::remote(66);
const AUTH_POLKIT: Procedure = Procedure::remote(70);
const LIFECYCLE_EVENT: Procedure = Procedure::remote(318);
const POLKIT: u32 = 2;
/// `VIR_DOMAIN_EVENT_STOPPED`, with the details `DESTROYED` and `SAVED`.
const DESTROYED: (u32, u32) = (5, 1);
const SAVED: (u32, u32) = (5, 4);

/// How a domain's QEMU has ended at its guest's wish, or at its owner's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CleanEnd {
    /// The guest has powered itself off.
    ShutDown,
    /// As by `virsh destroy`.
    Destroyed,
    /// The whole guest is in a file.
    Saved,
}

/// libvirt itself gives up after waiting 30 s for another client's job, and says whose it is.
pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(40);

/// How long a connection that is dropped waits to be let go.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(100);

/// An open connection to `qemu:///system`.
///
/// libvirt ties a migration to the connection that began it. When that closes, a source's job ends,
/// and a destination's waiting QEMU is destroyed.
#[derive(Debug)]
pub struct Connection {
    socket: UnixStream,
    serial: u32,
    /// A URI is open, and the socket has not been lent to another holder, who may keep it open.
    needs_close: AtomicBool,
    /// The domains that events have named since the last wait. An event that names none counts as "".
    named: BTreeSet<String>,
    followed: Option<Uuid>,
    history: Vec<Lifecycle>,
    seen_end: Option<CleanEnd>,
    qemu_events: Vec<QemuEvent>,
}

/// A call whose reply has yet to be read.
struct Sent {
    procedure: Procedure,
    serial: u32,
    began: Instant,
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.needs_close.store(false, Relaxed);
        self.socket.as_fd()
    }
}

/// libvirtd logs an error for each client that hangs up without saying so.
impl Drop for Connection {
    fn drop(&mut self) {
        if *self.needs_close.get_mut() && self.set_timeout(Some(CLOSE_TIMEOUT)).is_ok() {
            _ = self.call(CLOSE, Encoder::default());
        }
    }
}

impl Connection {
    /// Connects to libvirtd's read-write socket, which admits root without a password.
    pub fn open(socket: &Path) -> Result<Self, Error> {
        Self::open_uri(socket, "qemu:///system", DEFAULT_TIMEOUT)
    }

    /// To any of libvirt's daemons, with no call made.
    pub(crate) fn connect(socket: &Path, timeout: Duration) -> Result<Self, Error> {
        let socket = UnixStream::connect(socket)
            .map_err(|error| Error::Unreachable(socket.into(), error))?;
        let mut this = Self {
            socket,
            serial: 0,
            needs_close: false.into(),
            named: BTreeSet::new(),
            followed: None,
            history: Vec::new(),
            seen_end: None,
            qemu_events: Vec::new(),
        };
        this.set_timeout(Some(timeout))?;
        Ok(this)
    }

    pub(crate) fn open_uri(socket: &Path, uri: &str, timeout: Duration) -> Result<Self, Error> {
        let mut this = Self::connect(socket, timeout)?;
        let methods = this.call(AUTH_LIST, Encoder::default())?;
        if Decoder::new(&methods).array(Decoder::u32)?.contains(&POLKIT) {
            this.call(AUTH_POLKIT, Encoder::default())?;
        }
        this.call(OPEN, Encoder::default().u32(1).bytes(uri).u32(0))?;
        this.needs_close = true.into();
        Ok(this)
    }

    /// How long each later call may take. `None` is for ever.
    pub fn set_timeout(&mut self, timeout: Option<Duration>) -> Result<(), Error> {
        let set = self.socket.set_read_timeout(timeout);
        set.and_then(|()| self.socket.set_write_timeout(timeout)).map_err(Error::Disconnected)
    }

    /// Whether libvirtd has gone, or a call has timed out.
    pub fn is_closed(&self) -> bool {
        self.poll(PollFlags::RDHUP, Duration::ZERO)
    }

    /// Waits for any event that was subscribed to, and says whether one has come since the last wait.
    pub fn wait_for_event(&mut self, timeout: Duration) -> Result<bool, Error> {
        Ok(!self.wait_for_names(timeout)?.is_empty())
    }

    /// The same, but gives the names of the domains that those events were about.
    pub fn wait_for_names(&mut self, timeout: Duration) -> Result<BTreeSet<String>, Error> {
        if self.named.is_empty() && self.poll(PollFlags::IN, timeout) {
            self.receive()?;
        }
        Ok(std::mem::take(&mut self.named))
    }

    /// From now on keeps what events say of that domain, also those that come during a call.
    pub fn follow(&mut self, domain: Uuid) {
        self.followed = Some(domain);
    }

    /// What has happened to the [followed](Self::follow) domain, as far as events have been read.
    pub fn history(&self) -> &[Lifecycle] {
        &self.history
    }

    /// Set if the first end in that history was a clean one.
    pub fn seen_end(&self) -> Option<CleanEnd> {
        self.seen_end
    }

    /// The [subscribed](Self::subscribe_to_qemu) events that have been read since the last call.
    pub fn take_qemu_events(&mut self) -> Vec<QemuEvent> {
        std::mem::take(&mut self.qemu_events)
    }

    /// Makes a call, and returns the body of its reply.
    pub fn call(&mut self, procedure: Procedure, arguments: Encoder) -> Result<Vec<u8>, Error> {
        self.call_with(procedure, arguments, &[])
    }

    /// Ends the connection, even if libvirtd [keeps it open](Self::keep_open).
    pub fn hang_up(&self) {
        _ = self.socket.shutdown(Shutdown::Both);
    }

    pub(crate) fn descriptor(&self) -> Result<OwnedFd, Error> {
        self.as_fd().try_clone_to_owned().map_err(|error| self.close(error))
    }

    pub(crate) fn call_with(
        &mut self,
        procedure: Procedure,
        arguments: Encoder,
        descriptors: &[OwnedFd],
    ) -> Result<Vec<u8>, Error> {
        let sent = self.send(procedure, arguments, descriptors)?;
        self.await_reply(sent)
    }

    /// Makes a call, and does `work` while libvirtd answers. The answer may take `timeout` more.
    pub(crate) fn call_during<T>(
        &mut self,
        (procedure, arguments): (Procedure, Encoder),
        timeout: Duration,
        work: impl FnOnce() -> T,
    ) -> (Result<Vec<u8>, Error>, T) {
        let (sent, done) = (self.send(procedure, arguments, &[]), work());
        let reply = sent.and_then(|sent| {
            let usual = self.socket.read_timeout().map_err(Error::Disconnected)?;
            self.set_timeout(Some(timeout))?;
            let reply = self.await_reply(sent);
            self.set_timeout(usual).and(reply)
        });
        (reply, done)
    }

    fn send(
        &mut self,
        procedure: Procedure,
        arguments: Encoder,
        descriptors: &[OwnedFd],
    ) -> Result<Sent, Error> {
        self.serial = self.serial.wrapping_add(1);
        let (serial, mut kind, mut body) = (self.serial, Message::CALL, arguments.finish());
        if !descriptors.is_empty() {
            kind = Message::CALL_WITH_DESCRIPTORS;
            body = [Encoder::default().u32(descriptors.len() as u32).finish(), body].concat();
        }
        let began = Instant::now();
        let sent = Message { procedure, kind, serial, status: 0, body }.write(&self.socket);
        sent.and_then(|()| descriptors.iter().try_for_each(|it| self.send_descriptor(it)))
            .map_err(|error| self.close(error))?;
        Ok(Sent { procedure, serial, began })
    }

    fn await_reply(&mut self, Sent { procedure, serial, began }: Sent) -> Result<Vec<u8>, Error> {
        loop {
            let reply = self.receive()?;
            if (reply.kind, reply.serial) == (Message::REPLY, serial) {
                // `DECANT_LOG=info,decant_libvirt=trace` shows where a move's time goes. Off because a
                // move makes hundreds of calls. See journal/a-domains-fixed-costs.md.
                let (procedure, took_us) = (procedure.number, began.elapsed().as_micros());
                tracing::trace!(procedure, took_us, "libvirt has answered");
                return if reply.status == 0 { Ok(reply.body) } else { Err(refusal(&reply.body)?) };
            }
        }
    }

    fn send_descriptor(&self, descriptor: &OwnedFd) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, rights) = (SendAncillaryBuffer::new(&mut space), [descriptor.as_fd()]);
        control.push(SendAncillaryMessage::ScmRights(&rights));
        sendmsg(&self.socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    fn receive(&mut self) -> Result<Message, Error> {
        let message = Message::read(&self.socket).map_err(|error| self.close(error))?;
        if message.kind == Message::EVENT {
            let mut body = Decoder::new(&message.body);
            let domain = body.u32().ok().and_then(|_callback| Domain::decode(&mut body).ok());
            self.named.insert(domain.map(|it| it.name).unwrap_or_default());
        }
        if message.procedure == LIFECYCLE_EVENT && self.followed.is_some() {
            let mut body = Decoder::new(&message.body);
            let (_callback, domain) = (body.u32()?, Domain::decode(&mut body)?);
            if self.followed == Some(domain.uuid) {
                let (event, detail) = (body.u32()?, body.u32()?);
                let lifecycle = Lifecycle::of(event, detail);
                let end = match (event, detail) {
                    DESTROYED => Some(CleanEnd::Destroyed),
                    SAVED => Some(CleanEnd::Saved),
                    _ => (lifecycle == Lifecycle::PoweredOff).then_some(CleanEnd::ShutDown),
                };
                let is_first = !self.history.contains(&Lifecycle::Ended);
                self.seen_end = self.seen_end.or(end.filter(|_| is_first));
                self.history.push(lifecycle);
            }
        }
        if (message.kind, message.procedure) == (Message::EVENT, QEMU_EVENT) {
            self.qemu_events.push(QemuEvent::decode(&message)?);
        }
        Ok(message)
    }

    /// After half a message, nothing more can be read or written.
    fn close(&self, cause: io::Error) -> Error {
        self.hang_up();
        Error::Disconnected(match cause.kind() {
            io::ErrorKind::WouldBlock => io::ErrorKind::TimedOut.into(),
            io::ErrorKind::UnexpectedEof => io::Error::other("libvirtd has exited"),
            _ => cause,
        })
    }

    fn poll(&self, flags: PollFlags, timeout: Duration) -> bool {
        let timeout = Timespec::try_from(timeout).expect("a short time");
        poll(&mut [PollFd::new(&self.socket, flags)], Some(&timeout)) == Ok(1)
    }
}

/// Decodes the start of a `remote_error`.
fn refusal(body: &[u8]) -> Result<Error, Error> {
    let mut error = Decoder::new(body);
    let (code, _module, has_message) = (error.i32()?, error.i32()?, error.u32()? != 0);
    let message = if has_message { error.bytes()? } else { b"an unknown error" };
    let message = String::from_utf8_lossy(message);
    // A `VIR_ERR_XML_DETAIL` quotes the XML after its first line.
    let first_line = message.lines().next().filter(|_| code == 35).map(crate::xml::without_quotes);
    Ok(Error::Refused { code, message: first_line.unwrap_or_else(|| message.into_owned()) })
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;

    use super::*;

    /// The calls that a libvirtd gets from a connection that is opened, used by `act` and dropped.
    fn calls(act: impl FnOnce(&Connection)) -> Vec<Procedure> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("sock");
        let listener = UnixListener::bind(&path).unwrap();
        let libvirtd = std::thread::spawn(move || {
            let (client, mut calls) = (listener.accept().unwrap().0, Vec::new());
            while let Ok(call) = Message::read(&client) {
                calls.push(call.procedure);
                _ = Message { kind: Message::REPLY, body: vec![0; 4], ..call }.write(&client);
            }
            calls
        });
        act(&Connection::open(&path).unwrap());
        libvirtd.join().unwrap()
    }

    #[test]
    fn a_connection_says_that_it_closes_unless_another_holder_may_keep_it_open() {
        assert_eq!(calls(|_| ()), [AUTH_LIST, OPEN, CLOSE]);
        assert_eq!(calls(|it| drop(it.descriptor())), [AUTH_LIST, OPEN]);
    }

    #[test]
    fn a_syntax_error_does_not_quote_the_xml() {
        let text = b"(domain):7: no name\n<graphics passwd='secret' &>\n--^";
        let head = [35, 20, 1, text.len() as u32].map(u32::to_be_bytes);
        let error = refusal(&[head.as_flattened(), text].concat()).unwrap();
        assert_eq!(error.to_string(), "libvirt says: (domain):7: no name");
    }

    #[test]
    fn an_unknown_entity_is_not_named() {
        let text = b"(domain):7: Entity 'secret' not defined";
        let head = [35, 20, 1, text.len() as u32].map(u32::to_be_bytes);
        let libvirts = refusal(&[head.as_flattened(), text, b"\0"].concat()).unwrap();
        let xml = "<domain><graphics passwd='&secret;'/></domain>";
        for error in [libvirts, crate::DomainXml::parse(xml).err().unwrap()] {
            let said = error.to_string();
            assert!(said.to_lowercase().contains("entity") && !said.contains("secret"), "{said}");
        }
    }
}
