//! QEMU's own stream as the carrier: libvirt's Perform, called on this host's libvirtd.
//!
//! Neither libvirtd hears of the other. Their cookies go by way of the agents, and the gap between
//! Perform and Finish, in which libvirt resumes neither copy, is where the commit falls.
//!
//! The stream goes through [the relay](super::sockets).

use std::path::PathBuf;
use std::time::Duration;

use decant_api::Parameters;
use decant_api::agent::Offer;
use decant_api::proxy::Order;
use decant_api::stream::{Stream, StreamValue, needs_multifd};
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain, Error, Parameter, flags};
use decant_vmm::{Invitation, Service};
use serde_json::{Value, json};

use super::qemu_tls;
use super::sockets::Sockets;
use crate::Libvirt;
use crate::plan::facts::Facts;
use crate::plan::{Definition, DiskPlan, Handling, Located, Wishes};
use crate::storage::network::plan::is_empty_drive;

/// QEMU's defaults for auto-converge, in percent.
const INITIAL_THROTTLE: u8 = 20;
const THROTTLE_INCREMENT: u8 = 10;
const MAX_THROTTLE: u8 = 99;

/// QEMU throttles a guest until it dirties half of what is sent. One that keeps up with the stream
/// needs at least this.
const FIRST_THROTTLE: u8 = 50;

/// The first QEMU that survives a failed multifd migration. An earlier one reports the failure before
/// it has cleaned up, and aborts with its guest if libvirt turns multifd off in between. See
/// `journal/bug-l37-multifd-aborts-the-source.md`.
const FIRST_QEMU_WITH_SAFE_MULTIFD: u64 = 11;

/// The parameters that name no file or address on the destination.
const HARMLESS: [&str; 2] = ["bandwidth", "parallel.connections"];

/// The parameters that say where a QEMU listens. No other host sets them.
const ADDRESSES: [&str; 4] = ["migrate_uri", "disks_uri", "disks_port", "listen_address"];

const COPIES_DISKS: u32 = flags::NON_SHARED_DISK | flags::NON_SHARED_INC;

/// The flags that only say how the stream runs.
const PASSED_ON: u32 = COPIES_DISKS
    | flags::UNSAFE
    | flags::COMPRESSED
    | flags::ABORT_ON_ERROR
    | flags::AUTO_CONVERGE
    | flags::PARALLEL;

impl Libvirt {
    /// How this host's settings and a controller's parameters have QEMU send a domain.
    pub(crate) fn stream_for(
        &self,
        (connection, domain): (&mut Connection, &Domain),
        wanted: &Parameters,
    ) -> Result<Stream, Error> {
        let (wanted, disks) = (wanted.for_stream(), self.plan_disks(connection, domain)?);
        let flag_if = |is_wanted, flag| if is_wanted { flag } else { 0 };
        let each_copy =
            |name| disks.copied().map(move |disk| (name, StreamValue::Text(disk.into())));
        let mut named = Vec::from_iter(each_copy("migrate_disks"));
        if !named.is_empty() && connection.can_detect_zeroes()? {
            named.extend(each_copy("migrate_disks_detect_zeroes"));
        }
        let is_parallel = wanted.streams > 1 && has_safe_multifd(connection, domain)?;
        // The proof of the disks takes the place of libvirt's guess at which are shared.
        let flags = flags::UNSAFE
            | qemu_tls::forced_flag()
            | flag_if(!named.is_empty(), flags::NON_SHARED_DISK)
            | flag_if(is_parallel, flags::PARALLEL)
            | flag_if(wanted.max_throttle_percent > 0, flags::AUTO_CONVERGE);
        if is_parallel {
            named.push(("parallel.connections", StreamValue::Int(wanted.streams.into())));
        }
        let mib_per_second = wanted.bandwidth.map(|bytes| bytes >> 20);
        named.extend(mib_per_second.map(|rate| ("bandwidth", StreamValue::Number(rate))));
        Ok(Stream {
            flags,
            parameters: named.into_iter().map(|(name, value)| (name.into(), value)).collect(),
            migrate_uri: None,
            max_downtime_ms: Some(wanted.max_downtime_ms),
            max_throttle_percent: Some(wanted.max_throttle_percent),
            images_with_bitmaps: images_with_bitmaps(&disks, connection, domain)?,
        })
    }

