//! Runs a test on Debian's own kernel, in a machine that QEMU emulates.
//!
//! This is for tests that need what the outer kernel may lack, such as swap, two NUMA nodes or some
//! module, or that change settings of the whole machine. The nested machine has no network. It sees
//! the outer one's files, so any program runs in it as it is, and none of its writes reach them.
//! `guests/nested` builds it.

pub mod kernel;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, thread};

use anyhow::{Context, Result, ensure};

/// The nested machine's CPUs, half of them on each NUMA node.
pub const CPUS: usize = 4;

const NODE_MIB: u64 = 1024;
/// Each node then has one whole GiB, at a multiple of that, besides what its kernel takes.
const NODE_MIB_WITH_1G_PAGES: u64 = 2560;
const SWAP_BYTES: u64 = 1 << 30;

/// This only turns a hang into a failure.
const TIMEOUT: &str = "20m";

/// Set inside the nested machine.
const VARIABLE: &str = "DECANT_NESTED";

/// Names a suite of Debian, such as `bookworm`, whose kernel is booted in place of the usual one.
const KERNEL_VARIABLE: &str = "DECANT_NESTED_KERNEL";

/// The environment variables that reach the nested machine.
const INHERITED: [&str; 2] = ["DECANT_SABOTAGE", "DECANT_PRETEND_KERNEL"];

/// The suite that has Linux 6.1, the oldest kernel that decant runs on.
pub const OLDEST_KERNEL: &str = "bookworm";

/// Whether this process is in the nested machine.
pub fn is_inside() -> bool {
    env::var_os(VARIABLE).is_some()
}

/// Runs the calling test again in a fresh machine, and `test` only there. `kernel_args` are added
/// to Debian's defaults.
pub fn test(kernel_args: &str, test: impl FnOnce()) {
    test_with(env::var(KERNEL_VARIABLE).ok().as_deref(), kernel_args, test);
}

/// The same, on the kernel of one of Debian's suites.
pub fn test_on(suite: &str, kernel_args: &str, test: impl FnOnce()) {
    test_with(Some(suite), kernel_args, test);
}

fn test_with(suite: Option<&str>, kernel_args: &str, test: impl FnOnce()) {
    if is_inside() {
        return test();
    }
    let program = env::current_exe().expect("a test can find its own program");
    let name = thread::current().name().expect("a test's thread has its name").to_owned();
    let script = format!("{} --exact --nocapture --include-ignored {name}", quoted(&program));
    let output = run_with(suite, kernel_args, &script).unwrap_or_else(|error| panic!("{error:#}"));
    print!("{output}");
    assert!(output.contains("ok. 1 passed"), "the test did not run");
}

/// Runs a shell script as root in a fresh machine, and returns its output. It is an error if the
/// script fails, or if the kernel crashes.
pub fn run(kernel_args: &str, script: &str) -> Result<String> {
    run_with(env::var(KERNEL_VARIABLE).ok().as_deref(), kernel_args, script)
}

fn run_with(suite: Option<&str>, kernel_args: &str, script: &str) -> Result<String> {
    let (images, job) = (build_images(suite)?, tempfile::tempdir()?);
    let preamble = format!(
        "export {VARIABLE}=1 PATH=/usr/sbin:/usr/bin:/sbin:/bin:{}\ncd {}\nuname -sr",
        quoted(&images),
        quoted(env::current_dir()?)
    );
    let export = |name| Some(format!("export {name}={}\n", quoted(env::var_os(name)?)));
    let inherited = String::from_iter(INHERITED.iter().filter_map(export));
    fs::write(job.path().join("script"), format!("{inherited}{preamble}\n{script}\n"))?;
    File::create(job.path().join("swap"))?.set_len(SWAP_BYTES)?;

    let ended = qemu(&images, job.path(), kernel_args).output().context("cannot start QEMU")?;
    let read = |name| fs::read(job.path().join(name)).unwrap_or_default();
    let output = String::from_utf8_lossy(&read("output")).into_owned();
    ensure!(
        read("status") == b"0\n",
        "the script failed or never ended; QEMU's {}\n{output}\nconsole:\n{}",
        ended.status,
        String::from_utf8_lossy(&[ended.stdout, ended.stderr].concat())
    );
    Ok(output)
}

fn qemu(images: &Path, job: &Path, kernel_args: &str) -> Command {
    let mut command = Command::new("timeout");
    // In the foreground, so that it gets an interrupt from the terminal, which it passes on.
    command.args(["--foreground", "--kill-after=10", TIMEOUT]);
    // Linux shares busy cores out by session, and every other VMM has its own. In that of all the
    // tests, a vCPU may be kept waiting while the others spin on its lock.
    command.args(["setsid", "qemu-system-x86_64"]);
    command.current_dir(job).stdin(Stdio::null());
    let node_mib =
        if kernel_args.contains("hugepagesz=1G") { NODE_MIB_WITH_1G_PAGES } else { NODE_MIB };
    let node = |index: usize| {
        let cpus = format!("{}-{}", index * CPUS / 2, (index + 1) * CPUS / 2 - 1);
        format!(
            "-object memory-backend-ram,id=ram{index},size={node_mib}M
             -numa node,memdev=ram{index},cpus={cpus}"
        )
    };
    let hardware = format!(
        "-accel tcg,thread=multi -cpu max,la57=off -smp {CPUS},sockets=2 -m {}M {} {}
         -nodefaults -display none -serial stdio -no-reboot
         -drive file=swap,format=raw,if=virtio,cache=unsafe",
        2 * node_mib,
        node(0),
        node(1)
    );
    command.args(hardware.split_whitespace());
    let modules = images.join("lib/modules");
    for (tag, path, readonly) in
        [("outer", Path::new("/"), "on"), ("modules", &modules, "on"), ("job", job, "off")]
    {
        command.arg("-virtfs").arg(format!(
            "local,mount_tag={tag},path={},readonly={readonly},security_model=none,multidevs=remap",
            path.display().to_string().replace(',', ",,")
        ));
    }
    command.arg("-kernel").arg(images.join("kernel")).arg("-initrd").arg(images.join("initrd"));
    // Without `no_timer_check`, the kernel panics at boot if the outer machine is busy.
    // `guests/nested/init` says why it boots on one CPU.
    let fixed = "console=ttyS0 quiet panic=-1 oops=panic no_timer_check mitigations=off maxcpus=1";
    command.arg("-append").arg(format!("{fixed} {kernel_args}"));
    command
}

/// Returns the directory that holds them.
fn build_images(suite: Option<&str>) -> Result<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let (mut make, sources) = (Command::new("flock"), root.join("guests"));
    make.arg(sources.join("nested")).args(["make", "nested", "-sC"]).arg(&sources);
    make.args(suite.map(|suite| format!("SUITE={suite}")));
    let built = make.stdout(std::io::stderr()).status()?.success();
    ensure!(built, "cannot build the nested machine; `make test` installs what that takes");
    let name = suite.map_or("nested".into(), |suite| format!("nested-{suite}"));
    Ok(root.join("target/guests").join(name).canonicalize()?)
}

/// One word of a script.
pub fn quoted(word: impl AsRef<Path>) -> String {
    format!("'{}'", word.as_ref().display().to_string().replace('\'', r"'\''"))
}
