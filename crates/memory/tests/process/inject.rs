//! Getting a userfaultfd into a running process must never harm it.

use std::fs;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use decant_memory::{BlockTracker, Error, PAGE_BYTES, Region};
use decant_memory::{check_injection, find_userfaultfd, inject_userfaultfd};
use rustix::process::Signal;
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use crate::victims::{Victim, is_agent};

/// Injection takes more steps than this, so a test that saw fewer has not seen them all.
const MIN_STEPS: u32 = 60;

fn inode(descriptor: OwnedFd) -> u64 {
    fs::File::from(descriptor).metadata().unwrap().ino()
}

/// Only a userfaultfd of that very process can track its stack, which is anonymous memory.
fn assert_tracks(victim: &Victim, userfaultfd: OwnedFd) {
    let maps = fs::read_to_string(format!("/proc/{}/maps", victim.pid())).unwrap();
    let stack = maps.lines().find(|line| line.ends_with("[stack]")).unwrap();
    let address = u64::from_str_radix(stack.split('-').next().unwrap(), 16).unwrap();
    let block = Region { name: "stack".into(), address, bytes: PAGE_BYTES as u64 };
    let mut tracker = BlockTracker::new(victim.pidfd(), userfaultfd.as_fd(), &[block]).unwrap();
    assert_eq!([(); 2].map(|()| tracker.take_dirty().unwrap().len()), [1, 0]);
}

#[track_caller]
fn assert_refused(victim: &mut Victim, outcome: Result<OwnedFd, Error>, reason: &str) {
    let error = outcome.unwrap_err().to_string();
    assert!(error.contains(reason), "{error}");
    assert_eq!(victim.ask("check"), "0", "descriptors are left after: {error}");
}

#[test]
fn an_unprivileged_process_gains_one_descriptor_which_a_later_agent_finds() {
    let mut victim = Victim::start();
    victim.ask("uid 64055");
    check_injection().unwrap();
    assert!(find_userfaultfd(victim.pidfd()).unwrap().is_none());
    let first = inode(inject_userfaultfd(victim.pidfd()).unwrap());
    assert_eq!(inode(inject_userfaultfd(victim.pidfd()).unwrap()), first);
    assert_eq!(inode(find_userfaultfd(victim.pidfd()).unwrap().unwrap()), first);
    assert_eq!(victim.ask("check"), "1");
    assert_tracks(&victim, find_userfaultfd(victim.pidfd()).unwrap().unwrap());
}

/// Has a thread that was not borrowed register a page with the injected userfaultfd, as it would
/// to stall a system call on that page.
fn use_userfaultfd(forbidden_call: Option<i64>) -> String {
    let mut victim = Victim::start();
    victim.ask("uid 64055");
    if let Some(call) = forbidden_call {
        victim.ask(&format!("filter {call} 0"));
    }
    assert_tracks(&victim, inject_userfaultfd(victim.pidfd()).unwrap());
    victim.ask("register")
}

#[test]
fn a_process_cannot_use_the_userfaultfd_that_it_keeps_with_or_without_a_sandbox() {
    assert_eq!([Some(libc::SYS_reboot), None].map(use_userfaultfd), ["0", "0"]);
}

#[test]
fn nor_can_it_by_a_32_bit_system_call() {
    let mut victim = Victim::start();
    victim.ask("uid 64055");
    assert_tracks(&victim, inject_userfaultfd(victim.pidfd()).unwrap());
    assert_eq!(victim.ask("register 32"), "0");
}

#[test]
fn k37_a_process_that_takes_no_filter_is_logged() {
    let is_logged = |forbidden_call| {
        let log = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).finish();
        tracing::subscriber::with_default(subscriber, || use_userfaultfd(Some(forbidden_call)));
        fs::read_to_string(log).unwrap().contains("took no seccomp filter")
    };
    // While there is only one subscriber, another test's thread could turn the statement off for all.
    let _second = tracing::Dispatch::new(tracing_subscriber::fmt().finish());
    assert_eq!([libc::SYS_reboot, libc::SYS_seccomp].map(is_logged), [false, true]);
}

