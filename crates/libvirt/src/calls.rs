//! The calls that decant makes, each named after libvirt's own.

use std::time::Duration;

use serde_json::{Value, json};

use crate::message::Procedure;
use crate::xdr::{Decoder, Encoder, Malformed};
use crate::{Connection, Domain, Error, JobStats, Parameter, State, Uuid};

const CREATE: Procedure = Procedure::remote(9);
const DEFINE_XML: Procedure = Procedure::remote(11);
const DESTROY: Procedure = Procedure::remote(12);
const GET_XML_DESC: Procedure = Procedure::remote(14);
const GET_AUTOSTART: Procedure = Procedure::remote(15);
const GET_MAX_MEMORY: Procedure = Procedure::remote(17);
const LOOKUP_BY_NAME: Procedure = Procedure::remote(23);
const LOOKUP_BY_UUID: Procedure = Procedure::remote(24);
const RESUME: Procedure = Procedure::remote(28);
const SET_AUTOSTART: Procedure = Procedure::remote(29);
const SHUTDOWN: Procedure = Procedure::remote(33);
const SUSPEND: Procedure = Procedure::remote(34);
const GET_SECURITY_MODEL: Procedure = Procedure::remote(122);
const IS_ACTIVE: Procedure = Procedure::remote(150);
const IS_PERSISTENT: Procedure = Procedure::remote(151);
const ABORT_JOB: Procedure = Procedure::remote(164);
const SET_MAX_DOWNTIME: Procedure = Procedure::remote(166);
const COUNT_SNAPSHOTS: Procedure = Procedure::remote(187);
const GET_STATE: Procedure = Procedure::remote(212);
const UNDEFINE_FLAGS: Procedure = Procedure::remote(231);
const LIST_ALL_DOMAINS: Procedure = Procedure::remote(273);
const GET_JOB_STATS: Procedure = Procedure::remote(298);
pub(crate) const BEGIN3: Procedure = Procedure::remote(302);
pub(crate) const PREPARE3: Procedure = Procedure::remote(303);
pub(crate) const PERFORM3: Procedure = Procedure::remote(305);
pub(crate) const FINISH3: Procedure = Procedure::remote(306);
const CONFIRM3: Procedure = Procedure::remote(307);
const REGISTER_EVENT: Procedure = Procedure::remote(316);
const GET_MAX_DOWNTIME: Procedure = Procedure::remote(387);
const CREATE_CHECKPOINT: Procedure = Procedure::remote(411);
const GET_CHECKPOINT_XML: Procedure = Procedure::remote(412);
const LIST_CHECKPOINTS: Procedure = Procedure::remote(413);
const DELETE_CHECKPOINT: Procedure = Procedure::remote(417);
const ASSOCIATE_DESCRIPTORS: Procedure = Procedure::remote(443);
const MONITOR_COMMAND: Procedure = Procedure::qemu(1);

/// Which of a domain's two descriptions to get, as it would go to another host.
#[derive(Clone, Copy, Debug)]
pub enum XmlView {
    /// What runs now.
    Live,
    /// What the next start would run.
    Definition,
}

/// What Begin gives, for the destination's Prepare.
#[derive(Clone, Debug)]
pub struct Begun {
    /// libvirt's notes to its peer.
    pub cookie: String,
    /// The running domain.
    pub xml: String,
}

impl Connection {
    /// The domains that have a QEMU.
    pub fn active_domains(&mut self) -> Result<Vec<Domain>, Error> {
        const ACTIVE: u32 = 1;
        self.list_domains(ACTIVE)
    }

    /// The domains that are shut off.
    pub fn inactive_domains(&mut self) -> Result<Vec<Domain>, Error> {
        const INACTIVE: u32 = 2;
        self.list_domains(INACTIVE)
    }

    /// The domains that have no definition.
    pub fn transient_domains(&mut self) -> Result<Vec<Domain>, Error> {
        const TRANSIENT: u32 = 8;
        self.list_domains(TRANSIENT)
    }

    fn list_domains(&mut self, flags: u32) -> Result<Vec<Domain>, Error> {
        let reply = self.call(LIST_ALL_DOMAINS, Encoder::default().u32(1).u32(flags))?;
        Ok(Decoder::new(&reply).array(Domain::decode)?)
    }

    /// The domain with that UUID, if there is one. Unlike a list, this waits for no other domain's lock.
    pub fn find_by_uuid(&mut self, uuid: Uuid) -> Result<Option<Domain>, Error> {
        self.look_up(LOOKUP_BY_UUID, Encoder::default().fixed(&uuid.0))
    }

