//! The real binary, used wrongly: each mistake gets its exit code, and an error that names the remedy.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

/// A controller with TLS, in a directory of its own.
struct Site {
    dir: TempDir,
    controller: Option<(Child, String)>,
}

impl Site {
    fn start() -> Self {
        let mut site = Self { dir: TempDir::new().unwrap(), controller: None };
        assert_eq!(site.run("certs certs --host a").0, 0);
        let config = "listen = '127.0.0.1:0'\nstore = 'store'\ncerts = 'certs/controller'";
        std::fs::write(site.dir.path().join("controller.toml"), config).unwrap();
        site.start_controller();
        site
    }

    fn start_controller(&mut self) {
        let mut command = self.command("controller --config controller.toml");
        let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
        let log = BufReader::new(child.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let address = log.split_once("address=").expect(&log).1.into();
        self.controller = Some((child, address));
    }

    fn kill_controller(&mut self) {
        if let Some((child, _)) = &mut self.controller {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_decant"));
        command.args(line.split(' ')).current_dir(&self.dir).env_clear();
        command.env("DECANT_CERTS", "certs/operator");
        command.envs(self.controller.iter().map(|(_, address)| ("DECANT_CONTROLLER", address)));
        command
    }

    /// The exit code, and all that was printed.
    fn run(&self, line: &str) -> (i32, String) {
        let output = self.command(line).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.code().unwrap(), printed)
    }

    #[track_caller]
    fn expect(&self, line: &str, code: i32, words: &str) {
        let outcome = self.run(line);
        assert!(outcome.0 == code && outcome.1.contains(words), "{line}: {outcome:?}");
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.kill_controller();
    }
}

#[test]
fn mistakes_are_explained() {
    let mut site = Site::start();
    site.expect("host drain nowhere", 2, "decant host list");
    site.expect("host add a/b 127.0.0.1:1", 2, "cannot be a name");
    site.expect("vm migrate ghost", 2, "decant vm list");
    site.expect("migration show ghost", 2, "decant migration list");
    site.expect("vm start web --memory 4 --vmm lab", 2, "such as 512MiB");
    site.expect("vm start web --memory 4GiB --vmm lab", 3, "no other host is open");
    site.expect("host list --certs missing", 2, "decant certs");
    site.expect("host list --plaintext", 2, "exactly one");
    site.expect("controller --config missing.toml", 2, "missing.toml");
    site.expect("controller --config controller.toml", 1, "already open");
    site.kill_controller();
    site.expect("host list", 4, "Check that it runs");
}

#[test]
fn only_an_operators_certificate_gives_commands() {
    let site = Site::start();
    for holder in ["hosts/a", "controller"] {
        site.expect(&format!("host add a 127.0.0.1:1 --certs certs/{holder}"), 2, "does not allow");
    }
    site.expect("host list --json", 0, "[]");
}

#[test]
fn a_silent_host_is_never_drained_and_its_drain_outlives_the_controller() {
    let mut site = Site::start();
    site.expect("host add a 127.0.0.1:1", 0, "unreachable");
    site.expect("host drain a --patient --timeout 100ms", 124, "goes on by itself");
    site.expect("host drain a", 3, "bring its agent back");
    site.kill_controller();
    site.start_controller();
    site.expect("host cordon a --json", 0, r#""drain": {"#);
}
