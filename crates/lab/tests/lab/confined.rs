//! Moves under enforcing security modules, on Debian's kernel in the nested machine.

use std::path::Path;
use std::process::Command;

fn run(name: &str, case: &str, packages: &str, kernel_args: &str) {
    let unpacked = Command::new("../../scripts/unpack-debian").arg(packages).status();
    assert!(unpacked.unwrap().success());
    let script = format!(
        "modprobe -a bridge veth kvm_amd && cd ../.. &&
         DECANT='{}' LIMIT=1150 TMPDIR=/dev/shm checks/findings/libvirt/{name}.sh {case}",
        Path::new(crate::support::LAB).with_file_name("decant").display()
    );
    print!("{}", decant_nested::run(kernel_args, &script).unwrap());
}

macro_rules! cases {
    ($run:expr; $($test:ident: $case:literal,)*) => {$(
        #[test]
        #[ignore = "it takes minutes; `make confined` runs it"]
        fn $test() {
            $run($case);
        }
    )*};
}

fn apparmor(case: &str) {
    run("apparmor", case, "trixie+devices", "tsc=reliable");
}

fn selinux(case: &str) {
    run("selinux", case, "trixie+selinux", "security=selinux enforcing=0 tsc=reliable");
}

cases! {
    apparmor;
    under_apparmor_the_engine_moves_a_domain_unless_its_library_is_denied: "memory",
    under_apparmor_qemus_stream_moves_a_domain_and_its_disk: "stream",
    under_apparmor_a_local_overlay_is_mirrored: "local",
    under_apparmor_a_network_disk_moves: "network",
    under_apparmor_a_domain_outlives_its_loader_and_moves_by_qemus_log: "log",
}

cases! {
    selinux;
    under_selinux_the_engine_moves_a_domain_unless_its_library_is_denied: "memory",
    under_selinux_qemus_stream_moves_a_domain_and_its_disk: "stream",
    under_selinux_a_local_overlay_is_mirrored: "local",
    under_selinux_a_network_disk_moves: "network",
    under_selinux_a_domain_outlives_its_loader_and_moves_by_qemus_log: "log",
    under_selinux_a_missing_module_and_a_shared_disk_with_labels_are_named: "refusals",
}
