//! Finds guests that run guests of their own.
//!
//! The CPU writes an inner guest's virtual-APIC page and posted interrupts past all page tables, so
//! the engine cannot track them. Most CPU models allow nesting, and few guests use it. So this goes
//! by KVM's count of entries into inner guests, and not by the XML.

use decant_libvirt::{Connection, Domain, Error};
use serde_json::{Value, json};

/// Why the engine must not move a domain under KVM, if it must not.
pub fn refusal(connection: &mut Connection, domain: &Domain) -> Result<Option<String>, Error> {
    let wanted = json!([{ "provider": "kvm", "names": ["nested_run"] }]);
    let arguments = json!({ "target": "vcpu", "providers": wanted });
    Ok(judge(&connection.qmp(domain, "query-stats", arguments)?).map(String::from))
}

fn judge(vcpus: &Value) -> Option<&'static str> {
    let counts = vcpus.as_array().into_iter().flatten().map(|it| it["stats"][0]["value"].as_u64());
    match counts.collect::<Option<Vec<_>>>().and_then(|counts| counts.into_iter().max()) {
        Some(0) => None,
        Some(_) => Some("it has run guests of its own, whose pages decant's engine cannot track"),
        None => Some("KVM does not say whether it has run guests of its own"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w9_a_guest_is_refused_once_any_vcpu_has_entered_an_inner_guest() {
        let vcpu = |count: u64| json!({ "provider": "kvm", "stats": [{ "name": "nested_run", "value": count }] });
        assert_eq!(judge(&json!([vcpu(0), vcpu(0)])), None);
        assert!(judge(&json!([vcpu(0), vcpu(1)])).unwrap().starts_with("it has run"));
        assert!(judge(&json!([])).unwrap().contains("does not say"));
    }
}