    /// Fits the stream that the proxy's caller asks for to the relay, and to the domain's QEMU.
    /// It copies no network disk that both hosts share: libvirt would write that onto itself.
    pub(crate) fn stream_for_caller(
        &self,
        (connection, domain): (&mut Connection, &Domain),
        order: &Order,
        destination_xml: Option<&str>,
    ) -> Result<Stream, Error> {
        let mut stream = order.stream.clone().unwrap_or_default();
        let xml = order.destination_xml.clone().map(StreamValue::Text);
        stream.parameters.extend(xml.map(|xml| ("destination_xml".into(), xml)));
        let wishes =
            Wishes { copies: Some(&order.copies), destination_xml, definition: Definition::Stays };
        let facts = self.facts(connection, domain, wishes)?;
        let asked = facts.live.iter().filter(|disk| Facts::is_asked_for(disk, &order.copies));
        let (shared, rest): (Vec<_>, Vec<_>) = asked.partition(|disk| facts.is_same_image(disk));
        if !shared.is_empty() {
            let rest = rest.into_iter().filter(|disk| !is_empty_drive(disk));
            copy_only(
                &mut stream,
                rest.map(|disk| StreamValue::Text(disk.target.clone())).collect(),
            );
        }
        let disks = self.plan(&facts, wishes)?;
        stream.images_with_bitmaps = images_with_bitmaps(&disks, connection, domain)?;
        // The relay has its own TLS, and a Unix socket cannot send without a copy.
        stream.flags = stream.flags & !(flags::TLS | flags::ZEROCOPY) | qemu_tls::forced_flag();
        stream.parameters.retain(|(name, _)| name != "tls.destination");
        let is_safe = has_safe_multifd(connection, domain)?;
        Ok(if is_safe { stream } else { without_multifd(stream) })
    }
}

/// Whether the domain's QEMU survives a multifd migration that fails.
pub fn has_safe_multifd(connection: &mut Connection, domain: &Domain) -> Result<bool, Error> {
    let version = connection.qmp(domain, "query-version", json!({}))?;
    Ok(version["qemu"]["major"].as_u64() >= Some(FIRST_QEMU_WITH_SAFE_MULTIFD))
}

/// The shared images that have persistent bitmaps. It asks QEMU, since bitmaps outlive libvirt's
/// record of their checkpoints.
fn images_with_bitmaps(
    plan: &DiskPlan,
    libvirt: &mut Connection,
    domain: &Domain,
) -> Result<Vec<PathBuf>, Error> {
    let shared = plan.images.iter().filter(|it| it.handling == Handling::Shared);
    if shared.clone().next().is_none() {
        return Ok(Vec::new());
    }
    let nodes = libvirt.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
    let has_bitmaps = |node: &&Value| {
        let mut bitmaps = node["dirty-bitmaps"].as_array().into_iter().flatten();
        node["ro"] == false && bitmaps.any(|it| it["persistent"] == true)
    };
    let nodes = Vec::from_iter(nodes.as_array().into_iter().flatten().filter(has_bitmaps));
    let is_of = |node: &Value, image: &Located| node["file"].as_str() == image.path.to_str();
    // QEMU does not name every node by its path. Such a one could be of any image.
    let may_be_of = |node: &Value, image: &Located| {
        is_of(node, image) || !plan.images.iter().any(|other| is_of(node, other))
    };
    let found = shared.filter(|image| nodes.iter().any(|node| may_be_of(node, image)));
    let there = |image: &Located| match &image.there {
        Source::File(path) | Source::Device(path) => path.clone(),
        Source::Volume(..) => image.path.clone(),
    };
    Ok(found.map(there).collect())
}

fn copy_only(stream: &mut Stream, targets: Vec<StreamValue>) {
    if targets.is_empty() {
        stream.flags &= !COPIES_DISKS;
    }
    stream.parameters.retain(|(name, disk)| match name.as_str() {
        "migrate_disks" => false,
        "migrate_disks_detect_zeroes" => targets.contains(disk),
        _ => true,
    });
    stream.parameters.extend(targets.into_iter().map(|it| ("migrate_disks".into(), it)));
}

/// The compression that goes with multifd goes too.
fn without_multifd(mut stream: Stream) -> Stream {
    if stream.flags & flags::PARALLEL != 0 {
        stream.flags &= !flags::MULTIFD;
        stream.parameters.retain(|(name, _)| !needs_multifd(name));
    }
    stream
}

