//! Reads the calls that concern a migration. Whatever does not parse goes to libvirtd as it is.
//!
//! The bytes come from anyone who can open the socket, before libvirtd has judged them.

use decant_api::proxy::{Order, Steer};
use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::{Decoder, Malformed};
use decant_libvirt::{Domain, Parameter, Uuid, flags};

use crate::order::{Unserved, bandwidth, order};

/// Two kinds of message.
pub(crate) const CALL_WITH_FDS: u32 = 4;
pub(crate) const REPLY_WITH_FDS: u32 = 5;
/// libvirt's `VIR_NET_MESSAGE_NUM_FDS_MAX`.
const MAX_DESCRIPTORS: u32 = 32;
/// libvirt's `REMOTE_DOMAIN_MIGRATE_PARAM_LIST_MAX`.
const MAX_PARAMETERS: u32 = 64;

/// A call with one of these moves only a definition, or goes on with a postcopy that libvirt has begun.
const STARTS_NO_GUEST: u32 = flags::OFFLINE | flags::POSTCOPY_RESUME;

/// A call that the proxy looks into.
#[derive(Debug, PartialEq)]
pub enum Call {
    /// A Begin or Perform that would start a guest on another host, other than by decant's own move.
    Unserved(Handle, Unserved),
    /// The first call of an offline migration that removes the source's definition.
    MoveDefinition(Handle),
    /// `MigratePerform3Params`.
    Perform(Handle, Box<Order>),
    /// `GetJobStats`, of the job under way.
    JobStats(Handle),
    /// `GetJobStats`, of the last job.
    LastJobStats(Uuid),
    /// `GetJobInfo`.
    JobInfo(Handle),
    /// `IsActive`.
    IsActive(Handle),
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
            // `MigratePerform`, with a cookie and a URI.
            62 => {
                let (handle, _, _) = (Handle::decode(from)?, from.bytes()?, from.bytes()?);
                Ok(Self::by_flags(handle, from.u64()? as u32, Unserved::OldProtocol))
            }
            150 => Ok(Some(Self::IsActive(Handle::decode(from)?))),
            163 => Ok(Some(Self::JobInfo(Handle::decode(from)?))),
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
                Ok(Self::by_flags(handle, from.u64()? as u32, Unserved::NotPeerToPeer))
            }
            // `MigratePerform3`, with an XML, a cookie and two URIs.
            216 => {
                let (handle, _, _) = (Handle::decode(from)?, optional(from)?, from.bytes()?);
                let (_, _, flags) = (optional(from)?, optional(from)?, from.u64()?);
                Ok(Self::by_flags(handle, flags as u32, Unserved::OldProtocol))
            }
            298 => Ok(Some(match (Handle::decode(from)?, from.u32()?) {
                (handle, 0) => Self::JobStats(handle),
                (handle, _) => Self::LastJobStats(handle.domain.uuid),
            })),
            302 => {
                let (handle, _) = (Handle::decode(from)?, parameters(from)?);
                Ok(Self::by_flags(handle, from.u32()?, Unserved::NotPeerToPeer))
            }
            305 => Self::decode_perform(from),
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

    /// For a call that decant does not make itself, for the reason `why`.
    fn by_flags(handle: Handle, flags: u32, why: Unserved) -> Option<Self> {
        match flags & flags::OFFLINE != 0 && flags & flags::UNDEFINE_SOURCE != 0 {
            true => Some(Self::MoveDefinition(handle)),
            false => (flags & STARTS_NO_GUEST == 0).then_some(Self::Unserved(handle, why)),
        }
    }

    fn decode_perform(from: &mut Decoder<'_>) -> Result<Option<Self>, Malformed> {
        let (handle, uri) = (Handle::decode(from)?, optional(from)?);
        let (parameters, _cookie, flags) = (parameters(from)?, from.bytes()?, from.u32()?);
        Ok(match order(handle.domain.uuid, uri, parameters, flags) {
            Ok(order) => Some(Self::Perform(handle, order.into())),
            Err(why) => Self::by_flags(handle, flags, why),
        })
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

fn optional(from: &mut Decoder<'_>) -> Result<Option<String>, Malformed> {
    (from.u32()? != 0).then(|| from.string()).transpose()
}

fn parameters(from: &mut Decoder<'_>) -> Result<Vec<(String, Parameter)>, Malformed> {
    if from.clone().u32()? > MAX_PARAMETERS {
        return Err(Malformed("it has too many parameters"));
    }
    Parameter::decode_all(from)
}
