//! The guest's side of the attach protocol: pause, save, load and resume.

use std::os::fd::RawFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use decant_sabotage::Sabotage;
use decant_vmm::attach;
use serde::{Deserialize, Serialize};

use super::phantom::Phantom;
use super::wire::{Event, Step};
use super::worker::{Progress, Shared, Worker};
use crate::clock::{self, Seconds};
use crate::workload::Since;

pub struct Machine {
    pub shared: Arc<Shared>,
    pub phantom: Option<Arc<Phantom>>,
    pub workers: Arc<[Worker]>,
    pub userfaultfd: RawFd,
    pub launched: Seconds,
    pub holds: Vec<Step>,
    pub proceed: mpsc::Receiver<()>,
    /// The turn that the VM last ran in, and whether that was in this process.
    pub turn: u64,
    pub has_run: bool,
    /// The initial fill takes longer than an agent waits for `resume`.
    pub booting: Option<JoinHandle<()>>,
}

#[derive(Serialize, Deserialize)]
struct State {
    turn: u64,
    threads: Vec<Progress>,
}

impl Machine {
    fn reach(&self, step: Step) {
        if self.holds.contains(&step) {
            self.shared.uplink.tell(Event::Reached(step));
            self.proceed.recv().expect("the process ends when the lab hangs up");
        }
    }

    fn boot(&mut self) {
        let (shared, workers) = (self.shared.clone(), self.workers.clone());
        self.booting = Some(thread::spawn(move || {
            shared.memory.fill();
            start_clocks(&workers, Since::Boot);
            shared.uplink.tell(Event::Booted);
            run(&shared, &workers);
        }));
    }
}

impl attach::Machine for Machine {
    fn pause(&mut self) {
        if let Some(booting) = self.booting.take() {
            booting.join().expect("the initial fill does not panic");
        }
        self.shared.running.store(false, SeqCst);
        self.phantom.iter().for_each(|phantom| phantom.await_writes());
        let accesses = self.workers.iter().map(|worker| worker.progress().last_access);
        self.shared.uplink.tell(Event::Paused { last_access: accesses.fold(0.0, f64::max) });
        self.reach(Step::Pause);
    }

    fn save(&mut self) -> Result<Vec<u8>, String> {
        let threads = self.workers.iter().map(|worker| worker.progress().clone()).collect();
        let state = serde_json::to_vec(&State { turn: self.turn, threads });
        self.reach(Step::Save);
        state.map_err(|error| error.to_string())
    }

    fn load(&mut self, state: &[u8]) -> Result<(), String> {
        let state: State = serde_json::from_slice(state).map_err(|error| error.to_string())?;
        if state.threads.len() != self.workers.len() {
            return Err("the state is of a guest with other threads".into());
        }
        self.turn = state.turn;
        for (worker, progress) in self.workers.iter().zip(state.threads) {
            *worker.progress() = progress;
        }
        Sabotage::UserfaultfdClosed.strike(true, || nix::unistd::close(self.userfaultfd));
        self.reach(Step::Load);
        self.shared.uplink.tell(Event::Loaded);
        Ok(())
    }

    fn resume(&mut self) {
        if self.turn > 0 && !self.has_run {
            self.reach(Step::Resume);
            start_clocks(&self.workers, Since::Resume);
            self.shared.migration.get_or_init(|| (self.launched, clock::now()));
        }
        self.has_run = true;
        self.turn += 1;
        self.shared.uplink.tell(Event::Running { turn: self.turn });
        if self.turn == 1 { self.boot() } else { run(&self.shared, &self.workers) }
    }
}

fn start_clocks(workers: &[Worker], since: Since) {
    let now = clock::now();
    for worker in workers.iter().filter(|worker| worker.since == since) {
        worker.progress().origin.get_or_insert(now);
    }
}

fn run(shared: &Shared, workers: &[Worker]) {
    shared.first_access_due.store(true, SeqCst);
    shared.running.store(true, SeqCst);
    workers.iter().for_each(Worker::wake);
}
