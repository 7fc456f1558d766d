//! Starts a fault on a host or on the control plane, and gives the means to heal it.

use std::fs;

use anyhow::{Result, bail};
use rustix::process::{Pid, Signal, kill_process};

use crate::history::Harm;
use crate::testbed::{Control, Heal, Host, Injected, Link, Records, Testbed};
use crate::workload::Kind;

/// Earlier state, which a rollback restores.
#[derive(Clone, Copy, Default)]
pub struct Snapshot<'a> {
    /// The host's `state_dir`.
    pub records: Option<&'a Records>,
    /// The controller's embedded store.
    pub store: &'a [u8],
}

/// Faults of the control plane ignore `host`.
pub fn inject<'a>(
    testbed: &'a Testbed,
    kind: Kind,
    host: &'a Host,
    old: Snapshot,
) -> Result<Injected<'a>> {
    let control = &testbed.control;
    match kind {
        Kind::Crash => host.power_off(Harm::Crashed, None),
        Kind::Rollback => host.power_off(Harm::Crashed, old.records.cloned()),
        Kind::AgentCrash => host.kill_agent(),
        Kind::LibvirtdCrash => host.kill_libvirtd(),
        Kind::AgentRollback => {
            let injected = host.kill_agent()?;
            old.records.map_or(Ok(()), |records| host.rewind(records)).map(|()| injected)
        }
        Kind::Freeze => host.freeze(),
        Kind::FullTmpfs => host.fill_tmpfs().map(Injected::until),
        Kind::Reset => host.with_link(|link| link.reset(None)).map(Injected::once),
        Kind::Cut => on_link(host, Link::cut),
        Kind::CutToController => on_link(host, Link::cut_to_controller),
        Kind::Slow(gbit) => on_link(host, |link| link.slow(None, gbit)),
        Kind::NoConnect => on_link(host, Link::block_new_connections),
        Kind::DropLarge => on_link(host, Link::drop_large),
        Kind::ReplicaCrash(index) => control.controllers[index].kill().map(Injected::once),
        Kind::EtcdCrash(index) => control.etcd[index].kill().map(Injected::once),
        Kind::ControllerCrash => Ok(Injected {
            acted: control.kill_controllers()?,
            heal: Box::new(|| control.start_controllers()),
        }),
        Kind::ControllerFreeze => {
            let pid = control.controllers[0].pid().and_then(|pid| Pid::from_raw(pid as i32));
            let signal = move |signal| pid.map_or(Ok(()), |pid| Ok(kill_process(pid, signal)?));
            signal(Signal::STOP)?;
            Ok(Injected { acted: pid.is_some(), heal: Box::new(move || signal(Signal::CONT)) })
        }
        Kind::StoreRollback | Kind::StoreLoss => {
            control.kill_controllers()?;
            match kind {
                Kind::StoreRollback => fs::write(Control::embedded_store(), old.store)?,
                _ => fs::remove_file(Control::embedded_store())?,
            }
            let heal = || control.start_controllers().and_then(|()| testbed.mend_store());
            Ok(Injected::until(Box::new(heal)))
        }
        Kind::GuestExit | Kind::Withhold | Kind::Corrupt | Kind::Cancel | Kind::Hurry => {
            bail!("{kind:?} needs a migration to act on")
        }
    }
}

/// Changes a host's link until the fault is healed.
pub fn on_link<'a>(
    host: &'a Host,
    change: impl FnOnce(&'a Link) -> Result<Heal<'a>>,
) -> Result<Injected<'a>> {
    let heal = host.with_link(change)?;
    Ok(Injected::until(Box::new(move || host.with_link(|_| heal()))))
}
