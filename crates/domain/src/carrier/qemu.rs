//! QEMU's own stream as the carrier: libvirt's Perform, called on this host's libvirtd.
//!
//! Neither libvirtd hears of the other. Their cookies go by way of the agents, and the gap between
//! Perform and Finish, in which libvirt resumes neither copy, is where the commit falls.

use std::time::Duration;

use decant_api::agent::Offer;
use decant_api::stream::{Stream, StreamValue};
use decant_libvirt::{Connection, Error, Parameter, flags};
use decant_vmm::Invitation;

/// The flags that only say how the stream runs.
const PASSED_ON: u32 = flags::NON_SHARED_DISK
    | flags::NON_SHARED_INC
    | flags::UNSAFE
    | flags::COMPRESSED
    | flags::ABORT_ON_ERROR
    | flags::AUTO_CONVERGE
    | flags::TLS
    | flags::PARALLEL
    | flags::ZEROCOPY;

/// The flags for each of the stream's calls.
pub fn flags(stream: &Stream) -> u32 {
    flags::LIVE | stream.flags & PASSED_ON
}

/// The parameters for each of the stream's calls.
pub fn parameters(stream: &Stream) -> Vec<(&str, Parameter)> {
    let typed = |value: &StreamValue| match value {
        StreamValue::Text(text) => Parameter::Text(text.clone()),
        StreamValue::Int(int) => Parameter::Int(*int),
        StreamValue::Number(number) => Parameter::Number(*number),
    };
    stream.parameters.iter().map(|(name, value)| (name.as_str(), typed(value))).collect()
}

/// Calls Prepare, which starts a QEMU that waits for the stream.
pub fn prepare(
    job: &mut Connection,
    offer: &Offer,
    stream: &Stream,
    timeout: Duration,
) -> Result<Invitation, Error> {
    let mut named = parameters(stream);
    named.retain(|(name, _)| *name != "destination_xml");
    // libvirt takes the scheme and the port from it, and listens where its own settings say.
    let uri = stream.migrate_uri.replace("{address}", "0.0.0.0");
    named.extend([("destination_xml", offer.xml.as_str().into()), ("migrate_uri", (*uri).into())]);
    let prepared = job.prepare_with(&named, &offer.cookie, flags(stream), timeout)?;
    let port = prepared.uri.as_deref().and_then(port_of).filter(|_| port_of(&uri).is_none());
    Ok(Invitation { cookie: prepared.cookie, port })
}

fn port_of(uri: &str) -> Option<u16> {
    uri.trim_end_matches('/').rsplit_once(':')?.1.parse().ok()
}
