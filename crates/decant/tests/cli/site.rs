//! A controller and host `a`, with TLS, in a directory of their own.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use tempfile::TempDir;

const DECANT: &str = env!("CARGO_BIN_EXE_decant");
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Site {
    dir: TempDir,
    /// An address of its own, so that its ports are free. `IP:` stands for it in commands and files.
    ip: Ipv4Addr,
    daemons: Vec<(&'static str, Child)>,
}

impl Site {
    /// Starts only the controller.
    pub fn start() -> Self {
        static SITES: AtomicU8 = AtomicU8::new(1);
        let [_, _, high, low] = std::process::id().to_be_bytes();
        let ip = Ipv4Addr::new(127, high, low, SITES.fetch_add(1, Ordering::Relaxed));
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let mut site = Self { dir, ip, daemons: Vec::new() };
        fs::create_dir(site.path("memory")).unwrap();
        site.expect("certs init --dir certs --host a --host b", 0, "made");
        site.write(
            "controller.toml",
            "listen = 'IP:7400'\nstore = 'store'\ncerts = 'certs/controller'",
        );
        let (memory, state) = (site.path("memory"), site.path("state"));
        let agent = format!(
            "name = 'a'\nlisten = 'IP:7401'\nstream_port = 7402\ncapacity_mib = 64\n\
             memory_dir = {memory:?}\nstate_dir = {state:?}\ncerts = 'certs/hosts/a'\n\
             ignored_guests = ['qemu-system-x86'] # Of other tests.\n\
             [vmm.mine]\nkind = 'process'\ncommand = ['sleep', '60']"
        );
        site.write("agent.toml", &agent);
        site.launch("controller");
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), self.with_address(text)).unwrap();
    }

    /// The colon keeps this from a directory whose random name has those two letters.
    fn with_address(&self, text: &str) -> String {
        text.replace("IP:", &format!("{}:", self.ip))
    }

    /// Copies a file or a directory over another.
    pub fn copy(&self, from: &str, to: &str) {
        let status = Command::new("cp").args(["-rT", from, to]).current_dir(&self.dir).status();
        assert!(status.unwrap().success());
    }

    /// Writes `name` as the agent's file with one change.
    pub fn mistype(&self, name: &str, right: &str, wrong: &str) {
        let text = fs::read_to_string(self.path("agent.toml")).unwrap();
        assert!(text.contains(right), "{right}");
        fs::write(self.path(name), text.replacen(right, wrong, 1)).unwrap();
    }

    /// Starts `agent` or `controller`, and waits until it listens.
    pub fn launch(&mut self, daemon: &'static str) {
        let mut command = self.command(&format!("{daemon} --config {daemon}.toml"));
        let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
        let mut log = BufReader::new(child.stderr.take().unwrap()).lines().map_while(Result::ok);
        self.daemons.push((daemon, child));
        let mut lines = log.by_ref().inspect(|line| eprintln!("{line}"));
        assert!(lines.any(|line| line.contains("address=")), "the {daemon} did not start");
        std::thread::spawn(|| log.for_each(drop));
    }

    /// Starts a daemon whose log goes to `log`, and gives its pid.
    pub fn launch_with_log(&mut self, daemon: &'static str, log: impl Into<Stdio>) -> u32 {
        let mut command = self.command(&format!("{daemon} --config {daemon}.toml"));
        self.daemons.push((daemon, command.stderr(log).spawn().unwrap()));
        self.daemons.last().unwrap().1.id()
    }

    pub fn kill(&mut self, daemon: &str) {
        for (_, mut child) in self.daemons.extract_if(.., |(name, _)| *name == daemon) {
            child.kill().and(child.wait()).unwrap();
        }
    }

    /// `decant`, with a huge-page tmpfs that ends with it. A line that starts with `nobody` is run without root.
    pub fn command(&self, line: &str) -> Command {
        let mut script = "mount -t tmpfs -o huge=always,size=80M tmpfs memory;".to_owned();
        let line = match line.strip_prefix("nobody ") {
            Some(line) => {
                // The build may be in a directory that only its owner can enter.
                script +=
                    "cp $0 decant; chmod 755 . decant; exec setpriv --reuid=65534 ./decant \"$@\"";
                line
            }
            None => {
                script += "exec $0 \"$@\"";
                line
            }
        };
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", &script, DECANT]).current_dir(&self.dir);
        command.args(self.with_address(line).split(' '));
        command.env_clear().env("PATH", "/usr/bin:/bin").env("DECANT_CERTS", "certs/operator");
        command.env("DECANT_CONTROLLER", format!("{}:7400", self.ip));
        command
    }

    /// The exit code, and all that was printed.
    pub fn run(&self, line: &str) -> (i32, String) {
        let output = self.command(line).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.code().unwrap(), printed)
    }

    #[track_caller]
    pub fn expect(&self, line: &str, code: i32, words: &str) {
        let outcome = self.run(line);
        assert!(outcome.0 == code && outcome.1.contains(words), "{line}: {outcome:?}");
    }

    /// For what the controller needs a moment to notice.
    #[track_caller]
    pub fn expect_soon(&self, line: &str, words: &str) {
        let deadline = Instant::now() + PATIENCE;
        while let (_, printed) = self.run(line)
            && !printed.contains(words)
        {
            assert!(Instant::now() < deadline, "{line}: {printed}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Makes `old/`: certificates of the same authority that have expired.
    pub fn make_expired_certificates(&self) {
        fs::create_dir(self.path("old")).unwrap();
        for file in ["ca.pem", "ca-key.pem"] {
            self.copy(&format!("certs/{file}"), &format!("old/{file}"));
        }
        self.expect("certs init --dir old --host a --valid-for 0s", 0, "made");
        // Certificates count whole seconds.
        std::thread::sleep(Duration::from_millis(1100));
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.kill("agent");
        self.kill("controller");
    }
}
