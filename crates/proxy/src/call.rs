//! Reads the calls that concern a migration. Whatever does not parse goes to libvirtd as it is.
//!
//! The bytes come from anyone who can open the socket, before libvirtd has judged them.

use decant_api::proxy::{Copies, Order, Steer, Unserved};
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::{Decoder, Malformed};
use decant_libvirt::{Domain, Parameter, Uuid, flags};

/// Two kinds of message.
pub(crate) const CALL_WITH_FDS: u32 = 4;
pub(crate) const REPLY_WITH_FDS: u32 = 5;
/// libvirt's `VIR_NET_MESSAGE_NUM_FDS_MAX`.
const MAX_DESCRIPTORS: u32 = 32;
/// libvirt's `REMOTE_DOMAIN_MIGRATE_PARAM_LIST_MAX`.
const MAX_PARAMETERS: u32 = 64;

/// The flags that the engine honours. `UNSAFE` is among them since libvirt is left to move a domain
/// that needs it.
const HONOURED_FLAGS: u32 = flags::LIVE
    | flags::PEER2PEER
    | flags::PERSIST_DEST
    | flags::UNDEFINE_SOURCE
    | flags::CHANGE_PROTECTION
    | flags::UNSAFE
    | flags::ABORT_ON_ERROR
    | flags::AUTO_CONVERGE
    | flags::POSTCOPY
    | ENCRYPTION_FLAGS;
const ENCRYPTION_FLAGS: u32 = flags::TLS | flags::TUNNELLED;

/// Flags and parameters that only tune QEMU's way of sending, which the engine chooses by itself.
const TUNING_FLAGS: u32 = flags::COMPRESSED | flags::PARALLEL | flags::ZEROCOPY;
const TUNING_PARAMETERS: [&str; 3] = ["compression", "parallel.", "auto_converge."];

/// The transports that name a host. Others, such as `qemu+ext`, run a command of the caller's.
const SCHEMES: [&str; 6] =
    ["qemu", "qemu+tls", "qemu+tcp", "qemu+ssh", "qemu+libssh", "qemu+libssh2"];

/// A call that the proxy looks into.
#[derive(Debug, PartialEq)]
pub enum Call {
    /// `MigratePerform3Params` or `MigratePerform3`: an order, or why the engine cannot serve it; and
    /// what the agent must check if libvirt is to serve it.
    Perform(Handle, Result<Order, String>, Option<Box<Unserved>>),
    /// `GetJobStats`, of the job under way.
    JobStats(Uuid),
    /// `GetJobInfo`.
    JobInfo(Uuid),
    /// `AbortJob`, `MigrateSetMaxDowntime`, `MigrateSetMaxSpeed` or `MigrateStartPostCopy`.
    Steer(Handle, Steer),
    /// `Resume`.
    Resume(Handle),
    /// `DomainEventCallbackRegisterAny`, for one domain or for all.
    Subscribe {
        /// A `virDomainEventID`.
        event: u32,
        /// `None` is every domain.
        domain: Option<Uuid>,
    },
    /// `DomainEventCallbackDeregisterAny`, with the callback's ID.
    Unsubscribe(u32),
}

/// A domain as its caller named it.
#[derive(Clone, Debug, PartialEq)]
pub struct Handle {
    /// Only its UUID counts: libvirtd ignores the name.
    pub domain: Domain,
    /// The number of its QEMU.
    pub id: u32,
}

impl Call {
    /// `None` for any other message.
    pub fn parse(message: &Message) -> Option<Self> {
        let number = message.procedure.number;
        if (message.kind, message.status) != (Message::CALL, 0)
            || message.procedure != Procedure::remote(number)
        {
            return None;
        }
        Self::decode(number, &mut Decoder::new(&message.body)).ok()?
    }

