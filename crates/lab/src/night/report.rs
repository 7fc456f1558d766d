//! How a simulated night went.

use std::fmt;

use serde::Serialize;

use super::spare::SpareHours;

/// How a simulated night went.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Every living host had its turn, no VM was lost, nothing was refused, and no rule was broken.
    pub ok: bool,
    /// Always true: no page was really moved.
    pub simulation: bool,
    /// Until the last host was back, or given up on.
    pub hours: f64,
    /// Until the last host was due back, which is where the floor ends too.
    pub last_due_hours: f64,
    /// With perfect packing, idle guests, no failure, and each VM moved once.
    pub lower_bound_hours: f64,
    /// With perfect packing and each VM moved once, but in whole turns, with the guests' writes,
    /// and without the hosts that never return. Only a zone has one.
    pub floor_hours: Option<f64>,
    /// Where `hours` went.
    pub spare_hours: SpareHours,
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
        let Self { hours, lower_bound_hours, moves_per_vm, vms_lost, blips, .. } = self;
        let Self { hosts_patched, hosts_failed, hosts_left, most_out, slowest_step_ms, .. } = self;
        let Self { refused_moves, anti_affinity_breaches, vms_died_with_hosts, .. } = self;
        let floor = self.floor_hours.map(|it| format!("floor {it:.2} h, ")).unwrap_or_default();
        writeln!(
            f,
            "This is a simulation: the real controller, with modelled hosts and migrations."
        )?;
        writeln!(f, "night         {hours:.2} h ({floor}lower bound {lower_bound_hours:.2} h)")?;
        writeln!(
            f,
            "hosts         {hosts_patched} patched, {hosts_failed} failed, {hosts_left} left, at most {most_out} out"
        )?;
        writeln!(f, "spare room    {}", self.spare_hours)?;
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
