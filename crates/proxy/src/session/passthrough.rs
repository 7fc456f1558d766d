//! Passes a Perform call on to libvirtd, with the agent's consent, and has the agent judge the reply.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use decant_api::proxy::{Ending, Unserved};
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::{Decoder, Encoder};
use decant_libvirt::{Connection, DomainXml};
use decant_threads::Reserved;

use super::Session;
use crate::call::{self, Handle};
use crate::replies::Refusal;
use crate::source_events::SourceEvents;

/// `MigrateConfirm3Params`.
const CONFIRM: Procedure = Procedure::remote(307);

/// How long a caller's Confirm waits for the agent to remove the definition. A later agent does it too.
const UNDEFINE_TIMEOUT: Duration = Duration::from_secs(10);

impl Session {
    /// Sees to it that the caller's Prepare harms nothing, since no agent hears of the move before it.
    pub(super) fn begin(self: &Arc<Self>, handle: Handle, call: Message) {
        self.ask(call, move |this, reply| match reply.status {
            0 => {
                this.serve(reply, move |this, reply| match harmless(&reply.body, this.library()) {
                    Ok(body) => this.reply(&reply, 0, body),
                    Err(why) => {
                        tracing::warn!(vm = handle.domain.name, %why, "refusing a migration");
                        this.cancel_and_refuse(&handle, reply, why.to_string())
                    }
                })
            }
            _ => this.caller.send(&reply, &[]),
        })
    }

    /// Ends a move that is not peer to peer. See [`call::keep_definition`].
    pub(super) fn confirm(self: &Arc<Self>, handle: Handle, mut call: Message) {
        call::keep_definition(&mut call, call::CONFIRMS_FLAGS);
        self.ask(call, move |this, reply| match (reply.status, Reserved::new("confirm")) {
            (0, Ok(thread)) => this.run_on(thread, move |this| {
                this.await_undefined(&handle);
                this.caller.send(&reply, &[])
            }),
            _ => this.caller.send(&reply, &[]),
        })
    }

    fn await_undefined(&self, handle: &Handle) {
        let Some(Ok(mut libvirtd)) = self.jobs.libvirtd.as_deref().map(Connection::open) else {
            return;
        };
        let deadline = Instant::now() + UNDEFINE_TIMEOUT;
        while libvirtd.is_persistent(&handle.domain).unwrap_or(false) && Instant::now() < deadline {
            std::thread::sleep(UNDEFINE_TIMEOUT / 500);
        }
    }

