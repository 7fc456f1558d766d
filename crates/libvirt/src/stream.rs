//! The phases of a migration whose RAM goes by QEMU's own stream.

use std::time::Duration;

use crate::calls::{BEGIN3, FINISH3, PERFORM3, PREPARE3};
use crate::connection::DEFAULT_TIMEOUT;
use crate::xdr::{Decoder, Encoder};
use crate::{Begun, Connection, Domain, Error, Parameter};

/// What Prepare gives, for the source's Perform.
#[derive(Clone, Debug)]
pub struct Prepared {
    /// libvirt's notes to its peer, such as the port for disk copies.
    pub cookie: String,
    /// Where QEMU listens, if libvirt has added to the URI that it was given.
    pub uri: Option<String>,
}

impl Connection {
    /// As [`Self::begin`], with the migration's parameters.
    pub fn begin_with(
        &mut self,
        domain: &Domain,
        parameters: &[(&str, Parameter)],
        flags: u32,
    ) -> Result<Begun, Error> {
        let arguments = Parameter::encode_all(domain.encode(), parameters);
        let reply = self.call(BEGIN3, arguments.u32(flags))?;
        let mut reply = Decoder::new(&reply);
        Ok(Begun { cookie: reply.string()?, xml: reply.string()? })
    }

    /// As [`Self::prepare`]. The `parameters` must have `destination_xml` and `migrate_uri`.
    pub fn prepare_with(
        &mut self,
        parameters: &[(&str, Parameter)],
        cookie: &str,
        flags: u32,
        timeout: Duration,
    ) -> Result<Prepared, Error> {
        let arguments = Parameter::encode_all(Encoder::default(), parameters);
        self.set_timeout(Some(timeout))?;
        let reply = self.call(PREPARE3, arguments.bytes(cookie).u32(flags))?;
        self.set_timeout(Some(DEFAULT_TIMEOUT))?;
        let mut reply = Decoder::new(&reply);
        let (cookie, has_uri) = (reply.string()?, reply.u32()? != 0);
        Ok(Prepared { cookie, uri: has_uri.then(|| reply.string()).transpose()? })
    }

    /// On the source, within Begin's job: has QEMU send the guest, and gives the cookie for Finish.
    ///
    /// It takes as long as that does, and leaves the guest paused. If it fails, libvirt ends the job.
    /// If this connection ends, it goes on.
    pub fn perform_phase(
        &mut self,
        domain: &Domain,
        parameters: &[(&str, Parameter)],
        cookie: &str,
        flags: u32,
    ) -> Result<String, Error> {
        const NO_PEER: u32 = 0;
        let arguments = Parameter::encode_all(domain.encode().u32(NO_PEER), parameters);
        self.set_timeout(None)?;
        let reply = self.call(PERFORM3, arguments.bytes(cookie).u32(flags));
        self.set_timeout(Some(DEFAULT_TIMEOUT))?;
        Ok(Decoder::new(&reply?).string()?)
    }

    /// As a [`Self::finish`] that is not cancelled, with Perform's cookie.
    pub fn finish_with(&mut self, domain: &Domain, flags: u32, cookie: &[u8]) -> Result<(), Error> {
        let parameters = [("destination_name", domain.name.as_str().into())];
        let arguments = Parameter::encode_all(Encoder::default(), &parameters);
        self.call(FINISH3, arguments.bytes(cookie).u32(flags).u32(0)).map(drop)
    }
}
