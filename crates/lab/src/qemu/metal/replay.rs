//! A workload's guest under KVM: its groups become a script, which `guests/metal/replay.c` repeats.

use anyhow::Result;
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;

use super::{CPUS, FIRST_DATA_PAGE, NONZERO_PAGES, PRELOADED, SCRIPT_STEPS, WRITES};
use super::{Mailbox, PAGE_BYTES, UNCHECKED_PAGES, low_mib};
use crate::clock::Seconds;
use crate::corpus::{Dump, RUN_PAGES};
use crate::draw;
use crate::guest::picker::Picker;
use crate::guest::schedule::Schedule;
use crate::qemu::poll;
use crate::threads::side_by_side;
use crate::workload::{Group, Guest, Invalid, Pattern, Since};

/// The guest's image.
pub const IMAGE: &str = "replay.elf";

/// A script lasts this long before it repeats, if that takes at most a part in `SCRIPT_PARTS` of RAM.
const SCRIPT_TIME: Seconds = 20.0;
const SCRIPT_PARTS: u64 = 64;

/// The operations a second that one vCPU can make while its writes are tracked.
const VCPU_RATE: f64 = 100_000.0;

// As in `replay.c` and `start.S`.
const FILLED_RUNS: u64 = 5 << 20;
const READ: u32 = 0;
const ZERO: u32 = 65;
const REST: u32 = 66;
const KIND_BITS: u32 = 7;
const MAX_VCPUS: u64 = 16;

const STEP_BYTES: u64 = size_of::<u32>() as u64;
const RUN_BYTES: u64 = RUN_PAGES * PAGE_BYTES;
/// The firmware leaves bytes in this many runs at the top of low RAM, so those are never zero.
const FIRMWARE_RUNS: u64 = 10;
/// One thread preloads this many runs.
const RUNS_A_THREAD: usize = 512;

/// As few vCPUs as can do the guest's work, since each keeps a core busy. Each takes an equal share of
/// every group's operations.
pub fn vcpus(guest: &Guest) -> u64 {
    ((rate(guest) / VCPU_RATE).ceil() as u64).clamp(1, MAX_VCPUS)
}

/// The guest's operations a second. Those of a group that is resting do nothing, and count.
pub fn rate(guest: &Guest) -> f64 {
    guest.groups.iter().map(|group| group.rate).sum()
}

/// Fails if the guest does what a script cannot say.
pub fn check(guest: &Guest) -> Result<(), Invalid> {
    let is_scriptable = |it: &Group| {
        it.rate > 0.0
            && it.toggle + it.rewrite == 0.0
            && it.pattern != Pattern::Chase
            && it.since == Since::Boot
    };
    let problem = if !(32..=65536).contains(&guest.memory_mib) || guest.memory_mib % 2 == 1 {
        "an even `memory_mib` from 32 to 65536"
    } else if guest.zero_run != RUN_PAGES || guest.zero_touched || guest.entropy.is_some() {
        "the default `zero_run`, `zero_touched` and `entropy`"
    } else if guest.groups.is_empty() {
        "at least one group"
    } else if !guest.groups.iter().all(is_scriptable) {
        "groups that have a `rate`, and no `toggle`, `rewrite`, `chase` or `since`"
    } else {
        return Ok(());
    };
    Err(Invalid::new(format_args!("a guest under KVM needs {problem}")))
}

impl Mailbox {
    /// Gives a booting [`IMAGE`] the guest's data and script, and returns once it is at work. Its
    /// zero runs stay untouched.
    pub fn replay(&self, guest: &Guest, dump: Option<&Dump>) -> Result<()> {
        self.set_size_and_pace(guest.memory_mib, rate(guest))?;
        let most_steps = (guest.memory_mib << 20) / SCRIPT_PARTS / STEP_BYTES;
        let steps = most_steps.min((rate(guest) * SCRIPT_TIME).ceil() as u64).div_ceil(self.vcpus);
        let script_bytes = steps * self.vcpus * STEP_BYTES;
        let first_run = UNCHECKED_PAGES / RUN_PAGES + script_bytes.div_ceil(RUN_BYTES);
        self.write_ram(
            UNCHECKED_PAGES * PAGE_BYTES,
            &script(guest, steps, first_run * RUN_PAGES)?,
        )?;
        self.fill_runs(guest, first_run, dump)?;
        self.write(PRELOADED, dump.is_some().into())?;
        self.write(SCRIPT_STEPS, steps)?;
        self.write(FIRST_DATA_PAGE, first_run * RUN_PAGES)?;
        self.write(CPUS, self.vcpus)?;
        poll("the guest to stamp its pages", || {
            Ok(self.tallies(WRITES)?.iter().all(|&done| done > 0).then_some(()))
        })
    }

