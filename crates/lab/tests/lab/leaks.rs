//! One VM moves to and fro, and leaves nothing behind.

use std::fs;

use decant_api::controller::MigrateVm;
use decant_api::{Parameters, Postcopy};
use decant_lab::clock;
use decant_lab::testbed::{Daemon, Testbed, kib};
use decant_lab::verdict::violations;

use crate::support::{BUSY, PATIENCE, boot, fleet, migrate, sandboxed, two_hosts};

/// A leak of one copy of the VM, or of one buffer a stream in every move, is far more than this.
const ALLOCATOR_KIB: u64 = 16 << 10;

/// What the fleet holds, each with how much more than before it may hold later.
fn holdings(testbed: &Testbed) -> Vec<(String, u64, u64)> {
    let entries = |directory: String| fs::read_dir(directory).unwrap().count() as u64;
    let mut holdings = Vec::new();
    let mut of_daemon = |name: &str, daemon: &Daemon| {
        let process = format!("/proc/{}", daemon.pid().unwrap());
        let heap = kib(&fs::read_to_string(format!("{process}/status")).unwrap(), "RssAnon");
        let maps = fs::read_to_string(format!("{process}/maps")).unwrap();
        let mapped = maps.lines().filter(|line| line.contains("/memory/")).count();
        holdings.extend([
            (format!("descriptors of {name}"), entries(format!("{process}/fd")), 0),
            (format!("threads of {name}"), entries(format!("{process}/task")), 0),
            (format!("mappings of guest RAM in {name}"), mapped as u64, 0),
            (format!("KiB of heap of {name}"), heap.unwrap(), ALLOCATOR_KIB),
        ]);
    };
    of_daemon("the controller", &testbed.control.controllers[0]);
    testbed.hosts.iter().for_each(|host| of_daemon(&host.name, &host.agent));
    for host in &testbed.hosts {
        let (name, state) = (&host.name, host.state_dir.display());
        holdings.extend([
            (format!("processes on {name}"), host.processes().unwrap().len() as u64, 0),
            (format!("RAM files on {name}"), entries(host.memory_dir.display().to_string()), 0),
            (format!("bytes of RAM on {name}"), host.used_bytes().unwrap(), 0),
            (format!("VM directories on {name}"), entries(format!("{state}/vms")), 0),
        ]);
    }
    // Zombies are on no host, but they are here.
    let numbered =
        fs::read_dir("/proc").unwrap().flatten().filter(|it| it.path().join("stat").exists());
    holdings.push(("processes in all".into(), numbered.count() as u64, 0));
    holdings
}

#[test]
fn twenty_moves_leak_nothing() {
    sandboxed(|| {
        let testbed = boot(fleet(&two_hosts(5.0, BUSY)));
        let there_and_back = |postcopy| {
            for host in ["b", "a"] {
                let parameters = Parameters { postcopy, ..Parameters::default() };
                migrate(
                    &testbed,
                    &MigrateVm { destination: Some(host.into()), parameters: Some(parameters) },
                );
            }
        };
        // The first moves start what is started once, such as pools of threads.
        there_and_back(Postcopy::Force);
        // Their streams are kept for 3 s, and must not count as what the fleet held before.
        clock::sleep_until(clock::now() + 4.5);
        let before = holdings(&testbed);
        for postcopy in [Postcopy::Force, Postcopy::Auto].repeat(5) {
            there_and_back(postcopy);
        }

        let deadline = clock::now() + PATIENCE;
        loop {
            let pairs = holdings(&testbed).into_iter().zip(&before);
            let grown = pairs.filter(|((_, now, slack), (_, then, _))| *now > then + slack);
            let leaks: Vec<_> =
                grown.map(|((what, now, _), (_, then, _))| (what, *then, now)).collect();
            if leaks.is_empty() {
                break;
            }
            assert!(clock::now() < deadline, "before and after: {leaks:#?}");
            clock::sleep_until(clock::now() + 0.1);
        }
        testbed.check_pages();
        let history = testbed.log.read();
        assert_eq!(violations(&testbed.fleet, &history), []);
        assert_eq!(history.vms["vm"].lineage().count(), 23);
    });
}
