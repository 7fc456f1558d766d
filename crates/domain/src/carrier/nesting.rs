//! Finds guests that run guests of their own.
//!
//! The CPU writes an inner guest's virtual-APIC page and posted interrupts past all page tables, so
//! only [QEMU's log](super::qemu_log) has them. Most CPU models allow nesting, and few guests use it. So this goes
//! by KVM's count of entries into inner guests, and not by the XML. A vCPU that libvirt's own migration
//! brought here inside an inner guest has made no entry, so it also asks where each one is now.

use decant_libvirt::{Connection, Domain, Error};
use serde_json::{Value, json};

/// Why page tables must not track a domain under KVM, if they must not.
pub fn sign(connection: &mut Connection, domain: &Domain) -> Result<Option<&'static str>, Error> {
    let wanted = json!([{ "provider": "kvm", "names": ["nested_run", "guest_mode"] }]);
    let arguments = json!({ "target": "vcpu", "providers": wanted });
    Ok(judge(&connection.qmp(domain, "query-stats", arguments)?))
}

fn judge(vcpus: &Value) -> Option<&'static str> {
    let has_nested = |vcpu: &Value| {
        let stats = vcpu["stats"].as_array()?;
        let stat = |name: &str| Some(&stats.iter().find(|it| it["name"] == name)?["value"]);
        Some(stat("nested_run")?.as_u64()? > 0 || stat("guest_mode")?.as_bool()?)
    };
    let answers = vcpus.as_array().into_iter().flatten().map(has_nested);
    match answers.collect::<Option<Vec<_>>>().and_then(|answers| answers.into_iter().max()) {
        Some(false) => None,
        Some(true) => Some("it has run guests of its own"),
        None => Some("KVM does not say whether it has run guests of its own"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As QEMU 10.0 gives it.
    fn vcpu(count: u64, is_inside: bool) -> Value {
        let mode = json!({ "name": "guest_mode", "value": is_inside });
        json!({ "provider": "kvm", "stats": [mode, { "name": "nested_run", "value": count }] })
    }

    #[test]
    fn w9_a_guest_is_refused_once_any_vcpu_has_entered_an_inner_guest() {
        assert_eq!(judge(&json!([vcpu(0, false), vcpu(0, false)])), None);
        assert!(judge(&json!([vcpu(0, false), vcpu(1, false)])).unwrap().starts_with("it has run"));
        assert!(judge(&json!([])).unwrap().contains("does not say"));
    }

    #[test]
    fn w9_a_guest_is_refused_if_a_vcpu_arrived_inside_an_inner_guest() {
        assert!(judge(&json!([vcpu(0, false), vcpu(0, true)])).unwrap().starts_with("it has run"));
    }
}
