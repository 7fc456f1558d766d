//! VMs that are deleted and created during the night.
//!
//! Each deletion is followed by a creation of the same size and group, so the spare memory stays what
//! it was. That comes a minute later, when the rollout has had every chance to take the gap.

use std::collections::{HashSet, VecDeque};

use decant_api::{VmSpec, VmState};
use decant_fleet::simulator::FleetSimulator;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::draw::{MIB_PER_GB, domain};
use super::site::Loads;
use crate::draw::Generator;
use crate::progress::progress;

const DELAY_MS: u64 = 60_000;
/// No host holds more VMs, since the smallest has 4 GB.
const MAX_VMS_PER_HOST: usize = 250;

pub struct Churn {
    start_ms: u64,
    per_ms: f64,
    loads: Loads,
    random: Generator,
    /// When each deleted VM is to be replaced, and what it was.
    due: VecDeque<(u64, VmSpec)>,
    deleted: usize,
    pub created: usize,
    /// The creations for which the controller had no host.
    pub refused: usize,
}

impl Churn {
    pub fn new(start_ms: u64, per_ms: f64, loads: Loads, random: Generator) -> Self {
        Self {
            start_ms,
            per_ms,
            loads,
            random,
            due: VecDeque::new(),
            deleted: 0,
            created: 0,
            refused: 0,
        }
    }

    /// Deletes and creates the VMs that are due, and notes that among those that are `alive`.
    pub fn catch_up(
        &mut self,
        simulator: &mut FleetSimulator,
        hosts: &[String],
        alive: &mut HashSet<String>,
    ) {
        let now_ms = simulator.now_ms();
        while (self.deleted + 1) as f64 <= (now_ms - self.start_ms) as f64 * self.per_ms {
            // Draws a place on a host until one is taken, so that every VM is as likely as any other.
            let host = hosts.choose(&mut self.random).expect("there are hosts");
            let copy = simulator.copies_on(host).get(self.random.random_range(..MAX_VMS_PER_HOST));
            let Some(copy) = copy.filter(|it| it.state == VmState::Running) else { continue };
            let spec = copy.spec.clone();
            simulator.shut_off(host, &spec.name);
            alive.remove(&spec.name);
            self.due.push_back((now_ms + DELAY_MS, spec));
            self.deleted += 1;
        }
        while let Some((_, old)) =
            self.due.pop_front_if(|it| it.0 <= now_ms && simulator.has_leader())
        {
            let name = format!("new-{}", self.created + self.refused);
            let (spec, load) = domain(&name, old.memory_mib / MIB_PER_GB, &mut self.random);
            let spec = VmSpec { anti_affinity_group: old.anti_affinity_group, ..spec };
            if let Err(error) = simulator.start_vm(spec, load.stats()) {
                progress(format_args!(
                    "{} s into the night, a creation was refused: {error}",
                    now_ms / 1000
                ));
                self.refused += 1;
            } else {
                self.loads.borrow_mut().insert(name.clone(), load);
                alive.insert(name);
                self.created += 1;
            }
        }
    }
}
