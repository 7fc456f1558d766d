//! Whether a disk's backend is set up in a way that is known to keep nothing of the disk in its own memory.
//!
//! Both hosts' backends have the disk open all through a move, and nothing tells the destination's to read
//! an image's tables again. Only qemu-storage-daemon is known, and only with the listed drivers. Its command
//! line names them all, unless it has a monitor, by which they can change: that is asked instead.
//! See `journal/bug-tables-in-the-backend.md`.

use std::collections::BTreeMap;
use std::io;
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_vmm::Monitor;
use decant_vmm::disks::peers::is_local;
use serde_json::{Value, json};

pub(super) const PROGRAM: &str = "qemu-storage-daemon";

/// The drivers that pass each request on, to a place that never changes.
const STATELESS: [&str; 7] = ["file", "host_device", "luks", "nbd", "null-co", "raw", "throttle"];

/// The options that have a value, and make no node.
const OTHER_OPTIONS: [&str; 6] = ["export", "nbd-server", "object", "pidfile", "trace", "T"];

/// A monitor serves one client at a time, and greets no other meanwhile.
const MONITOR_TIMEOUT: Duration = Duration::from_secs(4);

/// Why a backend is not known to be sound.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unknown {
    #[error(
        "is `{0}`, which may keep part of the disk in its own memory; serve the disk by \
         qemu-storage-daemon, or let QEMU open it"
    )]
    Program(String),
    #[error(
        "writes by the driver `{0}`, which is not raw, and two backends cannot share such an \
         image; serve a raw one, or let QEMU open it"
    )]
    Driver(String),
    #[error(
        "writes to an NBD server on its own host, or to one whose name does not resolve, which may \
         keep part of the disk in its memory; name another machine's server, which all hosts share"
    )]
    OwnServer,
    #[error("has the argument `{0}`, which decant does not know; write each option's name in full")]
    Argument(String),
    #[error(
        "has a monitor, by which its images can change, and none answers decant ({0}); give it one \
         more, on a Unix socket with an absolute path, that no other client keeps open"
    )]
    Monitor(String),
}

/// The value of one option, with nested keys joined by dots.
type Options = BTreeMap<String, String>;

#[derive(Default)]
struct CommandLine {
    nodes: Vec<Options>,
    chardevs: Vec<Options>,
    monitors: Vec<Options>,
}

/// Judges the daemon `pid`, which has that `command` line. `locate` gives this process's path for one of the daemon's.
pub(super) fn check(
    pid: i32,
    command: &str,
    locate: impl Fn(&Path) -> PathBuf,
) -> Result<(), Unknown> {
    let CommandLine { mut nodes, chardevs, monitors } = CommandLine::parse(command)?;
    if !monitors.is_empty() {
        let sockets = monitors.iter().filter_map(|monitor| {
            let id = monitor.get("chardev")?;
            chardevs.iter().find(|chardev| chardev.get("id") == Some(id))?.get("path")
        });
        // Each manager has its own, and the spare one tends to come last.
        let mut answer = Err(io::Error::other("none is on a Unix socket"));
        for socket in sockets.rev() {
            answer = answer.or_else(|_| ask_for_nodes(pid, &locate(socket.as_ref())));
        }
        nodes = answer.map_err(|error| Unknown::Monitor(error.to_string()))?;
    }
    nodes.iter().try_for_each(check_node)
}

/// Judges a node, and those that its options define below it.
fn check_node(node: &Options) -> Result<(), Unknown> {
    if node.get("read-only").is_some_and(|flag| ["on", "true", "yes"].contains(&&**flag)) {
        return Ok(());
    }
    for (key, driver) in node {
        let Some(prefix) = key.strip_suffix("driver") else { continue };
        if !STATELESS.contains(&&**driver) {
            return Err(Unknown::Driver(driver.clone()));
        }
        let host = node.get(&format!("{prefix}server.host"));
        if driver == "nbd" && !host.is_some_and(|host| is_elsewhere(host)) {
            return Err(Unknown::OwnServer);
        }
    }
    Ok(())
}

/// Whether a name or address is known to lead away from this host.
fn is_elsewhere(host: &str) -> bool {
    (host.trim_matches(['[', ']']), 0).to_socket_addrs().is_ok_and(|addresses| {
        let mut addresses = addresses.map(|address| address.ip().to_canonical());
        addresses.all(|it| !it.is_unspecified() && is_local(it).is_ok_and(|is| !is))
    })
}

fn ask_for_nodes(pid: i32, socket: &Path) -> io::Result<Vec<Options>> {
    let mut monitor = Monitor::connect(socket, MONITOR_TIMEOUT)?;
    if monitor.peer()? != pid {
        return Err(io::Error::other("another process has taken its socket"));
    }
    let nodes = monitor.call("query-named-block-nodes", json!({ "flat": true }))?;
    let nodes = nodes.as_array().ok_or(io::ErrorKind::InvalidData)?;
    Ok(nodes.iter().map(options_of).collect())
}

