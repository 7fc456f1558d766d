//! The nested machine's own boot.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use decant_nested::CPUS;

#[test]
fn it_sets_its_devices_up_on_one_cpu_and_then_has_them_all() {
    let output = decant_nested::run("", "dmesg | grep 'smp: Brought up'; nproc").unwrap();
    assert!(output.ends_with(&format!(", 1 CPU\n{CPUS}\n")), "{output}");
}

/// The first memory cgroup has the kernel rewrite `kfree`. See `guests/nested/init`.
#[test]
fn k51_the_kernel_accounts_for_its_memory_before_a_test_makes_a_cgroup() {
    decant_nested::test("", || {
        let symbols = fs::read_to_string("/proc/kallsyms").unwrap();
        let line = symbols.lines().find(|it| it.ends_with(" memcg_kmem_online_key")).unwrap();
        let key = u64::from_str_radix(&line[..16], 16).unwrap();
        // An ELF core file. Each of its program headers has an offset, an address and a size.
        let core = File::open("/proc/kcore").unwrap();
        let word = |at| {
            let mut bytes = [0; 8];
            core.read_exact_at(&mut bytes, at).unwrap();
            u64::from_le_bytes(bytes)
        };
        let mut headers = (0..word(56) & 0xffff).map(|index| word(32) + 56 * index);
        let header = headers.find(|it| key.wrapping_sub(word(it + 16)) < word(it + 32)).unwrap();
        assert_eq!(word(word(header + 8) + (key - word(header + 16))) & 0xffff_ffff, 1);
    });
}
