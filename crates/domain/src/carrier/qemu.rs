//! QEMU's own stream as the carrier: libvirt's Perform, called on this host's libvirtd.
//!
//! Neither libvirtd hears of the other. Their cookies go by way of the agents, and the gap between
//! Perform and Finish, in which libvirt resumes neither copy, is where the commit falls.

use std::net::IpAddr;
use std::time::Duration;

use decant_api::Parameters;
use decant_api::agent::Offer;
use decant_api::stream::{Stream, StreamValue};
use decant_libvirt::{Connection, Domain, Error, Parameter, flags};
use decant_vmm::Invitation;
use serde_json::json;

use crate::Libvirt;

/// QEMU's defaults for auto-converge, in percent.
const INITIAL_THROTTLE: u8 = 20;
const MAX_THROTTLE: u8 = 99;

/// The first QEMU that survives a failed multifd migration. An earlier one reports the failure before
/// it has cleaned up, and aborts with its guest if libvirt turns multifd off in between. See
/// `journal/bug-l37-multifd-aborts-the-source.md`.
const FIRST_QEMU_WITH_SAFE_MULTIFD: u64 = 11;

/// The parameters that name no file or address on the destination.
const HARMLESS: [&str; 3] = ["bandwidth", "parallel.connections", "tls.destination"];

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

impl Libvirt {
    /// How this host's settings and a controller's parameters have QEMU send a domain to `destination`.
    pub fn stream_for(
        &self,
        domain: &Domain,
        wanted: &Parameters,
        destination: &str,
    ) -> Result<Stream, decant_vmm::Error> {
        let failed = |why: &dyn ToString| decant_vmm::Error::failed("be sent", why.to_string());
        if self.fallback_uri.is_none() {
            return Err(failed(&"`fallback_uri` is not set"));
        }
        let wanted = wanted.for_stream();
        let mut connection = self.connect().map_err(|it| failed(&it))?;
        let disks = self.plan_disks(&mut connection, domain).map_err(|it| failed(&it))?;
        let images_with_bitmaps = disks.with_bitmaps(&mut connection, domain);
        let flag_if = |is_wanted, flag| if is_wanted { flag } else { 0 };
        let copied = disks.copy_parameters(&mut connection).map_err(|it| failed(&it))?;
        let mut named = Vec::from_iter(copied.into_iter().filter_map(|(name, disk)| match disk {
            Parameter::Text(disk) => Some((name, StreamValue::Text(disk))),
            _ => None,
        }));
        let version = connection.qmp(domain, "query-version", json!({}));
        let major = version.map_err(|it| failed(&it))?["qemu"]["major"].as_u64();
        let is_parallel = wanted.streams > 1 && major >= Some(FIRST_QEMU_WITH_SAFE_MULTIFD);
        // The proof of the disks takes the place of libvirt's guess at which are shared.
        let flags = flags::UNSAFE
            | flag_if(!named.is_empty(), flags::NON_SHARED_DISK)
            | flag_if(!self.fallback_plaintext, flags::TLS)
            | flag_if(is_parallel, flags::PARALLEL)
            | flag_if(wanted.max_throttle_percent > 0, flags::AUTO_CONVERGE);
        if is_parallel {
            named.push(("parallel.connections", StreamValue::Int(wanted.streams.into())));
        }
        let mib_per_second = wanted.bandwidth.map(|bytes| (bytes >> 20).max(1));
        named.extend(mib_per_second.map(|rate| ("bandwidth", StreamValue::Number(rate))));
        if !self.fallback_plaintext && !self.fallback_migrate_uri.contains("{host}") {
            // A certificate names its host, and seldom its address.
            named.push(("tls.destination", StreamValue::Text(destination.into())));
        }
        Ok(Stream {
            flags,
            parameters: named.into_iter().map(|(name, value)| (name.into(), value)).collect(),
            migrate_uri: self.fallback_migrate_uri.replace("{host}", destination),
            max_downtime_ms: Some(wanted.max_downtime_ms),
            max_throttle_percent: Some(wanted.max_throttle_percent),
            images_with_bitmaps: images_with_bitmaps.map_err(|it| failed(&it))?,
        })
    }
}