    fn decode(number: u32, from: &mut Decoder<'_>) -> Result<Option<Self>, Malformed> {
        // A call with flags means something else, such as the statistics of the last job.
        let unless_flags = |call, from: &mut Decoder<'_>| Ok((from.u32()? == 0).then_some(call));
        match number {
            28 => Ok(Some(Self::Resume(Handle::decode(from)?))),
            163 => Ok(Some(Self::JobInfo(Domain::decode(from)?.uuid))),
            164 => Ok(Some(Self::Steer(Handle::decode(from)?, Steer::Cancel))),
            166 => {
                let call = Self::Steer(Handle::decode(from)?, Steer::MaxDowntime(from.u64()?));
                unless_flags(call, from)
            }
            207 => {
                let (handle, limit) = (Handle::decode(from)?, bandwidth(from.u64()?));
                unless_flags(Self::Steer(handle, Steer::Bandwidth(limit)), from)
            }
            216 => Self::decode_old_perform(from).map(Some),
            298 => unless_flags(Self::JobStats(Domain::decode(from)?.uuid), from),
            305 => Self::decode_perform(from).map(Some),
            316 => {
                let event = from.u32()?;
                let domain = (from.u32()? != 0).then(|| Domain::decode(from)).transpose()?;
                Ok(Some(Self::Subscribe { event, domain: domain.map(|it| it.uuid) }))
            }
            317 => Ok(Some(Self::Unsubscribe(from.u32()?))),
            364 => unless_flags(Self::Steer(Handle::decode(from)?, Steer::StartPostcopy), from),
            442 => unless_flags(Self::Steer(Handle::decode(from)?, Steer::Cancel), from),
            _ => Ok(None),
        }
    }

    fn decode_perform(from: &mut Decoder<'_>) -> Result<Self, Malformed> {
        let handle = Handle::decode(from)?;
        let uri = (from.u32()? != 0).then(|| from.string()).transpose()?;
        if from.clone().u32()? > MAX_PARAMETERS {
            return Err(Malformed("it has too many parameters"));
        }
        let (parameters, cookie, flags) =
            (Parameter::decode_all(from)?, from.bytes()?, from.u32()?);
        let unserved = unserved(handle.domain.uuid, uri.as_deref(), &parameters, cookie, flags);
        let order = order(handle.domain.uuid, uri, parameters, flags);
        Ok(Self::Perform(handle, order, unserved))
    }

    /// libvirt's client makes this call for `virDomainMigrate`, unless that is peer to peer.
    fn decode_old_perform(from: &mut Decoder<'_>) -> Result<Self, Malformed> {
        let optional =
            |from: &mut Decoder<'_>| (from.u32()? != 0).then(|| from.string()).transpose();
        let (handle, xml, cookie) = (Handle::decode(from)?, optional(from)?, from.bytes()?);
        let (_peer, uri, flags) = (optional(from)?, optional(from)?, from.u64()? as u32);
        let named = [("destination_xml", xml), ("migrate_uri", uri)].into_iter();
        let parameters = Vec::from_iter(
            named.filter_map(|(name, it)| Some((name.into(), Parameter::Text(it?)))),
        );
        let unserved = unserved(handle.domain.uuid, None, &parameters, cookie, flags);
        Ok(Self::Perform(handle, Err("it is of an older protocol".into()), unserved))
    }
}

impl Handle {
    pub(crate) fn decode(from: &mut Decoder<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            domain: Domain { name: from.string()?, uuid: Uuid(from.fixed()?) },
            id: from.u32()?,
        })
    }
}

/// How many descriptors follow a message.
pub fn descriptors_after(message: &Message) -> Result<u32, Malformed> {
    if !matches!(message.kind, CALL_WITH_FDS | REPLY_WITH_FDS) {
        return Ok(0);
    }
    let count = Decoder::new(&message.body).u32()?;
    (count <= MAX_DESCRIPTORS).then_some(count).ok_or(Malformed("it has too many descriptors"))
}

/// From libvirt's MiB a second. It means no limit both by 0 and by the most that QEMU takes.
pub(crate) fn bandwidth(mib: u64) -> Option<u64> {
    (1..i64::MAX.unsigned_abs() >> 20).contains(&mib).then_some(mib << 20)
}

