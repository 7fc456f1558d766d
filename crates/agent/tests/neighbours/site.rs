//! Two hosts that run QEMU, their shared storage, and a guest that has taken its QEMU over.

use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use decant_api::agent::{IncomingDisks, Outgoing};
use decant_api::{Phase, Vm, VmSpec, VmState};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{Host, until};

/// The VM whose QEMU loads `escape.c`.
pub const EVIL: &str = "evil";

pub struct Site {
    pub a: Host,
    pub b: Host,
    storage: TempDir,
    _certs: TempDir,
}

/// A process that holds the lock of a file's inode, as a QEMU of an earlier release can.
pub struct Holder(Child);

impl Site {
    /// `settings` are added to both agents' configuration.
    pub async fn start(settings: &str) -> Self {
        let storage = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let path = storage.path().canonicalize().unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
        fs::write(path.join("escape.c"), include_str!("escape.c")).unwrap();
        let order = format!("-DORDER={:?}", path.join("order"));
        run(&path, &format!("cc -Wall -pthread {order} escape.c -o escape"));
        run(&path, &format!("cc -Wall -pthread {order} escape.c -o escape.so -shared -fPIC"));
        let ([mut a, mut b], _certs) = crate::hosts(["a", "b"]).await;
        for host in [&mut a, &mut b] {
            let qemu = format!(
                "vmm.qemu = {{ kind = 'qemu', allowed_args = ['-plugin *'], \
                 directories = [{path:?}], readable = [{path:?}] }}"
            );
            host.reconfigure(&format!("{qemu}\n{settings}")).await;
        }
        Self { a, b, storage, _certs }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.storage.path().canonicalize().unwrap().join(name)
    }

    /// Runs a command in the storage.
    pub fn run(&self, command: &str) {
        run(self.storage.path(), command);
    }

    /// Boots a VM on `a` that runs only its firmware, or the boot sector of the image `name`.
    pub async fn boot(&self, name: &str) -> Vm {
        let image = File::options().create(true).append(true).open(self.path(name)).unwrap();
        image.set_len(1 << 20).unwrap();
        self.boot_with(name, json!([{ "path": self.path(name), "cache": "writeback" }])).await
    }

    pub async fn boot_with(&self, name: &str, disks: Value) -> Vm {
        let plugin =
            (name == EVIL).then(|| format!("-plugin {}", self.path("escape.so").display()));
        let settings = json!({ "accel": "tcg", "disks": disks, "args": Vec::from_iter(plugin) });
        self.a.api.start_vm(&VmSpec { settings, ..VmSpec::new(name, 16, "qemu") }).await.unwrap()
    }

    /// Gives [`EVIL`] an order, and does not wait for its result.
    pub fn order(&self, order: &str) {
        symlink(order, self.path("order")).unwrap();
    }

    /// Has [`EVIL`] carry out an order, and returns the result.
    pub async fn escape(&self, order: &str) -> String {
        let results = || {
            let log = fs::read_to_string(self.a.home(EVIL).join("log")).unwrap();
            Vec::from_iter(
                log.lines().filter_map(|it| Some(it.strip_prefix("escape: ")?.to_owned())),
            )
        };
        let earlier = results().len();
        self.order(order);
        let result = until(async || results().get(earlier).cloned()).await;
        // Or its next QEMU would obey too.
        fs::remove_file(self.path("order")).unwrap();
        result
    }

    pub async fn hold(&self, file: &Path) -> Holder {
        let holder =
            Holder(Command::new(self.path("escape")).arg("hold").arg(file).spawn().unwrap());
        let call = || fs::read_to_string(format!("/proc/{}/syscall", holder.0.id())).unwrap();
        const IN_WRITE: &str = "1 ";
        until(async || call().starts_with(IN_WRITE).then_some(())).await;
        holder
    }

    /// Has `b` wait for a VM of `a`.
    pub async fn offer(&self, vm: &Vm) -> Outgoing {
        let outgoing = crate::plan(rand::random(), vm, &self.a, &self.b);
        let attempt = outgoing.attempt.clone();
        let images = self.a.api.mark_disks(&attempt).await.unwrap();
        self.b.api.verify_disks(&IncomingDisks { attempt, images }).await.unwrap();
        self.a.api.unmark_disks(outgoing.attempt.id).await.unwrap();
        self.b.api.incoming(&outgoing.attempt).await.unwrap();
        outgoing
    }

    /// Moves a VM that was offered, and waits until it runs on `b`.
    pub async fn send(&self, outgoing: &Outgoing) {
        let id = self.a.api.outgoing(outgoing).await.unwrap().id;
        let ended = until(async || {
            let mut migrations = self.a.api.report().await.unwrap().migrations.into_iter();
            migrations.find(|it| it.id == id && it.phase.is_over())
        });
        let ended = ended.await;
        assert_eq!(ended.phase, Phase::Completed, "{:?}", ended.failure);
        let has_arrived = |vm: &Vm| vm.spec.name == ended.vm && vm.state == VmState::Running;
        self.b.report_when(|report| report.vms.iter().any(has_arrived)).await;
    }

    pub async fn migrate(&self, vm: &Vm) {
        self.send(&self.offer(vm).await).await;
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn run(directory: &Path, command: &str) {
    let words: Vec<_> = command.split(' ').collect();
    let output = Command::new(words[0]).args(&words[1..]).current_dir(directory).output().unwrap();
    assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
}
