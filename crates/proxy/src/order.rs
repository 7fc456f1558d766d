//! Turns a Perform call's flags and parameters into what the agent is asked.

use decant_api::proxy::{Copies, Order};
use decant_api::stream::{Stream, StreamValue};
use decant_libvirt::{Parameter, Uuid, flags};

/// The flags that say what becomes of the domain, which the agents carry out.
const OWN_FLAGS: u32 = flags::LIVE
    | flags::PEER2PEER
    | flags::PERSIST_DEST
    | flags::UNDEFINE_SOURCE
    | flags::PAUSED
    | flags::CHANGE_PROTECTION;

/// The flags that go to QEMU's stream as they are. The engine heeds TLS, auto-converge and the
/// copying of disks, and chooses the rest by itself.
const STREAM_FLAGS: u32 = flags::NON_SHARED_DISK
    | flags::NON_SHARED_INC
    | flags::UNSAFE
    | flags::ABORT_ON_ERROR
    | flags::AUTO_CONVERGE
    | flags::TLS
    | flags::COMPRESSED
    | flags::PARALLEL
    | flags::ZEROCOPY;

/// The flags that QEMU's stream does not get. It has no postcopy, and the agents' relay is its tunnel.
const ENGINE_FLAGS: u32 = flags::POSTCOPY | flags::TUNNELLED;

/// How the names begin of the parameters that only tune QEMU's stream.
const TUNING: [&str; 4] = ["compression", "parallel.", "auto_converge.", "tls.destination"];
/// Those that say how disks are copied.
const COPYING: [&str; 3] = ["migrate_disks", "migrate_disks_detect_zeroes", "disks_port"];
/// libvirt takes any other number among them as an `int`.
const WIDE_NUMBERS: [&str; 2] = ["bandwidth", "compression.xbzrle.cache"];

/// The transports that name a host. Others, such as `qemu+ext`, run a command of the caller's.
const SCHEMES: [&str; 6] =
    ["qemu", "qemu+tls", "qemu+tcp", "qemu+ssh", "qemu+libssh", "qemu+libssh2"];

/// Why the proxy refuses a migration, and what its caller can do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unserved {
    /// The caller would call both hosts' libvirtds itself.
    #[error("decant makes only peer-to-peer migrations; add --p2p")]
    NotPeerToPeer,
    /// The guest would be paused for the whole migration.
    #[error("decant makes only live migrations; add --live")]
    NotLive,
    /// The call has no list of parameters. libvirt's client makes it for `virsh migrate --direct`.
    #[error("decant does not serve this older call; use --live --p2p, without --direct")]
    OldProtocol,
    /// The destination's URI names no host, or runs a command.
    #[error("decant must know the destination's host; name it in a URI for TLS, TCP or ssh")]
    Transport,
    /// `migrate_uri` is for RDMA or a socket, or names no host.
    #[error("decant sends memory only by TCP; give --migrateuri as tcp://HOST, or leave it out")]
    MigrateUri,
    /// These flags are not served.
    #[error("decant does not serve {}; leave that out", flag_names(*.0))]
    Flags(u32),
    /// The parameter of this name is not served, or not with that value.
    #[error("decant does not serve the parameter {0:.40?}; leave that out")]
    Parameter(String),
}

/// As virsh has them.
fn flag_names(flags: u32) -> String {
    let name = |bit| match bit {
        14 => "--rdma-pin-all".into(),
        18 => "--copy-storage-synchronous-writes".into(),
        _ => format!("the flag {:#x}", 1u32 << bit),
    };
    Vec::from_iter((0..u32::BITS).filter(|bit| flags >> bit & 1 != 0).map(name)).join(" or ")
}

/// Fails, with the reason, if neither of decant's carriers would do all that the call asks.
pub fn order(
    uuid: Uuid,
    uri: Option<String>,
    parameters: Vec<(String, Parameter)>,
    flags: u32,
) -> Result<Order, Unserved> {
    let has = |flag| flags & flag != 0;
    let unknown = flags & !(OWN_FLAGS | STREAM_FLAGS | ENGINE_FLAGS);
    let copies = copies(&parameters, flags);
    let uri = match uri.filter(|_| has(flags::PEER2PEER)) {
        None => return Err(Unserved::NotPeerToPeer),
        _ if !has(flags::LIVE) => return Err(Unserved::NotLive),
        _ if unknown != 0 => return Err(Unserved::Flags(unknown)),
        Some(uri) => uri,
    };
    let mut order = Order {
        uuid: uuid.to_string(),
        host: host_of(&uri, &SCHEMES).ok_or(Unserved::Transport)?,
        uri,
        arrives_paused: has(flags::PAUSED),
        persists: has(flags::PERSIST_DEST),
        undefines_source: has(flags::UNDEFINE_SOURCE),
        allows_postcopy: has(flags::POSTCOPY),
        allows_throttling: has(flags::AUTO_CONVERGE),
        needs_tls: has(flags::TLS | flags::TUNNELLED),
        copies,
        ..Order::default()
    };
    let mut stream = Stream { flags: flags & STREAM_FLAGS, ..Stream::default() };
    for (name, value) in parameters {
        let is_for_stream = TUNING.iter().any(|prefix| name.starts_with(prefix))
            || order.copies != Copies::None && COPYING.contains(&&*name);
        let value = match (&*name, value) {
            ("destination_xml", Parameter::Text(xml)) => {
                order.destination_xml = Some(xml);
                continue;
            }
            ("destination_name", Parameter::Text(name)) => {
                order.destination_name = Some(name);
                continue;
            }
            ("persistent_xml", Parameter::Text(xml)) => {
                order.persistent_xml = Some(xml);
                continue;
            }
            ("migrate_uri", Parameter::Text(uri)) => {
                order.host = host_of(&uri, &["tcp"]).ok_or(Unserved::MigrateUri)?;
                continue;
            }
            ("bandwidth.postcopy", Parameter::Number(0)) => continue,
            ("bandwidth", Parameter::Number(mib)) => {
                order.bandwidth = bandwidth(mib);
                StreamValue::Number(mib)
            }
            (_, Parameter::Text(text)) if is_for_stream => StreamValue::Text(text),
            (name, Parameter::Number(number)) if is_for_stream => {
                match WIDE_NUMBERS.contains(&name) {
                    true => StreamValue::Number(number),
                    false => StreamValue::Int(number as i32),
                }
            }
            _ => return Err(Unserved::Parameter(name)),
        };
        stream.parameters.push((name, value));
    }
    Ok(Order { stream: Some(stream), ..order })
}

