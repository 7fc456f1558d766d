//! The other traps again, by the methods for kernels that lack features, and on Debian's Linux 6.1.

use std::process::Command;

use decant_memory::{Kernel, PRETEND_KERNEL, check_kernel};
use decant_nested::OLDEST_KERNEL;

use crate::{paging, regions};

/// These traps, and those that boot the nested machine. A new one of those needs such a name.
const SLOW: [&str; 4] = ["paging::", "debians_kernel", "ksm", "older_kernels::"];

/// Without `cachestat`, a page of zeros that is not up to date is a hole, and 256 GiB of holes take long
/// to read. Without `WP_ASYNC`, small blocks are read again though they have not changed.
const NOT_ON_6_1: [&str; 3] = ["not_up_to_date_is_no_hole", "256_gib", "only_where_they_change"];

const LINUX_6_1: Kernel =
    Kernel { wp_async: false, pagemap_scan: false, cachestat: false, nowait_reads: false };

/// Runs the calling test again in a process of its own, and `test` only there.
pub fn in_own_process(test: impl FnOnce()) {
    in_own_process_as("", test);
}

fn in_own_process_as(release: &str, test: impl FnOnce()) {
    const VARIABLE: &str = "DECANT_LONE_TEST";
    let name = std::thread::current().name().unwrap().to_owned();
    if std::env::var(VARIABLE).is_ok_and(|it| it == name) {
        return test();
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", &name]).env(VARIABLE, &name).env(PRETEND_KERNEL, release);
    assert_passes(command);
}

fn run_quick_traps(but: &[&str]) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("--test-threads=1").args(SLOW.iter().chain(but).flat_map(|it| ["--skip", it]));
    assert_passes(command);
}

fn assert_passes(mut tests: Command) {
    let output = tests.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && !text.contains("ok. 0 passed"), "{text}");
}

#[test]
fn the_quick_traps_hold_by_the_methods_of_linux_6_1() {
    in_own_process_as("6.1", || {
        assert_eq!(check_kernel().unwrap(), LINUX_6_1);
        run_quick_traps(&NOT_ON_6_1);
    });
}

#[test]
fn the_quick_traps_hold_by_the_methods_of_linux_6_8() {
    in_own_process_as("6.8", || {
        assert_eq!(
            check_kernel().unwrap(),
            Kernel { wp_async: true, cachestat: true, ..LINUX_6_1 }
        );
        run_quick_traps(&[]);
    });
}

#[test]
fn the_quick_traps_hold_on_debians_kernel_6_1() {
    decant_nested::test_on(OLDEST_KERNEL, "", || {
        assert_eq!(check_kernel().unwrap(), LINUX_6_1);
        run_quick_traps(&NOT_ON_6_1);
    });
}

#[test]
#[ignore = "it takes minutes; `make paging` runs it"]
fn swap_migration_and_ksm_hide_nothing_anonymous_on_debians_kernel_6_1() {
    let test = regions::swap_migration_and_ksm_hide_no_anonymous_page_and_no_write;
    decant_nested::test_on(OLDEST_KERNEL, "", test);
}

#[test]
#[ignore = "it takes minutes; `make paging` runs it"]
fn swap_and_migration_hide_nothing_on_debians_kernel_6_1() {
    decant_nested::test_on(OLDEST_KERNEL, "", || {
        paging::a_page_in_mid_migration_is_no_hole();
        paging::swap_and_migration_hide_no_page_and_no_write();
    });
}
