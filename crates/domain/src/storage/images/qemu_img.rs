//! What decant asks of `qemu-img`.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use decant_api::disks::Qcow2Options;
use rustix::fs::{MemfdFlags, memfd_create};
use serde_json::{Value, json};

use crate::storage::copies::long_reads::{await_blank, stamp};

/// The exit code of `timeout`.
const TIMED_OUT: i32 = 124;

/// Seconds for reading an image to its end. The controller waits for 120.
const READ_TIMEOUT: &str = "90";

/// Seconds in which to find some data on a disk. A disk that is in use has some near its start.
const GLANCE_TIMEOUT: &str = "5";

/// How long a device is read at most, and how long each attempt at a move waits for that.
const LONG_READ_TIMEOUT: &str = "1d";
const LONG_READ_PATIENCE: Duration = Duration::from_secs(85);

/// Seconds in which a server must answer.
const SERVER_TIMEOUT: &str = "20";

/// The ID of a [`Medium`]'s secret.
pub const SECRET: &str = "login";

/// Where an image's bytes are: in a file, on a device, or on the network.
pub struct Medium {
    node: Value,
    secret: Option<Vec<u8>>,
}

/// An image's name for `qemu-img`, which leaves out its backing files, and its medium's secret.
pub struct Alone(Value, Option<Vec<u8>>);

/// What a guest would read from an image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    Zeros,
    Data,
    TooBigToTell,
}

impl Medium {
    pub fn local(path: &Path, is_device: bool) -> Self {
        let driver = if is_device { "host_device" } else { "file" };
        // This host's cache of a device knows nothing of another host's writes.
        let node = json!({ "driver": driver, "filename": path, "cache": { "direct": is_device } });
        Self { node, secret: None }
    }

    /// QEMU's options for the `node` may refer to the `secret` as [`SECRET`].
    pub fn on_network(node: Value, secret: Option<Vec<u8>>) -> Self {
        Self { node, secret }
    }

    /// The image that it holds.
    pub fn image(&self, format: &str) -> Alone {
        let mut image = json!({ "driver": format, "file": self.node });
        if format == "qcow2" {
            image["backing"] = json!(null);
        }
        Alone(image, self.secret.clone())
    }

    /// Its bytes as they are, from `offset` on: that many, or all.
    pub fn part(&self, offset: usize, bytes: Option<usize>) -> Alone {
        let mut part = self.image("raw");
        part.0["offset"] = offset.into();
        if let Some(bytes) = bytes {
            part.0["size"] = bytes.into();
        }
        part
    }

    /// Itself, with no format's driver above it.
    pub fn alone(&self) -> Alone {
        Alone(self.node.clone(), self.secret.clone())
    }
}

impl Alone {
    pub fn new(path: &Path, format: &str, is_device: bool) -> Self {
        Medium::local(path, is_device).image(format)
    }

    /// If so, it can be read though a QEMU has it open for writing.
    pub fn maybe_open(mut self, may_be_open: bool) -> Self {
        if may_be_open {
            self.0["force-share"] = "on".into();
        }
        self
    }

    fn name(&self) -> String {
        format!("json:{}", self.0)
    }

    /// It fails while a QEMU writes to the image. A file or device that is too big is read on meanwhile,
    /// so that a later call can tell.
    pub fn contents(&self) -> io::Result<Contents> {
        let Some(path) = self.0["file"]["filename"].as_str() else {
            return self.compare_with_zeros(READ_TIMEOUT, "-q");
        };
        let (stamp, start) = (stamp(path.as_ref()), self.compare_with_zeros(GLANCE_TIMEOUT, "-q")?);
        if start != Contents::TooBigToTell {
            return Ok(start);
        }
        // It takes no lock, which would keep a domain from starting there.
        let image = Self(self.0.clone(), None);
        let is_blank = move || match image.compare_with_zeros(LONG_READ_TIMEOUT, "-qU")? {
            Contents::TooBigToTell => Err(io::ErrorKind::TimedOut.into()),
            contents => Ok(contents == Contents::Zeros),
        };
        Ok(match await_blank((self.name(), stamp?), LONG_READ_PATIENCE, is_blank)? {
            Some(true) => Contents::Zeros,
            Some(false) => Contents::Data,
            None => Contents::TooBigToTell,
        })
    }

    /// What a brief look finds. A guest may be running on it.
    pub fn glance(&self) -> io::Result<Contents> {
        self.compare_with_zeros(GLANCE_TIMEOUT, "-qU")
    }

    pub fn shows_data(&self) -> bool {
        self.glance().is_ok_and(|it| it == Contents::Data)
    }

    fn compare_with_zeros(&self, timeout: &str, options: &str) -> io::Result<Contents> {
        // The longer of two images is compared with zeros.
        let nothing = format!("json:{}", json!({ "driver": "null-co", "size": 0 }));
        let output =
            run(timeout, &["compare", options, &self.name(), &nothing], self.1.as_deref())?;
        match output.status.code() {
            Some(0) => Ok(Contents::Zeros),
            Some(1) => Ok(Contents::Data),
            Some(TIMED_OUT) => Ok(Contents::TooBigToTell),
            _ => Err(complaint(&output)),
        }
    }

    /// Whether a guest would read all of it from its backing file. Zeros of its own would hide that.
    pub fn is_empty(&self) -> io::Result<bool> {
        Ok(self.extents()?.iter().all(|extent| extent["present"] == false))
    }

