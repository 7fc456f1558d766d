//! Overlays on a base of which each host has its own copy.

use std::fs;

use anyhow::Result;

use super::{Hosts, LOCAL};
use crate::qemu::in_sandbox;

impl Hosts {
    /// Gives both hosts the same sparse base, and starts a domain on `a` for each name.
    fn boot_on_base(&self, size: &str, names: &[&str]) -> Result<()> {
        for host in self.0.hosts() {
            self.locally(host, &format!("echo same >base; truncate -s {size} base"))?;
        }
        for name in names {
            self.locally("a", &format!("qemu-img create -f qcow2 -F raw -b {LOCAL}/base {name}"))?;
            self.boot_with(name, &format!("{LOCAL}/{name}"), "", "")?;
        }
        self.start_agents(names)
    }

    fn has_backing_file(&self, name: &str) -> Result<bool> {
        Ok(self.locally("b", &format!("qemu-img info -U {name}"))?.contains("backing file"))
    }

    fn readings(&self, host: &str) -> Result<usize> {
        let log = fs::read_to_string(self.0.testbed.host(host).agent.log())?;
        Ok(log.matches("read a file to compare it").count())
    }
}

#[test]
fn a_base_is_read_once_until_someone_writes_to_it() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        hosts.boot_on_base("64M", &["one", "two", "three"])?;
        for name in ["one", "two"] {
            hosts.migrate(name, "b")?;
            assert!(hosts.has_backing_file(name)?);
        }
        assert_eq!([hosts.readings("a")?, hosts.readings("b")?], [1, 1]);

        let rewrite = "touch -r base then; echo diff | dd of=base conv=notrunc; touch -r then base";
        hosts.locally("b", rewrite)?;
        hosts.migrate("three", "b")?;
        assert!(!hosts.has_backing_file("three")?);
        Ok(())
    });
}

#[test]
fn a_base_of_over_8_gib_is_left_out_too() {
    in_sandbox(|options| {
        let hosts = Hosts::start(options)?;
        hosts.boot_on_base("8200M", &["web"])?;
        hosts.migrate("web", "b")?;
        assert!(hosts.has_backing_file("web")?);
        Ok(())
    });
}
