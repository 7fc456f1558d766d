//! An offline migration moves only a definition, so libvirtd makes it.

use std::sync::Arc;

use decant_libvirt::DomainXml;
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::Decoder;

use super::Session;
use crate::call::Handle;
use crate::replies::Refusal;

impl Session {
    /// Forwards an offline migration, unless libvirt would delete a TPM's state that it does not copy.
    pub(super) fn move_definition(self: &Arc<Self>, handle: &Handle, call: Message) {
        const GET_XML: Procedure = Procedure::remote(14);
        const INACTIVE: u32 = 2;
        const HAS_TPM: &str = "libvirt would delete the state of its TPM, which an offline migration \
                               does not copy; leave out `--undefinesource`, copy that state, and then \
                               run `virsh undefine`";
        let body = handle.domain.encode().u32(INACTIVE).finish();
        let ask = Message { procedure: GET_XML, kind: Message::CALL, serial: 0, status: 0, body };
        self.ask(ask, move |this, reply| {
            this.serve(call, move |this, call| {
                let text = Decoder::new(&reply.body).string().ok().filter(|_| reply.status == 0);
                match text.as_deref().and_then(|it| DomainXml::parse(it).ok()) {
                    Some(xml) if xml.has_transient_tpm() => {
                        this.refuse(&call, Refusal::Failed, HAS_TPM)
                    }
                    Some(_) => this.forward(&call, &[]),
                    None => {
                        this.refuse(&call, Refusal::Failed, "decant cannot read its definition")
                    }
                }
            })
        })
    }
}