    fn extents(&self) -> io::Result<Vec<Value>> {
        let map = ask_with(&["map", "--output=json", &self.name()], self.1.as_deref())?;
        Ok(serde_json::from_slice(&map)?)
    }

    fn info(&self) -> io::Result<Value> {
        let info = ask_with(&["info", "-U", "--output=json", &self.name()], self.1.as_deref())?;
        Ok(serde_json::from_slice(&info)?)
    }

    /// Its size as a guest sees it. That needs no key.
    pub fn bytes(&self) -> io::Result<u64> {
        self.info()?["virtual-size"].as_u64().ok_or(io::ErrorKind::InvalidData.into())
    }

    /// Removes a snapshot of an image on the network, if it has one of that name.
    pub fn remove_snapshot(&self, name: &str) -> io::Result<()> {
        let ask = |arguments: &[&str]| answer(run(SERVER_TIMEOUT, arguments, self.1.as_deref())?);
        let info: Value = serde_json::from_slice(&ask(&["info", "--output=json", &self.name()])?)?;
        let mut snapshots = info["snapshots"].as_array().into_iter().flatten();
        match snapshots.any(|snapshot| snapshot["name"] == name) {
            true => ask(&["snapshot", "-d", name, &self.name()]).map(drop),
            false => Ok(()),
        }
    }

    /// Fails unless its tables are sound. Clusters that a crash has leaked do no harm.
    pub fn check(&self) -> io::Result<()> {
        const HAS_LEAKS: i32 = 3;
        let output = run(READ_TIMEOUT, &["check", "-q", &self.name()], None)?;
        match output.status.code() {
            Some(0 | HAS_LEAKS) => Ok(()),
            _ => Err(io::Error::other(format!(
                "it fails its check: {:.200}",
                complaint(&output).to_string()
            ))),
        }
    }

    pub fn remove_bitmaps(&self) -> io::Result<()> {
        let info = self.info()?;
        let bitmaps = info["format-specific"]["data"]["bitmaps"].as_array().into_iter().flatten();
        let mut names = bitmaps.filter_map(|it| it["name"].as_str());
        names.try_for_each(|name| ask(&["bitmap", "--remove", "--", &self.name(), name]).map(drop))
    }
}

/// Makes `path` a thin, blank image, over any `backing` file of that format. It overwrites what is there.
pub fn format(
    path: &Path,
    (format, options): (&str, Option<Qcow2Options>),
    bytes: u64,
    backing: Option<&(PathBuf, String)>,
) -> io::Result<()> {
    let (path, bytes) = (path.to_string_lossy(), bytes.to_string());
    let backing = backing.map(|(file, format)| (file.to_string_lossy(), format));
    // By default XFS would give each scattered write a whole MiB.
    let mut words = String::from("extent_size_hint=0");
    if let Some(Qcow2Options { cluster_bytes, has_subclusters, refcount_bits, uses_zstd }) =
        options.filter(|_| format == "qcow2")
    {
        words += &format!(",cluster_size={cluster_bytes},refcount_bits={refcount_bits}");
        words += if has_subclusters { ",extended_l2=on" } else { "" };
        words += if uses_zstd { ",compression_type=zstd" } else { "" };
    }
    // With `-u` it opens no backing file, whose header could name any other.
    let over = backing.iter().flat_map(|(file, format)| ["-u", "-b", file, "-F", format]);
    let create = ["create", "-q", "-f", format, "-o", &words];
    let arguments = Vec::from_iter(create.into_iter().chain(over).chain([&*path, &bytes]));
    ask(&arguments).map(drop)
}

/// The bytes that hold data in an image and its backing files, once they are uncompressed, with the
/// metadata of a qcow2 image for them that has such clusters. A guest may be running on it.
pub fn measure(path: &Path, format: &str, cluster_bytes: u64) -> io::Result<u64> {
    let (path, size) = (path.to_string_lossy(), format!("cluster_size={cluster_bytes}"));
    let json =
        ask(&["measure", "-U", "--output=json", "-O", "qcow2", "-o", &size, "-f", format, &path])?;
    let required = serde_json::from_slice::<Value>(&json)?["required"].as_u64();
    required.ok_or(io::ErrorKind::InvalidData.into())
}

fn ask(arguments: &[&str]) -> io::Result<Vec<u8>> {
    ask_with(arguments, None)
}

fn ask_with(arguments: &[&str], secret: Option<&[u8]>) -> io::Result<Vec<u8>> {
    answer(run(READ_TIMEOUT, arguments, secret)?)
}

fn answer(output: Output) -> io::Result<Vec<u8>> {
    if output.status.success() { Ok(output.stdout) } else { Err(complaint(&output)) }
}

fn run(timeout: &str, arguments: &[&str], secret: Option<&[u8]>) -> io::Result<Output> {
    let mut command = Command::new("timeout");
    command.args([timeout, "qemu-img"]).args(arguments).stdin(Stdio::null());
    // Any user can read a command line.
    if let Some(secret) = secret {
        let mut file = File::from(memfd_create("secret", MemfdFlags::CLOEXEC)?);
        file.write_all(secret)?;
        command.args(["--object", &format!("secret,id={SECRET},file=/proc/self/fd/0")]).stdin(file);
    }
    command.output()
}

fn complaint(output: &Output) -> io::Error {
    match output.status.code() {
        Some(TIMED_OUT) => io::ErrorKind::TimedOut.into(),
        _ => io::Error::other(String::from_utf8_lossy(&output.stderr).trim()),
    }
}