/// How many connections carry the stream's pages.
pub fn connections(stream: &Stream) -> u8 {
    const QEMUS_DEFAULT: u8 = 2;
    match stream.parameters.iter().find(|(name, _)| name == "parallel.connections") {
        _ if stream.flags & flags::PARALLEL == 0 => 1,
        Some((_, StreamValue::Int(count))) => u8::try_from(*count).unwrap_or(u8::MAX),
        _ => QEMUS_DEFAULT,
    }
}

/// What the relay carries for the stream.
pub fn services(stream: &Stream) -> &'static [Service] {
    match stream.flags & COPIES_DISKS {
        0 => &[Service::Migration],
        _ => &[Service::Migration, Service::Nbd],
    }
}

/// The targets of the disks that the stream is told to copy.
pub fn copied_disks(stream: &Stream) -> impl Iterator<Item = &str> {
    stream.parameters.iter().filter_map(|(name, value)| match value {
        StreamValue::Text(target)
            if name == "migrate_disks" && stream.flags & COPIES_DISKS != 0 =>
        {
            Some(&**target)
        }
        _ => None,
    })
}

/// Whether the stream copies that disk. A caller that names none has all that its guest alone writes copied.
pub(crate) fn copies(stream: &Stream, disk: &Disk) -> bool {
    match copied_disks(stream).next() {
        Some(_) => copied_disks(stream).any(|it| it == disk.target),
        None => stream.flags & COPIES_DISKS != 0 && disk.is_writable && !disk.is_shareable,
    }
}