/// A guest that has escaped can narrow its sandbox so that it takes no further filter.
#[test]
#[should_panic(expected = "the process can use its userfaultfd")]
fn known_issue_k37_nor_can_one_that_was_taken_over_before_the_injection() {
    let mut victim = Victim::start();
    victim.ask("uid 64055");
    victim.ask(&format!("filter {} {}", libc::SYS_seccomp, libc::SECCOMP_RET_ERRNO | 1));
    assert_tracks(&victim, inject_userfaultfd(victim.pidfd()).unwrap());
    assert_eq!(victim.ask("register"), "0", "the process can use its userfaultfd");
}

/// Here the filter is installed, so nothing that the agent could check is amiss.
#[test]
#[should_panic(expected = "another process can use its userfaultfd")]
fn known_issue_k37_nor_can_a_process_that_it_started_before_the_injection() {
    let mut victim = Victim::start();
    victim.ask("uid 64055");
    victim.ask("accomplice");
    assert_tracks(&victim, inject_userfaultfd(victim.pidfd()).unwrap());
    assert_eq!(victim.ask("register"), "0");
    assert_eq!(victim.ask("register 1"), "0", "another process can use its userfaultfd");
}

#[test]
fn an_agent_that_freezes_in_an_injection_keeps_no_thread_stopped() {
    if is_agent() {
        return;
    }
    let has_thread = |pid: u32, state: &str| {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
        threads.any(|it| {
            fs::read_to_string(it.unwrap().path().join("status")).unwrap().contains(state)
        })
    };
    let comes = |has_come: &dyn Fn() -> bool| {
        (0..6000).any(|_| {
            thread::sleep(std::time::Duration::from_millis(10));
            has_come()
        })
    };
    for with_injector in [false, true] {
        let mut victim = Victim::start();
        let is_stopped = || has_thread(victim.pid(), "State:\tt");
        // Just after the second request, which interrupts the thread.
        let mut agent = victim.freeze_an_agent_at(3, with_injector);
        let has_begun =
            comes(&|| has_thread(agent.id(), "State:\tT") && (!with_injector || is_stopped()));
        let is_injected = || find_userfaultfd(victim.pidfd()).unwrap().is_some();
        let has_ended = comes(&|| (with_injector || is_injected()) && !is_stopped());
        agent.kill().unwrap();
        agent.wait().unwrap();
        assert!(has_begun, "the injection never began");
        assert!(has_ended, "a thread stays stopped");
        assert_eq!(victim.ask("check"), if with_injector { "0" } else { "1" });
    }
}

#[test]
fn an_agent_that_is_killed_at_any_step_does_no_harm() {
    if !is_agent() {
        kill_at_every_step();
    }
}

fn kill_at_every_step() {
    let mut victim = Victim::start();
    victim.ask("uid 64055");
    for storm in [false, true] {
        if storm {
            victim.ask("storm 1");
        }
        let mut step = 0;
        // In a storm it may take more than one try to catch the thread asleep, so finishing once
        // says nothing of later steps. But each step of the shortest way has been reached by then.
        while victim.kill_an_agent_at(step) {
            let left: u32 = victim.ask("check").parse().unwrap();
            assert!(left <= 4, "{left} descriptors are left at step {step}");
            assert_tracks(&victim, inject_userfaultfd(victim.pidfd()).unwrap());
            victim.ask("close");
            step += 1;
        }
        assert!(step > MIN_STEPS);
        assert_eq!(victim.ask("close"), "1");
    }
    victim.ask("storm 0");
}

