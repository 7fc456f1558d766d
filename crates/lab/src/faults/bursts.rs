//! The faults of a soak test: bursts of up to three, the first of them aimed at a handover.

use std::collections::BTreeMap;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::inject::{Snapshot, inject};
use crate::clock::{self, Seconds, sleep};
use crate::draw::{Generator, generator};
use crate::operator::Operator;
use crate::operator::record::Fact;
use crate::testbed::{Control, Host, Testbed};
use crate::workload::Kind::{self, *};

/// The gap between bursts, so that short silences do not add up to the postcopy timeout.
const GAP: Seconds = 1.2;

/// Each fault, and how often it comes in a row. Four crashes kill an agent while it recovers.
const COMMON: [(Kind, u8); 9] = [
    (AgentCrash, 1),
    (AgentCrash, 1),
    (AgentCrash, 4),
    (AgentRollback, 1),
    (Freeze, 1),
    (Cut, 1),
    (Reset, 1),
    (CutToController, 1),
    (ControllerCrash, 1),
];
const RARE: [(Kind, u8); 5] =
    [(Crash, 1), (Rollback, 1), (ControllerFreeze, 1), (StoreRollback, 1), (StoreLoss, 1)];

pub struct Bursts<'a> {
    pub testbed: &'a Testbed,
    pub operator: &'a Operator<'a>,
    /// The VMs' postcopy timeout, which a long fault outlasts.
    pub postcopy_timeout: Seconds,
    /// Keeps faults of the controller from overlapping.
    pub controller: Mutex<()>,
}

impl Bursts<'_> {
    /// Runs until the operator finishes. Guests send their host's name to `handovers` at each step of one.
    pub fn run(&self, handovers: &Path, mut random: Generator) -> Result<()> {
        let (handovers, hosts) = (UnixDatagram::bind(handovers)?, &self.testbed.hosts);
        let store = fs::read(Control::embedded_store())?;
        while self.operator.is_running() {
            sleep(GAP);
            let records: BTreeMap<_, _> = hosts.iter().map(|it| (&it.name, it.records())).collect();
            sleep(random.random_range(0.0..0.5));
            let mut in_handover = self.await_handover(&handovers)?;
            thread::scope(|scope| {
                let mut faults = Vec::new();
                for index in 0..random.random_range(1..=3) {
                    let host = in_handover.take().or_else(|| hosts.choose(&mut random));
                    let host = host.expect("there are hosts");
                    let old = Snapshot { records: records.get(&host.name), store: &store };
                    let mut random = generator([random.random()]);
                    faults.push(scope.spawn(move || {
                        sleep(random.random_range(0.0..[0.03, 0.06, 0.6][index]));
                        self.fire(host, old, &mut random)
                    }));
                }
                faults.into_iter().try_for_each(|fault| fault.join().expect("a fault panicked"))
            })?;
        }
        Ok(())
    }

    /// The host of the next guest to reach a step of the handover, if one does within half a second.
    fn await_handover(&self, socket: &UnixDatagram) -> Result<Option<&Host>> {
        let mut name = [0; 16];
        socket.set_nonblocking(true)?;
        while socket.recv(&mut name).is_ok() {}
        socket.set_nonblocking(false)?;
        socket.set_read_timeout(Some(Duration::from_millis(500)))?;
        let length = socket.recv(&mut name).unwrap_or(0);
        Ok(self.testbed.hosts.iter().find(|host| host.name.as_bytes() == &name[..length]))
    }

    /// Draws a fault, injects it, heals it, and records it for the checker.
    fn fire(&self, host: &Host, old: Snapshot, random: &mut Generator) -> Result<()> {
        let faults = if random.random_bool(0.75) { &COMMON[..] } else { &RARE };
        let &(mut kind, repeats) = faults.choose(random).expect("there are some");
        let can_be_long =
            repeats == 1 && matches!(kind, AgentCrash | Freeze | Cut | CutToController);
        let is_long = can_be_long && random.random_bool(0.12);
        let length =
            if is_long { self.postcopy_timeout + 1.5 } else { random.random_range(0.0..0.6) };

        let (record, began) = (&self.operator.record, clock::now());
        let _controller = kind.is_of_control_plane().then(|| self.controller.lock());
        // A store loses its hosts and cordons, so it is spared while a request depends on them.
        let loses_store = matches!(kind, StoreRollback | StoreLoss);
        let store = loses_store.then(|| self.operator.store.try_write()).flatten();
        if loses_store && store.is_none() {
            kind = ControllerCrash;
        }
        let injected_at = clock::now();
        if repeats == 1 {
            let injected = inject(self.testbed, kind, host, old)?;
            sleep(length);
            (injected.heal)()?;
        } else {
            for _ in 0..repeats {
                (inject(self.testbed, kind, host, old)?.heal)()?;
                sleep(random.random_range(0.0..0.05));
            }
            sleep(length);
        }

        record.note(began, Fact::Fault(format!("{kind:?} {} x{repeats}", host.name)));
        let host = host.name.clone();
        match kind {
            Crash | Rollback => record.note(began, Fact::Crashed(host)),
            AgentRollback => record.note(began, Fact::Absent(host)),
            AgentCrash | Freeze | Cut if is_long => record.note(began, Fact::Absent(host)),
            StoreRollback | StoreLoss => record.note(injected_at, Fact::StoreLost),
            _ => {}
        }
        Ok(())
    }
}
