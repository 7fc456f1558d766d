//! Listens to guests, agents and the controller, and writes what they say in the history.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use decant_api::controller::Drain;
use decant_api::rollout::{Member, Stage};
use decant_http::{AgentClient, ControllerClient};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::Host;
use crate::clock::{self, Seconds};
use crate::guest;
use crate::guest::wire::{self, Command, Event, Hello};
use crate::history::{Copy, History, Log};
use crate::sandbox::DIRECTORY;

const RECONNECT: Duration = Duration::from_millis(10);

/// The lab's end of every guest's socket.
pub(super) struct Switchboard {
    /// By process.
    sockets: Mutex<BTreeMap<i32, Arc<UnixStream>>>,
    log: Arc<Log>,
}

impl Switchboard {
    pub fn start(log: Arc<Log>) -> Result<Arc<Self>> {
        let listener = UnixListener::bind(guest::socket(Path::new(DIRECTORY)))?;
        let switchboard = Arc::new(Self { sockets: Mutex::default(), log });
        let accepting = switchboard.clone();
        listener.set_nonblocking(true)?;
        // One thread for all, since there may be thousands of guests.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { tokio::net::UnixListener::from_std(listener) })?;
        let accept = async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(accepting.clone().listen(socket));
            }
        };
        thread::spawn(move || runtime.block_on(accept));
        Ok(switchboard)
    }

    /// A guest that has gone hears nothing, and the history shows that it has gone.
    pub fn command(&self, pid: i32, command: Command) {
        let socket = self.sockets.lock().get(&pid).cloned();
        socket.map(|socket| wire::send(&socket, &command));
    }

    async fn listen(self: Arc<Self>, socket: tokio::net::UnixStream) -> io::Result<()> {
        let mut lines = BufReader::new(socket).lines();
        let Some(hello) = parse::<Hello>(lines.next_line().await) else { return Ok(()) };
        let socket = UnixStream::from(lines.get_ref().get_ref().as_fd().try_clone_to_owned()?);
        let (vm, pid) = (hello.vm.clone(), hello.pid);
        self.sockets.lock().insert(pid, socket.into());
        let index = self.log.write(|history| {
            let copies = &mut history.vms.entry(vm.clone()).or_default().copies;
            copies.push(Copy { hello, events: Vec::new(), exited: None });
            copies.len() - 1
        });
        let record = |change: &dyn Fn(&mut Copy)| {
            self.log.write(|history| {
                change(&mut history.vms.get_mut(&vm).expect("it said hello").copies[index]);
            });
        };
        while let Some((at, event)) = parse::<(Seconds, Event)>(lines.next_line().await) {
            record(&|copy| copy.events.push((at, event.clone())));
            if let Event::Reached(step) = event {
                let (log, hold) = (self.log.clone(), (vm.clone(), step));
                let released =
                    move |history: &History| history.holds.values().all(|it| *it != hold);
                tokio::task::spawn_blocking(move || log.wait_until(f64::INFINITY, released))
                    .await?;
                self.command(pid, Command::Proceed);
            }
        }
        record(&|copy| copy.exited = Some(clock::now()));
        self.sockets.lock().remove(&pid);
        Ok(())
    }
}

fn parse<T: serde::de::DeserializeOwned>(line: io::Result<Option<String>>) -> Option<T> {
    serde_json::from_str(&line.ok()??).ok()
}

/// Watches an agent from inside its host, so that no queue delays the news and no cut hides it.
pub(super) fn watch_agent(host: &Host, agent: AgentClient, log: Arc<Log>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let name = host.name.clone();
    let watch = async move {
        loop {
            if let Ok(mut reports) = agent.watch().await {
                while let Ok(report) = reports.next().await {
                    log.write(|history| history.record_report(report));
                }
                log.write(|history| history.reports.remove(&name));
            }
            tokio::time::sleep(RECONNECT).await;
        }
    };
    host.enter(|| Ok(thread::spawn(move || runtime.block_on(watch))))?;
    Ok(())
}

/// Watches the drain of one host.
pub(super) async fn watch_drain(name: String, controller: ControllerClient, log: Arc<Log>) {
    loop {
        if let Ok(mut states) = controller.watch_host(&name).await {
            while let Ok(host) = states.next().await {
                let now = clock::now();
                log.write(|history| {
                    let Some(drain) = host.drain else { return history.drains.remove(&name) };
                    history.drain_started.get_or_insert(now);
                    if drain == Drain::Drained {
                        history.drained.entry(name.clone()).or_insert(now);
                    }
                    history.drains.insert(name.clone(), drain)
                });
            }
            log.write(|history| history.drains.remove(&name));
        }
        tokio::time::sleep(RECONNECT).await;
    }
}

/// Watches the rollout, and notes what it says of each host as a drain's watch would.
pub(super) async fn watch_rollout(controller: ControllerClient, log: Arc<Log>) {
    loop {
        if let Ok(mut states) = controller.watch_rollout().await {
            while let Ok(rollout) = states.next().await {
                let now = clock::now();
                log.write(|history| {
                    history.drain_started.get_or_insert(now);
                    for Member { name, stage, .. } in &rollout.hosts {
                        let drain = match stage {
                            Stage::Waiting { blockers } if !blockers.is_empty() => {
                                Drain::Blocked { blockers: blockers.clone() }
                            }
                            Stage::Waiting { .. } | Stage::Draining => Drain::Draining,
                            _ => {
                                history.drained.entry(name.clone()).or_insert(now);
                                Drain::Drained
                            }
                        };
                        history.drains.insert(name.clone(), drain);
                    }
                    history.rollout = Some(rollout);
                });
            }
            log.write(|history| history.rollout = None);
        }
        tokio::time::sleep(RECONNECT).await;
    }
}
