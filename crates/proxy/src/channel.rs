//! One socket of a session, which carries messages and the descriptors that follow them.

use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use decant_libvirt::message::Message;
use parking_lot::Mutex;
use rustix::io::retry_on_intr;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

use crate::call::descriptors_after;
use crate::limits::{LARGE_MESSAGE_BYTES, Slot, Slots};

/// One thread receives, and any may send.
pub struct Channel {
    socket: UnixStream,
    sending: Mutex<()>,
}

impl Channel {
    pub fn new(socket: UnixStream) -> Self {
        Self { socket, sending: Mutex::default() }
    }

    pub fn receive(&self) -> io::Result<(Message, Vec<OwnedFd>)> {
        self.with_descriptors(Message::read(&self.socket)?)
    }

    /// A large message is not read until it has one of the `slots`, which comes with it.
    pub fn receive_within(
        &self,
        slots: &Arc<Slots>,
    ) -> io::Result<(Message, Vec<OwnedFd>, Option<Slot>)> {
        let mut length = [0; 4];
        (&self.socket).read_exact(&mut length)?;
        let slot = (u32::from_be_bytes(length) > LARGE_MESSAGE_BYTES).then(|| slots.take());
        let (message, descriptors) =
            self.with_descriptors(Message::read(length.chain(&self.socket))?)?;
        Ok((message, descriptors, slot))
    }

    fn with_descriptors(&self, message: Message) -> io::Result<(Message, Vec<OwnedFd>)> {
        let count = descriptors_after(&message).map_err(io::Error::other)?;
        let descriptors = (0..count).map(|_| self.receive_descriptor());
        Ok((message, descriptors.collect::<io::Result<_>>()?))
    }

    /// A failure closes the socket, which ends the session.
    pub fn send(&self, message: &Message, descriptors: &[OwnedFd]) {
        let _turn = self.sending.lock();
        let sent = (message.write(&self.socket))
            .and_then(|()| descriptors.iter().try_for_each(|it| self.send_descriptor(it)));
        if sent.is_err() {
            self.close();
        }
    }

    pub fn close(&self) {
        _ = self.socket.shutdown(Shutdown::Both);
    }

    pub fn duplicate(&self) -> io::Result<OwnedFd> {
        self.socket.try_clone().map(Into::into)
    }

    /// Each descriptor comes with one byte of its own.
    pub fn receive_descriptor(&self) -> io::Result<OwnedFd> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
        let into = &mut [IoSliceMut::new(&mut byte)];
        retry_on_intr(|| recvmsg(&self.socket, into, &mut control, RecvFlags::CMSG_CLOEXEC))?;
        let descriptor = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        descriptor.ok_or_else(|| io::Error::other("a descriptor was announced and did not come"))
    }

    pub fn send_descriptor(&self, descriptor: &OwnedFd) -> io::Result<()> {
        let descriptors = [descriptor.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        let byte = [IoSlice::new(&[0])];
        retry_on_intr(|| sendmsg(&self.socket, &byte, &mut control, SendFlags::NOSIGNAL))?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::{Read, Write};

    use decant_libvirt::message::Procedure;

    use super::*;

    #[test]
    fn descriptors_arrive_with_their_message_and_the_next_message_is_whole() {
        let [sender, receiver] = <[_; 2]>::from(UnixStream::pair().unwrap()).map(Channel::new);
        let message = |kind, body: &[u8]| {
            let procedure = Procedure::remote(249);
            Message { procedure, kind, serial: 7, status: 0, body: body.into() }
        };
        let (with_two, plain) = (message(4, &[0, 0, 0, 2]), message(Message::CALL, b"next"));
        let pipes = [b"a", b"b"].map(|text| {
            let (reader, mut writer) = io::pipe().unwrap();
            writer.write_all(text).map(|()| OwnedFd::from(reader)).unwrap()
        });
        sender.send(&with_two, &pipes);
        sender.send(&plain, &[]);

        let (first, descriptors) = receiver.receive().unwrap();
        let mut texts = String::new();
        for descriptor in descriptors {
            File::from(descriptor).read_to_string(&mut texts).unwrap();
        }
        assert_eq!((first, texts.as_str()), (with_two, "ab"));
        assert_eq!(receiver.receive().unwrap().0, plain);
    }
}
