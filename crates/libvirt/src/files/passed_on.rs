//! A domain's XML, for a migration that libvirt makes by itself.

use std::path::PathBuf;

use crate::DomainXml;
use crate::writer::{Edits, escaped};

impl DomainXml<'_> {
    /// Fails if libvirt's own migration could lose some of the guest's state. It may delete a TPM's on
    /// either host, and QEMU's stream misses what the guest writes to its flash meanwhile.
    pub fn check_may_pass_on(&self) -> Result<(), String> {
        let is_emulated = |it: roxmltree::Node<'_, '_>| it.attribute("type") == Some("emulator");
        let is_flash = |it: &PathBuf| !self.mapped_files().contains(it);
        let state = if self.all("devices/tpm/backend").any(is_emulated) {
            "the state of its TPM"
        } else if self.has("os/nvram")
            || self.has("os/varstore")
            || self.state_files().iter().any(is_flash)
        {
            "its UEFI variables"
        } else {
            return Ok(());
        };
        Err(format!(
            "libvirt's own migration could lose {state}; let decant move it, with `--live --p2p` \
             and no option that decant leaves to libvirt"
        ))
    }

    /// The XML of a domain whose start truncates no log, unless this is such a one.
    pub fn with_appended_outputs(&self) -> Option<String> {
        let mut truncated = self.output_elements().filter(|it| !is_appended(it.0)).peekable();
        truncated.peek()?;
        let mut edits = Edits::default();
        truncated.for_each(|(it, _)| edits.set_attribute(it, "append", "on"));
        Some(edits.write(self.root()))
    }

    /// The XML of a domain whose QEMU preloads `library`, which holds it to the images that were proven.
    /// `None` if it opens none by a path, or has a library already.
    pub fn with_held_images(&self, library: &str) -> Option<String> {
        let mut variables = self.all("qemu:commandline/qemu:env");
        let is_needed = self.disks().iter().any(|it| it.sources().next().is_some())
            && !variables.any(|it| it.attribute("name") == Some("LD_PRELOAD"));
        is_needed.then(|| self.preloading(Edits::default(), library))
    }

    /// The XML as a destination has it, if the migration renames the domain.
    pub fn with_name(&self, name: &str) -> String {
        let mut edits = Edits::default();
        for element in self.all("name") {
            edits.remove(element.children());
            edits.append(element, &escaped(name));
        }
        edits.write(self.root())
    }
}

pub(crate) fn is_appended(output: roxmltree::Node<'_, '_>) -> bool {
    output.attribute("append") == Some("on")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_domain_with_a_tpm_or_flash_is_not_passed_on() {
        for (part, may) in [
            (
                "<devices><tpm><backend type='emulator' persistent_state='yes'/></tpm></devices>",
                false,
            ),
            ("<os><nvram/></os>", false),
            ("<os><varstore/></os>", false),
            ("<os><loader type='pflash'>/flash</loader></os>", false),
            ("<os><loader type='pflash' readonly='yes' stateless='yes'>/code</loader></os>", true),
            ("<devices><memory><source><path>/dev/dax0</path></source></memory></devices>", true),
        ] {
            let xml = format!("<domain>{part}</domain>");
            assert_eq!(DomainXml::parse(&xml).unwrap().check_may_pass_on().is_ok(), may, "{part}");
        }
    }

    #[test]
    fn appended_outputs_replace_no_file() {
        let xml = "<domain><devices><serial type='file'><source path='/out'/>\
                   <log file='/log' append='off'/></serial></devices></domain>";
        let xml = DomainXml::parse(xml).unwrap().with_appended_outputs().unwrap();
        let xml = DomainXml::parse(&xml).unwrap();
        assert_eq!((xml.overwritten_files().len(), xml.replaced_files().len()), (2, 0));
        assert_eq!(xml.with_appended_outputs(), None);
    }
}
