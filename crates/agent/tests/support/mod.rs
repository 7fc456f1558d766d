//! Real agents on loopback. The test binary is also the agent and the VMM, so either can be killed.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use decant_api::agent::Report;
use decant_http::{AgentClient, SideRuntime};
use decant_memory::{Mapping, create_userfaultfd};
use decant_trust::{Authority, Identity, Principal};
use decant_vmm::Process;
use decant_vmm::attach::{Launch, Machine, serve};
use rustix::process::Pid;
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

#[path = "../../../threads/tests/refusal/mod.rs"]
mod refusal;

/// What every VMM saves.
pub const DEVICE_STATE: &[u8; 16] = b"secret registers";

const CONFIG: &str = "DECANT_TEST_CONFIG";
const NO_THREADS: &str = "threads are refused from now on";
const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::test]
#[ignore = "the agent that the tests start"]
async fn agent() {
    let config = PathBuf::from(std::env::var(CONFIG).unwrap());
    let log = File::options().create(true).append(true).open(config.with_file_name("log")).unwrap();
    tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).with_writer(log).init();
    let mut orders = signal(SignalKind::user_defined1()).unwrap();
    tokio::spawn(async move {
        orders.recv().await;
        refusal::refuse_threads();
        tracing::info!("{NO_THREADS}");
    });
    decant_agent::run(&config, None, &["--ignored", "support::guard"]).await.unwrap();
}

#[test]
#[ignore = "the guard that their agents start"]
fn guard() {
    decant_agent::run_guard().unwrap();
}