    /// The same by name.
    pub fn find_by_name(&mut self, name: &str) -> Result<Option<Domain>, Error> {
        self.look_up(LOOKUP_BY_NAME, Encoder::default().bytes(name))
    }

    fn look_up(&mut self, procedure: Procedure, key: Encoder) -> Result<Option<Domain>, Error> {
        match self.call(procedure, key) {
            Err(error) if error.is_no_domain() => Ok(None),
            reply => Ok(Some(Domain::decode(&mut Decoder::new(&reply?))?)),
        }
    }

    /// The security driver that labels this host's domains: `apparmor`, `selinux` or `none`.
    pub fn security_model(&mut self) -> Result<String, Error> {
        let reply = self.call(GET_SECURITY_MODEL, Encoder::default())?;
        // XDR gives each character of an array a word.
        let characters = Decoder::new(&reply).array(Decoder::u32)?;
        Ok(characters.into_iter().filter_map(char::from_u32).filter(|it| *it != '\0').collect())
    }

    /// Asks for an event whenever a domain starts, stops, pauses or resumes, or its devices change.
    pub fn subscribe(&mut self) -> Result<(), Error> {
        const LIFECYCLE: u32 = 0;
        const DEVICE_REMOVED: u32 = 15;
        const DEVICE_ADDED: u32 = 19;
        [LIFECYCLE, DEVICE_REMOVED, DEVICE_ADDED].into_iter().try_for_each(|event| {
            self.call(REGISTER_EVENT, Encoder::default().u32(event).u32(0)).map(drop)
        })
    }

    /// What libvirt knows of a domain's state. It does not ask QEMU.
    pub fn state(&mut self, domain: &Domain) -> Result<State, Error> {
        Ok(State::decode(&mut Decoder::new(&self.call(GET_STATE, domain.encode().u32(0))?))?)
    }

    /// Does `work`, and meanwhile finds out whether libvirtd answers for the domain. The connection is
    /// closed if it has not within `timeout` after that.
    pub fn ping_during<T>(
        &mut self,
        domain: &Domain,
        timeout: std::time::Duration,
        work: impl FnOnce() -> T,
    ) -> (Result<(), Error>, T) {
        let (reply, done) = self.call_during((GET_STATE, domain.encode().u32(0)), timeout, work);
        (reply.map(drop), done)
    }

    /// `None` for a domain that is not shut off, has crashed or was migrated.
    pub fn clean_end(&mut self, domain: &Domain) -> Result<Option<crate::CleanEnd>, Error> {
        const SHUT_OFF: u32 = 5;
        Ok(match self.state_and_reason(domain)? {
            (SHUT_OFF, 1) => Some(crate::CleanEnd::ShutDown),
            (SHUT_OFF, 2) => Some(crate::CleanEnd::Destroyed),
            (SHUT_OFF, 5) => Some(crate::CleanEnd::Saved),
            _ => None,
        })
    }

    /// Whether a domain is shut off because its QEMU has died, or its guest has panicked.
    pub fn has_crashed(&mut self, domain: &Domain) -> Result<bool, Error> {
        const SHUT_OFF_BY_CRASH: (u32, u32) = (5, 3);
        Ok(self.state_and_reason(domain)? == SHUT_OFF_BY_CRASH)
    }

    fn state_and_reason(&mut self, domain: &Domain) -> Result<(u32, u32), Error> {
        let reply = self.call(GET_STATE, domain.encode().u32(0))?;
        let mut reply = Decoder::new(&reply);
        Ok((reply.u32()?, reply.u32()?))
    }

    /// A domain's XML, with its passwords.
    pub fn xml(&mut self, domain: &Domain, view: XmlView) -> Result<String, Error> {
        const SECURE_AND_MIGRATABLE: u32 = 1 | 8;
        let inactive = if matches!(view, XmlView::Definition) { 2 } else { 0 };
        let reply =
            self.call(GET_XML_DESC, domain.encode().u32(SECURE_AND_MIGRATABLE | inactive))?;
        Ok(Decoder::new(&reply).string()?)
    }

    /// A running domain's XML as it is on this host, which alone has the aliases of its devices.
    pub fn xml_with_aliases(&mut self, domain: &Domain) -> Result<String, Error> {
        let reply = self.call(GET_XML_DESC, domain.encode().u32(0))?;
        Ok(Decoder::new(&reply).string()?)
    }

