//! The destination's end of [the relay](crate::relay). Its own VMM says which socket a service is.

use std::sync::Arc;

use decant_protocol::handshake::{Refusal, Reply};
use decant_protocol::relay::Service;
use decant_threads::Reserved;
use decant_vmm::Vmm;
use nix::sys::socket::{setsockopt, sockopt};

use crate::link::Link;
use crate::net::{Connection, Error};
use crate::relay::{Streams, Unpaced};

/// The usual 208 KiB would have this thread and QEMU's take five turns for each of a mirror's requests.
const NBD_BUFFER_BYTES: usize = 2 << 20;

pub struct Relay {
    vmm: Arc<dyn Vmm>,
    streams: Streams,
}

impl Relay {
    pub fn new(vmm: Arc<dyn Vmm>) -> Arc<Self> {
        Arc::new(Self { vmm, streams: Streams::default() })
    }

    /// Answers a source's greeting with `accept`, or refuses it. Gives the work that serves the stream.
    pub fn join(
        &self,
        service: Service,
        connection: Connection,
        accept: &Reply,
    ) -> Result<impl FnOnce(&Link) + use<>, Error> {
        let sender = connection.sender.clone();
        let open = || {
            if self.streams.is_closed() {
                return Err(std::io::Error::other("the guest has been handed over"));
            }
            let replying = Reserved::new("relay-send")?;
            let local = self.vmm.open_service(service).map_err(std::io::Error::other)?;
            // QEMU's own stream is left alone, since whatever waits in a buffer lengthens its pause.
            if service == Service::Nbd {
                // Only the forced option passes `wmem_max`. Without either the copy is only slower.
                _ = setsockopt(&local, sockopt::SndBufForce, &NBD_BUFFER_BYTES)
                    .or_else(|_| setsockopt(&local, sockopt::SndBuf, &NBD_BUFFER_BYTES));
            }
            Ok((replying, self.streams.add(local, connection)?))
        };
        let (replying, (stream, receiver)) = open().inspect_err(|error| {
            _ = sender.greet(&Reply::Err(Refusal::Relay(error.to_string())));
        })?;
        sender.greet(accept)?;
        let replies = stream.clone();
        replying.run(move || replies.send_all(&replies.local, Unpaced));
        Ok(move |link: &Link| {
            stream.receive_all(receiver, &stream.local, |bytes| link.on_received(bytes))
        })
    }

    pub fn close(&self) {
        self.streams.close();
    }
}