#[test]
#[ignore = "the VMM that their agents launch"]
fn vmm() {
    /// Its directory's file `call` names the latest call, which waits while `hold-CALL` is there.
    struct Idle(PathBuf);
    impl Idle {
        fn enter(&self, call: &str) {
            _ = fs::write(self.0.with_file_name("call"), call);
            while self.0.with_file_name(format!("hold-{call}")).exists() {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }
    impl Machine for Idle {
        fn pause(&mut self) {
            self.enter("pause");
        }
        fn save(&mut self) -> Result<Vec<u8>, String> {
            self.enter("save");
            Ok(DEVICE_STATE.into())
        }
        fn load(&mut self, _: &[u8]) -> Result<(), String> {
            self.enter("load");
            Ok(())
        }
        fn resume(&mut self) {
            self.enter("resume");
        }
    }
    let launch = Launch::from_env().unwrap();
    let ram = Mapping::new(&File::options().read(true).write(true).open(&launch.ram).unwrap());
    let (ram, userfaultfd) = (ram.unwrap(), create_userfaultfd().unwrap());
    if launch.settings == "touch all RAM" {
        ram.zero(0..ram.size());
    }
    let Err(error) =
        serve(&launch, ram.address(), userfaultfd.as_fd(), Idle(launch.socket.clone()));
    panic!("{error}");
}

/// A host with 100 MiB of capacity and a tmpfs of 80, whose VMMs are `idle` and `mute`.
pub struct Host {
    pub name: &'static str,
    pub api: AgentClient,
    pub address: SocketAddr,
    /// A program and its arguments, through which the agent is started.
    pub wrapper: Vec<PathBuf>,
    root: TempDir,
    certs: PathBuf,
    agent: Option<Child>,
}

impl Host {
    pub async fn start(name: &'static str, certs: &Path) -> Self {
        // An address of its own, so that its ports are still free after a restart.
        static HOSTS: AtomicU8 = AtomicU8::new(1);
        let [_, _, high, low] = std::process::id().to_be_bytes();
        let ip = Ipv4Addr::new(127, high, low, HOSTS.fetch_add(1, Ordering::Relaxed));
        let address = SocketAddr::from((ip, 7801));
        let api = client(name, address, certs, &Principal::controller());
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let (wrapper, certs_dir) = (Vec::new(), certs.into());
        let mut host = Self { name, api, address, wrapper, root, certs: certs_dir, agent: None };
        fs::create_dir(host.path("memory")).unwrap();
        let mount = ["-t", "tmpfs", "-o", "huge=always,size=80M", "tmpfs"];
        assert!(
            Command::new("mount").args(mount).arg(host.path("memory")).status().unwrap().success()
        );
        let authority = Authority::open_or_create(certs).unwrap();
        authority.issue(&Principal::Host(name.into()), host.path("certs")).unwrap();
        host.reconfigure("").await;
        host
    }

    /// Restarts its agent with more `settings`.
    pub async fn reconfigure(&mut self, settings: &str) {
        fs::write(self.path("config"), format!("{}\n{settings}", self.config())).unwrap();
        self.restart().await;
    }

    fn config(&self) -> String {
        let (name, address, program) = (self.name, self.address, std::env::current_exe().unwrap());
        let [memory, state, certs] = ["memory", "state", "certs"].map(|name| self.path(name));
        format!(
            "name = '{name}'\nlisten = '{address}'\nstream_port = 7802\ncapacity_mib = 100
            memory_dir = {memory:?}\nstate_dir = {state:?}\ncerts = {certs:?}
            ignored_guests = ['qemu-system-x86'] # Of other tests.
            vmm.idle = {{ kind = 'process', command = [{program:?}, '--ignored', 'support::vmm'] }}
            vmm.mute = {{ kind = 'process', command = ['sleep', '1000'] }}"
        )
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn streams(&self) -> SocketAddr {
        SocketAddr::new(self.address.ip(), 7802)
    }

    pub fn api_as(&self, caller: &Principal) -> AgentClient {
        client(self.name, self.address, &self.certs, caller)
    }

    pub fn agent_command(&self) -> Command {
        let words = [&self.wrapper[..], &[std::env::current_exe().unwrap()]].concat();
        let mut command = Command::new(&words[0]);
        command
            .args(&words[1..])
            .args(["--ignored", "support::agent"])
            .env(CONFIG, self.path("config"));
        command
    }

    pub fn agent_pid(&self) -> Pid {
        Pid::from_child(self.agent.as_ref().unwrap())
    }

    pub fn kill_agent(&mut self) {
        if let Some(mut agent) = self.agent.take() {
            agent.kill().unwrap();
            let deadline = Instant::now() + PATIENCE;
            while agent.try_wait().unwrap().is_none() {
                assert!(Instant::now() < deadline, "the agent outlives SIGKILL");
                std::thread::sleep(Duration::from_micros(100));
            }
        }
    }

    /// Until its restart, the agent can start no thread.
    pub async fn refuse_threads(&self) {
        rustix::process::kill_process(self.agent_pid(), rustix::process::Signal::USR1).unwrap();
        let log = || fs::read_to_string(self.path("log")).unwrap();
        until(async || log().contains(NO_THREADS).then_some(())).await;
    }

    /// Sends the agent `SIGTERM`, and waits until it has exited.
    pub async fn stop_agent(&mut self) {
        rustix::process::kill_process(self.agent_pid(), rustix::process::Signal::TERM).unwrap();
        let agent = std::cell::RefCell::new(self.agent.as_mut().unwrap());
        until(async || agent.borrow_mut().try_wait().unwrap()).await;
    }

    pub async fn restart(&mut self) -> Report {
        self.kill_agent();
        self.agent = Some(self.agent_command().spawn().unwrap());
        self.report_when(|_| true).await
    }

    /// Restarts the agent, and waits until it reports, or has exited with that `error`.
    pub async fn refuses_to_start(&mut self, error: &str) -> bool {
        self.kill_agent();
        let (output, mut command) = (self.path("output"), self.agent_command());
        command.stdout(File::create(&output).unwrap());
        let agent = std::cell::RefCell::new(self.agent.insert(command.spawn().unwrap()));
        let has_exited = until(async || match self.api.report().await {
            Ok(_) => Some(false),
            Err(_) => agent.borrow_mut().try_wait().unwrap().map(|_| true),
        })
        .await;
        let said = fs::read_to_string(output).unwrap();
        assert!(!has_exited || said.contains(error), "{said}");
        has_exited
    }

    /// Restarts the agent through `wrapper`, a command that ends by executing its arguments.
    pub async fn restart_under(&mut self, wrapper: &[&str]) {
        self.kill_agent();
        let (agent, mut command) = (self.agent_command(), Command::new(wrapper[0]));
        command.args(&wrapper[1..]).arg(agent.get_program()).args(agent.get_args());
        self.agent = Some(command.env(CONFIG, self.path("config")).spawn().unwrap());
        self.report_when(|_| true).await;
    }

    pub async fn report_when(&self, condition: impl Fn(&Report) -> bool) -> Report {
        until(async || self.api.report().await.ok().filter(&condition)).await
    }

    /// The files in one of its directories.
    pub fn files(&self, directory: &str) -> Vec<PathBuf> {
        let files = fs::read_dir(self.path(directory)).into_iter().flatten().flatten();
        files.map(|file| file.path()).filter(|path| !path.ends_with("memory.lock")).collect()
    }

    pub fn vmms(&self) -> Vec<Process> {
        self.files("state/vms").iter().filter_map(|home| Process::find(home).unwrap()).collect()
    }

    /// The directory of its copy of a VM.
    pub fn home(&self, vm: &str) -> PathBuf {
        let is_home = |home: &PathBuf| {
            let entry = fs::read_to_string(home.join("entry")).unwrap_or_default();
            entry.contains(&format!(r#""name":"{vm}""#))
        };
        self.files("state/vms").into_iter().find(is_home).unwrap()
    }

    pub fn pid_of(&self, vm: &str) -> Pid {
        let identity = fs::read_to_string(self.home(vm).join("process")).unwrap();
        Pid::from_raw(identity.split(' ').next().unwrap().parse().unwrap()).unwrap()
    }

    pub async fn until_bare(&self) {
        let is_bare = || self.files("memory").is_empty() && self.files("state/vms").is_empty();
        until(async || is_bare().then_some(())).await;
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        // First too, in case a VMM keeps the agent from exiting.
        self.vmms().iter().for_each(Process::kill);
        self.kill_agent();
        self.vmms().iter().for_each(Process::kill);
        self.files("state/vms").iter().for_each(|home| decant_vmm::output::release(home));
        let _ = Command::new("umount").arg("--lazy").arg(self.path("memory")).status();
    }
}

pub async fn until<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(outcome) = attempt().await {
            return outcome;
        }
        assert!(Instant::now() < deadline, "gave up waiting");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

fn client(host: &str, address: SocketAddr, certs: &Path, caller: &Principal) -> AgentClient {
    let directory = tempfile::tempdir().unwrap();
    Authority::open_or_create(certs).unwrap().issue(caller, directory.path()).unwrap();
    // An agent hangs up on a client that misses its pings, as on a thread that a test keeps busy.
    AgentClient::new(host, address, Some(&Identity::load(directory.path()).unwrap()))
        .on(SideRuntime::start("client"))
}