    /// How much of a replaying guest's data is not zero pages.
    pub fn nonzero_bytes(&self) -> Result<u64> {
        Ok(self.tallies(NONZERO_PAGES)?.iter().sum::<u64>() * PAGE_BYTES)
    }

    fn fill_runs(&self, guest: &Guest, first_run: u64, dump: Option<&Dump>) -> Result<()> {
        let mut random = draw::generator([guest.seed as u64]);
        let mut runs = Vec::from_iter(first_run..guest.pages() / RUN_PAGES);
        let low_runs = (low_mib(guest.memory_mib) << 20) / RUN_BYTES;
        let is_used = |run| run == first_run || (low_runs - FIRMWARE_RUNS..low_runs).contains(&run);
        runs.retain(|&run| is_used(run) || !random.random_bool(guest.zero_share));
        let fill = |runs: &[u64]| {
            let mut data = vec![0; RUN_BYTES as usize];
            runs.iter().try_for_each(|&run| {
                let mut random = draw::generator([guest.seed as u64, run]);
                let draw =
                    |dump: &Dump| dump.draw_unless_noise(RUN_PAGES, guest.noise_share, &mut random);
                match dump.zip(dump.and_then(draw)) {
                    Some((dump, first)) => dump.read(first, 0, &mut data),
                    None => random.fill(&mut data[..]),
                }
                self.write_ram(run * RUN_BYTES, &data)?;
                self.write_ram(FILLED_RUNS + run, &[1])
            })
        };
        side_by_side(runs.chunks(RUNS_A_THREAD), fill).map(drop)
    }
}

/// That many steps for each vCPU, in turn, on the pages from `first_page` on.
fn script(guest: &Guest, steps: u64, first_page: u64) -> Result<Vec<u8>> {
    let scripts = side_by_side(0..vcpus(guest), |vcpu| steps_of(guest, vcpu, steps, first_page))?;
    let turn =
        |step| scripts.iter().flat_map(move |script: &Vec<u32>| u32::to_le_bytes(script[step]));
    Ok((0..steps as usize).flat_map(turn).collect())
}

fn steps_of(guest: &Guest, vcpu: u64, steps: u64, first_page: u64) -> Result<Vec<u32>> {
    let data_mib = guest.memory_mib - ((first_page * PAGE_BYTES) >> 20);
    let (data, vcpus) = (Guest { memory_mib: data_mib, ..guest.clone() }, vcpus(guest));
    let mut groups = Vec::from_iter(guest.groups.iter().zip(0..).map(|(group, number)| {
        let picker = Picker::new(&data, group);
        let seed = draw::hash([guest.seed as u64, vcpu, number]);
        let cursor = picker.cursor(seed, vcpu as usize % group.threads);
        (group, Schedule::new(group, 0.0), picker, cursor)
    }));
    let weights = WeightedIndex::new(guest.groups.iter().map(|group| group.rate))?;
    let mut random = draw::generator([guest.seed as u64, vcpu, u64::MAX]);
    let (interval, last_row) = (vcpus as f64 / rate(guest), data.pages() / vcpus - 1);
    let step = |step| {
        let (group, schedule, picker, cursor) = &mut groups[random.sample(&weights)];
        let moment = step as f64 * interval;
        if schedule.next_on(moment) > moment {
            return REST;
        }
        // Only its owner may touch a page, so a vCPU takes its own page beside the one picked.
        let row = (picker.next(cursor, schedule.age(moment)) / vcpus).min(last_row);
        let kind = match random.random::<f64>() {
            draw if draw < group.write => group.write_bytes as u32 / 64,
            draw if draw < group.write + group.zero => ZERO,
            _ => READ,
        };
        ((first_page + row * vcpus + vcpu) as u32) << KIND_BITS | kind
    };
    Ok((0..steps).map(step).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_keeps_each_groups_region_rate_writes_and_rests() {
        let guest: Guest = toml::from_str(
            "memory_mib = 40
             group = [
                 { region = [0, 0.5], rate = 150000, write = 1, write_bytes = 256 },
                 { region = [0.5, 1], rate = 50000, on_s = 0.1, off_s = 0.1 },
             ]",
        )
        .unwrap();
        let steps = steps_of(&guest, 1, 40_000, 2048).unwrap();
        for (kind, pages, expected) in [(4, 2048..6144, 30_000), (READ, 6144..10240, 5000)] {
            let of_kind = steps.iter().filter(|&step| step % (1 << KIND_BITS) == kind);
            let touched = Vec::from_iter(of_kind.map(|step| step >> KIND_BITS));
            assert!(touched.iter().all(|page| pages.contains(page) && page % 2 == 1));
            assert!(touched.len().abs_diff(expected) < 400, "{kind}: {}", touched.len());
        }
    }
}
