//! The lab's guest: a process that stamps its pages and checks each one that it touches.
//!
//! An agent launches the guest like any VMM. The guest reports its own events to the lab, and a run
//! is judged by those, not by what the agents say.

mod ledger;
mod machine;
mod memory;
mod meters;
mod page;
mod phantom;
pub(crate) mod picker;
pub(crate) mod schedule;
pub mod wire;
mod worker;

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::BufReader;
use std::num::NonZeroU64;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result, ensure};
use decant_vmm::attach::{self, Launch};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use ledger::Ledger;
pub use meters::{Meters, Work};
pub(crate) use phantom::directory as phantoms_directory;
pub use schedule::Schedule;
pub use wire::Step;

use crate::workload::Guest;
use crate::{clock, corpus};
use machine::Machine;
use memory::Memory;
use phantom::Phantom;
use wire::{Command, Event, Hello, Uplink};
use worker::{Shared, Worker};

/// A lab VM's `settings`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The guest's workload. Without one, the guest only fills its memory.
    pub guest: Option<Guest>,
    /// How often the heartbeat thread reads a page. Without that thread, downtime is not measured.
    pub heartbeat_us: Option<NonZeroU64>,
    /// The steps of a handover at which the guest waits for the lab.
    pub holds: Vec<Step>,
}

impl Default for Settings {
    fn default() -> Self {
        let heartbeat_us = NonZeroU64::new(200);
        Self { guest: None, heartbeat_us, holds: Vec::new() }
    }
}

/// Where guests reach the lab that works in `lab`.
pub fn socket(lab: &Path) -> PathBuf {
    lab.join("guests.socket")
}

/// Where a VM's ledger and meters are.
pub fn directory(lab: &Path, vm: &str) -> PathBuf {
    lab.join("guests").join(vm)
}

/// Runs one copy of a guest on `host`, until it is killed.
pub fn main(lab: &Path, host: String) -> Result<Infallible> {
    let launched = clock::now();
    let launch = Launch::from_env()?;
    let settings: Option<Settings> = serde_json::from_value(launch.settings.clone())?;
    let Settings { guest, heartbeat_us, holds } = settings.unwrap_or_default();
    let ram = File::options().read(true).write(true).open(&launch.ram)?;
    let memory_mib = ram.metadata()?.len() >> 20;
    let guest = guest.unwrap_or_else(|| Guest::idle(memory_mib));
    ensure!(guest.vm_mib() == memory_mib, "the guest's `memory_mib` is not the VM's");
    guest.validate()?;

    let socket = UnixStream::connect(socket(lab)).context("reaching the lab")?;
    let pid = std::process::id() as i32;
    wire::send(&socket, &Hello { vm: launch.name.clone(), host, pid, at: launched })?;
    let uplink = Arc::new(Uplink(Mutex::new(socket.try_clone()?)));
    let (equipment, dump) =
        (open_equipment(lab, &launch, &guest)?, corpus::open(lab, &guest.contents)?);
    let shared = Arc::new(Shared {
        memory: Memory::new(&guest, ram, equipment, dump, uplink.clone())?,
        uplink,
        running: false.into(),
        first_access_due: false.into(),
        migration: Default::default(),
    });
    clock::sharpen();
    let workers =
        Worker::spawn_all(&shared, &guest, heartbeat_us.map(|us| us.get() as f64 * 1e-6)).into();
    let (address, userfaultfd) = (shared.memory.address(), decant_memory::create_userfaultfd()?);
    let phantom = Phantom::start(lab, &launch, &guest, &shared, userfaultfd.as_fd())?;
    let proceed = obey(shared.clone(), phantom.clone(), socket);
    let machine = Machine {
        shared,
        phantom,
        workers,
        userfaultfd: userfaultfd.as_raw_fd(),
        launched,
        holds,
        proceed,
        turn: 0,
        has_run: false,
        booting: None,
    };
    Ok(attach::serve(&launch, address, userfaultfd.as_fd(), machine)?)
}

fn open_equipment(lab: &Path, launch: &Launch, guest: &Guest) -> Result<(Ledger, Meters)> {
    let directory = directory(lab, &launch.name);
    if !launch.incoming && directory.exists() {
        fs::remove_dir_all(&directory)?;
    }
    fs::create_dir_all(&directory)?;
    Ok((Ledger::open(&directory, guest.pages())?, Meters::open(&directory, guest)?))
}

/// Carries out the lab's commands in the background, and passes on each `Proceed`.
fn obey(
    shared: Arc<Shared>,
    phantom: Option<Arc<Phantom>>,
    socket: UnixStream,
) -> mpsc::Receiver<()> {
    let (proceed, receiver) = mpsc::channel();
    thread::spawn(move || {
        let memory = &shared.memory;
        memory.prefault().expect("the lab's tmpfs has room");
        for command in wire::receive(&mut BufReader::new(socket)) {
            match command {
                Command::Proceed => proceed.send(()).expect("the machine lives for ever"),
                Command::Check => {
                    let phantoms = phantom.as_ref().map_or(0, |phantom| phantom.check(&shared));
                    shared.uplink.tell(Event::Checked { pages: memory.check() + phantoms });
                }
            }
        }
        std::process::exit(1);
    });
    receiver
}
