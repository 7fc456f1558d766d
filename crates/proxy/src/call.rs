//! Reads the calls that concern a migration. Whatever does not parse goes to libvirtd as it is.
//!
//! The bytes come from anyone who can open the socket, before libvirtd has judged them.

use decant_api::proxy::{Consent, Order, Steer, Unserved};
use decant_api::stream::needs_multifd;
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::{Decoder, Encoder, Malformed};
use decant_libvirt::{Domain, Parameter, Uuid, flags};

use crate::order::{STARTS_NO_GUEST, bandwidth, order, unserved};

/// Two kinds of message.
pub(crate) const CALL_WITH_FDS: u32 = 4;
pub(crate) const REPLY_WITH_FDS: u32 = 5;
/// `MigratePerform3`.
const OLD_PERFORM: u32 = 216;
/// libvirt's `VIR_NET_MESSAGE_NUM_FDS_MAX`.
const MAX_DESCRIPTORS: u32 = 32;
/// libvirt's `REMOTE_DOMAIN_MIGRATE_PARAM_LIST_MAX`.
const MAX_PARAMETERS: u32 = 64;

/// A call that the proxy looks into.
#[derive(Debug, PartialEq)]
pub enum Call {
    /// `MigrateBegin3Params` or `MigrateBegin3`, if it is to start a guest. Its caller is not
    /// peer to peer, and takes the reply to the destination's libvirtd itself.
    Begin(Handle),
    /// The first call of an offline migration that removes the source's definition.
    MoveDefinition(Handle),
    /// `MigratePerform3Params` or `MigratePerform3`: an order, or why decant cannot serve it; and
    /// what the agent must check if libvirt is to serve it.
    Perform(Handle, Result<Box<Order>, String>, Option<Box<Unserved>>),
    /// `MigrateConfirm3Params` or `MigrateConfirm3`, of a guest that has left and is to be undefined.
    ConfirmAndUndefine(Handle),
    /// `GetJobStats`, of the job under way.
    JobStats(Uuid),
    /// `GetJobStats`, of the last job.
    LastJobStats(Uuid),
    /// `GetJobInfo`.
    JobInfo(Uuid),
    /// `AbortJob`, `MigrateSetMaxDowntime`, `MigrateSetMaxSpeed` or `MigrateStartPostCopy`.
    Steer(Handle, Steer),
    /// `Resume`.
    Resume(Handle),
    /// `Suspend`.
    Suspend(Uuid),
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
        // A call with flags means something else, such as the pausing of a postcopy.
        let unless_flags = |call, from: &mut Decoder<'_>| Ok((from.u32()? == 0).then_some(call));
        match number {
            28 => Ok(Some(Self::Resume(Handle::decode(from)?))),
            34 => Ok(Some(Self::Suspend(Domain::decode(from)?.uuid))),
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
            213 => {
                let (handle, _xml) = (Handle::decode(from)?, optional(from)?);
                Ok(Self::begin(handle, from.u64()? as u32))
            }
            OLD_PERFORM => Self::decode_old_perform(from).map(Some),
            218 | 307 => {
                // Both end with the low word of their flags, and whether they cancel.
                let (handle, rest) = (Handle::decode(from)?, from.clone().rest());
                let mut end = Decoder::new(&rest[rest.len().saturating_sub(CONFIRMS_FLAGS)..]);
                let (flags, is_cancelled) = (end.u32()?, end.u32()? != 0);
                let undefines =
                    flags & (flags::UNDEFINE_SOURCE | STARTS_NO_GUEST) == flags::UNDEFINE_SOURCE;
                Ok((undefines && !is_cancelled).then_some(Self::ConfirmAndUndefine(handle)))
            }
            298 => Ok(Some(match (Domain::decode(from)?.uuid, from.u32()?) {
                (domain, 0) => Self::JobStats(domain),
                (domain, _) => Self::LastJobStats(domain),
            })),
            302 => {
                let (handle, _) = (Handle::decode(from)?, parameters(from)?);
                Ok(Self::begin(handle, from.u32()?))
            }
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

    fn begin(handle: Handle, flags: u32) -> Option<Self> {
        match moves_definition(flags) {
            true => Some(Self::MoveDefinition(handle)),
            false => (flags & STARTS_NO_GUEST == 0).then_some(Self::Begin(handle)),
        }
    }

    fn decode_perform(from: &mut Decoder<'_>) -> Result<Self, Malformed> {
        let handle = Handle::decode(from)?;
        let uri = optional(from)?;
        let (parameters, cookie, flags) = (parameters(from)?, from.bytes()?, from.u32()?);
        if moves_definition(flags) {
            return Ok(Self::MoveDefinition(handle));
        }
        let unserved = unserved(handle.domain.uuid, uri.as_deref(), &parameters, cookie, flags);
        let order = order(handle.domain.uuid, uri, parameters, flags).map(Box::new);
        Ok(Self::Perform(handle, order, unserved))
    }

    /// libvirt's client makes this call for `virDomainMigrate`, unless that is peer to peer.
    fn decode_old_perform(from: &mut Decoder<'_>) -> Result<Self, Malformed> {
        let (handle, xml, cookie) = (Handle::decode(from)?, optional(from)?, from.bytes()?);
        let (_peer, uri, flags) = (optional(from)?, optional(from)?, from.u64()? as u32);
        let named =
            [("destination_xml", xml), ("migrate_uri", uri), ("destination_name", optional(from)?)]
                .into_iter();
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

/// Fits a `MigratePerform3Params` to the agent's terms, and gives it any other `xml` for the destination.
pub(crate) fn amend(
    call: &mut Message,
    terms: Consent,
    xml: Option<String>,
) -> Result<(), Malformed> {
    if terms == Consent::default() && xml.is_none() {
        return Ok(());
    }
    let mut from = Decoder::new(&call.body);
    let (_, head) = with_bytes(&mut from, |it| Handle::decode(it).and_then(|_| optional(it)))?;
    // As their bytes, since decoding forgets the width of a number.
    let mut parameters = from.array(|it| with_bytes(it, Parameter::decode))?;
    let (cookie, mut flags) = (from.bytes()?, from.u32()?);
    if terms.arrives_paused {
        flags |= flags::PAUSED;
    }
    if terms.drops_multifd {
        flags &= !flags::MULTIFD;
        parameters.retain(|((name, _), _)| !needs_multifd(name));
    }
    if let Some(xml) = xml.map(Parameter::Text) {
        const NAME: &str = "destination_xml";
        parameters.retain(|((name, _), _)| name != NAME);
        let list = Parameter::encode_all(Encoder::default(), &[(NAME, xml.clone())]).finish();
        parameters.push(((NAME.into(), xml), list[size_of::<u32>()..].into()));
    }
    let body = Encoder::default().fixed(&head).u32(parameters.len() as u32);
    let body = parameters.iter().fold(body, |to, (_, bytes)| to.fixed(bytes));
    call.body = body.bytes(cookie).u32(flags).finish();
    Ok(())
}

/// How many bytes before the end of their call the flags are.
pub(crate) const PERFORMS_FLAGS: usize = 4;
pub(crate) const CONFIRMS_FLAGS: usize = 8;

/// Leaves the source's definition to the agent, which first has the destination sync its own.
pub(crate) fn keep_definition(call: &mut Message, flags_from_end: usize) {
    clear_flag(call, flags_from_end, flags::UNDEFINE_SOURCE)
}

/// Keeps either kind of Perform from switching to libvirt's postcopy, in which a lost host or libvirtd
/// leaves the guest where no agent can decide on it. See `journal/no-postcopy-when-passed-on.md`.
pub(crate) fn forbid_postcopy(call: &mut Message) -> Result<(), Malformed> {
    let mut flags_from_end = PERFORMS_FLAGS;
    if call.procedure.number == OLD_PERFORM {
        let from = &mut Decoder::new(&call.body);
        let (_, _xml, _cookie) = (Handle::decode(from)?, optional(from)?, from.bytes()?);
        let (_peer, _uri, _flags) = (optional(from)?, optional(from)?, from.u64()?);
        flags_from_end += from.clone().rest().len();
    }
    clear_flag(call, flags_from_end, flags::POSTCOPY);
    Ok(())
}

fn clear_flag(call: &mut Message, flags_from_end: usize, flag: u32) {
    let start = call.body.len() - flags_from_end;
    let mask = (!flag).to_be_bytes();
    call.body[start..].iter_mut().zip(mask).for_each(|(byte, mask)| *byte &= mask);
}

/// What `decode` gives, and the bytes that it has read.
fn with_bytes<'a, T>(
    from: &mut Decoder<'a>,
    decode: impl FnOnce(&mut Decoder<'a>) -> Result<T, Malformed>,
) -> Result<(T, Vec<u8>), Malformed> {
    let before = from.clone().rest();
    let value = decode(from)?;
    Ok((value, before[..before.len() - from.clone().rest().len()].into()))
}

fn moves_definition(flags: u32) -> bool {
    flags & flags::OFFLINE != 0 && flags & flags::UNDEFINE_SOURCE != 0
}

fn optional(from: &mut Decoder<'_>) -> Result<Option<String>, Malformed> {
    (from.u32()? != 0).then(|| from.string()).transpose()
}

fn parameters(from: &mut Decoder<'_>) -> Result<Vec<(String, Parameter)>, Malformed> {
    if from.clone().u32()? > MAX_PARAMETERS {
        return Err(Malformed("it has too many parameters"));
    }
    Parameter::decode_all(from)
}