fn order(
    uuid: Uuid,
    uri: Option<String>,
    parameters: Vec<(String, Parameter)>,
    flags: u32,
) -> Result<Order, String> {
    let has = |flag| flags & flag != 0;
    let unknown = flags & !(HONOURED_FLAGS | TUNING_FLAGS);
    let uri = match uri {
        _ if !has(flags::LIVE) => return Err("it is not live".into()),
        _ if unknown != 0 => return Err(format!("decant does not serve the flags {unknown:#x}")),
        Some(uri) if has(flags::PEER2PEER) => uri,
        _ => return Err("it is not peer to peer".into()),
    };
    let mut order = Order {
        uuid: uuid.to_string(),
        host: host_of(&uri, &SCHEMES).ok_or("decant does not serve its URI's transport")?,
        uri,
        persists: has(flags::PERSIST_DEST),
        undefines_source: has(flags::UNDEFINE_SOURCE),
        allows_postcopy: has(flags::POSTCOPY),
        allows_throttling: has(flags::AUTO_CONVERGE),
        needs_tls: has(ENCRYPTION_FLAGS),
        ..Order::default()
    };
    for (name, value) in parameters {
        match (name.as_str(), value) {
            ("destination_xml", Parameter::Text(xml)) => order.destination_xml = Some(xml),
            ("persistent_xml", Parameter::Text(xml)) => order.persistent_xml = Some(xml),
            ("migrate_uri", Parameter::Text(uri)) => {
                order.host = host_of(&uri, &["tcp"]).ok_or("its `migrate_uri` is not for TCP")?;
            }
            ("bandwidth", Parameter::Number(mib)) => order.bandwidth = bandwidth(mib),
            ("bandwidth.postcopy", Parameter::Number(0)) => {}
            _ if TUNING_PARAMETERS.iter().any(|prefix| name.starts_with(prefix)) => {}
            _ => return Err(format!("decant does not serve the parameter {name:.40?}")),
        }
    }
    Ok(order)
}

/// `None` if the call starts no guest: it moves only a definition, or goes on with a postcopy.
fn unserved(
    uuid: Uuid,
    uri: Option<&str>,
    parameters: &[(String, Parameter)],
    cookie: &[u8],
    flags: u32,
) -> Option<Box<Unserved>> {
    let has = |flag| flags & flag != 0;
    let texts = |wanted| {
        parameters.iter().filter_map(move |(name, value)| match value {
            Parameter::Text(text) if name == wanted => Some(text.clone()),
            _ => None,
        })
    };
    let uri = uri.filter(|it| has(flags::PEER2PEER) && host_of(it, &SCHEMES).is_some());
    let host = texts("migrate_uri").next().and_then(|it| host_of(&it, &["tcp", "rdma"]));
    let cookie = String::from_utf8_lossy(cookie);
    let name = cookie.split_once("<hostname>").and_then(|it| it.1.split(['<', '.']).next());
    let copied = texts("migrate_disks").collect();
    let unserved = Unserved {
        uuid: uuid.to_string(),
        uri: uri.map(String::from),
        host: host.or_else(|| host_of(uri?, &SCHEMES)),
        destination: name.map(String::from),
        destination_xml: texts("destination_xml").next(),
        persistent_xml: texts("persistent_xml").next(),
        copies: match (has(flags::NON_SHARED_INC), has(flags::NON_SHARED_DISK)) {
            (true, _) => Copies::Top(copied),
            (false, true) => Copies::Whole(copied),
            (false, false) => Copies::None,
        },
        undefines_source: has(flags::UNDEFINE_SOURCE),
        persists: has(flags::PERSIST_DEST),
        stays_paused: has(flags::PAUSED),
        allows_postcopy: has(flags::POSTCOPY),
    };
    (!has(flags::OFFLINE | flags::POSTCOPY_RESUME)).then(|| unserved.into())
}

