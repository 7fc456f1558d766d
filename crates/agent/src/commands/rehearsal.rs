//! A dry run: [the set-up](super::set_up), stopped before Prepare. It starts, claims and reserves nothing.

use std::time::Instant;

use decant_api::agent::{Consent, Needs, Rehearsal};
use decant_api::{LIBVIRT, Problem};
use decant_domain::Description;

use super::Agent;
use super::disks::{conflict, refusal};
use super::set_up::controllers_request;
use crate::domains::handle_of;
use crate::moving::internal;

impl Agent {
    pub fn rehearse_outgoing(&self, Rehearsal { id, vm }: &Rehearsal) -> Result<Needs, Problem> {
        let (offer, images, marks) = if vm.vmm == LIBVIRT {
            let domain = handle_of(vm)?;
            let request = controllers_request(vm, &domain, &vm.parameters)?;
            let Description { offer, images, marks } =
                request.rehearse(self.libvirt()?).map_err(internal)?;
            (Some(offer), images, Some(marks))
        } else {
            let (marks, images) = vm.may_have_disks().then(|| self.mark(vm)).transpose()?.unzip();
            (None, images.unwrap_or_default(), marks)
        };
        self.disks.rehearsed.lock().extend(marks.map(|marks| (*id, (Instant::now(), marks))));
        let streams = offer.iter().flat_map(|offer| &offer.stream);
        let images_with_bitmaps =
            streams.flat_map(|stream| stream.images_with_bitmaps.clone()).collect();
        Ok(Needs { vm: vm.clone(), images, other_copies: Vec::new(), offer, images_with_bitmaps })
    }

    pub fn rehearse_incoming(&self, needs: &Needs) -> Result<Consent, Problem> {
        let Needs { vm, images, other_copies, offer, .. } = needs;
        let engine_refusal = if vm.vmm == LIBVIRT {
            let (libvirt, domain) = (self.libvirt()?, handle_of(vm)?);
            let local = libvirt.rehearse_disks(&domain, images, other_copies).map_err(conflict)?;
            let rehearse =
                |offer| libvirt.rehearse_arrival((&domain, vm.memory_mib), offer, &local);
            offer.as_ref().map(rehearse).transpose().map_err(internal)?.flatten()
        } else {
            let launcher = self.launcher(vm)?;
            if vm.may_have_disks() {
                launcher.verify_disks(&vm.settings, images).map_err(refusal)?;
            }
            None
        };
        Ok(Consent { engine_refusal, is_current: true })
    }
}