/// Refuses a stream that would go round the relay, and what only a trusted source may ask of this host's libvirt.
pub fn check_stream(stream: &Stream, is_trusted: bool) -> Result<(), String> {
    if stream.migrate_uri.is_some() {
        return Err(
            "its stream would go round the agents; remove `fallback_migrate_uri` from its \
                    source's `agent.toml`, or upgrade decant there"
                .into(),
        );
    }
    let mut names = stream.parameters.iter().map(|(name, _)| name.as_str());
    match names.find(|name| !is_trusted && !HARMLESS.contains(name)) {
        Some(name) => {
            Err(format!("its stream has `{name}`, which needs `trust_peers` on this host too"))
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
    let named = stream.parameters.iter().map(|(name, value)| (name.as_str(), typed(value)));
    named.filter(|(name, _)| !ADDRESSES.contains(name)).collect()
}

/// Calls Prepare, which starts a QEMU that waits for the stream: under TLS, if it has a name to prove.
pub fn prepare(
    job: &mut Connection,
    offer: &Offer,
    (stream, sockets): (&Stream, &Sockets),
    tls_name: Option<&str>,
    timeout: Duration,
) -> Result<Invitation, Error> {
    let mut named = parameters(stream);
    // The second is the source's affair, and an older libvirt would refuse it.
    named.retain(|(name, _)| !matches!(*name, "destination_xml" | "migrate_disks_detect_zeroes"));
    named.extend(sockets.parameters());
    named.push(("destination_xml", offer.xml.as_str().into()));
    let flags = flags(stream) | tls_name.map_or(0, |_| flags::TLS);
    let cookie = job.prepare_with(&named, &offer.cookie, flags, timeout)?.cookie;
    let with_name = tls_name.map(|name| qemu_tls::with_server_name(&cookie, name));
    Ok(Invitation { cookie: with_name.unwrap_or(cookie) })
}

/// Calls Perform, and gives its cookie once QEMU has sent all of the guest.
pub fn perform(
    job: &mut Connection,
    domain: &Domain,
    (stream, sockets): (&Stream, &Sockets),
    (invitation, tls_name): (&Invitation, Option<&str>),
) -> Result<String, Error> {
    stream.max_downtime_ms.map(|ms| job.set_max_downtime(domain, ms)).transpose()?;
    throttling(stream).map(|it| job.qmp(domain, "migrate-set-parameters", it)).transpose()?;
    let mut named = parameters(stream);
    named.extend(sockets.parameters());
    named.extend(tls_name.map(|name| ("tls.destination", name.into())));
    let flags = flags(stream) | flags::CHANGE_PROTECTION | tls_name.map_or(0, |_| flags::TLS);
    job.perform_phase(domain, &named, &invitation.cookie, flags)
}

/// Keeps a failed move's [`throttling`] from binding the domain's next migration.
pub fn reset_throttling(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let defaults = json!({
        "cpu-throttle-initial": INITIAL_THROTTLE,
        "cpu-throttle-increment": THROTTLE_INCREMENT,
        "cpu-throttle-tailslow": false,
        "max-cpu-throttle": MAX_THROTTLE,
    });
    connection.qmp(domain, "migrate-set-parameters", defaults).map(drop)
}

/// QEMU's parameters for auto-converge, unless there is none, or the proxy's caller has its own.
///
/// By default QEMU adds 10% for every two passes over the dirty pages. With `tailslow` and no bound on
/// the step, it goes straight to the throttle that the dirty rate calls for. See `journal/relay.md`.
fn throttling(stream: &Stream) -> Option<Value> {
    let has_own = stream.parameters.iter().any(|(name, _)| name.starts_with("auto_converge."));
    let limit = stream.max_throttle_percent.unwrap_or(MAX_THROTTLE).clamp(1, MAX_THROTTLE);
    (stream.flags & flags::AUTO_CONVERGE != 0 && !has_own).then(|| {
        json!({
            // The first step ignores the maximum.
            "cpu-throttle-initial": limit.min(FIRST_THROTTLE),
            "cpu-throttle-increment": MAX_THROTTLE,
            "cpu-throttle-tailslow": true,
            "max-cpu-throttle": limit,
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_cannot_have_libvirt_define_resume_or_dial_anything() {
        let others = flags::PERSIST_DEST | flags::PEER2PEER | flags::POSTCOPY | flags::OFFLINE;
        let stream = Stream { flags: others | flags::UNSAFE, ..Stream::default() };
        assert_eq!(flags(&stream), flags::LIVE | flags::UNSAFE);
    }

    #[test]
    fn not_even_a_trusted_source_says_where_a_relayed_stream_leads() {
        let named = ADDRESSES.map(|name| (name.into(), StreamValue::Text("unix:///x".into())));
        assert!(parameters(&Stream { parameters: named.into(), ..Stream::default() }).is_empty());
    }

    #[test]
    fn a_callers_connections_are_counted_and_go_with_their_compression() {
        let parameters = vec![
            ("bandwidth".into(), StreamValue::Number(9)),
            ("parallel.connections".into(), StreamValue::Int(3)),
            ("compression".into(), StreamValue::Text("zstd".into())),
        ];
        let flags = flags::PARALLEL | flags::COMPRESSED | flags::UNSAFE;
        let asked = Stream { flags, parameters, ..Stream::default() };
        let single = without_multifd(asked.clone());
        assert_eq!((single.flags, &*single.parameters), (flags::UNSAFE, &asked.parameters[..1]));
        let unnumbered = Stream { flags, ..Stream::default() };
        assert_eq!([&asked, &unnumbered, &single].map(connections), [3, 2, 1]);
    }

    #[test]
    fn the_throttle_follows_the_dirty_rate_up_to_its_limit_unless_a_caller_has_its_own_steps() {
        let stream = Stream { flags: flags::AUTO_CONVERGE, ..Stream::default() };
        let set = throttling(&Stream { max_throttle_percent: Some(15), ..stream.clone() }).unwrap();
        assert_eq!([&set["cpu-throttle-initial"], &set["max-cpu-throttle"]], [15, 15]);
        assert_eq!(throttling(&stream).unwrap()["cpu-throttle-tailslow"], true);
        let parameters = vec![("auto_converge.initial".into(), StreamValue::Int(5))];
        assert_eq!(throttling(&Stream { parameters, ..stream }), None);
        assert_eq!(throttling(&Stream::default()), None);
    }

    #[test]
    fn a_source_that_is_not_trusted_names_no_file_on_the_destination() {
        let with = |name: &str| {
            let parameters = vec![(name.into(), StreamValue::Number(1))];
            check_stream(&Stream { parameters, ..Stream::default() }, false)
        };
        assert_eq!(with("bandwidth"), Ok(()));
        assert!(with("disks_uri").unwrap_err().contains("`disks_uri`"));
    }

    #[test]
    fn no_source_sends_round_the_relay() {
        let direct = Stream { migrate_uri: Some("tcp://{address}".into()), ..Stream::default() };
        for is_trusted in [false, true] {
            let refusal = check_stream(&direct, is_trusted).unwrap_err();
            assert!(refusal.contains("remove `fallback_migrate_uri`"), "{refusal}");
        }
    }
}