    /// All of a domain's RAM, for when its XML cannot tell.
    pub fn memory_mib(&mut self, domain: &Domain) -> Result<u64, Error> {
        Ok(Decoder::new(&self.call(GET_MAX_MEMORY, domain.encode())?).u64()?.div_ceil(1024))
    }

    /// Whether the domain has a definition, which outlives its QEMU.
    pub fn is_persistent(&mut self, domain: &Domain) -> Result<bool, Error> {
        self.ask_whether(IS_PERSISTENT, domain)
    }

    /// Whether the domain has a QEMU. A list would wait for every domain that libvirt is ending.
    pub fn is_active(&mut self, domain: &Domain) -> Result<bool, Error> {
        self.ask_whether(IS_ACTIVE, domain)
    }

    fn ask_whether(&mut self, question: Procedure, domain: &Domain) -> Result<bool, Error> {
        match self.call(question, domain.encode()) {
            Err(error) if error.is_no_domain() => Ok(false),
            reply => Ok(Decoder::new(&reply?).u32()? != 0),
        }
    }

    /// The domain's definition, unless it is transient.
    pub fn definition(&mut self, domain: &Domain) -> Result<Option<String>, Error> {
        let is_persistent = self.is_persistent(domain)?;
        is_persistent.then(|| self.xml(domain, XmlView::Definition)).transpose()
    }

    /// How many snapshots libvirt keeps a record of. It waits for no job.
    pub fn count_snapshots(&mut self, domain: &Domain) -> Result<u32, Error> {
        Ok(Decoder::new(&self.call(COUNT_SNAPSHOTS, domain.encode().u32(0))?).u32()?)
    }

    /// How many of those were taken of a running domain's disks, with no memory.
    pub fn count_disk_only_snapshots(&mut self, domain: &Domain) -> Result<u32, Error> {
        const DISK_ONLY: u32 = 1 << 7;
        Ok(Decoder::new(&self.call(COUNT_SNAPSHOTS, domain.encode().u32(DISK_ONLY))?).u32()?)
    }

    /// Whether the domain starts when its host boots.
    pub fn autostart(&mut self, domain: &Domain) -> Result<bool, Error> {
        Ok(Decoder::new(&self.call(GET_AUTOSTART, domain.encode())?).u32()? != 0)
    }

    /// Sets whether the domain starts when its host boots.
    pub fn set_autostart(&mut self, domain: &Domain, is_on: bool) -> Result<(), Error> {
        self.call(SET_AUTOSTART, domain.encode().u32(is_on.into())).map(drop)
    }

    /// Adds or replaces a definition.
    pub fn define(&mut self, xml: &str) -> Result<(), Error> {
        self.call(DEFINE_XML, Encoder::default().bytes(xml)).map(drop)
    }

    /// Removes a definition. Its NVRAM file and its TPM's state stay, since another host may share them.
    pub fn undefine(&mut self, domain: &Domain) -> Result<(), Error> {
        self.undefine_with(domain, 0)
    }

    /// The same, and forgets the domain's snapshots. Their images stay.
    pub fn undefine_with_snapshots(&mut self, domain: &Domain) -> Result<(), Error> {
        const SNAPSHOTS_METADATA: u32 = 2;
        self.undefine_with(domain, SNAPSHOTS_METADATA)
    }

    fn undefine_with(&mut self, domain: &Domain, flags: u32) -> Result<(), Error> {
        const KEEP_NVRAM: u32 = 8;
        // They have gone with the domain.
        const CHECKPOINTS_METADATA: u32 = 16;
        const KEEP_TPM: u32 = 64;
        const INVALID_ARGUMENT: i32 = 8;
        let flags = flags | KEEP_NVRAM | CHECKPOINTS_METADATA;
        match self.call(UNDEFINE_FLAGS, domain.encode().u32(flags | KEEP_TPM)) {
            // Before libvirt 8.9, which could not share a TPM's state either.
            Err(Error::Refused { code: INVALID_ARGUMENT, .. }) => {
                self.call(UNDEFINE_FLAGS, domain.encode().u32(flags)).map(drop)
            }
            reply => reply.map(drop),
        }
    }