    /// Passes an offline migration on, unless libvirt would delete a TPM's state that it does not copy.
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
                    Some(_) => this.pass_on(&call, &[]),
                    None => {
                        this.refuse(&call, Refusal::Failed, "decant cannot read its definition")
                    }
                }
            })
        })
    }

    pub(super) fn decline(
        self: &Arc<Self>,
        handle: &Handle,
        why: &str,
        unserved: Option<Box<Unserved>>,
        call: &Message,
    ) {
        tracing::warn!(vm = handle.domain.name, why, "leaving a migration to libvirt");
        // Polls are of this migration from now on, and not of an earlier one.
        self.own_job(handle.domain.uuid).iter().for_each(|it| self.forget(handle.domain.uuid, it));
        match unserved {
            Some(unserved) => self.leave_to_libvirt(handle, *unserved, call.clone()),
            None => self.pass_on(call, &[]),
        }
    }

    /// Has libvirtd make a migration once the agent has consented, and lets the agent judge the reply.
    fn leave_to_libvirt(self: &Arc<Self>, handle: &Handle, unserved: Unserved, mut call: Message) {
        let id = MigrationId(rand::random());
        let (is_peer_to_peer, allows_postcopy) = (unserved.uri.is_some(), unserved.allows_postcopy);
        // Only a caller that is not peer to peer has a cookie from its destination.
        let has_begun = unserved.destination.is_some();
        let refuse = |call: Message, why: String| match has_begun {
            true => self.cancel_and_refuse(handle, call, why),
            false => self.refuse(&call, Refusal::Failed, &why),
        };
        let given_xml = unserved.destination_xml.clone();
        let consent = self.jobs.agent.ask_consent(id, unserved).and_then(|(terms, connection)| {
            // An XML that the proxy read for itself would be stale if a snapshot got libvirt's job first.
            // So a call without one is left to the destination's hook.
            let given = given_xml.filter(|_| is_peer_to_peer).zip(self.library());
            let xml = given
                .and_then(|(xml, library)| DomainXml::parse(&xml).ok()?.with_held_images(library));
            call::amend(&mut call, terms, xml)
                .and_then(|()| call::forbid_postcopy(&mut call))
                .map(|()| (terms, connection))
                .map_err(|it| it.to_string())
        });
        let (terms, connection) = match consent {
            Ok(consent) => consent,
            Err(why) => {
                tracing::warn!(vm = handle.domain.name, why, "refusing a migration");
                return refuse(call, why);
            }
        };
        if is_peer_to_peer {
            call::keep_definition(&mut call, call::PERFORMS_FLAGS);
        }
        let Ok(thread) = Reserved::new("passage") else {
            return refuse(call, "decant's proxy cannot start a thread".into());
        };
        let domain = handle.domain.uuid;
        let events = self
            .jobs
            .libvirtd
            .as_ref()
            .and_then(|it| SourceEvents::follow(it, &handle.domain).ok()?);
        let job = self.jobs.pass_on(domain, id, allows_postcopy);
        self.insure(domain, id, &call);
        // Any other move commits only in the caller's own Finish, so it may fail with libvirtd.
        if is_peer_to_peer {
            let header = Message { body: Vec::new(), ..call };
            self.passed_on.lock().insert(id, (domain, id, Some(header)));
        }
        self.ask(call, move |this, reply| {
            drop(job);
            if is_peer_to_peer && !this.passed_on.lock().contains_key(&id) {
                return;
            }
            this.run_on(thread, move |this| {
                let has_succeeded = reply.status == 0;
                let ending = this.jobs.agent.conclude(id, has_succeeded, terms, events);
                let mut open = this.passed_on.lock();
                // libvirtd has died meanwhile, so the adopted job answers.
                if is_peer_to_peer && open.remove(&id).is_none() {
                    return;
                }
                let has_moved =
                    ending == Ending::Moved || ending == Ending::AsReplied && has_succeeded;
                let spare = if has_moved && is_peer_to_peer {
                    this.await_last_poll(domain, id)
                } else {
                    None
                };
                drop(open);
                match ending {
                    Ending::Moved if !has_succeeded => {
                        this.reply(&reply, 0, Encoder::default().bytes([]))
                    }
                    Ending::Moved | Ending::AsReplied => this.caller.send(&reply, &[]),
                    Ending::Failed(why) => this.refuse(&reply, Refusal::Failed, &why),
                }
                drop(connection);
                let Some(spare) = spare else { return this.caller.forget_move(id) };
                spare.on_answered();
                this.let_success_lapse(domain, &spare);
            })
        });
    }

    /// Where this host's agent has the library. A destination's has it at the same path, unless another
    /// security module confines its domains.
    fn library(&self) -> Option<&'static str> {
        self.jobs.libraries.iter().copied().rfind(|it| Path::new(it).exists())
    }

    /// Ends the job that the caller's Begin has opened. A failed Perform does, so no Confirm will come.
    fn cancel_and_refuse(self: &Arc<Self>, handle: &Handle, call: Message, why: String) {
        // No parameters, cookie or flags, and cancelled.
        let body = handle.domain.encode().u32(0).bytes([]).u32(0).u32(1).finish();
        let confirm =
            Message { procedure: CONFIRM, kind: Message::CALL, serial: 0, status: 0, body };
        self.ask(confirm, move |this, _| this.refuse(&call, Refusal::Failed, &why));
    }
}

/// Begin's reply, with an XML that has the destination truncate no file, and keep to the images that it first opens.
fn harmless(begun: &[u8], library: Option<&str>) -> Result<Encoder, Box<dyn std::error::Error>> {
    let mut from = Decoder::new(begun);
    let (cookie, text) = (from.bytes()?, from.string()?);
    let xml = DomainXml::parse(&text)?;
    xml.check_may_pass_on()?;
    let appending = xml.with_appended_outputs().unwrap_or_else(|| text.clone());
    let xml = DomainXml::parse(&appending)?;
    let holding = library.and_then(|it| xml.with_held_images(it));
    Ok(Encoder::default().bytes(cookie).bytes(holding.as_ref().unwrap_or(&appending)))
}