/// Adds `VIR_MIGRATE_PAUSED` to a `MigratePerform3Params` that has been parsed.
pub(crate) fn leave_paused(call: &mut Message) -> Result<(), Malformed> {
    let mut from = Decoder::new(&call.body);
    Handle::decode(&mut from)?;
    (from.u32()? != 0).then(|| from.string()).transpose()?;
    Parameter::decode_all(&mut from)?;
    from.bytes()?;
    let at = call.body.len() - from.rest().len();
    let flags = Decoder::new(&call.body[at..]).u32()? | flags::PAUSED;
    call.body[at..at + 4].copy_from_slice(&flags.to_be_bytes());
    Ok(())
}

/// The host in `SCHEME://[USER@]HOST[:PORT][/...]`. libvirt also takes `tcp:HOST`.
fn host_of(uri: &str, schemes: &[&str]) -> Option<String> {
    let (_, rest) = uri.split_once(':').filter(|(scheme, _)| schemes.contains(scheme))?;
    let authority = rest.strip_prefix("//").unwrap_or(rest).split(['/', '?', '#']).next()?;
    let host_and_port = authority.rsplit('@').next()?;
    let host = match host_and_port.strip_prefix('[') {
        Some(address) => address.split_once(']')?.0,
        None => host_and_port.split(':').next()?,
    };
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte);
    (!host.is_empty() && host.bytes().all(is_plain)).then(|| host.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOVA: u32 = flags::LIVE | flags::PEER2PEER | flags::PERSIST_DEST | flags::UNDEFINE_SOURCE;

    fn ask(uri: &str, parameters: &[(&str, Parameter)], flags: u32) -> Result<Order, String> {
        let parameters = parameters.iter().map(|(name, value)| (name.to_string(), value.clone()));
        order(Uuid([1; 16]), Some(uri.into()), parameters.collect(), flags)
    }

    #[test]
    fn the_memory_goes_to_the_host_of_migrate_uri_or_else_of_the_uri() {
        for (uri, migrate_uri, host) in [
            ("qemu+ssh://nova@b.example:8022/system?keyfile=/a@c", None, "b.example"),
            ("qemu+tls://[fd00::2]/system", None, "fd00::2"),
            ("qemu+tcp://b/system", Some("tcp://10.0.0.2:49152"), "10.0.0.2"),
            ("qemu+tcp://b/system", Some("tcp:b-data"), "b-data"),
        ] {
            let parameters = Vec::from_iter(migrate_uri.map(|it| ("migrate_uri", it.into())));
            assert_eq!(ask(uri, &parameters, NOVA).unwrap().host, host);
        }
    }

    #[test]
    fn what_the_engine_would_not_honour_is_left_to_libvirt() {
        let uri = "qemu+tcp://b/system";
        for refused in [
            ask(uri, &[], NOVA | flags::NON_SHARED_DISK),
            ask(uri, &[], NOVA | flags::PAUSED),
            ask(uri, &[], NOVA | 1 << 31),
            ask(uri, &[], NOVA & !flags::LIVE),
            ask(uri, &[("destination_name", "other".into())], NOVA),
            ask(uri, &[("bandwidth.postcopy", Parameter::Number(5))], NOVA),
            ask(uri, &[("migrate_uri", "rdma://b".into())], NOVA),
            ask("qemu+ext://b/system?command=/bin/sh", &[], NOVA),
            ask("qemu:///system", &[], NOVA),
        ] {
            assert!(refused.is_err(), "{refused:?}");
        }
    }

    #[test]
    fn postcopy_and_throttling_need_their_flags() {
        let allowed = |flags| {
            let order = ask("qemu://b/system", &[], NOVA | flags).unwrap();
            (order.allows_postcopy, order.allows_throttling)
        };
        assert_eq!(allowed(flags::PARALLEL), (false, false));
        assert_eq!(allowed(flags::POSTCOPY), (true, false));
        assert_eq!(allowed(flags::AUTO_CONVERGE), (false, true));
    }
}