#[test]
fn a_sandboxed_qemu_runs_on_whenever_the_agent_is_killed() {
    if is_agent() {
        return;
    }
    // One QEMU takes them all, until an agent gets far enough to leave a userfaultfd that is ready.
    let (mut qemu, mut step) = (Victim::qemu(), 0);
    while qemu.kill_an_agent_at(step) {
        assert!(qemu.ask(r#"{"execute": "query-status"}"#).contains(r#""running": true"#));
        if find_userfaultfd(qemu.pidfd()).unwrap().is_some() {
            assert_tracks(&qemu, inject_userfaultfd(qemu.pidfd()).unwrap());
            assert_calls_rcu(&mut qemu);
            assert_is_filtered(&qemu);
            qemu = Victim::qemu();
        }
        step += 1;
    }
    assert!(step > MIN_STEPS);
    assert_tracks(&qemu, find_userfaultfd(qemu.pidfd()).unwrap().unwrap());
    assert_calls_rcu(&mut qemu);
    assert_is_filtered(&qemu);
    // libvirt's own postcopy can still take it away.
    let postcopy = r#"{"capabilities": [{"capability": "postcopy-ram", "state": true}]}"#;
    let ask = format!(r#"{{"execute": "migrate-set-capabilities", "arguments": {postcopy}}}"#);
    assert_eq!(qemu.ask(&ask), r#"{"return": {}}"#);
}

#[test]
fn a_sandboxed_qemu_loads_a_library_whole_or_not_at_all_whenever_the_agent_is_killed() {
    if !is_agent() {
        kill_a_loader_at_every_step(&mut Victim::qemu());
    }
}

fn kill_a_loader_at_every_step(qemu: &mut Victim) {
    for step in 0.. {
        let (was_killed, library) = qemu.kill_a_loader_at(step);
        // The borrowed thread is back at its own work, so it has left `dlopen`.
        assert_calls_rcu(qemu);
        assert!(qemu.ask(r#"{"execute": "query-status"}"#).contains(r#""running": true"#));
        let maps = fs::read_to_string(format!("/proc/{}/maps", qemu.pid())).unwrap();
        let is_mapped = maps.lines().any(|line| line.ends_with(library.to_str().unwrap()));
        assert_eq!(library.with_extension("loaded").exists(), is_mapped, "at step {step}");
        if !was_killed {
            return assert!(is_mapped && step > 16, "{step} steps");
        }
    }
}

/// Each thread has one filter besides QEMU's own.
fn assert_is_filtered(qemu: &Victim) {
    let threads = fs::read_dir(format!("/proc/{}/task", qemu.pid())).unwrap();
    for status in threads.flat_map(|it| fs::read_to_string(it.unwrap().path().join("status"))) {
        assert!(status.contains("Seccomp_filters:\t2\n"), "{status}");
    }
}

/// QEMU answers a `device_add` that fails only once the thread that was borrowed has run a callback.
fn assert_calls_rcu(qemu: &mut Victim) {
    let reply = qemu.ask(r#"{"execute": "device_add", "arguments": {"driver": "nothing"}}"#);
    assert!(reply.contains("not a valid device"), "{reply}");
}

#[test]
fn no_signal_is_lost_in_a_storm_with_stops() {
    let (mut victim, is_done) = (Victim::start(), AtomicBool::new(false));
    victim.ask("storm 1");
    let pidfd = victim.pidfd().try_clone_to_owned().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                for (signal, micros) in [(Signal::STOP, 100), (Signal::CONT, 900)] {
                    _ = rustix::process::pidfd_send_signal(&pidfd, signal);
                    thread::sleep(std::time::Duration::from_micros(micros));
                }
            }
        });
        let rounds = scope.spawn(|| {
            for _ in 0..200 {
                inject_userfaultfd(victim.pidfd()).unwrap();
                assert_eq!(victim.ask("close"), "1");
            }
        });
        let outcome = rounds.join();
        is_done.store(true, SeqCst);
        outcome.unwrap();
    });
    victim.ask("storm 0");
}

#[test]
fn a_process_that_is_stopped_stays_so() {
    let mut victim = Victim::start();
    let states = |victim: &Victim| -> String {
        let threads = fs::read_dir(format!("/proc/{}/task", victim.pid())).unwrap();
        let stats = threads.map(|it| fs::read_to_string(it.unwrap().path().join("stat")).unwrap());
        stats.map(|stat| stat.split(' ').nth(2).unwrap().to_owned()).collect()
    };
    while states(&victim) != "SS" {}
    victim.signal(Signal::STOP);
    while states(&victim) != "TT" {}
    inject_userfaultfd(victim.pidfd()).unwrap();
    while states(&victim) != "TT" {}
    victim.signal(Signal::CONT);
    assert_eq!(victim.ask("check"), "1");
}

#[test]
fn a_call_that_its_sandbox_would_punish_is_never_made() {
    use libc::{SECCOMP_RET_ERRNO, SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_TRAP};
    for call in [libc::SYS_socketpair, libc::SYS_recvmsg, libc::SYS_ioctl, libc::SYS_rt_sigreturn] {
        for action in [SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_TRAP, SECCOMP_RET_ERRNO | 1] {
            let mut victim = Victim::start();
            // Filters stack, and the one that matters is in the middle.
            for call in [libc::SYS_reboot, call, libc::SYS_userfaultfd] {
                victim.ask(&format!("filter {call} {action}"));
            }
            let outcome = inject_userfaultfd(victim.pidfd());
            assert_refused(&mut victim, outcome, &format!("forbids call {call}"));
        }
    }
}

#[test]
fn a_call_that_the_kernel_refuses_leaves_nothing_behind() {
    let mut victim = Victim::start();
    for (room, step) in [(0, "a socket"), (1, "a socket"), (2, "receive"), (3, "a userfaultfd:")] {
        victim.ask(&format!("files {room}"));
        let outcome = inject_userfaultfd(victim.pidfd());
        assert_refused(&mut victim, outcome, step);
    }
    victim.ask("files 4");
    inject_userfaultfd(victim.pidfd()).unwrap();
}

#[test]
fn an_agent_without_privileges_is_refused() {
    for (lacking, reason) in
        [(CapabilitySet::SYS_PTRACE, "denied"), (CapabilitySet::SYS_ADMIN, "reading its filters")]
    {
        let mut victim = Victim::start();
        victim.ask("uid 64055");
        victim.ask(&format!("filter {} 0", libc::SYS_reboot));
        let inject = || {
            let mut sets = capabilities(None).unwrap();
            sets.effective.remove(lacking);
            set_capabilities(None, sets).unwrap();
            inject_userfaultfd(victim.pidfd())
        };
        let outcome = thread::scope(|scope| scope.spawn(inject).join().unwrap());
        assert_refused(&mut victim, outcome, reason);
    }
}

#[test]
fn a_process_that_has_exited_is_an_error() {
    let victim = Victim::start();
    let pidfd = victim.pidfd().try_clone_to_owned().unwrap();
    drop(victim);
    assert!(find_userfaultfd(pidfd.as_fd()).is_err() && inject_userfaultfd(pidfd.as_fd()).is_err());
}

/// Yama's setting cannot be undone, so it needs a machine of its own.
#[test]
fn on_debians_kernel_it_works_until_yama_forbids_it() {
    if is_agent() {
        return;
    }
    decant_nested::test("", || {
        let mut victim = Victim::start();
        victim.ask("uid 64055");
        for step in [20, 41] {
            assert!(victim.kill_an_agent_at(step));
            victim.ask("close");
        }
        assert_tracks(&victim, inject_userfaultfd(victim.pidfd()).unwrap());
        victim.ask("close");

        decant_nested::kernel::set("/proc/sys/kernel/yama/ptrace_scope", "3").unwrap();
        assert!(check_injection().unwrap_err().to_string().contains("ptrace_scope"));
        let outcome = inject_userfaultfd(victim.pidfd());
        assert_refused(&mut victim, outcome, "not permitted");
    });
}

#[test]
fn a_qemu_that_apparmor_confines_runs_on_whether_or_not_its_profile_allows_sockets() {
    decant_nested::test("", || {
        let run = |script: &str| {
            assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success())
        };
        run("mount -t securityfs securityfs /sys/kernel/security");
        for (rule, is_allowed) in [("network unix stream,", false), ("network unix,", true)] {
            run(&format!(
                "echo 'abi <kernel>, profile qemu {{ file, signal, {rule} }}' | apparmor_parser -rK"
            ));
            let mut qemu = Victim::qemu_under("--apparmor-profile qemu");
            match (inject_userfaultfd(qemu.pidfd()), is_allowed) {
                (Ok(userfaultfd), true) => assert_tracks(&qemu, userfaultfd),
                (Err(error), false) => assert!(error.to_string().contains("a socket"), "{error}"),
                (outcome, _) => panic!("with `{rule}`: {outcome:?}"),
            }
            assert_calls_rcu(&mut qemu);
        }
    });
}
