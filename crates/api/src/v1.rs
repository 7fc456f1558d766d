//! Version 1 of the HTTP API: the same routes and values as version 2, under their older names.
//!
//! Every daemon serves both versions. The programs of 39a7c91 ask for version 1, and later ones for 2.
//!
//! The API's types read either spelling, by `serde(alias)`, and write version 2, which
//! [`translate`] turns into version 1.

use serde_json::Value;

/// Each renamed key, as version 2 and version 1 spell it. No other field may take one of these names.
const KEYS: [(&str, &str); 21] = [
    ("anti_affinity_group", "group"),
    ("blockers", "obstacles"),
    ("boot_id", "boot"),
    ("downtime_us", "pause_us"),
    ("max_downtime_ms", "max_pause_ms"),
    ("max_unavailable", "max_out"),
    ("max_unavailable_per_rack", "max_out_per_rack"),
    ("parameters", "goals"),
    ("parameters_version", "goals_version"),
    ("patches", "turns"),
    ("peak_unavailable", "most_out"),
    ("postcopy_timeout_ms", "grace_ms"),
    ("resume_error", "hindrance"),
    ("stats", "figures"),
    ("store_revision", "saves"),
    ("stream_addresses", "streams"),
    ("switchover_reason", "switchover"),
    ("unhealthy_vms", "troubled_vms"),
    ("unreachable_reason", "silence"),
    ("vm_outcome", "fate"),
    ("watermark", "stamp"),
];

/// Objects whose keys are not the API's: a VMM's settings, and maps by the name of a VM or a RAM block.
const OPAQUE: [&str; 3] = ["settings", "memory_stats", "small_blocks"];

/// Rewrites a body of version 2 as version 1.
pub fn translate(json: &mut Value) {
    match json {
        Value::Array(items) => items.iter_mut().for_each(translate),
        Value::Object(fields) => {
            for (key, mut value) in std::mem::take(fields) {
                match key.as_str() {
                    "state" if value == "postcopy" => value = "arriving".into(),
                    // No longer counted, but part of version 1.
                    "stats" if value.is_object() => value["fences"] = 0.into(),
                    _ => {}
                }
                if !OPAQUE.contains(&key.as_str()) {
                    translate(&mut value);
                }
                let renamed = KEYS.iter().find(|(v2, _)| *v2 == key);
                fields.insert(renamed.map_or(key, |&(_, v1)| v1.into()), value);
            }
        }
        _ => {}
    }
}
