//! What a destination does for a source whose proxy has a caller. Their authority is the [grant].

use decant_api::agent::{Accepted, DomainState, GrantedArrival, GrantedDisks, IncomingDomain};
use decant_api::disks::Finding;
use decant_api::{Problem, ProblemKind};
use decant_domain::passthrough::Reception;
use decant_domain::{Chooser, DomainQemu, Libvirt, Reservation, definition, overwritten_files};
use decant_http::{AuditEntry, Caller};
use decant_libvirt::{Connection, Domain, PauseReason, State, Uuid};

use super::departure::copies_in;
use super::{StartError, invalid};
use crate::commands::Agent;
use crate::commands::domains::Placer;
use crate::domains::handle_of;
use crate::domains::passthrough::arrivals::{self, Announced, Claim};
use crate::grant;
use crate::inventory::Entry;
use crate::moving::internal;

impl Agent {
    /// Prepares for a domain whose source has left a [grant] in this host's libvirtd.
    pub fn incoming_granted(
        &self,
        incoming: &IncomingDomain,
        audit: &AuditEntry,
    ) -> Result<Accepted, Problem> {
        let (attempt, libvirt) = (&incoming.attempt, self.proxied_libvirt()?);
        let take = |mut connection: Connection| grant::take(&mut connection, &grant::of(attempt));
        if libvirt.connect().and_then(take).map_err(internal)? {
            audit.write()?;
            let uuid = handle_of(&attempt.vm)?.uuid;
            arrivals::withdraw(uuid);
            self.await_entry(&uuid.to_string(), |it| it.is_none_or(Entry::has_failed));
            // An epoch that a clock has set too low is no reason to refuse libvirt's own migration too.
            let is_fresh = self.fresh_host().inventory.check_fresh(attempt);
            is_fresh.map_err(|it| StartError::cannot_carry(it).into_answer())?;
            let is_callers = incoming.offer.stream.is_some() || copies_in(&incoming.images) > 0;
            self.prepare_domain(
                incoming,
                if is_callers { Chooser::Caller } else { Chooser::Decant },
                Placer::Caller,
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

    /// Says what this host has at the paths of a domain that libvirt itself will bring.
    pub fn granted_disks(
        &self,
        request: &GrantedDisks,
        caller: &Caller,
        audit: &AuditEntry,
    ) -> Result<Vec<Finding>, Problem> {
        let libvirt = self.proxied_libvirt()?;
        let mut connection = libvirt.connect().map_err(internal)?;
        let arriving = match &request.ticket {
            Some(ticket) => take_grant(&mut connection, ticket).map(|()| None)?,
            // A caller that is not peer to peer gives no URI, but has had libvirt prepare.
            None => {
                let domain = find_active(&mut connection, &request.uuid)?.ok_or_else(no_grant)?;
                match connection.state(&domain).map_err(internal)? {
                    State::Paused(PauseReason::Migration | PauseReason::StartingUp) => Some(domain),
                    _ => return Err(no_grant()),
                }
            }
        };
        audit.write()?;
        if let Some(id) = request.watch {
            self.start_lock.check_open()?;
            let uuid = request.uuid.parse().map_err(invalid)?;
            let claim = match (&request.domain, &arriving) {
                (Some(domain), None) => admitted(Reception::admit(libvirt, domain))?,
                (Some(domain), Some(own)) => {
                    admitted(Reception::admit_prepared(libvirt, own, domain))?
                }
                (None, _) => match reserve_files(libvirt, request, uuid, arriving.as_ref())
                    .map_err(internal)?
                {
                    Ok(_reservation) => Claim::Files { _reservation },
                    Err(why) => {
                        return Ok(vec![Finding { difference: Some(why), ..Finding::default() }]);
                    }
                },
            };
            let is_prepared = arriving.is_some();
            let awaits_hand_over = !is_prepared && !request.needs_no_hand_over;
            let source = caller.name().into();
            let announced = Announced { id, source, uuid, is_prepared, awaits_hand_over, claim };
            arrivals::follow(libvirt, announced).map_err(internal)?;
            // Afterwards, so that a stop either waits for the arrival or is seen here.
            if awaits_hand_over {
                self.check_not_stopping().inspect_err(|_| arrivals::on_hand_over(uuid))?;
            }
        }
        libvirt.examine_disks(&request.images, arriving.as_ref()).map_err(internal)
    }

    /// Finishes the arrival of that domain. It may be repeated.
    pub fn granted_arrival(
        &self,
        request: &GrantedArrival,
        audit: &AuditEntry,
    ) -> Result<(), Problem> {
        let uuid = request.uuid.parse().map_err(invalid)?;
        let mut connection = self.proxied_libvirt()?.connect().map_err(internal)?;
        take_grant(&mut connection, &request.ticket)?;
        audit.write()?;
        if let Some(domain) = find_active(&mut connection, &request.uuid)? {
            self.finish_arrival(connection, domain, request)?;
        }
        if request.discards {
            arrivals::withdraw(uuid);
        }
        arrivals::on_hand_over(uuid);
        Ok(())
    }

    fn finish_arrival(
        &self,
        mut connection: Connection,
        domain: Domain,
        request: &GrantedArrival,
    ) -> Result<(), Problem> {
        let _vm_lock = self.vm_locks.lock(&domain.name);
        let is_waiting = request.arrives_paused
            && connection.state(&domain).map_err(internal)? == State::Paused(PauseReason::User);
        if request.discards {
            return if is_waiting {
                decant_domain::end_old_copy(self.libvirt()?, &domain).map_err(internal)
            } else {
                Ok(())
            };
        }
        if is_waiting && let Some(qemu) = DomainQemu::find(&domain).map_err(internal)? {
            qemu.refresh_disk_sizes(&mut connection, &domain).map_err(internal)?;
            if request.resumes {
                connection.resume(&domain).map_err(internal)?;
            }
        }
        definition::restore_checkpoints(&mut connection, &domain, &request.checkpoints)
            .map_err(internal)
    }

    /// For a source that has no URI by which to ask this host's libvirtd, or needs its agent's word.
    pub fn domain_state(&self, uuid: &str, caller: &Caller) -> Result<DomainState, Problem> {
        let uuid = uuid.parse::<decant_libvirt::Uuid>().map_err(invalid)?;
        let (libvirt, peers) = self.peers(None)?;
        let uri = format!("qemu+unix:///system?socket={}", libvirt.socket.display());
        let state = peers.virsh.state(&uri, &uuid.to_string()).map_err(internal)?;
        let has_no_qemu = state.as_ref().is_none_or(|it| it.starts_with("shut off"));
        let is_defined =
            state.is_some() && peers.virsh.is_defined(&uri, &uuid.to_string()).map_err(internal)?;
        // The source may remove its own definition on this word.
        definition::sync().map_err(internal)?;
        let unused = has_no_qemu.then(|| arrivals::never_ran(uuid)).flatten();
        let never_ran = unused.filter(|(_, source)| caller.is_host(source)).map(|(id, _)| id);
        Ok(DomainState { is_defined, state, never_ran })
    }
}

fn admitted(reception: Result<Reception, decant_vmm::Error>) -> Result<Claim, Problem> {
    reception
        .map(|it| Claim::Admitted(it.into()))
        .map_err(|it| Problem::new(ProblemKind::Conflict, it))
}

/// For a source of the last release, which does not describe its domain.
fn reserve_files(
    libvirt: &Libvirt,
    request: &GrantedDisks,
    uuid: Uuid,
    arriving: Option<&Domain>,
) -> Result<Result<Reservation, String>, decant_libvirt::Error> {
    let files = match arriving {
        // A host with no grant learns nothing of other paths.
        Some(domain) => overwritten_files(&mut libvirt.connect()?, domain)?,
        None => request.overwritten_files.clone(),
    };
    let domain = arriving.cloned().unwrap_or(Domain { name: request.uuid.clone(), uuid });
    libvirt.reserve_files(&domain, &files, |it| it.uuid != uuid)
}

fn take_grant(connection: &mut Connection, ticket: &str) -> Result<(), Problem> {
    let was_there = grant::take(connection, &grant::of_ticket(ticket)).map_err(internal)?;
    was_there.then_some(()).ok_or_else(no_grant)
}

fn find_active(connection: &mut Connection, uuid: &str) -> Result<Option<Domain>, Problem> {
    let mut active = connection.active_domains().map_err(internal)?.into_iter();
    Ok(active.find(|it| it.uuid.to_string() == uuid))
}

fn no_grant() -> Problem {
    Problem::new(ProblemKind::Forbidden, "this host's libvirtd has no grant for the move")
}
