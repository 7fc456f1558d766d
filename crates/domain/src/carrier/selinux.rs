//! Asks the kernel what the loaded SELinux policy allows. See `journal/selinux.md`.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use rustix::fs::{XattrFlags, lsetxattr};

use crate::STATUS_DIR;

const SELINUXFS: &str = "/sys/fs/selinux";

/// A confined QEMU's label, less its categories.
const QEMU: &str = "system_u:system_r:svirt_t:s0";

/// In an answer's flags: the policy only logs what it would deny that subject.
const PERMISSIVE: u32 = 1;

pub fn is_enforcing() -> bool {
    fs::read(format!("{SELINUXFS}/enforce")).is_ok_and(|it| it.starts_with(b"1"))
}

/// Fails if the policy keeps QEMU from preloading a library or making a userfaultfd, or this process
/// from using that.
pub fn check_policy() -> Result<(), String> {
    match is_enforcing().then(find_denial).transpose().map(Option::flatten) {
        Ok(None) => Ok(()),
        Ok(Some(rule)) => Err(format!(
            "the SELinux policy lacks `{rule}`, which decant's engine needs; see docs/platforms.md"
        )),
        Err(error) => Err(format!("{SELINUXFS} does not say what SELinux allows: {error}")),
    }
}

fn find_denial() -> io::Result<Option<String>> {
    let libvirtd = label_of(fs::read_to_string(format!("{STATUS_DIR}/driver.pid"))?.trim())?;
    let agent = &*label_of("self")?;
    let inode =
        ask("create", &format!("{QEMU} {QEMU} {} [userfaultfd]", index("anon_inode/index")?))?;
    let needs = [
        (QEMU, &*inode, "anon_inode", "create"),
        (QEMU, agent, "fd", "use"),
        (agent, &*inode, "anon_inode", "read"),
        (agent, &*inode, "anon_inode", "ioctl"),
        // Without this the loader ignores `LD_PRELOAD`, and nothing is logged.
        (&*libvirtd, QEMU, "process", "noatsecure"),
    ];
    for (subject, object, class, permission) in needs {
        let answer =
            ask("access", &format!("{subject} {object} {}", index(&format!("{class}/index"))?))?;
        let number = index(&format!("{class}/perms/{permission}"))?;
        if !allows(&answer, number).ok_or(io::ErrorKind::InvalidData)? {
            let [subject, object] = [subject, object].map(|it| it.split(':').nth(2).unwrap_or(it));
            return Ok(Some(format!("allow {subject} {object}:{class} {permission}")));
        }
    }
    Ok(None)
}

fn label_of(process: &str) -> io::Result<String> {
    Ok(fs::read_to_string(format!("/proc/{process}/attr/current"))?.trim_end_matches('\0').into())
}

/// The answer is `ALLOWED DECIDED AUDITALLOW AUDITDENY SEQNO FLAGS`. Permissions count from 1.
fn allows(answer: &str, permission: u32) -> Option<bool> {
    let field = |at| u32::from_str_radix(answer.split(' ').nth(at)?, 16).ok();
    let is_allowed = field(0)?.checked_shr(permission.checked_sub(1)?)? & 1 == 1;
    Some(is_allowed || field(5)? & PERMISSIVE != 0)
}

/// The policy's number for a class or a permission.
fn index(name: &str) -> io::Result<u32> {
    fs::read_to_string(format!("{SELINUXFS}/class/{name}"))?
        .trim()
        .parse()
        .map_err(io::Error::other)
}

fn ask(file: &str, question: &str) -> io::Result<String> {
    let mut file = File::options().read(true).write(true).open(format!("{SELINUXFS}/{file}"))?;
    let mut answer = String::new();
    file.write_all(question.as_bytes())?;
    file.read_to_string(&mut answer)?;
    Ok(answer.trim_end_matches('\0').into())
}

/// Gives a directory the label of `/dev/shm`. A file that a QEMU makes there gets that QEMU's
/// categories, and a type that it may map.
pub fn label_as_tmpfs(directory: &Path) -> io::Result<()> {
    let label = b"system_u:object_r:tmpfs_t:s0";
    Ok(lsetxattr(directory, "security.selinux", label, XattrFlags::empty())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permission_is_allowed_by_its_own_bit_or_to_a_permissive_subject() {
        let answer = |flags| format!("a ffffffff 0 ffffffff 3 {flags}");
        assert_eq!(
            [1, 2, 3, 4].map(|it| allows(&answer(0), it).unwrap()),
            [false, true, false, true]
        );
        assert_eq!(allows(&answer(1), 1), Some(true));
        assert_eq!(allows("", 1), None);
    }
}
