//! Which of a domain's files libvirt gives the categories of its QEMU, under SELinux.

use roxmltree::Node;

use crate::DomainXml;
use crate::disks::Source;
use crate::xml::{child, is_named};

impl DomainXml<'_> {
    /// Whether libvirt labels any of its files.
    pub fn is_relabelled(&self) -> bool {
        !opts_out(self.root())
    }

    /// The images that only its own QEMU may use once libvirt has labelled them. Those that are only
    /// read, or are shareable, get a label with no categories.
    pub fn privately_labelled_images(&self) -> Vec<Source> {
        let is_spared = |target: &str| {
            self.all("devices/disk").any(|disk| {
                child(disk, "target").is_some_and(|it| it.attribute("dev") == Some(target))
                    && child(disk, "source").is_some_and(opts_out)
            })
        };
        let mut images = Vec::new();
        for disk in self.disks().iter().filter(|it| self.is_relabelled() && !it.is_shareable) {
            let spared = disk.image.as_ref().filter(|_| is_spared(&disk.target));
            images.extend(
                disk.sources().filter(|&it| disk.writes_to(it) && spared != Some(it)).cloned(),
            );
        }
        images
    }
}

fn opts_out(parent: Node<'_, '_>) -> bool {
    parent.children().filter(|it| is_named(*it, "seclabel")).any(|label| {
        label.attribute("model").is_none_or(|it| it == "selinux")
            && (label.attribute("relabel") == Some("no") || label.attribute("type") == Some("none"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_written_image_is_labelled_unless_it_or_its_domain_opts_out_of_selinux() {
        let is_labelled = |of_domain: &str, of_source: &str, of_disk: &str| {
            let xml = format!(
                "<domain>{of_domain}<devices><disk type='file'><source file='/a'>{of_source}</source>\
                 <target dev='vda'/>{of_disk}</disk></devices></domain>"
            );
            DomainXml::parse(&xml).unwrap().privately_labelled_images()
                == [Source::File("/a".into())]
        };
        assert!(is_labelled("", "", ""));
        assert!(is_labelled("<seclabel type='none' model='dac'/>", "", ""));
        assert!(is_labelled("", "<seclabel model='dac' relabel='no'/>", ""));
        assert!(is_labelled("", "<seclabel model='selinux' labelskip='yes'/>", ""));
        assert!(!is_labelled("<seclabel type='none'/>", "", ""));
        assert!(!is_labelled("", "<seclabel model='selinux' relabel='no'/>", ""));
        assert!(!is_labelled("", "", "<readonly/>") && !is_labelled("", "", "<shareable/>"));
    }
}