fn copies(parameters: &[(String, Parameter)], flags: u32) -> Copies {
    let named = texts(parameters, "migrate_disks").collect();
    match (flags & flags::NON_SHARED_INC != 0, flags & flags::NON_SHARED_DISK != 0) {
        (true, _) => Copies::Top(named),
        (false, true) => Copies::Whole(named),
        (false, false) => Copies::None,
    }
}

fn texts(parameters: &[(String, Parameter)], wanted: &str) -> impl Iterator<Item = String> {
    parameters.iter().filter_map(move |(name, value)| match value {
        Parameter::Text(text) if name == wanted => Some(text.clone()),
        _ => None,
    })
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

/// From libvirt's MiB a second. It means no limit both by 0 and by the most that QEMU takes.
pub(crate) fn bandwidth(mib: u64) -> Option<u64> {
    (1..i64::MAX.unsigned_abs() >> 20).contains(&mib).then_some(mib << 20)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOVA: u32 = flags::LIVE | flags::PEER2PEER | flags::PERSIST_DEST | flags::UNDEFINE_SOURCE;

    fn ask(uri: &str, parameters: &[(&str, Parameter)], flags: u32) -> Result<Order, Unserved> {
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
    fn what_neither_carrier_would_honour_is_refused() {
        let uri = "qemu+tcp://b/system";
        let parameter = |name: &str| Unserved::Parameter(name.into());
        for (asked, why) in [
            (ask(uri, &[("migrate_disks", "vda".into())], NOVA), parameter("migrate_disks")),
            (ask(uri, &[("listen_address", "::".into())], NOVA), parameter("listen_address")),
            (
                ask(uri, &[("bandwidth.postcopy", Parameter::Number(5))], NOVA),
                parameter("bandwidth.postcopy"),
            ),
            (ask(uri, &[], NOVA | 1 << 31), Unserved::Flags(1 << 31)),
            (ask(uri, &[], NOVA & !flags::LIVE), Unserved::NotLive),
            (ask(uri, &[], NOVA & !flags::PEER2PEER), Unserved::NotPeerToPeer),
            (ask(uri, &[("migrate_uri", "rdma://b".into())], NOVA), Unserved::MigrateUri),
            (ask("qemu+ext://b/system?command=/bin/sh", &[], NOVA), Unserved::Transport),
            (ask("qemu:///system", &[], NOVA), Unserved::Transport),
        ] {
            assert_eq!(asked, Err(why));
        }
    }

    #[test]
    fn a_pause_and_a_name_are_for_the_agent_and_not_for_the_stream() {
        let name = [("destination_name", "web".into())];
        let order = ask("qemu://b/system", &name, NOVA | flags::PAUSED).unwrap();
        assert_eq!((order.arrives_paused, order.destination_name), (true, Some("web".into())));
        assert_eq!(order.stream, Some(Stream::default()));
    }

    #[test]
    fn the_stream_gets_what_tunes_it_with_libvirts_types_and_nothing_that_decides_the_outcome() {
        let tuning = flags::NON_SHARED_INC | flags::TLS | flags::PARALLEL | flags::AUTO_CONVERGE;
        let parameters = [
            ("bandwidth", Parameter::Number(0)),
            ("persistent_xml", "<domain/>".into()),
            ("migrate_uri", "tcp://b-data".into()),
            ("migrate_disks", "vda".into()),
            ("parallel.connections", Parameter::Number(4)),
        ];
        let order = ask("qemu+tcp://b/system", &parameters, NOVA | tuning).unwrap();
        let parameters = vec![
            ("bandwidth".into(), StreamValue::Number(0)),
            ("migrate_disks".into(), StreamValue::Text("vda".into())),
            ("parallel.connections".into(), StreamValue::Int(4)),
        ];
        assert_eq!(order.stream, Some(Stream { flags: tuning, parameters, ..Stream::default() }));
        assert_eq!(order.copies, Copies::Top(vec!["vda".into()]));
    }

    #[test]
    fn the_stream_gets_neither_postcopy_nor_libvirts_tunnel() {
        for flag in [flags::POSTCOPY, flags::TUNNELLED] {
            assert_eq!(
                ask("qemu://b/system", &[], NOVA | flag).unwrap().stream,
                Some(Stream::default())
            );
            let copying = ask("qemu://b/system", &[], NOVA | flag | flags::NON_SHARED_DISK);
            assert_ne!(copying.unwrap().copies, Copies::None);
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
