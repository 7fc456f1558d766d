//! The nested machine's own boot.

use decant_nested::CPUS;

#[test]
fn it_sets_its_devices_up_on_one_cpu_and_then_has_them_all() {
    let output = decant_nested::run("", "dmesg | grep 'smp: Brought up'; nproc").unwrap();
    assert!(output.ends_with(&format!(", 1 CPU\n{CPUS}\n")), "{output}");
}