    /// The XML of each of the domain's checkpoints, parents first, without its copy of the domain's.
    pub fn checkpoints(&mut self, domain: &Domain) -> Result<Vec<String>, Error> {
        const NO_DOMAIN: u32 = 2;
        let all = self.list_checkpoints(domain)?;
        let describe = |checkpoint: Encoder| {
            let reply = self.call(GET_CHECKPOINT_XML, checkpoint.u32(NO_DOMAIN))?;
            Ok(Decoder::new(&reply).string()?)
        };
        all.into_iter().map(describe).collect()
    }

    /// Removes libvirt's record of each of the domain's checkpoints, and touches no disk.
    pub fn forget_checkpoints(&mut self, domain: &Domain) -> Result<(), Error> {
        const METADATA_ONLY: u32 = 2;
        self.list_checkpoints(domain)?.into_iter().rev().try_for_each(|checkpoint| {
            self.call(DELETE_CHECKPOINT, checkpoint.u32(METADATA_ONLY)).map(drop)
        })
    }

    /// Each checkpoint as a call's first argument, parents first.
    fn list_checkpoints(&mut self, domain: &Domain) -> Result<Vec<Encoder>, Error> {
        const TOPOLOGICAL: u32 = 2;
        let reply = self.call(LIST_CHECKPOINTS, domain.encode().u32(1).u32(TOPOLOGICAL))?;
        let names =
            Decoder::new(&reply).array(|from| Ok((from.string()?, Domain::decode(from)?)))?;
        let encode = |(name, _): (String, _)| {
            Encoder::default().bytes(name).fixed(&domain.encode().finish())
        };
        Ok(names.into_iter().map(encode).collect())
    }

    /// Adds or replaces libvirt's record of a checkpoint whose bitmaps are in the disks already.
    /// `xml` may come from another host.
    pub fn redefine_checkpoint(&mut self, domain: &Domain, xml: &str) -> Result<(), Error> {
        const REDEFINE: u32 = 1;
        let xml = crate::checkpoint::vet(xml).map_err(Error::Xml)?;
        self.call(CREATE_CHECKPOINT, domain.encode().bytes(xml).u32(REDEFINE)).map(drop)
    }

    /// Pauses the guest. Unlike [`Self::resume`], it is allowed during an outgoing migration.
    pub fn suspend(&mut self, domain: &Domain) -> Result<(), Error> {
        self.call(SUSPEND, domain.encode()).map(drop)
    }

    /// Takes the disks' locks and leases, and lets the guest run.
    pub fn resume(&mut self, domain: &Domain) -> Result<(), Error> {
        self.call(RESUME, domain.encode()).map(drop)
    }

    /// Ends the domain's QEMU.
    pub fn destroy(&mut self, domain: &Domain) -> Result<(), Error> {
        self.call(DESTROY, domain.encode()).map(drop)
    }

    /// Asks a guest to shut down, and does not wait for it.
    pub fn shut_down(&mut self, domain: &Domain) -> Result<(), Error> {
        self.call(SHUTDOWN, domain.encode()).map(drop)
    }

    /// Starts a domain that is shut off.
    pub fn start(&mut self, domain: &Domain) -> Result<(), Error> {
        self.call(CREATE, domain.encode()).map(drop)
    }

    /// Passes a command to QEMU's monitor. It waits while an incoming migration is open. A query whose reply
    /// could be [too deep for libvirt](Self::why_chain_too_long) is refused.
    pub fn qmp(
        &mut self,
        domain: &Domain,
        command: &str,
        arguments: Value,
    ) -> Result<Value, Error> {
        let _span = tracing::trace_span!("qmp", command).entered();
        let nests_chains = match command {
            "query-block" => true,
            "query-blockstats" => arguments["query-nodes"] != true,
            "query-named-block-nodes" => arguments["flat"] != true,
            _ => false,
        };
        if nests_chains && let Some(why) = self.why_chain_too_long(domain)? {
            return Err(Error::Monitor(why));
        }
        let request = json!({ "execute": command, "arguments": arguments }).to_string();
        let reply = self.call(MONITOR_COMMAND, domain.encode().bytes(in_ascii(&request)).u32(0))?;
        let mut reply: Value = serde_json::from_slice(Decoder::new(&reply).bytes()?)
            .map_err(|_| Malformed("QEMU's reply is not JSON"))?;
        match reply.get_mut("return") {
            Some(result) => Ok(result.take()),
            None => Err(Error::Monitor(reply["error"]["desc"].as_str().unwrap_or("no").into())),
        }
    }

