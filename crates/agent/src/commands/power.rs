//! Shuts down a domain that cannot move, and starts it again after its host's drain.

use std::time::{Duration, Instant};

use decant_api::{Problem, ProblemKind};
use decant_domain::Libvirt;
use decant_domain::definition::{is_autostart_suspended, resume_autostart, suspend_autostart};
use decant_libvirt::{Connection, Domain};

use super::Agent;
use super::domains::is_in_hand;
use crate::domains::handle_of;
use crate::inventory::CopyState;
use crate::moving::internal;

/// An order to start that has waited longer is dropped, since the domain may run elsewhere by then.
const MAX_START_DELAY: Duration = Duration::from_secs(2);

impl Agent {
    /// Its autostart is off meanwhile, since by the next boot it may run on another host.
    pub fn shut_down_domain(&self, uuid: &str) -> Result<(), Problem> {
        self.switch_domain(uuid, |libvirt, domain, is_active| {
            if is_active
                && let Some(why) = Libvirt::why_no_shutdown(libvirt, domain).map_err(internal)?
            {
                return Err(Problem::new(ProblemKind::Conflict, why));
            }
            self.shut_down.add(uuid, &domain.name).map_err(internal)?;
            suspend_autostart(libvirt, domain).map_err(internal)?;
            if is_active { libvirt.shut_down(domain).map_err(internal) } else { Ok(()) }
        })
    }

    /// One that runs already only gets its autostart back.
    pub fn start_domain(&self, uuid: &str) -> Result<(), Problem> {
        let ordered = Instant::now();
        self.switch_domain(uuid, |libvirt, domain, is_active| {
            if !is_active {
                if ordered.elapsed() > MAX_START_DELAY {
                    return Err(Problem::new(
                        ProblemKind::Unavailable,
                        "libvirtd is slow to answer",
                    ));
                }
                libvirt.start(domain).map_err(internal)?;
            }
            resume_autostart(libvirt, domain).map_err(internal)?;
            self.forget_shutdown(uuid)
        })
    }

    /// The domain's autostart stays off, since it may run elsewhere.
    pub fn forget_shutdown(&self, uuid: &str) -> Result<(), Problem> {
        self.shut_down.remove(uuid).map_err(internal)
    }

    /// Gives each domain that was so forgotten its autostart back, once someone has started it here.
    pub(super) fn resume_autostarts(&self) {
        let host = self.host.lock();
        let entries = host.inventory.entries.values();
        let started = entries.filter(|it| it.state == CopyState::Running && it.attempt.is_none());
        let domains = Vec::from_iter(started.filter_map(|it| handle_of(&it.spec).ok()));
        drop(host);
        for uuid in domains.into_iter().filter(is_autostart_suspended).map(|it| it.uuid.to_string())
        {
            let is_forgotten = || !self.shut_down.contains(&uuid);
            let resume = |libvirt: &mut _, domain: &_, is_active| match is_active && is_forgotten()
            {
                true => resume_autostart(libvirt, domain).map_err(internal),
                false => Ok(()),
            };
            if is_forgotten()
                && let Err(error) = self.switch_domain(&uuid, resume)
            {
                tracing::warn!(uuid, %error, "cannot give a domain its autostart back");
            }
        }
    }

    /// `switch` is told whether the domain is active.
    fn switch_domain(
        &self,
        uuid: &str,
        switch: impl FnOnce(&mut Connection, &Domain, bool) -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        let mut libvirt = self.libvirt()?.connect().map_err(internal)?;
        let mut domains = libvirt.all_domains().map_err(internal)?.into_iter();
        let domain = (domains.find(|it| it.uuid.to_string() == uuid))
            .ok_or_else(|| Problem::new(ProblemKind::NotFound, "libvirt has no such domain"))?;
        let _vm_lock = self.vm_locks.lock(&domain.name);
        let refuse = |why| Err(Problem::new(ProblemKind::Conflict, why));
        if is_in_hand(&self.fresh_host().inventory, &domain.name) {
            return refuse("it is starting, moving or held");
        }
        if !libvirt.is_persistent(&domain).map_err(internal)? {
            return refuse("it is transient, and could not be started again");
        }
        let active = libvirt.active_domains().map_err(internal)?;
        switch(&mut libvirt, &domain, active.iter().any(|it| it.uuid == domain.uuid))
    }
}
