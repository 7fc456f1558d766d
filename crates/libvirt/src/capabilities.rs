//! What a host's QEMU can run, and what a domain asks of it: CPU features and machine types.

use std::collections::BTreeSet;
use std::env::consts::ARCH;

use roxmltree::Node;

use crate::message::Procedure;
use crate::xdr::{Decoder, Encoder};
use crate::xml::{child, is_named, parse_document, text_of};
use crate::{Connection, DomainXml, Error};

const GET_VERSION: Procedure = Procedure::remote(4);
const GET_CAPABILITIES: Procedure = Procedure::remote(7);
const NUM_OF_NETWORKS: Procedure = Procedure::remote(52);
const BASELINE_CPU: Procedure = Procedure::remote(162);
const GET_DOMAIN_CAPABILITIES: Procedure = Procedure::remote(342);

/// The QEMU that libvirt gives a domain of the host's own architecture, unless it names another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Emulator {
    /// The binary.
    pub path: String,
    /// Its machine types, aliases too.
    pub machine_types: BTreeSet<String>,
    /// Those of them that a later release may lack.
    pub deprecated: BTreeSet<String>,
}

/// The CPU that a running KVM guest sees.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GuestCpu {
    /// All that its host has, but for these features.
    Passthrough(BTreeSet<String>),
    /// A model with features added or taken away, as this `<cpu>` element says.
    Described(String),
}

impl DomainXml<'_> {
    /// `None` for a guest that is emulated, or whose CPU libvirt has yet to describe.
    pub fn guest_cpu(&self) -> Option<GuestCpu> {
        let cpu = self.all("cpu").next().filter(|_| self.uses_kvm())?;
        match cpu.attribute("mode") {
            Some("host-passthrough" | "maximum") => {
                Some(GuestCpu::Passthrough(features_of(cpu, "disable")))
            }
            _ => description(cpu).map(GuestCpu::Described),
        }
    }
}

impl Connection {
    /// The major, minor and micro version of the default QEMU.
    pub fn qemu_version(&mut self) -> Result<[u16; 3], Error> {
        let version = Decoder::new(&self.call(GET_VERSION, Encoder::default())?).u64()?;
        Ok([1_000_000, 1000, 1].map(|unit| (version / unit % 1000) as u16))
    }

    /// Has libvirt start its networks. Under the modular daemons it does so only at the first call about them.
    pub fn wake_networks(&mut self) -> Result<(), Error> {
        self.call(NUM_OF_NETWORKS, Encoder::default()).map(drop)
    }

    /// The default QEMU, if there is one.
    pub fn emulator(&mut self) -> Result<Option<Emulator>, Error> {
        emulator_in(&Decoder::new(&self.call(GET_CAPABILITIES, Encoder::default())?).string()?)
    }

    /// The `<cpu>` that `host-model` gives a KVM guest here.
    pub fn host_model(&mut self) -> Result<Option<String>, Error> {
        // The emulator, the architecture and the machine type are left to libvirt.
        let arguments = Encoder::default().u32(0).u32(0).u32(0).u32(1).bytes("kvm").u32(0);
        let xml = Decoder::new(&self.call(GET_DOMAIN_CAPABILITIES, arguments)?).string()?;
        let document = parse_document(&xml, "domainCapabilities")?;
        let mut modes =
            child(document.root_element(), "cpu").into_iter().flat_map(|it| it.children());
        Ok(modes.find(|it| it.attribute("name") == Some("host-model")).and_then(description))
    }

    /// Every feature of a `<cpu>` that can be migrated, with those that its model implies.
    pub fn cpu_features(&mut self, cpu: &str) -> Result<BTreeSet<String>, Error> {
        const EXPANDED_AND_MIGRATABLE: u32 = 1 | 2;
        // This call reads a host's `<cpu>`, which must name its architecture and has no policies.
        let of_host = cpu.replacen("<cpu>", &format!("<cpu><arch>{ARCH}</arch>"), 1);
        let arguments =
            Encoder::default().u32(1).bytes(of_host.as_str()).u32(EXPANDED_AND_MIGRATABLE);
        let expanded = Decoder::new(&self.call(BASELINE_CPU, arguments)?).string()?;
        Ok(&features_in(&expanded, "require")? - &features_in(cpu, "disable")?)
    }
}

