//! The agent's end of the attach protocol.

use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_sabotage::Sabotage;
use parking_lot::Mutex;

use super::message::{Message, VERSION};
use super::{Launch, VARIABLE, VCPU_THREAD};
use crate::cgroup::Demands;
use crate::process::Memory;
use crate::socket::Socket;
use crate::{Attachment, Error, Kind, Plan, Process, RamLayout, Region, Throttle, Vmm};
use crate::{Whereabouts, threads};

const SOCKET: &str = "socket";
const CALL_TIME: Duration = Duration::from_secs(10);
const REATTACH_TIME: Duration = Duration::from_millis(200);

/// A VMM that speaks the attach protocol.
pub(crate) struct Client {
    line: Line,
    memory: Memory,
    /// See [`regions_in`].
    regions: Option<Vec<Region>>,
}

/// For `make page-soak`, whose guest stands for a libvirt domain: it has allocated its RAM itself, has a
/// balloon, and reads a disk on threads named `reader`. No release build looks for the list.
fn regions_in(directory: &Path) -> Option<Vec<Region>> {
    let list = decant_sabotage::IS_ARMED.then(|| std::fs::read(directory.join("regions")))?;
    serde_json::from_slice(&list.ok()?).ok()
}

impl Client {
    pub fn launch(command: &[String], plan: Plan<'_>) -> Result<Self, Error> {
        let launch = Launch {
            name: plan.name.to_owned(),
            ram: plan.ram.to_owned(),
            incoming: plan.migration.is_some(),
            migration: plan.migration.map(String::from),
            epoch: plan.epoch,
            settings: plan.settings.clone(),
            socket: plan.directory.join(SOCKET),
        };
        let text = serde_json::to_string(&launch).map_err(|e| Error::failed("start", e))?;
        let process =
            Process::spawn(command, &format!("{VARIABLE}={text}"), plan, Demands::unknown(), None)
                .map_err(|e| Error::failed("start", e))?;
        let socket = Mutex::new(Some(process.await_start(|| Socket::connect(&launch.socket))?));
        let line = Line { process, path: launch.socket, socket };
        Ok(Self { memory: line.attach(CALL_TIME)?, line, regions: regions_in(plan.directory) })
    }

    pub fn reattach(process: Process, directory: &Path, ram: &Path) -> Result<Self, Error> {
        let line = Line { process, path: directory.join(SOCKET), socket: Mutex::new(None) };
        // Do without the VMM's answer if need be: it may be frozen, or blocked on a page fault that
        // only an attached agent can serve.
        let regions = regions_in(directory);
        if regions.is_some() {
            let found = decant_memory::find_userfaultfd(line.process.as_fd()).ok().flatten();
            let memory = match found {
                Some(userfaultfd) => Memory { userfaultfd, address: 0, flaw: None },
                None => line.attach(CALL_TIME)?,
            };
            return Ok(Self { line, memory, regions });
        }
        let memory =
            line.attach(REATTACH_TIME).or_else(|_| line.process.inspect_or_disable(ram))?;
        Ok(Self { memory: memory.flawed_without(&line.path), line, regions })
    }

    fn command(&self, action: &'static str, request: Message) -> Result<(), Error> {
        self.line.call(action, request, CALL_TIME, |reply, _| {
            matches!(reply, Message::Done).then_some(())
        })
    }
}

