//! Who has yet to get a kernel.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::controller::Host;

/// The hosts of the whole fleet that are not known to run a kernel, and their VMs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Exposure {
    /// The kernel, as `uname -r` gives it.
    pub kernel: String,
    /// How many hosts run another, or do not answer.
    pub hosts: usize,
    /// How many of those do not answer.
    pub silent_hosts: usize,
    /// How many VMs those hosts have. One that is moving counts on its source.
    pub vms: usize,
}

impl Exposure {
    /// Counts hosts, each given by whether it answers, its last kernel and its number of VMs.
    pub fn of<'a>(
        kernel: &str,
        hosts: impl IntoIterator<Item = (bool, Option<&'a str>, usize)>,
    ) -> Self {
        let mut sum = Self { kernel: kernel.into(), hosts: 0, silent_hosts: 0, vms: 0 };
        for (is_reachable, last_kernel, vms) in hosts {
            if is_exposed(is_reachable, last_kernel, kernel) {
                sum.hosts += 1;
                sum.silent_hosts += usize::from(!is_reachable);
                sum.vms += vms;
            }
        }
        sum
    }
}

impl Host {
    /// Whether [`Exposure`] counts the host.
    pub fn is_not_on(&self, kernel: &str) -> bool {
        is_exposed(self.reachable, self.kernel.as_deref(), kernel)
    }
}

/// A silent host may have fallen back since its last word.
fn is_exposed(is_reachable: bool, last_kernel: Option<&str>, kernel: &str) -> bool {
    !is_reachable || last_kernel != Some(kernel)
}

impl fmt::Display for Exposure {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { kernel, hosts, silent_hosts, vms } = self;
        let plural = |count: &usize| if *count == 1 { "" } else { "s" };
        if *hosts == 0 {
            return write!(out, "every host is on {kernel}");
        }
        let verb = if *vms == 1 { "is" } else { "are" };
        write!(
            out,
            "{vms} VM{} on {hosts} host{} {verb} not on {kernel}",
            plural(vms),
            plural(hosts)
        )?;
        match silent_hosts {
            0 => Ok(()),
            count => write!(out, ", counting {count} silent host{}", plural(count)),
        }
    }
}