    /// The domain's job under way, or with `completed` the last that ended, if there is one.
    pub fn job(&mut self, domain: &Domain, completed: bool) -> Result<Option<JobStats>, Error> {
        let (kind, stats) = self.job_stats(domain, completed)?;
        Ok((kind != 0).then_some(stats))
    }

    /// A job's `virDomainJobType`, and its statistics.
    fn job_stats(&mut self, domain: &Domain, completed: bool) -> Result<(u32, JobStats), Error> {
        let reply = self.call(GET_JOB_STATS, domain.encode().u32(completed.into()))?;
        let mut reply = Decoder::new(&reply);
        let (kind, stats) = (reply.u32()?, Parameter::decode_all(&mut reply)?);
        Ok((kind, JobStats(stats.into_iter().collect())))
    }

    /// Keeps this connection and `others` open, and so their jobs, after this process has died.
    ///
    /// libvirtd holds the descriptors that a client gives a domain until that client hangs up. These are
    /// the client's own ends, so it never does by dying. They never reach QEMU. They are let go at
    /// [`Self::hang_up`], when the domain stops, or at the next such call. It needs libvirt 9.0.
    pub fn keep_open(&mut self, domain: &Domain, others: &[&Self]) -> Result<(), Error> {
        let all = others.iter().copied().chain([&*self]).map(Self::descriptor);
        let descriptors = all.collect::<Result<Vec<_>, _>>()?;
        let arguments = domain.encode().bytes("decant-job").u32(0);
        self.call_with(ASSOCIATE_DESCRIPTORS, arguments, &descriptors).map(drop)
    }

    /// Cancels libvirt's own migration.
    pub fn abort_job(&mut self, domain: &Domain) -> Result<(), Error> {
        self.call(ABORT_JOB, domain.encode()).map(drop)
    }

    /// Sets the downtime goal of libvirt's own migration.
    pub fn set_max_downtime(&mut self, domain: &Domain, ms: u64) -> Result<(), Error> {
        self.call(SET_MAX_DOWNTIME, domain.encode().u64(ms).u32(0)).map(drop)
    }

    /// That goal, in milliseconds.
    pub fn max_downtime(&mut self, domain: &Domain) -> Result<u64, Error> {
        Ok(Decoder::new(&self.call(GET_MAX_DOWNTIME, domain.encode().u32(0))?).u64()?)
    }

    /// On the source: checks that the domain can migrate. With `CHANGE_PROTECTION` it opens a job,
    /// which keeps others from changing or resuming the domain until Confirm or this connection's end.
    pub fn begin(&mut self, domain: &Domain, flags: u32) -> Result<Begun, Error> {
        self.begin_with(domain, &[], flags)
    }

    /// On the destination: starts a QEMU that waits for a migration stream at `uri`.
    pub fn prepare(
        &mut self,
        begun: &Begun,
        uri: &str,
        flags: u32,
        timeout: Duration,
    ) -> Result<(), Error> {
        let parameters =
            [("destination_xml", begun.xml.as_str().into()), ("migrate_uri", uri.into())];
        self.prepare_with(&parameters, &begun.cookie, flags, timeout).map(drop)
    }

    /// On the destination: makes the loaded QEMU an ordinary domain, and resumes it unless `PAUSED`.
    /// If `cancelled`, it ends QEMU instead, and fails with QEMU's last words.
    pub fn finish(&mut self, domain: &Domain, flags: u32, cancelled: bool) -> Result<(), Error> {
        let parameters = [("destination_name", domain.name.as_str().into())];
        let arguments = Parameter::encode_all(Encoder::default(), &parameters);
        self.call(FINISH3, arguments.bytes([]).u32(flags).u32(cancelled.into())).map(drop)
    }

    /// On the source: ends the job, and with it QEMU. If `cancelled`, it resumes a guest that ran
    /// at Begin instead. libvirt does not check whose job it is.
    pub fn confirm(&mut self, domain: &Domain, flags: u32, cancelled: bool) -> Result<(), Error> {
        let arguments = domain.encode().u32(0).bytes([]).u32(flags).u32(cancelled.into());
        self.call(CONFIRM3, arguments).map(drop)
    }
}

/// Escapes what is not ASCII, since some builds of libvirt refuse UTF-8 in a monitor command.
fn in_ascii(json: &str) -> String {
    let escape = |unit: u16| match u8::try_from(unit) {
        Ok(byte) if byte.is_ascii() => char::from(byte).to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    json.encode_utf16().map(escape).collect()
}
