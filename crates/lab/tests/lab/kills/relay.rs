//! Stands between an agent and its libvirtd, and holds a chosen call or reply back.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::spawn;

use decant_hold::Point;
use decant_libvirt::message::{Message, Procedure};
use parking_lot::Mutex;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

/// Where it listens on its host.
pub const SOCKET: &str = "/run/relay-sock";
const LIBVIRTD: &str = "/run/libvirt/libvirt-sock";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Call {
    Remote(u32),
    Qmp(&'static str),
}

#[derive(Clone, Copy, Debug)]
pub enum Moment {
    /// libvirtd has yet to get the call.
    Before(Call),
    /// libvirtd has answered, and the agent has yet to hear it.
    After(Call),
    /// The agent waits at this hold, between two calls. No relay sees that.
    At(Point),
}

/// Lets what is held go on, if it is sent `true`. Otherwise it is dropped. Its connection ends with
/// the agent, unless libvirtd keeps that open.
pub type Release = Sender<bool>;

/// What to hold, a word that its call must have, and whom to tell.
type Trap = (Moment, String, Sender<Release>);

#[derive(Clone, Default)]
pub struct Relay(Arc<Mutex<Option<Trap>>>);

impl Relay {
    /// The calling thread must be on the host.
    pub fn start() -> io::Result<Self> {
        let (listener, relay) = (UnixListener::bind(SOCKET)?, Self::default());
        let serving = relay.clone();
        spawn(move || listener.incoming().flatten().for_each(|agent| _ = serving.serve(agent)));
        Ok(relay)
    }

    /// Holds the next such moment, once.
    pub fn hold(&self, moment: Moment) -> Receiver<Release> {
        self.hold_for(moment, "")
    }

    /// The same, for a call that names this domain. An earlier one may still be being cleared up.
    pub fn hold_for(&self, moment: Moment, domain: &str) -> Receiver<Release> {
        let (sender, receiver) = channel();
        *self.0.lock() = Some((moment, domain.into(), sender));
        receiver
    }

    fn serve(&self, agent: UnixStream) -> io::Result<()> {
        let (ends, awaited) = (Arc::new([agent, UnixStream::connect(LIBVIRTD)?]), Arc::default());
        for from in 0..2 {
            let (relay, ends, awaited) = (self.clone(), ends.clone(), Arc::clone(&awaited));
            spawn(move || {
                _ = relay.pump(&ends[from], &ends[1 - from], &awaited);
                ends.iter().for_each(|end| _ = end.shutdown(Shutdown::Both));
            });
        }
        Ok(())
    }

    /// `awaited` is the serial of the call whose reply is to be held.
    fn pump(
        &self,
        from: &UnixStream,
        to: &UnixStream,
        awaited: &Mutex<Option<u32>>,
    ) -> io::Result<()> {
        loop {
            let message = Message::read(from)?;
            let has_descriptor = message.kind == Message::CALL_WITH_DESCRIPTORS;
            let descriptor = has_descriptor.then(|| receive_descriptor(from)).transpose()?;
            let has = |word: &str| String::from_utf8_lossy(&message.body).contains(word);
            let is_due = |(moment, word, _): &mut Trap| match *moment {
                Moment::Before(call) => call.is(&message) && has(word),
                Moment::After(call) if call.is(&message) && has(word) => {
                    *awaited.lock() = Some(message.serial);
                    false
                }
                Moment::At(_) => false,
                Moment::After(_) => {
                    let is_its_reply = |it: &mut u32| *it == message.serial;
                    message.kind == Message::REPLY && awaited.lock().take_if(is_its_reply).is_some()
                }
            };
            let due = self.0.lock().take_if(is_due);
            if let Some((.., test)) = due {
                let (release, released) = channel();
                if test.send(release).is_ok() && released.recv() != Ok(true) {
                    continue;
                }
            }
            message.write(to)?;
            descriptor.iter().try_for_each(|it| send_descriptor(to, it))?;
        }
    }
}

impl Call {
    fn is(self, message: &Message) -> bool {
        let is_named = match self {
            Self::Remote(number) => message.procedure == Procedure::remote(number),
            Self::Qmp(name) => {
                String::from_utf8_lossy(&message.body).contains(&format!("\"{name}\""))
            }
        };
        is_named && [Message::CALL, Message::CALL_WITH_DESCRIPTORS].contains(&message.kind)
    }
}

fn receive_descriptor(from: &UnixStream) -> io::Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    recvmsg(from, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    let descriptor = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    descriptor.ok_or(io::ErrorKind::UnexpectedEof.into())
}

fn send_descriptor(to: &UnixStream, descriptor: &OwnedFd) -> io::Result<()> {
    let descriptors = [descriptor.as_fd()];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    Ok(sendmsg(to, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL).map(drop)?)
}
