//! The checker, against real damage to a real guest.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use decant_api::VmState;
use decant_api::agent::Resolve;
use decant_api::controller::{MigrateVm, ResolveVm};
use decant_http::AgentClient;
use decant_lab::guest::wire::Event;
use decant_lab::guest::{self, Meters};
use decant_lab::history::Harm;
use decant_lab::sandbox::DIRECTORY;
use decant_lab::testbed::Testbed;
use decant_lab::verdict::{Violation, violations};
use decant_lab::workload::Fleet;
use decant_trust::Principal;

use crate::support::{BUSY, boot, eventually, fleet, migrate, sandboxed, two_hosts};

const PAGE: usize = 4096;

/// The RAM of the only VM on a host.
fn ram(testbed: &Testbed, host: &str) -> File {
    let files =
        fs::read_dir(&testbed.host(host).memory_dir).unwrap().map(|file| file.unwrap().path());
    let largest = files.max_by_key(|path| path.metadata().map_or(0, |file| file.len()));
    File::options().read(true).write(true).open(largest.unwrap()).unwrap()
}

fn read(ram: &File, page: usize) -> [u8; PAGE] {
    let mut bytes = [0; PAGE];
    ram.read_exact_at(&mut bytes, (page * PAGE) as u64).unwrap();
    bytes
}

fn write(ram: &File, page: usize, bytes: &[u8]) {
    ram.write_all_at(bytes, (page * PAGE) as u64).unwrap();
}

fn verdict(testbed: &Testbed) -> Vec<Violation> {
    testbed.check_pages();
    violations(&testbed.fleet, &testbed.log.read())
}

#[test]
fn the_final_check_finds_damaged_stale_torn_and_blank_pages() {
    sandboxed(|| {
        // After its move the guest rewrites pages 0 to 9, a second apart in all, and then rests.
        let rewrite = "pattern = 'sequential', rate = 10, write = 1, since = 'resume', stop_s = 1";
        let vm = format!("guest = {{ memory_mib = 4, group = [{{ {rewrite} }}] }}");
        let testbed = boot(fleet(&two_hosts(10.0, &vm)));
        let old: Vec<_> = (0..10).map(|page| read(&ram(&testbed, "a"), page)).collect();
        migrate(&testbed, &MigrateVm::default());
        let directory = guest::directory(Path::new(DIRECTORY), "vm");
        let meters = Meters::open(&directory, &testbed.fleet.vms[0].guest).unwrap();
        eventually("ten writes", || meters.work()[0].written + meters.work()[0].lost >= 10.0);
        assert_eq!(verdict(&testbed), []);

        let ram = ram(&testbed, "b");
        let mut rewritten = (1..10).filter(|&page| read(&ram, page) != old[page]);
        let (stale, torn) = (rewritten.next().unwrap(), rewritten.next().unwrap());
        write(&ram, stale, &old[stale]);
        write(&ram, torn, &old[torn][..PAGE / 2]);
        write(&ram, 500, &[read(&ram, 500)[0] ^ 1]);
        write(&ram, 1023, &[0; PAGE]);

        let found = verdict(&testbed);
        assert!(found.iter().all(|violation| violation.promise == 1));
        assert_eq!(
            found.iter().map(|violation| &*violation.detail).collect::<Vec<_>>(),
            [
                &*format!("on b, page {stale} is stale, at version 1, not version 2"),
                &*format!("on b, page {torn} is torn or damaged, not version 2"),
                "on b, page 500 is torn or damaged, not version 1",
                "on b, page 1023 is all zeros, not version 1",
            ]
        );
        assert_eq!(meters.failed_checks(), 4);
    });
}

#[test]
fn a_wrong_page_counts_though_it_is_right_again_by_the_end() {
    sandboxed(|| {
        let testbed = boot(fleet(&two_hosts(10.0, "guest.memory_mib = 1")));
        let ram = ram(&testbed, "a");
        let right = read(&ram, 0);
        write(&ram, 0, &[right[0] ^ 1]);
        eventually("the heartbeat to read it", || {
            let history = testbed.log.read();
            history.vms["vm"]
                .events()
                .iter()
                .any(|(_, event)| matches!(event, Event::SawWrongPage(_)))
        });
        write(&ram, 0, &right);
        let found = verdict(&testbed);
        assert!(
            !found.is_empty() && found.iter().all(|violation| violation.promise == 2),
            "{found:?}"
        );
    });
}

#[test]
fn a_hole_is_checked_and_stays_a_hole() {
    sandboxed(|| {
        let testbed =
            boot(fleet(&two_hosts(10.0, "guest = { memory_mib = 64, zero_share = 0.5 }")));
        let used = testbed.host("a").used_bytes().unwrap();
        assert!((16 << 20..48 << 20).contains(&used), "{used}");
        assert_eq!(verdict(&testbed), []);
        assert_eq!(testbed.host("a").used_bytes().unwrap(), used);

        let ram = ram(&testbed, "a");
        let hole = (0..16384).find(|&page| read(&ram, page) == [0; PAGE]).unwrap();
        write(&ram, hole + 3, &[1]);
        assert_eq!(verdict(&testbed).len(), 1);
    });
}

/// An operator vouches, wrongly, that a held VM never ran on its destination. The controller
/// refuses if word of the resume left that host in time, so the agent is told directly too.
#[test]
fn a_copy_that_is_resumed_after_its_successor_ran_is_caught() {
    sandboxed(|| {
        let file = two_hosts(0.1, &format!("postcopy = 'force'\n{BUSY}"));
        let testbed = boot(Fleet { postcopy_timeout_ms: 2000, ..fleet(&file) });
        testbed.insist(async |api| api.drain("a").await).unwrap();
        eventually("the handover", || testbed.log.read().vms["vm"].lineage().count() == 2);
        testbed.host("b").power_off(Harm::Crashed, None).map(drop).unwrap();
        eventually("the source to give up", || {
            let history = testbed.log.read();
            history.reports["a"].vms[0].state == VmState::Held
        });
        eventually("b to be given up", || {
            testbed.runtime.block_on(testbed.api.remove_host("b")).is_ok()
        });
        let release = ResolveVm { resume: true };
        eventually("the controller's answer", || {
            let answer = testbed.runtime.block_on(testbed.api.resolve_vm("vm", &release));
            answer.is_ok() || answer.is_err_and(|it| it.to_string().contains("may be stale"))
        });
        let identity = testbed.trust.identity(&Principal::controller()).unwrap();
        let agent = AgentClient::new("a", testbed.host("a").address, identity.as_ref());
        let epoch = testbed.log.read().reports["a"].vms[0].epoch;
        let resolve = Resolve { epoch, resume: true, is_elsewhere: false };
        eventually("the release", || {
            testbed.runtime.block_on(agent.resolve_vm("vm", &resolve)).is_ok()
        });
        eventually("the old copy to run", || testbed.log.read().running("vm").is_some());
        assert!(verdict(&testbed).iter().any(|violation| violation.promise == 6));
    });
}
