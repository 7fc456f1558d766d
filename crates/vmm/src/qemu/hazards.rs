//! Arguments that would corrupt a moving guest without any error. No configuration can allow them.
//!
//! Dirty tracking sees only writes that go through QEMU's own page tables for the one RAM file.

/// Words that make any argument a hazard, each with the reason.
const WORDS: &[(&[&str], &str)] = &[
    (
        &["vhost-user", "vfio-user", "x-pci-proxy"],
        "another process would write to RAM through its own mapping, which write tracking misses",
    ),
    (
        &["vfio", "vdpa", "iommufd"],
        "a passed-through device writes to pinned RAM by DMA, which write tracking misses",
    ),
    (&["vhost"], "vhost writes to RAM from the kernel, and decant has not been tested with that"),
    (
        &["balloon", "virtio-mem"],
        "ballooning and free page reporting punch holes in RAM, which write tracking misses",
    ),
    (
        &["mem-lock", "rdma", "udmabuf", "blob=", "sev-", "tdx-"],
        "it pins RAM, and write tracking misses writes to pinned buffers",
    ),
    (
        &["memory-backend", "ivshmem", "dimm", "virtio-pmem"],
        "it adds memory outside the one RAM file, which would be left behind",
    ),
    (&["{"], "arguments in JSON cannot be checked; write `key=value`"),
];

/// Options that are hazards whatever their value, and why.
const OPTIONS: &[(&str, &str)] = &[
    (
        "drive blockdev hda hdb hdc hdd cdrom fda fdb sd mtdblock pflash fsdev virtfs snapshot",
        "decant must know of all storage, to check it and wait for its reads; list it under `disks`",
    ),
    (
        "m M machine accel enable-kvm cpu numa mem-path mem-prealloc incoming loadvm daemonize",
        "decant sets that itself, from the VM's description",
    ),
    ("readconfig set", "what it changes cannot be checked"),
];

/// Refuses an argument, which is an option and perhaps a value, with the reason.
pub fn check(argument: &str) -> Result<(), String> {
    let option = argument.split(' ').next().unwrap_or_default().trim_start_matches('-');
    let by_word = WORDS.iter().find(|(words, _)| words.iter().any(|it| argument.contains(it)));
    let by_option = OPTIONS.iter().find(|(options, _)| options.split(' ').any(|it| it == option));
    let reason = match by_word.map(|it| it.1).or(by_option.map(|it| it.1)) {
        Some(reason) => reason,
        // QEMU would take a bare word for a disk.
        None if !argument.starts_with('-') => "write an option and its value as one string",
        None => return Ok(()),
    };
    Err(format!("`{argument}` is refused: {reason}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_tracking_misses_is_refused_with_its_reason() {
        for (argument, hint) in [
            ("-netdev vhost-user,id=n,chardev=c", "its own mapping"),
            ("-device vhost-user-blk-pci,chardev=c", "its own mapping"),
            ("-device vfio-pci,host=01:00.0", "DMA"),
            ("-netdev tap,id=n,vhost=on", "not been tested"),
            ("-device virtio-balloon-pci,free-page-reporting=on", "punch holes"),
            ("-overcommit mem-lock=on", "pinned"),
            ("-object memory-backend-file,id=more,share=on", "left behind"),
            ("--drive file=disk,cache=none", "`disks`"),
            (r#"-device {"driver":"\u0076fio-pci"}"#, "JSON"),
            ("disk.img", "one string"),
        ] {
            let error = check(argument).unwrap_err();
            assert!(error.contains(hint), "{error}");
        }
        assert_eq!(check("-device virtio-rng-pci"), Ok(()));
    }
}
