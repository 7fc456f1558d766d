use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{env, thread};

use decant_api::controller::MigrateVm;
use decant_api::{Migration, Phase};
use decant_lab::sandbox::{self, Sandbox};
use decant_lab::testbed::{Options, Testbed};
use decant_lab::workload::Fleet;
use decant_lab::{clock, run};

pub const LAB: &str = env!("CARGO_BIN_EXE_decant-lab");
/// For what takes a moment, however busy the machine is.
pub const PATIENCE: f64 = 60.0;

/// Runs the calling test again, in a sandbox, and `test` only there.
pub fn sandboxed(test: impl FnOnce()) {
    if sandbox::is_inside() {
        return test();
    }
    let mut command = Sandbox::command(Path::new(LAB));
    command.arg(env::current_exe().unwrap()).args(["--exact", thread::current().name().unwrap()]);
    command.args(["--nocapture", "--include-ignored"]);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let output = Sandbox::start(command).unwrap().wait().unwrap();
    assert!(text(&output).contains("ok. 1 passed"), "{}", text(&output));
    print!("{}", text(&output));
}

pub fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into()
}

pub fn lab(arguments: &[&str]) -> Command {
    let mut command = Command::new(LAB);
    command.args(arguments);
    command
}

pub fn options() -> Options {
    Options::new(Path::new(LAB))
}

/// A fleet file with two hosts, and VM `vm` on `a`, which is to be drained.
pub fn two_hosts(link_gbit: f64, vm: &str) -> String {
    format!(
        "drain = ['a']
         warmup_s = 0.2
         settle_s = 0.2
         deadline_s = 120
         host = [
             {{ name = 'a', capacity_mib = 256, link_gbit = {link_gbit} }},
             {{ name = 'b', capacity_mib = 256, link_gbit = {link_gbit} }},
         ]
         [[vm]]
         name = 'vm'
         host = 'a'
         {vm}\n"
    )
}

/// 32 MiB, all of which is rewritten several times a second.
pub const BUSY: &str =
    "guest = { memory_mib = 32, group = [{ threads = 2, rate = 30000, write = 0.9, zero = 0.1 }] }";

pub fn fleet(file: &str) -> Fleet {
    Fleet::parse(file, Path::new(".")).unwrap()
}

pub fn boot(fleet: Fleet) -> Arc<Testbed> {
    let testbed = Testbed::start(fleet, options()).unwrap();
    testbed.boot().unwrap();
    testbed
}

/// Moves `vm`, and returns once the fleet is at rest and the controller knows it.
pub fn migrate(testbed: &Testbed, order: &MigrateVm) -> Migration {
    migrate_within(PATIENCE, testbed, order)
}

pub fn migrate_within(seconds: f64, testbed: &Testbed, order: &MigrateVm) -> Migration {
    let migration = attempt_within(seconds, testbed, order);
    assert_eq!(migration.phase, Phase::Completed, "{:?}", migration.failure);
    migration
}

/// Returns once the move has ended, in whatever way, and the fleet is at rest.
pub fn attempt_within(seconds: f64, testbed: &Testbed, order: &MigrateVm) -> Migration {
    let id = testbed.order_move("vm", order).unwrap();
    let migration = || testbed.insist(async |api| api.migration(id).await).unwrap();
    within(seconds, "the migration to end", || migration().phase.is_over());
    assert_eq!(run::settle(testbed, clock::now() + PATIENCE).unwrap(), []);
    migration()
}

pub fn eventually(what: &str, holds: impl FnMut() -> bool) {
    within(PATIENCE, what, holds);
}

fn within(seconds: f64, what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = clock::now() + seconds;
    while !holds() {
        assert!(clock::now() < deadline, "timed out waiting for {what}");
        thread::sleep(Duration::from_millis(5));
    }
}