impl Vmm for Client {
    fn attachment(&self) -> Attachment<'_> {
        let attachment = self.line.process.attachment(&self.memory);
        let ram = self.regions.as_deref().map_or(attachment.ram, RamLayout::Regions);
        Attachment { ram, ..attachment }
    }

    fn pause(&self) -> Result<(), Error> {
        self.command("pause", Message::Pause)
    }

    fn save(&self) -> Result<Vec<u8>, Error> {
        self.line.call("save its state", Message::Save, CALL_TIME, |reply, _| match reply {
            Message::State(state) => Some(state),
            _ => None,
        })
    }

    fn load(&self, state: &[u8]) -> Result<(), Error> {
        self.command("load the state", Message::Load(state.to_vec()))
    }

    fn resume(&self) -> Result<(), Error> {
        self.command("resume", Message::Resume)
    }

    fn whereabouts(&self) -> Option<Whereabouts> {
        Some(Whereabouts::Launched(Kind::Process, self.line.path.parent()?.into()))
    }

    fn await_turn(&self) -> Result<(), Error> {
        self.line.attach(CALL_TIME).map(drop)
    }

    fn has_run(&self) -> Result<bool, Error> {
        self.line.call("answer", Message::HasRun, CALL_TIME, |reply, _| match reply {
            Message::Answer(has_run) => Some(has_run),
            _ => None,
        })
    }

    fn await_device_writes(&self) -> Result<(), Error> {
        if self.regions.is_none() {
            return Ok(());
        }
        let process = &self.line.process;
        let wait = || {
            let threads = threads::list(process.pid())?;
            let others = threads.iter().filter(|it| it.name().is_some_and(|it| it != "reader\n"));
            let others: Vec<_> = others.map(|thread| thread.id).collect();
            crate::qemu::await_reads(process.pid(), &others, CALL_TIME)
        };
        wait().map_err(|error| process.blame("wait for its disks", error))
    }

    /// The attach protocol allows only writes that dirty tracking sees.
    fn has_untracked_writes(&self) -> bool {
        self.regions.is_some() && !Sabotage::DiskReadsIgnored.is_on()
    }

    fn throttle(&self, percent: u8) -> Result<Throttle, Error> {
        let process = &self.line.process;
        let threads = threads::list(process.pid()).map_err(|e| process.blame("be throttled", e))?;
        let vcpus =
            threads.iter().filter(|it| it.name().is_some_and(|it| it.starts_with(VCPU_THREAD)));
        match vcpus.map(|thread| thread.id).collect::<Vec<_>>() {
            vcpus if vcpus.is_empty() => {
                let reason = format!("no thread's name begins with `{VCPU_THREAD}`");
                Err(Error::failed("be throttled", reason))
            }
            vcpus => Throttle::start(process, vcpus, percent),
        }
    }

    fn why_unmovable(&self) -> Option<&str> {
        self.memory.flaw.as_deref()
    }

    fn kill(&self) {
        self.line.process.kill();
    }

    fn is_alive(&self) -> bool {
        self.line.process.is_alive()
    }
}

/// Requests and replies, one at a time.
struct Line {
    process: Process,
    path: PathBuf,
    /// `None` after a call that broke off, so that its late reply cannot pass for the next call's.
    socket: Mutex<Option<Socket>>,
}

impl Line {
    fn attach(&self, time: Duration) -> Result<Memory, Error> {
        self.call("attach", Message::Attach(VERSION), time, |reply, socket| match reply {
            Message::Attached(address) => {
                Some(Memory { userfaultfd: socket.take_descriptor()?, address, flaw: None })
            }
            _ => None,
        })
    }

    fn call<T>(
        &self,
        action: &'static str,
        request: Message,
        time: Duration,
        accept: impl FnOnce(Message, &mut Socket) -> Option<T>,
    ) -> Result<T, Error> {
        let mut kept = self.socket.lock();
        let mut exchange = || {
            let mut socket = match kept.take() {
                Some(socket) => socket,
                None => Socket::connect(&self.path)?,
            };
            socket.allow(time);
            socket.write_all(&request.encode())?;
            io::Result::Ok((Message::read(&mut socket)?, socket))
        };
        let (reply, socket) = exchange().map_err(|e| self.process.blame(action, e))?;
        let socket = kept.insert(socket);
        match reply {
            Message::Refused(reason) => Err(Error::Failed { action, reason }),
            reply => accept(reply, socket).ok_or_else(|| Error::failed(action, "a wrong reply")),
        }
    }
}
