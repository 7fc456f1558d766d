//! The destination's end of [the relay](crate::relay). Its own VMM says which socket a service is.

use std::sync::Arc;

use decant_protocol::handshake::{Refusal, Reply};
use decant_protocol::relay::Service;
use decant_threads::Reserved;
use decant_vmm::Vmm;

use crate::link::Link;
use crate::net::{Connection, Error};
use crate::relay::{Streams, Unpaced};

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
            Ok((replying, self.streams.add(local, connection)?))
        };
        let (replying, (stream, receiver)) = open().inspect_err(|error| {
            _ = sender.greet(&Reply::Err(Refusal::Relay(error.to_string())));
        })?;
        sender.greet(accept)?;
        let replies = stream.clone();
        replying.run(move || replies.send_all(Unpaced));
        Ok(move |link: &Link| stream.receive_all(receiver, |bytes| link.on_received(bytes)))
    }

    pub fn close(&self) {
        self.streams.close();
    }
}
