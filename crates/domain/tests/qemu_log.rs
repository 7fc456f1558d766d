//! The library that lends QEMU's dirty log, in real QEMUs that are sandboxed as libvirt's are. It needs root.

use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use decant_domain::{QemuLog, Tracking, rehearse_qemu_log};
use decant_memory::WriteLog;
use decant_vmm::Process;
use serde_json::{Value, json};
use tempfile::TempDir;

const QEMU: &str = "/usr/bin/qemu-system-x86_64";
const RAM_BYTES: u64 = 64 << 20;

/// A QEMU whose vCPU only halts. The test writes its RAM as a device would.
struct Qemu {
    child: Child,
    replies: BufReader<ChildStdout>,
    qtest: BufReader<UnixStream>,
    home: TempDir,
}

impl Qemu {
    fn start() -> Self {
        let home = tempfile::tempdir().unwrap();
        fs::set_permissions(&home, fs::Permissions::from_mode(0o777)).unwrap();
        fs::write(home.path().join("halt"), [0xf4; 64 << 10]).unwrap();
        let options = format!(
            "--reuid 64055 --regid 64055 --clear-groups {QEMU} -accel tcg -bios halt -nodefaults -display none
             -object memory-backend-memfd,id=ram,size={RAM_BYTES} -m 64 -machine q35,memory-backend=ram
             -qmp stdio -qtest unix:qtest,server=on,wait=off -qtest-log /dev/null
             -sandbox on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny"
        );
        let mut command = Command::new("setpriv");
        command.args(options.split_whitespace()).current_dir(&home);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let replies = BufReader::new(child.stdout.take().unwrap());
        let qtest = BufReader::new(UnixStream::pair().unwrap().0);
        let mut this = Self { child, replies, qtest, home };
        this.qmp("qmp_capabilities", json!({}));
        this.qtest = BufReader::new(UnixStream::connect(this.home.path().join("qtest")).unwrap());
        this
    }

    fn qmp(&mut self, command: &str, arguments: Value) -> Value {
        let request = json!({ "execute": command, "arguments": arguments });
        writeln!(self.child.stdin.as_ref().unwrap(), "{request}").unwrap();
        let lines = (&mut self.replies).lines();
        let mut replies = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        let reply = replies.find(|reply| reply.get("return").or(reply.get("error")).is_some());
        let reply = reply.expect("QEMU has died");
        reply.get("return").unwrap_or_else(|| panic!("{reply}")).clone()
    }

    fn write_page(&mut self, page: u64) {
        writeln!(self.qtest.get_ref(), "writeb {} 1", page << 12).unwrap();
        self.qtest.read_line(&mut String::new()).unwrap();
    }

    fn first_address_of(&self, name: &str) -> u64 {
        let maps = fs::read_to_string(format!("/proc/{}/maps", self.child.id())).unwrap();
        let area = maps.lines().find(|line| line.contains(name)).unwrap();
        u64::from_str_radix(area.split_once('-').unwrap().0, 16).unwrap()
    }

    fn ram(&self) -> Range<u64> {
        let start = self.first_address_of("memory-backend-memfd");
        start..start + RAM_BYTES
    }

    /// A log that is on, and empty.
    fn log(&self) -> Arc<QemuLog> {
        let log = open(self.child.id(), self.home.path());
        log.start().and_then(|()| log.take(self.ram())).unwrap();
        log
    }

    fn take(&self, log: &QemuLog) -> Vec<u64> {
        let words = log.sync().and_then(|()| log.take(self.ram())).unwrap();
        (0..RAM_BYTES >> 12)
            .filter(|page| words[*page as usize / 64] >> (page % 64) & 1 == 1)
            .collect()
    }

    /// By QEMU's own variable.
    fn is_logging(&self) -> bool {
        let symbols = Command::new("nm").args(["-D", QEMU]).output().unwrap().stdout;
        let symbols = String::from_utf8(symbols).unwrap();
        let symbol = symbols.lines().find(|line| line.ends_with(" global_dirty_tracking")).unwrap();
        let address = self.first_address_of(QEMU) + u64::from_str_radix(&symbol[..16], 16).unwrap();
        let (memory, mut flags) = (fs::File::open(format!("/proc/{}/mem", self.child.id())), [0]);
        memory.unwrap().read_exact_at(&mut flags, address).unwrap();
        flags != [0]
    }
}