/// What matters here of the options that would make a node which the monitor lists.
fn options_of(node: &Value) -> Options {
    let name = node["file"].as_str().unwrap_or_default();
    let host = match name.strip_prefix("json:") {
        Some(options) => {
            parse_options(options, "").ok().and_then(|mut it| it.remove("server.host"))
        }
        None => name
            .strip_prefix("nbd://")
            .and_then(|rest| Some(rest.split('/').next()?.rsplit_once(':')?.0.into())),
    };
    let driver = node["drv"].as_str().unwrap_or_default();
    let mut options = Options::from([
        ("driver".into(), driver.into()),
        ("read-only".into(), node["ro"].to_string()),
    ]);
    options.extend(host.map(|host| ("server.host".into(), host)));
    options
}

impl CommandLine {
    /// Each word of the `command` ends with a NUL. The daemon also takes any start of an option's name, which this does not.
    fn parse(command: &str) -> Result<Self, Unknown> {
        let (mut this, mut words) = (Self::default(), command.split_terminator('\0').skip(1));
        while let Some(word) = words.next() {
            let unknown = || Unknown::Argument(word.split('=').next().unwrap_or_default().into());
            let option = word.strip_prefix('-').ok_or_else(unknown)?.trim_start_matches('-');
            let (name, value) = match option.split_once('=') {
                Some(pair) => pair,
                None if option == "daemonize" => continue,
                None => (option, words.next().ok_or_else(unknown)?),
            };
            let (list, implied) = match name {
                "blockdev" => (&mut this.nodes, "driver"),
                "chardev" => (&mut this.chardevs, "backend"),
                "monitor" => (&mut this.monitors, "chardev"),
                _ if OTHER_OPTIONS.contains(&name) => continue,
                _ => return Err(unknown()),
            };
            list.push(parse_options(value, implied).map_err(|_| unknown())?);
        }
        Ok(this)
    }
}

/// Reads JSON, or QEMU's `key=value,…`. In that a comma is doubled, and the first value may lack its key, which is `implied`.
fn parse_options(text: &str, implied: &str) -> serde_json::Result<Options> {
    let mut options = Options::new();
    if text.starts_with('{') {
        flatten(&serde_json::from_str(text)?, "", &mut options);
        return Ok(options);
    }
    for (index, pair) in text.replace(",,", "\0").split(',').enumerate() {
        let bare = if index == 0 { (implied, pair) } else { (pair, "on") };
        let (key, value) = pair.split_once('=').unwrap_or(bare);
        options.insert(key.into(), value.replace('\0', ","));
    }
    Ok(options)
}

fn flatten(value: &Value, key: &str, options: &mut Options) {
    match value {
        Value::Object(members) => members.iter().for_each(|(name, member)| {
            flatten(member, format!("{key}.{name}").trim_start_matches('.'), options);
        }),
        Value::String(text) => _ = options.insert(key.into(), text.clone()),
        other => _ = options.insert(key.into(), other.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judge(arguments: &str) -> Result<(), Unknown> {
        check(0, &format!("{PROGRAM} {arguments} ").replace(' ', "\0"), Path::to_path_buf)
    }

    #[test]
    fn only_listed_drivers_pass_in_any_form_of_command_line() {
        for sound in [
            "--daemonize --blockdev file,filename=a,,driver=qcow2 --export=vhost-user-blk,id=a",
            "--blockdev driver=raw,file.driver=nbd,file.server.type=inet,file.server.host=192.0.2.1",
            r#"--blockdev {"driver":"qcow2","read-only":true,"file":"base"}"#,
        ] {
            assert_eq!(judge(sound), Ok(()), "{sound}");
        }
        for unsound in [
            "--blockdev file,node-name=a --blockdev vdi,file=a",
            "-blockdev=driver=raw,driver=vdi,read-only=off",
            "--blockdev raw,file.driver=vdi,file.file.driver=file",
            r#"--blockdev {"driver":"throttle","file":{"driver":"vdi"}}"#,
        ] {
            assert_eq!(judge(unsound), Err(Unknown::Driver("vdi".into())), "{unsound}");
        }
        assert_eq!(judge("--block vdi,file=a"), Err(Unknown::Argument("--block".into())));
    }

    #[test]
    fn an_nbd_server_of_the_hosts_own_is_refused() {
        for server in ["server.type=unix,server.path=/run/a", "server.type=inet,server.host=::1"] {
            assert_eq!(judge(&format!("--blockdev nbd,{server}")), Err(Unknown::OwnServer));
        }
        let is_sound =
            |file| check_node(&options_of(&json!({ "drv": "nbd", "file": file }))).is_ok();
        assert!(
            is_sound("nbd://192.0.2.1:10809/a:b")
                && is_sound(r#"json:{"server.host":"192.0.2.1"}"#)
        );
        assert!(!is_sound("nbd://127.0.0.1:10809") && !is_sound("nbd+unix://?socket=/run/a"));
    }

    #[test]
    fn a_monitor_that_cannot_be_asked_leaves_the_daemon_unknown() {
        for chardev in ["stdio,id=m", "socket,id=m,path=/nonexistent,server=on"] {
            let verdict = judge(&format!("--chardev {chardev} --monitor m --blockdev null-co"));
            assert!(matches!(verdict, Err(Unknown::Monitor(_))), "{chardev}");
        }
    }
}
