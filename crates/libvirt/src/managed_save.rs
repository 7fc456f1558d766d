//! A domain's managed save image.

use crate::message::Procedure;
use crate::xdr::Decoder;
use crate::{Connection, Domain, Error};

const HAS_IMAGE: Procedure = Procedure::remote(183);
const REMOVE_IMAGE: Procedure = Procedure::remote(184);

impl Connection {
    /// What libvirtd believes. It looks for the file only as it starts.
    pub fn has_managed_save(&mut self, domain: &Domain) -> Result<bool, Error> {
        Ok(Decoder::new(&self.call(HAS_IMAGE, domain.encode().u32(0))?).u32()? != 0)
    }

    /// It fails, and libvirtd goes on believing in the image, if there is no file to remove.
    pub fn remove_managed_save(&mut self, domain: &Domain) -> Result<(), Error> {
        self.call(REMOVE_IMAGE, domain.encode().u32(0)).map(drop)
    }
}
