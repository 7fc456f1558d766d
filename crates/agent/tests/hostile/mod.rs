//! What outsiders can do to real agents, and learn from them.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use decant_api::agent::{Outgoing, Resolve};
use decant_api::{Phase, ProblemKind, VmState};
use decant_trust::Principal;
use rustix::process::{Resource, Rlimit, getrlimit, prlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;

use crate::support::{DEVICE_STATE, Host, until};
use crate::{hosts, plan, ram, refusal, spec, states};

/// Carries out a migration, and waits until the source has let go.
async fn migrate(outgoing: &Outgoing, from: &Host, to: &Host) {
    to.api.incoming(&outgoing.attempt).await.unwrap();
    from.api.outgoing(outgoing).await.unwrap();
    let migration = until(async || {
        let mut migrations = from.api.report().await.ok()?.migrations.into_iter();
        migrations.find(|it| it.id == outgoing.attempt.id && it.phase.is_over())
    });
    assert_eq!(migration.await.failure, None);
}

#[tokio::test]
async fn a_failed_handshake_is_logged_only_at_debug() {
    let ([host], _certs) = hosts(["a"]).await;
    let log = || fs::read_to_string(host.path("log")).unwrap();
    let notable = || {
        log()
            .lines()
            .filter(|it| [" INFO ", " WARN ", " ERROR "].iter().any(|level| it.contains(level)))
            .count()
    };
    let before = notable();
    for port in [host.address, host.streams()] {
        let mut socket = tokio::net::TcpStream::connect(port).await.unwrap();
        socket.write_all(&[7; 200]).await.unwrap();
        _ = socket.read_to_end(&mut Vec::new()).await;
    }
    until(async || log().contains("turned a caller away").then_some(())).await;
    assert_eq!(notable(), before, "{}", log());
}

#[tokio::test]
async fn an_agent_raises_its_soft_limit_on_open_files() {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.restart_under(&["prlimit", "--nofile=256:2048"]).await;
    let limits = fs::read_to_string(format!("/proc/{}/limits", host.agent_pid())).unwrap();
    let line = limits.lines().find_map(|line| line.strip_prefix("Max open files")).unwrap();
    assert_eq!(Vec::from_iter(line.split_whitespace()), ["2048", "2048", "files"]);
}

#[tokio::test]
async fn a_hosts_certificate_gives_no_command_and_reads_nothing() {
    let ([a, b], _certs) = hosts(["a", "b"]).await;
    let vm = a.api.start_vm(&spec("vm", 8)).await.unwrap();
    let outgoing = plan(1, &vm, &a, &b);
    let (id, release) =
        (outgoing.attempt.id, Resolve { epoch: vm.epoch, resume: false, is_elsewhere: false });
    b.api.incoming(&outgoing.attempt).await.unwrap();

    for (host, caller) in [(&a, "a"), (&a, "b"), (&b, "a")] {
        let api = host.api_as(&Principal::Host(caller.into()));
        let refusals = [
            refusal(api.report().await),
            refusal(api.watch().await.map(drop)),
            refusal(api.console("vm", 0).await),
            refusal(api.start_vm(&spec("mine", 8)).await),
            refusal(api.destroy_vm("vm").await),
            refusal(api.resolve_vm("vm", &release).await),
            refusal(api.incoming(&outgoing.attempt).await),
            refusal(api.outgoing(&outgoing).await),
            refusal(api.cancel(id).await),
            refusal(api.postcopy(id).await),
            refusal(api.stop_waiting(id).await),
        ];
        assert_eq!(refusals, [ProblemKind::Forbidden; _]);
    }
    let (source, destination) = (a.api.report().await.unwrap(), b.api.report().await.unwrap());
    assert_eq!((states(&source), source.migrations), (vec![VmState::Running], vec![]));
    assert_eq!(destination.migrations[0].phase, Phase::Setup);
}

/// Connects again and again from an address of its own. It says nothing, or if it is `slow`, sends
/// a TLS record a byte at a time.
async fn loiter(at: SocketAddr, slow: bool, visits: Arc<AtomicUsize>) {
    let visit = async || {
        let socket = TcpSocket::new_v4()?;
        socket.bind(SocketAddr::from(([127, 0, 0, 66], 0)))?;
        let mut socket = socket.connect(at).await?;
        visits.fetch_add(1, Relaxed);
        let record = [22, 3, 1, 0x3f, 0xff].into_iter().chain(std::iter::repeat(1));
        for byte in record.take(if slow { usize::MAX } else { 0 }) {
            socket.write_u8(byte).await?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        socket.read_u8().await
    };
    loop {
        _ = visit().await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_loiterers_than_descriptors_do_not_starve_a_migration() {
    const DESCRIPTORS: u64 = 2048;
    const LOITERERS: usize = 2100;
    let own = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: own, maximum: own }).unwrap();
    let ([a, mut b], _certs) = hosts(["a", "b"]).await;
    let limit = Rlimit { current: Some(DESCRIPTORS), maximum: Some(DESCRIPTORS) };
    prlimit(Some(b.agent_pid()), Resource::Nofile, limit).unwrap();
    let vm = a.api.start_vm(&spec("vm", 32)).await.unwrap();
    ram(&a).write_all_at(&vec![7; 32 << 20], 0).unwrap();

    let mut siege = JoinSet::new();
    for port in [b.streams(), b.address] {
        let visits = Arc::new(AtomicUsize::new(0));
        for number in 0..LOITERERS {
            siege.spawn(loiter(port, number % 2 == 0, visits.clone()));
            tokio::task::yield_now().await;
        }
        until(async || (visits.load(Relaxed) >= LOITERERS).then_some(())).await;
    }
    // A controller that connects only now.
    b.api = b.api_as(&Principal::controller());
    b.report_when(|_| true).await;
    migrate(&plan(1, &vm, &a, &b), &a, &b).await;
    b.report_when(|report| states(report) == [VmState::Running]).await;
    assert!(contents(&ram(&b)) == vec![7; 32 << 20]);
}

#[tokio::test]
async fn a_guests_bytes_reach_no_log_no_record_and_no_other_guest() {
    const SECRET: &[u8; 16] = b"the crown jewels";
    let ([a, b], _certs) = hosts(["a", "b"]).await;
    let rich = a.api.start_vm(&spec("rich", 16)).await.unwrap();
    ram(&a).write_all_at(&SECRET.repeat(1 << 20), 0).unwrap();
    let poor = a.api.start_vm(&spec("poor", 8)).await.unwrap();
    // Zeros that are no hole, so that its pages pass through the same code.
    let poor_ram = |host: &Host| {
        let mut files = host.files("memory").into_iter();
        let path = files.find(|path| path.metadata().is_ok_and(|it| it.len() == 8 << 20)).unwrap();
        File::options().read(true).write(true).open(path).unwrap()
    };
    poor_ram(&a).write_all_at(&vec![0; 4 << 20], 0).unwrap();

    let (first, second) = (plan(1, &rich, &a, &b), plan(2, &poor, &a, &b));
    // The agent has the first guest's memory open as it launches the second's VMM.
    b.api.incoming(&first.attempt).await.unwrap();
    tokio::join!(migrate(&first, &a, &b), migrate(&second, &a, &b));
    let report = b.report_when(|report| states(report) == [VmState::Running; 2]).await;
    assert!(contents(&poor_ram(&b)) == vec![0; 8 << 20]);
    for pid in vmm_pids(&b) {
        let open = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
        let open: Vec<_> = open.filter_map(|it| fs::read_link(it.path()).ok()).collect();
        let count = |word| open.iter().filter(|it| it.to_string_lossy().contains(word)).count();
        assert_eq!((count("/memory/"), count("userfaultfd")), (0, 1), "{open:?}");
    }

    let log = fs::read(b.path("log")).unwrap();
    assert!(String::from_utf8_lossy(&log).contains("TRACE"), "nothing was logged");
    let mut told = vec![log, fs::read(a.path("log")).unwrap(), format!("{report:?}").into()];
    [&a, &b].iter().for_each(|host| read_all(&host.path("state"), &mut told));
    let told = String::from_utf8_lossy(&told.concat()).replace([' ', ','], "");
    for spelling in [SECRET, DEVICE_STATE].into_iter().flat_map(spellings) {
        assert!(!told.contains(&spelling), "{spelling} was let out");
    }

    // The next VM of that name inherits nothing, neither where it was nor where it is.
    b.api.destroy_vm("poor").await.unwrap();
    b.api.destroy_vm("rich").await.unwrap();
    for host in [&a, &b] {
        host.until_bare().await;
        host.api.start_vm(&spec("rich", 16)).await.unwrap();
        assert!(contents(&ram(host)) == vec![0; 16 << 20]);
    }
}

/// How a careless log would show the start of `bytes`, without spaces and commas.
fn spellings(bytes: &[u8; 16]) -> [String; 3] {
    let spell = |each: fn(&u8) -> String| bytes[..9].iter().map(each).collect::<String>();
    let text = spell(|&byte| char::from(byte).into()).replace(' ', "");
    [text, spell(u8::to_string), spell(|byte| format!("{byte:02x}"))]
}

fn contents(file: &File) -> Vec<u8> {
    let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

fn vmm_pids(host: &Host) -> Vec<String> {
    let identity = |home: &PathBuf| fs::read_to_string(home.join("process")).unwrap();
    let pid = |identity: String| identity.split(' ').next().unwrap().to_owned();
    host.files("state/vms").iter().map(identity).map(pid).collect()
}

/// Every file under `path`. Some go as they are being read.
fn read_all(path: &Path, into: &mut Vec<Vec<u8>>) {
    into.extend(fs::read(path));
    fs::read_dir(path).into_iter().flatten().flatten().for_each(|it| read_all(&it.path(), into));
}
