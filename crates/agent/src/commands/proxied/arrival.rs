//! What a destination does for a source whose proxy has a caller. Their authority is the [grant].

use decant_api::agent::{Accepted, GrantedDisks, IncomingDomain};
use decant_api::disks::Finding;
use decant_api::{Problem, ProblemKind};
use decant_domain::{Chooser, copies_in};
use decant_http::AuditEntry;
use decant_libvirt::Connection;

use crate::commands::Agent;
use crate::commands::domains::Placer;
use crate::commands::obstacle::StartError;
use crate::domains::handle_of;
use crate::grant;
use crate::inventory::Entry;
use crate::moving::internal;

impl Agent {
    /// Prepares for a domain whose source has left a [grant] in this host's libvirtd.
    pub fn incoming_granted(
        &self,
        incoming: &IncomingDomain,
        source: std::net::IpAddr,
        audit: &AuditEntry,
    ) -> Result<Accepted, Problem> {
        let (attempt, libvirt) = (&incoming.attempt, self.proxied_libvirt()?);
        let take = |mut connection: Connection| grant::take(&mut connection, &grant::of(attempt));
        if libvirt.connect().and_then(take).map_err(internal)? {
            audit.write()?;
            let uuid = handle_of(&attempt.vm)?.uuid;
            self.await_entry(&uuid.to_string(), |it| it.is_none_or(Entry::has_failed));
            // An epoch that a clock has set too low is no reason to refuse QEMU's stream too.
            let is_fresh = self.fresh_host().inventory.check_fresh(attempt);
            is_fresh.map_err(|it| StartError::cannot_carry(it).into_answer())?;
            let is_callers = incoming.offer.stream.is_some() || copies_in(&incoming.images) > 0;
            self.prepare_domain(
                incoming,
                if is_callers { Chooser::Caller } else { Chooser::Decant },
                Placer::Caller { source },
            )
            .map_err(StartError::into_answer)?;
        } else {
            // A retry waits here for the request that took the grant.
            let _vm_lock = self.vm_locks.lock(&attempt.vm.name);
            let known = self.repeated(attempt).ok().flatten();
            known.ok_or_else(no_grant)?;
        }
        Ok(Accepted { stream_port: self.engine.port() })
    }

    /// Says what this host has at the paths of a domain's images.
    pub fn granted_disks(
        &self,
        request: &GrantedDisks,
        audit: &AuditEntry,
    ) -> Result<Vec<Finding>, Problem> {
        let libvirt = self.proxied_libvirt()?;
        let Some(ticket) = request.ticket.as_ref().filter(|_| request.watch.is_none()) else {
            let why = "this host takes only decant's own moves; use --live --p2p, and upgrade \
                       decant on the source to learn which option is in the way";
            return Err(Problem::new(ProblemKind::Forbidden, why));
        };
        let mut connection = libvirt.connect().map_err(internal)?;
        if !grant::take(&mut connection, &grant::of_ticket(ticket)).map_err(internal)? {
            return Err(no_grant());
        }
        audit.write()?;
        libvirt.examine_disks(&request.images).map_err(internal)
    }
}

fn no_grant() -> Problem {
    Problem::new(ProblemKind::Forbidden, "this host's libvirtd has no grant for the move")
}
