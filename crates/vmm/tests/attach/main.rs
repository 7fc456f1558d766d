//! Both ends of the attach protocol, in two real processes: this binary is also the VMM.

mod throttle;

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;

use decant_memory::{Mapping, create_userfaultfd};
use decant_vmm::attach::{Launch, Machine, VCPU_THREAD, serve};
use decant_vmm::{Error, Kind, Launcher, Plan, Process, RamLayout, Vmm};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::TempDir;

/// A guest whose state counts how often it was resumed.
struct Counter(u8);

impl Machine for Counter {
    fn pause(&mut self) {}

    fn save(&mut self) -> Result<Vec<u8>, String> {
        Ok(vec![self.0])
    }

    fn load(&mut self, state: &[u8]) -> Result<(), String> {
        self.0 = *state.first().ok_or("no count")?;
        Ok(())
    }

    fn resume(&mut self) {
        self.0 += 1;
    }
}

#[test]
#[ignore = "the VMM that the other tests launch"]
fn vmm() {
    let launch = Launch::from_env().unwrap();
    let ram = Mapping::new(&File::options().read(true).write(true).open(&launch.ram).unwrap());
    let (ram, userfaultfd) = (ram.unwrap(), create_userfaultfd().unwrap());
    // Only an incoming guest has no vCPU.
    if !launch.incoming {
        let (started, has_started) = std::sync::mpsc::channel();
        let vcpu = std::thread::Builder::new().name(format!("{VCPU_THREAD} 0")).spawn(move || {
            started.send(()).unwrap();
            loop {
                std::thread::park();
            }
        });
        vcpu.map(|_| has_started.recv()).unwrap().unwrap();
    }
    let Err(error) = serve(&launch, ram.address(), userfaultfd.as_fd(), Counter(0));
    panic!("{error}");
}

struct Home(TempDir);

impl Home {
    fn new() -> Self {
        let home = Self(tempfile::tempdir_in("/dev/shm").unwrap());
        File::create(home.ram()).unwrap().set_len(2 << 20).unwrap();
        home
    }

    fn ram(&self) -> PathBuf {
        self.0.path().join("ram")
    }

    fn run(&self, command: &[&str], incoming: bool) -> Result<Arc<dyn Vmm>, Error> {
        let (ram, directory, settings) = (&self.ram(), self.0.path(), &serde_json::Value::Null);
        Launcher::Process { command: command.iter().map(|word| word.to_string()).collect() }.launch(
            Plan {
                name: "vm",
                settings,
                ram,
                directory,
                migration: incoming.then_some("1"),
                epoch: 1,
                cgroups: None,
            },
        )
    }

    fn launch(&self, incoming: bool) -> Arc<dyn Vmm> {
        let program = std::env::current_exe().unwrap();
        self.run(&[program.to_str().unwrap(), "--ignored", "--exact", "vmm"], incoming).unwrap()
    }

    fn reattach(&self) -> Result<Arc<dyn Vmm>, Error> {
        Kind::Process.reattach(self.0.path(), &self.ram())
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        if let Some(process) = Process::find(self.0.path()).unwrap() {
            process.kill();
            process.reap();
        }
    }
}

#[test]
fn state_moves_from_one_vmm_to_another() {
    let homes = (Home::new(), Home::new());
    let (source, destination) = (homes.0.launch(false), homes.1.launch(true));
    source.resume().unwrap();
    source.resume().unwrap();
    assert!(source.save().is_err(), "it runs");
    source.pause().unwrap();
    assert!(destination.resume().is_err(), "it has no state");
    assert!(destination.load(&[]).unwrap_err().to_string().contains("no count"));
    destination.load(&source.save().unwrap()).unwrap();
    assert!(!destination.has_run().unwrap());
    destination.resume().unwrap();
    assert!(destination.has_run().unwrap());
    destination.pause().unwrap();
    assert_eq!(destination.save().unwrap(), [2]);
}

#[test]
fn a_frozen_vmm_is_reattached_and_its_late_reply_is_not_mistaken() {
    let home = Home::new();
    let first = home.launch(false);
    let pid = Pid::from_raw(first.attachment().pid).unwrap();
    let RamLayout::File { address } = first.attachment().ram else { panic!("it has one file") };
    drop(first);
    assert_eq!(home.reattach().unwrap().attachment().ram, RamLayout::File { address });

    kill_process(pid, Signal::STOP).unwrap();
    waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED).unwrap();
    let second = home.reattach().unwrap();
    assert_eq!(second.attachment().ram, RamLayout::File { address });
    kill_process(pid, Signal::CONT).unwrap();
    assert_eq!(second.save().unwrap(), [0]);
}

#[test]
fn a_zombie_is_not_alive() {
    let home = Home::new();
    let vmm = home.launch(false);
    let pid = Pid::from_raw(vmm.attachment().pid).unwrap();
    kill_process(pid, Signal::KILL).unwrap();
    waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
    assert!(!vmm.is_alive());
    assert!(matches!(vmm.pause(), Err(Error::Exited)));
    assert!(matches!(home.reattach(), Err(Error::Exited)));
}

#[test]
fn a_reused_pid_is_not_the_vmm() {
    let (home, stale) = (Home::new(), Home::new());
    home.launch(false);
    let identity = fs::read_to_string(home.0.path().join("process")).unwrap();
    fs::write(stale.0.path().join("process"), identity.replacen(' ', " 1", 1)).unwrap();
    assert!(Process::find(stale.0.path()).unwrap().is_none());
}

#[test]
fn a_vmm_that_cannot_start_says_why() {
    let error = Home::new().run(&["sh", "-c", "echo no firmware >&2"], false).err().unwrap();
    assert_eq!(error.to_string(), "the VMM could not start: no firmware");
}