impl Drop for Qemu {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn open(pid: u32, libraries: &std::path::Path) -> Arc<QemuLog> {
    let process = Process::adopt(pid).unwrap().unwrap();
    Tracking::Log(Some("it is a test")).open(&process, libraries, true).unwrap().unwrap()
}

#[track_caller]
fn await_that(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline);
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn the_rehearsal_passes_under_both_accelerators() {
    let libraries = tempfile::tempdir().unwrap();
    rehearse_qemu_log(QEMU, false, libraries.path()).unwrap();
    if fs::exists("/dev/kvm").unwrap() {
        rehearse_qemu_log(QEMU, true, libraries.path()).unwrap();
    } else {
        eprintln!("NOT TESTED: QEMU's dirty log under KVM, which this machine lacks");
    }
}

#[test]
fn the_rehearsal_passes_on_the_oldest_and_the_newest_of_debians_qemus() {
    for suite in ["bookworm", "forky"] {
        let mut test = Command::new("../../scripts/with-debian");
        test.arg(suite).arg(env::current_exe().unwrap());
        let output =
            test.args(["--exact", "the_rehearsal_passes_under_both_accelerators"]).output();
        let said = String::from_utf8(output.unwrap().stdout).unwrap();
        assert!(said.contains("ok. 1 passed"), "{suite}: {said}");
    }
}

#[test]
fn the_rehearsal_fails_for_a_program_that_is_no_qemu_or_is_not_roots() {
    let home = tempfile::tempdir().unwrap();
    let refusal = rehearse_qemu_log("/usr/bin/true", false, home.path()).unwrap_err();
    assert!(refusal.contains("a scratch QEMU does not run"), "{refusal}");

    let program = home.path().join("qemu");
    fs::write(&program, "").unwrap();
    std::os::unix::fs::chown(&program, Some(64055), None).unwrap();
    let refusal = rehearse_qemu_log(program.to_str().unwrap(), false, home.path()).unwrap_err();
    assert!(refusal.contains("not root's alone"), "{refusal}");
}

#[test]
fn the_log_has_each_written_page_once_and_calc_dirty_rate_takes_none() {
    let mut qemu = Qemu::start();
    let log = qemu.log();
    qemu.write_page(300);
    assert_eq!([qemu.take(&log), qemu.take(&log)], [vec![300], vec![]]);

    qemu.write_page(301);
    qemu.qmp("calc-dirty-rate", json!({ "calc-time": 1, "mode": "dirty-bitmap" }));
    await_that(|| qemu.qmp("query-dirty-rate", json!({}))["status"] == "measured");
    qemu.write_page(9000);
    assert_eq!(qemu.take(&log), [301, 9000]);

    let start = qemu.ram().start;
    log.mark_dirty(start + 4095..start + 4097);
    assert_eq!(qemu.take(&log), [0, 1]);
}

#[test]
fn a_later_move_takes_the_log_over_and_the_earlier_can_neither_read_nor_stop_it() {
    let mut qemu = Qemu::start();
    let [earlier, later] = [qemu.log(), qemu.log()];
    qemu.write_page(300);
    earlier.take(qemu.ram()).unwrap_err();
    drop(earlier);
    assert_eq!(qemu.take(&later), [300]);
    drop(later);
    await_that(|| !qemu.is_logging());
}

#[test]
fn the_log_stops_when_its_agent_is_killed() {
    if let Ok(pid) = env::var("QEMU_PID") {
        let log = open(pid.parse().unwrap(), &env::current_dir().unwrap());
        log.start().unwrap();
        std::io::stdin().lines().next();
        return;
    }
    let mut qemu = Qemu::start();
    let mut agent = Command::new(env::current_exe().unwrap());
    agent.args(["--exact", thread::current().name().unwrap()]).current_dir(&qemu.home);
    agent.env("QEMU_PID", qemu.child.id().to_string()).stdin(Stdio::piped()).stdout(Stdio::null());
    let mut agent = agent.spawn().unwrap();
    await_that(|| qemu.is_logging());
    agent.kill().and_then(|()| agent.wait()).unwrap();
    await_that(|| !qemu.is_logging());

    let log = qemu.log();
    qemu.write_page(300);
    assert_eq!(qemu.take(&log), [300]);
}

/// As when an agent wakes from a freeze, and its domain has been given to `virsh migrate` meanwhile.
#[test]
fn the_log_of_qemus_own_migration_is_neither_emptied_nor_stopped() {
    let mut qemu = Qemu::start();
    let (log, socket) = (qemu.log(), qemu.home.path().join("stream"));
    let _never_read = UnixListener::bind(&socket).unwrap();
    fs::set_permissions(&socket, fs::Permissions::from_mode(0o777)).unwrap();
    (0..1000).for_each(|page| qemu.write_page(page));
    qemu.qmp("migrate", json!({ "uri": "unix:stream" }));
    await_that(|| qemu.qmp("query-migrate", json!({}))["status"] == "active");

    let refusal = log.take(qemu.ram()).unwrap_err().to_string();
    assert!(refusal.contains("a migration of its own"), "{refusal}");
    // The library answers a new session only once it has ended the last.
    open(qemu.child.id(), qemu.home.path()).start().unwrap_err();
    assert!(qemu.is_logging());
    qemu.qmp("migrate_cancel", json!({}));
    await_that(|| !qemu.is_logging());
}
