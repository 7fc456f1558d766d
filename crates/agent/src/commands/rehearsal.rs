//! The checks with which a move begins, for a dry run. They start, claim and reserve nothing.

use std::time::Instant;

use decant_api::agent::{Consent, Needs, Offer, Rehearsal};
use decant_api::{LIBVIRT, MigrationEngine, Problem};
use decant_domain::{
    Arrival, Departure, Premises, Purpose, check_for_bitmaps, definition, overwritten_files,
};

use super::Agent;
use super::disks::{conflict, refusal};
use crate::domains::handle_of;
use crate::moving::internal;

impl Agent {
    pub fn rehearse_outgoing(&self, Rehearsal { id, vm }: &Rehearsal) -> Result<Needs, Problem> {
        let mut needs = Needs {
            vm: vm.clone(),
            images: Vec::new(),
            other_copies: Vec::new(),
            offer: None,
            images_with_bitmaps: Vec::new(),
            overwritten_files: Vec::new(),
        };
        if !vm.may_have_disks() {
            return Ok(needs);
        }
        let (premises, marks, images) = self.mark(vm, Purpose::DryRun)?;
        needs.images = images;
        if let Some(plan) = premises.as_ref().map(Premises::plan) {
            let (libvirt, domain) = (self.libvirt()?, handle_of(vm)?);
            let bitmaps = libvirt.connect().and_then(|mut it| plan.with_bitmaps(&mut it, &domain));
            let files = libvirt.connect().and_then(|mut it| overwritten_files(&mut it, &domain));
            needs.overwritten_files = files.map_err(internal)?;
            if vm.engine() == Some(MigrationEngine::Decant) {
                needs.offer = Some(Departure::offer(libvirt, &domain).map_err(internal)?);
                // The engine does not ask for them.
                needs.images_with_bitmaps = bitmaps.unwrap_or_default();
            } else {
                let stream = libvirt.stream_for(&domain, &vm.parameters).map_err(internal)?;
                let offer = Departure::offer_stream(libvirt, &domain, stream);
                needs.offer = Some(offer.map_err(internal)?);
                needs.images_with_bitmaps = bitmaps.map_err(internal)?;
            }
        }
        self.disks.rehearsed.lock().insert(*id, (Instant::now(), marks));
        Ok(needs)
    }

    pub fn rehearse_incoming(&self, needs: &Needs) -> Result<Consent, Problem> {
        let Needs {
            vm, images, other_copies, offer, images_with_bitmaps, overwritten_files, ..
        } = needs;
        if vm.vmm != LIBVIRT {
            let launcher = self.launcher(vm)?;
            if vm.may_have_disks() {
                launcher.verify_disks(&vm.settings, images).map_err(refusal)?;
            }
            return Ok(Consent { engine_refusal: None, is_current: true });
        }
        let (libvirt, domain) = (self.libvirt()?, handle_of(vm)?);
        let local = libvirt.rehearse_disks(&domain, images, other_copies).map_err(conflict)?;
        definition::check_no_managed_save(&domain).map_err(internal)?;
        let engine_refusal = match offer {
            Some(offer @ Offer { stream: Some(stream), .. }) => {
                let domain = (&domain, vm.memory_mib);
                libvirt.rehearse_receiving(domain, offer, stream).map_err(internal)?;
                None
            }
            Some(offer) => Arrival::rehearse(libvirt, (&domain, vm.memory_mib), offer, &local)
                .map_err(internal)?,
            None => None,
        };
        if vm.engine() != Some(MigrationEngine::Decant) || engine_refusal.is_some() {
            check_for_bitmaps(images_with_bitmaps).map_err(internal)?;
        }
        let unowned = libvirt.check_unowned(overwritten_files, |it| it.name != domain.name);
        unowned.map_err(internal)?.map_err(internal)?;
        offer.iter().try_for_each(|it| libvirt.check_secrets(&it.xml)).map_err(conflict)?;
        Ok(Consent { engine_refusal, is_current: true })
    }
}
