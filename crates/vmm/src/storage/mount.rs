//! One line of `/proc/PID/mountinfo`. See `proc_pid_mountinfo(5)`.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use rustix::mount::MountFlags;

/// File systems whose inode numbers come from a server. `fuse` stands for `fuse.glusterfs` too.
const NETWORK: [&str; 11] =
    ["nfs", "nfs4", "fuse", "ceph", "cifs", "smb3", "9p", "virtiofs", "gfs2", "ocfs2", "lustre"];

const RESTRICTIONS: [(&str, MountFlags); 3] =
    [("ro", MountFlags::RDONLY), ("nosuid", MountFlags::NOSUID), ("noexec", MountFlags::NOEXEC)];

/// A mounted file system.
#[derive(Clone, Debug)]
pub struct Mount {
    /// Its type, such as `nfs4`.
    pub file_system: String,
    /// Whether each file has an SELinux label of its own.
    pub keeps_labels: bool,
    /// Whether the kernel follows no link on it, and opens no device.
    pub is_inert: bool,
    /// Its other flags that a remount would clear, unless it repeats them.
    pub restrictions: MountFlags,
    /// Where it is mounted.
    pub point: PathBuf,
    /// The part of it that is mounted.
    root: PathBuf,
    /// Where an overlay keeps what is written.
    upper_layer: Option<PathBuf>,
}

impl Mount {
    /// Reads each line, and gives it with its mount's ID. A path need not be UTF-8.
    pub fn parse_all(lines: &[u8]) -> impl Iterator<Item = (u64, Self)> {
        lines.split(|&byte| byte == b'\n').filter_map(|line| {
            let line = String::from_iter(line.iter().copied().map(char::from));
            line.split(' ').next()?.parse().ok().zip(Self::parse(&line))
        })
    }

    /// Each character of the `line` stands for one byte.
    fn parse(line: &str) -> Option<Self> {
        let (mount, source) = line.split_once(" - ")?;
        let (mut mount, mut source) = (mount.split(' ').skip(3), source.split(' '));
        let (root, point) = (unescaped(mount.next()?), unescaped(mount.next()?));
        let flags = Vec::from_iter(mount.next()?.split(','));
        let is_inert = flags.contains(&"nosymfollow") && flags.contains(&"nodev");
        let restrictions = RESTRICTIONS.iter().filter(|(name, _)| flags.contains(name));
        let restrictions = restrictions.map(|(_, flag)| *flag).collect();
        let (file_system, options) = (source.next()?.into(), source.nth(1).unwrap_or_default());
        let upper_layer = options.split(',').find_map(|it| it.strip_prefix("upperdir="));
        let keeps_labels = options.split(',').any(|it| it == "seclabel");
        Some(Self {
            file_system,
            keeps_labels,
            is_inert,
            restrictions,
            root,
            point,
            upper_layer: upper_layer.map(unescaped),
        })
    }

    /// Whether its inode numbers and times come from a server.
    pub fn is_on_network(&self) -> bool {
        NETWORK.contains(&self.file_system.split('.').next().unwrap_or_default())
    }

    /// Where an overlay keeps the file at `path` once it has been written.
    pub fn in_upper_layer(&self, path: &Path) -> Option<PathBuf> {
        let mut upper = self.upper_layer.clone().filter(|it| it.is_absolute())?;
        upper.extend(self.root.strip_prefix("/").ok()?);
        upper.extend(path.strip_prefix(&self.point).ok()?);
        Some(upper)
    }
}

/// The kernel writes these few characters in octal.
fn unescaped(field: &str) -> PathBuf {
    let codes = [(r"\040", " "), (r"\011", "\t"), (r"\012", "\n"), (r"\054", ","), (r"\134", r"\")];
    let text = codes.iter().fold(field.to_owned(), |text, (code, it)| text.replace(code, it));
    OsString::from_vec(text.chars().flat_map(u8::try_from).collect()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mounts_point_keeps_its_bytes() {
        for name in [&b"/caf\xe9"[..], "/caf\u{e9}".as_bytes()] {
            let line = [b"9 1 0:5 / ", name, b" rw - tmpfs x rw\n"].concat();
            let (id, mount) = Mount::parse_all(&line).next().unwrap();
            assert_eq!((id, &*mount.point.into_os_string().into_vec()), (9, name));
        }
    }

    #[test]
    fn a_file_of_a_bound_overlay_is_found_in_its_upper_layer() {
        let line =
            r"9 1 0:5 /vms /srv/my\040vms rw shared:2 - overlay x rw,lowerdir=/l,upperdir=/u";
        let upper = |line| Mount::parse(line).unwrap().in_upper_layer("/srv/my vms/a".as_ref());
        assert_eq!(upper(line), Some("/u/vms/a".into()));
        assert_eq!(upper(r"9 1 0:5 / /srv/my\040vms ro - overlay x ro,lowerdir=/l:/u"), None);
    }
}