/// Refuses what only a source that is trusted may ask of this host's libvirt.
pub fn check_harmless(stream: &Stream) -> Result<(), String> {
    let names = stream.parameters.iter().map(|(name, _)| name.as_str());
    let uri = Some(&*stream.migrate_uri).filter(|it| !it.starts_with("tcp:"));
    match names.filter(|it| !HARMLESS.contains(it)).chain(uri).next() {
        Some(it) => {
            Err(format!("its stream has `{it}`, which needs `fallback_uri` on this host too"))
        }
        None => Ok(()),
    }
}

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
    // The second is the source's affair, and an older libvirt would refuse it.
    named.retain(|(name, _)| !matches!(*name, "destination_xml" | "migrate_disks_detect_zeroes"));
    // libvirt takes the scheme and the port from it, and listens where its own settings say.
    let uri = stream.migrate_uri.replace("{address}", "0.0.0.0");
    named.extend([("destination_xml", offer.xml.as_str().into()), ("migrate_uri", (*uri).into())]);
    let prepared = job.prepare_with(&named, &offer.cookie, flags(stream), timeout)?;
    Ok(Invitation { cookie: prepared.cookie, port: prepared.uri.as_deref().and_then(port_of) })
}

/// Calls Perform, and gives its cookie once QEMU has sent all of the guest.
pub fn perform(
    job: &mut Connection,
    domain: &Domain,
    stream: &Stream,
    invitation: &Invitation,
    address: IpAddr,
) -> Result<String, Error> {
    stream.max_downtime_ms.map(|ms| job.set_max_downtime(domain, ms)).transpose()?;
    // With a limit of 0 there is no auto-converge.
    if let Some(limit) = stream.max_throttle_percent.filter(|it| (1..MAX_THROTTLE).contains(it)) {
        set_throttle_limit(job, domain, limit)?;
    }
    let mut named = parameters(stream);
    named.push(("migrate_uri", Parameter::Text(uri_to(stream, address, invitation.port))));
    job.perform_phase(domain, &named, &invitation.cookie, flags(stream) | flags::CHANGE_PROTECTION)
}

/// Keeps a failed move's limit from binding the domain's next migration.
pub fn reset_throttle_limit(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    set_throttle_limit(connection, domain, MAX_THROTTLE)
}

/// libvirt has no parameter for it. QEMU's first step ignores the maximum.
fn set_throttle_limit(libvirt: &mut Connection, domain: &Domain, percent: u8) -> Result<(), Error> {
    let initial = percent.min(INITIAL_THROTTLE);
    let limits = json!({ "cpu-throttle-initial": initial, "max-cpu-throttle": percent });
    libvirt.qmp(domain, "migrate-set-parameters", limits).map(drop)
}

/// Only the port is the destination's to choose.
fn uri_to(stream: &Stream, address: IpAddr, port: Option<u16>) -> String {
    let address = if address.is_ipv6() { format!("[{address}]") } else { address.to_string() };
    let uri = stream.migrate_uri.replace("{address}", &address);
    match port.filter(|_| port_of(&uri).is_none()) {
        Some(port) => format!("{}:{port}", uri.trim_end_matches('/')),
        None => uri,
    }
}

fn port_of(uri: &str) -> Option<u16> {
    uri.trim_end_matches('/').rsplit_once(':')?.1.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to(migrate_uri: &str) -> Stream {
        Stream { migrate_uri: migrate_uri.into(), ..Stream::default() }
    }

    #[test]
    fn the_destinations_port_is_used_unless_the_source_has_its_own() {
        for (uri, address, expected) in [
            ("tcp://{address}", "192.0.2.2", "tcp://192.0.2.2:49152"),
            ("tcp://{address}/", "2001:db8::2", "tcp://[2001:db8::2]:49152"),
            ("tcp://b-fast:4000", "192.0.2.2", "tcp://b-fast:4000"),
        ] {
            assert_eq!(uri_to(&to(uri), address.parse().unwrap(), Some(49152)), expected);
        }
    }

    #[test]
    fn a_peer_cannot_have_libvirt_define_resume_or_dial_anything() {
        let others = flags::PERSIST_DEST | flags::PEER2PEER | flags::POSTCOPY | flags::OFFLINE;
        let stream = Stream { flags: others | flags::TLS, ..Stream::default() };
        assert_eq!(flags(&stream), flags::LIVE | flags::TLS);
    }

    #[test]
    fn a_source_that_is_not_trusted_names_no_file_on_the_destination() {
        let with = |name: &str| {
            let parameters = vec![(name.into(), StreamValue::Number(1))];
            check_harmless(&Stream { parameters, ..to("tcp://{address}") })
        };
        assert_eq!(with("bandwidth"), Ok(()));
        assert!(with("disks_uri").unwrap_err().contains("`disks_uri`"));
        assert!(check_harmless(&to("unix:///etc/passwd")).unwrap_err().contains("fallback_uri"));
    }
}
