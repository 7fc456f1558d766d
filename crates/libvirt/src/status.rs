//! What libvirtd saves of an active domain, for its own restart. That file is there while libvirtd is not.

use roxmltree::Document;

use crate::{Error, PauseReason};

/// A domain's `/run/libvirt/qemu/NAME.xml`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Its QEMU's. It is 0 until that has started.
    pub pid: Option<u32>,
    /// `None` unless it is paused. Any [other](PauseReason::Other) reason has the number 0.
    pub paused_for: Option<PauseReason>,
    /// The job that it has, of those that take long.
    pub job: Option<LongJob>,
    /// When that began, in milliseconds since 1970.
    pub job_began_ms: Option<u64>,
    /// Whether it has a block job, such as a copy or a commit.
    pub has_block_job: bool,
    /// How many images libvirt has added to its QEMU. Each snapshot, backup, block copy and hot plug raises that
    /// for good.
    pub nodes_made: Option<u64>,
    /// What its lock manager has kept while it is paused.
    pub lock_state: Option<String>,
    /// Whether someone has said `virsh reboot`, and the guest has yet to power off.
    pub has_pending_reboot: bool,
    /// Whether its XML has `<on_poweroff>restart`.
    pub restarts_at_power_off: bool,
}

/// What libvirt calls an asynchronous job. No call tells which way a domain is migrating.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LongJob {
    /// A migration to this host.
    Incoming {
        /// Whether it has yet to be sent its Finish, in which libvirt defines the domain.
        awaits_finish: bool,
    },
    /// A migration from this host.
    Outgoing,
    /// A save, a backup or the like.
    Other,
}

impl Status {
    /// The file ends with the domain's XML, in which a tenant's text could pass for libvirtd's own.
    pub fn parse(text: &str) -> Result<Self, Error> {
        let (own, xml) = text.split_once("<domain ").unwrap_or((text, ""));
        let own = format!("{own}</domstatus>");
        let document = Document::parse(&own).map_err(|error| Error::Xml(error.to_string()))?;
        let root = document.root_element();
        let child = |name: &str| root.children().find(|child| child.has_tag_name(name));
        let of_job = |name: &str| child("job").and_then(|job| job.attribute(name));
        let paused_for = match root.attribute("reason") {
            Some("user") => PauseReason::User,
            Some("migration") => PauseReason::Migration,
            Some("api error") => PauseReason::ApiError,
            Some("ioerror") => PauseReason::IoError,
            Some("starting up") => PauseReason::StartingUp,
            _ => PauseReason::Other(0),
        };
        Ok(Self {
            pid: root.attribute("pid").and_then(|pid| pid.parse().ok()),
            paused_for: (root.attribute("state") == Some("paused")).then_some(paused_for),
            job: of_job("async").filter(|&job| job != "none").map(|job| match job {
                "migration in" => {
                    LongJob::Incoming { awaits_finish: of_job("phase") == Some("prepare") }
                }
                "migration out" => LongJob::Outgoing,
                _ => LongJob::Other,
            }),
            job_began_ms: of_job("asyncStarted").and_then(|ms| ms.parse().ok()),
            has_block_job: child("blockjobs")
                .is_some_and(|jobs| jobs.attribute("active") == Some("yes")),
            nodes_made: child("nodename").and_then(|last| last.attribute("index")?.parse().ok()),
            lock_state: child("lockstate").and_then(|state| state.text()).map(String::from),
            has_pending_reboot: child("fakereboot").is_some(),
            restarts_at_power_off: xml.contains("<on_poweroff>restart<"),
        })
    }

    /// Whether it has a migration to this host.
    pub fn is_incoming(&self) -> bool {
        matches!(self.job, Some(LongJob::Incoming { .. }))
    }

    /// Whether it has a migration from this host.
    pub fn is_outgoing(&self) -> bool {
        self.job == Some(LongJob::Outgoing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenants_text_is_not_taken_for_libvirtds() {
        let own = "<job type='none' async='migration in' phase='prepare' asyncStarted='7'/>
            <lockstate>word</lockstate><fakereboot/><blockjobs active='yes'/>";
        let parse = |own: &str, metadata: &str| {
            Status::parse(&format!(
                "<!-- A warning -->\n<domstatus state='paused' reason='user' pid='9'>{own}
                 <domain type='kvm'><metadata>{metadata}</metadata></domain></domstatus>"
            ))
        };
        let idle =
            Status { pid: Some(9), paused_for: Some(PauseReason::User), ..Status::default() };
        assert_eq!(parse("<job type='query' async='none'/>", own).unwrap(), idle);
        let arriving = Status {
            job: Some(LongJob::Incoming { awaits_finish: true }),
            job_began_ms: Some(7),
            has_block_job: true,
            lock_state: Some("word".into()),
            has_pending_reboot: true,
            ..idle
        };
        assert_eq!(parse(own, "").unwrap(), arriving);
    }
}
