//! Shuts down a domain that cannot move, and starts it again after its host's drain.

use decant_api::{Problem, ProblemKind};
use decant_libvirt::{Connection, Domain, Error};

use super::Agent;
use super::domains::is_in_hand;
use crate::moving::internal;

impl Agent {
    pub fn shut_down_domain(&self, uuid: &str) -> Result<(), Problem> {
        self.switch_domain(uuid, true, Connection::shut_down)
    }

    pub fn start_domain(&self, uuid: &str) -> Result<(), Problem> {
        self.switch_domain(uuid, false, Connection::start)
    }

    /// Does nothing unless the domain `is_active`, or is not.
    fn switch_domain(
        &self,
        uuid: &str,
        is_active: bool,
        switch: fn(&mut Connection, &Domain) -> Result<(), Error>,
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
        if libvirt.active_domains().map_err(internal)?.iter().any(|it| it.uuid == domain.uuid)
            == is_active
        {
            switch(&mut libvirt, &domain).map_err(internal)?;
        }
        Ok(())
    }
}
