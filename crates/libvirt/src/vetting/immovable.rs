//! What libvirt or QEMU refuses to migrate, as far as the XML shows. An agent asks libvirt itself.

use crate::DomainXml;

impl DomainXml<'_> {
    /// The parts that no migration can carry.
    pub fn immovable_parts(&self) -> impl Iterator<Item = &'static str> {
        let has = |path, attribute, is_it: fn(Option<&str>) -> bool| {
            self.all(path).any(|it| is_it(it.attribute(attribute)))
        };
        // The guest unplugs a card that is one half of a team.
        let is_teamed = |it: roxmltree::Node<'_, '_>| crate::xml::child(it, "teaming").is_some();
        let has_device = |path, is_it: fn(Option<&str>) -> bool| {
            self.all(path).any(|it| is_it(it.attribute("type")) && !is_teamed(it))
        };
        let is_9p = |it| {
            let driver = crate::xml::child(it, "driver").and_then(|it| it.attribute("type"));
            driver != Some("virtiofs")
        };
        [
            (has_device("devices/hostdev", |it| it != Some("usb")), "a device of its host's"),
            (has_device("devices/interface", |it| it == Some("hostdev")), "a card of its host's"),
            (self.all("devices/filesystem").any(is_9p), "a 9p file system"),
            (has("devices/tpm/backend", "type", |it| it == Some("passthrough")), "its host's TPM"),
            (
                has("devices/video/model/acceleration", "accel3d", |it| it == Some("yes")),
                "3D video",
            ),
            (self.has("devices/disk/transient"), "a transient disk"),
            (self.has("launchSecurity"), "encrypted memory"),
        ]
        .into_iter()
        .filter_map(|(is_there, part)| is_there.then_some(part))
    }
}
