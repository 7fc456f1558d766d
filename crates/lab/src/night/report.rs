//! How a simulated night went.

use std::fmt;

use serde::Serialize;

use super::phases::Phases;
use super::spare::SpareMinutes;

/// How a simulated night went.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Every living host had its turn, no VM was lost, nothing was refused, and no rule was broken.
    pub ok: bool,
    /// Always true: no page was really moved.
    pub simulation: bool,
    /// From the end of the canaries until the last living host was back.
    pub minutes: f64,
    /// The same until the rollout had given up on the others too.
    pub end_minutes: f64,
    /// What the canaries took before that.
    pub canary_minutes: f64,
    /// What copying the disks ahead took before those, if they were.
    pub preparing_minutes: Option<f64>,
    /// What the moves had to send of the local disks, over all their data. `None` if there are none.
    pub moved_disk_share: Option<f64>,
    /// With perfect packing and each VM moved once, in whole turns, and without the hosts that never
    /// return. `None` if those use up the spare memory.
    pub floor_minutes: Option<f64>,
    /// When the hosts passed each step, and what their turns were spent on.
    pub phases: Phases,
    /// Where the spare memory spent `minutes`.
    pub spare_minutes: SpareMinutes,
    /// Moves started, failed ones too, for each VM.
    pub moves_per_vm: f64,
    /// Moves to a host on which the VM cannot run.
    pub refused_moves: usize,
    /// Moves to a host that had a VM of the same anti-affinity group.
    pub anti_affinity_breaches: usize,
    /// VMs that do not run, exactly once, at the end, though no host died under them.
    pub vms_lost: usize,
    /// VMs that died with a host.
    pub vms_died_with_hosts: usize,
    /// VMs that were created during the night.
    pub vms_created: usize,
    /// VMs that could not be created, since the controller had no host for them.
    pub refused_creations: usize,
    /// Hosts that are back in service.
    pub hosts_patched: usize,
    /// Hosts that never came back, or died before their turn.
    pub hosts_failed: usize,
    /// Living hosts that were not patched.
    pub hosts_left: usize,
    /// The most hosts out of service at once.
    pub most_out: usize,
    /// The mean number of VMs in postcopy, each of which depends on two hosts.
    pub mean_in_postcopy: f64,
    /// Links that dropped out.
    pub blips: usize,
    /// How many moves were under way when the leader died, if it did.
    pub moves_at_leaders_death: Option<usize>,
    /// The longest that one step of the controller really took.
    pub slowest_step_ms: f64,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { minutes, end_minutes, canary_minutes, moves_per_vm, vms_lost, blips, .. } = self;
        let Self { hosts_patched, hosts_failed, hosts_left, most_out, slowest_step_ms, .. } = self;
        let Self { refused_moves, anti_affinity_breaches, vms_died_with_hosts, .. } = self;
        let floor = self
            .floor_minutes
            .map(|it| format!(", or {:.2} times its floor of {it:.1}", minutes / it));
        writeln!(
            f,
            "This is a simulation: the real controller, with modelled hosts and migrations."
        )?;
        writeln!(f, "night         {minutes:.1} min{}", floor.unwrap_or_default())?;
        writeln!(
            f,
            "besides       {canary_minutes:.1} min of canaries before it; given up on the rest after {end_minutes:.1}"
        )?;
        if let Some(share) = self.moved_disk_share {
            let ahead = self.preparing_minutes.map(|it| format!("copied ahead in {it:.0} min; "));
            let percent = 100.0 * share;
            writeln!(
                f,
                "local disks   {}moves sent {percent:.1}% of their data",
                ahead.unwrap_or_default()
            )?;
        }
        writeln!(f, "{}", self.phases)?;
        writeln!(
            f,
            "hosts         {hosts_patched} patched, {hosts_failed} failed, {hosts_left} left, at most {most_out} out"
        )?;
        writeln!(f, "spare room    {}", self.spare_minutes)?;
        writeln!(
            f,
            "moves a VM    {moves_per_vm:.3}; {refused_moves} refused, {anti_affinity_breaches} against anti-affinity"
        )?;
        writeln!(f, "VMs created   {}; {} refused", self.vms_created, self.refused_creations)?;
        writeln!(
            f,
            "VMs lost      {vms_lost}, through {blips} link blips; {vms_died_with_hosts} more died with their hosts"
        )?;
        writeln!(f, "slowest step  {slowest_step_ms:.1} ms")?;
        write!(f, "{}", if self.ok { "ok" } else { "NOT OK" })
    }
}
