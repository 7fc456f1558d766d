//! Listens to guests, agents and the controller, and writes what they say in the history.

use std::collections::BTreeMap;
use std::io::{self, BufReader};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use decant_api::controller::Drain;
use decant_http::{AgentClient, ControllerClient};
use parking_lot::Mutex;

use super::Host;
use crate::clock::{self, Seconds};
use crate::guest;
use crate::guest::wire::{self, Command, Event, Hello};
use crate::history::{Copy, Log};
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
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let switchboard = accepting.clone();
                thread::spawn(move || switchboard.listen(socket));
            }
        });
        Ok(switchboard)
    }

    /// A guest that has gone hears nothing, and the history shows that it has gone.
    pub fn command(&self, pid: i32, command: Command) {
        let socket = self.sockets.lock().get(&pid).cloned();
        socket.map(|socket| wire::send(&socket, &command));
    }

    fn listen(&self, socket: UnixStream) -> io::Result<()> {
        let mut reader = BufReader::new(socket.try_clone()?);
        let Some(hello) = wire::receive::<Hello>(&mut reader).next() else { return Ok(()) };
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
        for (at, event) in wire::receive::<(Seconds, Event)>(&mut reader) {
            record(&|copy| copy.events.push((at, event.clone())));
            if let Event::Reached(step) = event {
                let hold = (vm.clone(), step);
                self.log.wait_until(f64::INFINITY, |history| {
                    history.holds.values().all(|pending| *pending != hold)
                });
                self.command(pid, Command::Proceed);
            }
        }
        record(&|copy| copy.exited = Some(clock::now()));
        self.sockets.lock().remove(&pid);
        Ok(())
    }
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