fn emulator_in(capabilities: &str) -> Result<Option<Emulator>, Error> {
    // A host with hundreds of CPUs has more elements than a domain may.
    let document =
        roxmltree::Document::parse(capabilities).map_err(|error| Error::Xml(error.to_string()))?;
    let root = document.root_element();
    let own = child(root, "host").and_then(|it| child(child(it, "cpu")?, "arch")).map(text_of);
    let guests = root.children().filter(|it| is_named(*it, "guest"));
    let mut architectures = guests.filter_map(|guest| child(guest, "arch"));
    Ok(architectures.find(|it| it.attribute("name") == own.as_deref()).and_then(|architecture| {
        let machines = architecture.descendants().filter(|it| is_named(*it, "machine"));
        let path = text_of(child(architecture, "emulator")?);
        let deprecated = machines.clone().filter(|it| it.attribute("deprecated") == Some("yes"));
        let deprecated = deprecated.map(text_of).collect();
        Some(Emulator { path, machine_types: machines.map(text_of).collect(), deprecated })
    }))
}

/// A `<cpu>` with only the model, vendor and features of an element that has them.
fn description(cpu: Node<'_, '_>) -> Option<String> {
    child(cpu, "model")?.text()?;
    let is_kept = |it: &Node| ["model", "vendor", "feature"].iter().any(|name| is_named(*it, name));
    let kept = cpu.children().filter(is_kept).map(|it| &cpu.document().input_text()[it.range()]);
    Some(format!("<cpu>{}</cpu>", String::from_iter(kept)))
}

fn features_in(cpu: &str, policy: &str) -> Result<BTreeSet<String>, Error> {
    Ok(features_of(parse_document(cpu, "cpu")?.root_element(), policy))
}

fn features_of(cpu: Node<'_, '_>, policy: &str) -> BTreeSet<String> {
    let features = cpu.children().filter(|it| is_named(*it, "feature"));
    let features = features.filter(|it| it.attribute("policy").unwrap_or("require") == policy);
    features.filter_map(|it| Some(it.attribute("name")?.into())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cpu_of(kind: &str, cpu: &str) -> Option<GuestCpu> {
        let xml = format!("<domain type='{kind}'><name>x</name>{cpu}</domain>");
        DomainXml::parse(&xml).unwrap().guest_cpu()
    }

    #[test]
    fn a_kvm_guests_cpu_is_its_model_and_features_or_else_its_hosts() {
        let kept = "<model>Haswell</model><feature policy='disable' name='rtm'/>";
        let custom = format!("<cpu mode='custom'><topology sockets='1'/>{kept}</cpu>");
        assert_eq!(cpu_of("kvm", &custom), Some(GuestCpu::Described(format!("<cpu>{kept}</cpu>"))));
        let passed = format!("<cpu mode='host-passthrough'>{kept}</cpu>");
        assert_eq!(cpu_of("kvm", &passed), Some(GuestCpu::Passthrough(["rtm".into()].into())));
        assert_eq!(cpu_of("kvm", "<cpu mode='host-model'/>"), None);
        assert_eq!(cpu_of("qemu", &custom), None);
    }

    #[test]
    fn the_default_emulator_is_that_of_the_hosts_architecture() {
        let xml = "<capabilities><host><cpu><arch>x86_64</arch></cpu></host>
            <guest><arch name='i686'><emulator>/i386</emulator><machine>old</machine></arch></guest>
            <guest><arch name='x86_64'><emulator>/x64</emulator><machine deprecated='yes'>pc-q35-7.2</machine>
            <machine canonical='pc-q35-7.2'>q35</machine></arch></guest></capabilities>";
        let machine_types = ["pc-q35-7.2".into(), "q35".into()].into();
        assert_eq!(
            emulator_in(xml).unwrap(),
            Some(Emulator {
                path: "/x64".into(),
                machine_types,
                deprecated: ["pc-q35-7.2".into()].into()
            })
        );
    }
}
