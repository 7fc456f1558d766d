//! Modelled local disks, and their seeds. The agents' reports are the truth about both.

use decant_api::seeds::{KeptSeed, SeedOrder, SeedOrigin, SeedState, SentSeed};
use decant_api::{Failure, FailureKind, VmOutcome};

use super::agent::Agent;
use super::hosts::Hosts;
use super::links::{DiskCosts, Flow, Seeding};

impl Agent {
    fn disk_bytes(&self, vm: &str) -> u64 {
        self.disks_of(vm).map(|disk| disk.mib << 20).sum()
    }

    fn sent_seed(&self, vm: &str, destination: &str) -> Option<&SentSeed> {
        let mut sending = self.report.seeds.as_ref()?.sending.iter();
        sending.find(|seed| seed.vm == vm && seed.destination == destination)
    }

    pub fn kept_seed(&self, vm: &str) -> Option<&KeptSeed> {
        self.report.seeds.as_ref()?.kept.iter().find(|seed| seed.vm == vm)
    }
}

impl Hosts<'_> {
    /// The bytes of a VM's disks that a move would have to send now.
    pub fn stale_bytes(&self, vm: &str, source: usize, destination: usize) -> u64 {
        let (source, destination) = (&self.agents[source], &self.agents[destination]);
        let sent = source.sent_seed(vm, &destination.report.host);
        let sent = sent.filter(|seed| seed.total_bytes > 0 && destination.kept_seed(vm).is_some());
        sent.map_or_else(|| source.disk_bytes(vm), |seed| seed.stale_bytes)
    }

    pub fn order_seed(&mut self, order: &SeedOrder) -> Result<(), Failure> {
        let SeedOrder { id, vm, bandwidth, .. } = order;
        let (source, destination) = (self.index(&order.source), self.index(&order.destination));
        let (vm, total_bytes) = (vm.name.clone(), self.agents[source].disk_bytes(&vm.name));
        let stale_bytes = self.stale_bytes(&vm, source, destination);
        let needs = self.agents[source].needs_of(&vm);
        let keeper = &mut self.agents[destination];
        keeper.book_space(&vm, &needs).map_err(|message| Failure {
            kind: FailureKind::Host,
            vm_outcome: VmOutcome::Stayed,
            message,
        })?;
        let kept = &mut keeper.seeds().kept;
        kept.retain(|seed| seed.vm != vm);
        kept.push(KeptSeed {
            vm: vm.clone(),
            origin: SeedOrigin::Ahead,
            order: Some(*id),
            bytes: total_bytes,
            expires_ms: None,
        });
        self.end_seeding(&vm, source);
        let sending = &mut self.agents[source].seeds().sending;
        sending.retain(|seed| seed.vm != vm);
        sending.push(SentSeed {
            id: *id,
            vm: vm.clone(),
            destination: order.destination.clone(),
            state: SeedState::Copying,
            total_bytes,
            stale_bytes,
            sent_bytes: 0,
            why: None,
        });
        let bytes = stale_bytes.saturating_sub(self.fresh_bytes(total_bytes));
        let total_bytes =
            (bytes as f64 / (1.0 - self.disk_costs.stale_share) * self.disk_costs.ratio) as u64;
        let seed_rate = Some(bandwidth.unwrap_or(u64::MAX));
        let flow = Flow { source, destination, total_bytes, seed_rate, ..Flow::default() };
        self.seedings.push(Seeding { vm, flow });
        Ok(())
    }

    /// What stays stale of a seed that is fresh.
    fn fresh_bytes(&self, total_bytes: u64) -> u64 {
        (total_bytes as f64 * self.disk_costs.stale_share) as u64
    }

    pub fn drop_seed(&mut self, host: &str, vm: &str) {
        let index = self.index(host);
        self.seedings
            .retain(|it| it.vm != vm || ![it.flow.source, it.flow.destination].contains(&index));
        let agent = &mut self.agents[index];
        let seeds = agent.seeds();
        seeds.sending.retain(|seed| seed.vm != vm);
        let is_meant = |seed: &mut KeptSeed| seed.vm == vm && seed.origin != SeedOrigin::LeftBehind;
        let bytes: u64 = seeds.kept.extract_if(.., is_meant).map(|seed| seed.bytes).sum();
        agent.report.free_disk.iter_mut().take(1).for_each(|space| space.free_mib += bytes >> 20);
    }

    pub fn end_seeding(&mut self, vm: &str, source: usize) {
        self.seedings.retain(|seeding| seeding.vm != vm || seeding.flow.source != source);
    }

    /// Has a seed's source report its progress. Returns whether the copy goes on.
    pub fn advance_seeding(&mut self, Seeding { vm, flow }: &Seeding, is_report_due: bool) -> bool {
        let is_fresh = flow.remaining_bytes() == 0;
        if !(is_fresh || is_report_due) {
            return true;
        }
        let DiskCosts { ratio, stale_share } = self.disk_costs;
        let sending = &mut self.agents[flow.source].seeds().sending;
        let Some(seed) = sending.iter_mut().find(|seed| seed.vm == *vm) else { return false };
        let left_bytes = flow.remaining_bytes() as f64 / ratio * (1.0 - stale_share);
        let stale_bytes = (left_bytes + seed.total_bytes as f64 * stale_share) as u64;
        (seed.stale_bytes, seed.sent_bytes) = (stale_bytes.min(seed.stale_bytes), flow.sent_bytes);
        seed.state = if is_fresh { SeedState::Fresh } else { SeedState::Copying };
        !is_fresh
    }
}
