//! Finds out whether a guest's disk requests complete, where `/proc` cannot show them.
//!
//! QEMU's drain holds its big lock until every request has ended, and so freezes a guest whose
//! storage is down. The virtqueues' counters cost the guest nothing, so they are asked first.

use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::Error;

const POLL: (Duration, Duration) = (Duration::from_micros(200), Duration::from_millis(100));

/// Returns once each queue of each disk has been idle, or has completed as many requests as it had.
pub fn await_completions(
    mut qmp: impl FnMut(&str, Value) -> Result<Value, Error>,
    timeout: Duration,
) -> Result<(), Error> {
    let (began, devices) = (Instant::now(), qmp("x-query-virtio", json!({}))?);
    for device in devices.as_array().into_iter().flatten() {
        if device["name"] != "virtio-blk" && device["name"] != "virtio-scsi" {
            continue;
        }
        // A vhost device has the same name, and asking for a queue's status would stop that queue.
        let path = &device["path"];
        let kind = qmp("qom-get", json!({ "path": path, "property": "type" }))?;
        // `x-query-virtio-status` has the count too, but aborts QEMU 11.1.2.
        let (property, control_queues) = match kind.as_str() {
            Some("virtio-blk-device") => ("num-queues", 0),
            Some("virtio-scsi-device") => ("num_queues", 2),
            _ => continue,
        };
        let queues = qmp("qom-get", json!({ "path": path, "property": property }))?.as_u64();
        for queue in 0..control_queues + queues.unwrap_or(0) {
            let mut look = || {
                let status =
                    qmp("x-query-virtio-queue-status", json!({ "path": path, "queue": queue }))?;
                Ok(["inuse", "used-idx"].map(|key| status[key].as_u64().unwrap_or(0) as u16))
            };
            let [at_first, used_at_first] = look()?;
            let (mut in_flight, mut used) = (at_first, used_at_first);
            while in_flight > 0 && used.wrapping_sub(used_at_first) < at_first {
                if began.elapsed() > timeout {
                    let cause = "a disk request does not finish; check the storage";
                    return Err(Error::failed("wait for its disks", cause));
                }
                std::thread::sleep((began.elapsed() / 8).clamp(POLL.0, POLL.1));
                [in_flight, used] = look()?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Checks one queue, on which a request hangs and so many others complete between two looks.
    fn check_hung_request(others: u64, timeout: Duration) -> Result<(), Error> {
        let used = Cell::new(0);
        let qmp = |command: &str, with: Value| {
            Ok(match command {
                "x-query-virtio" => json!([{ "name": "virtio-blk", "path": "/disk" }]),
                "qom-get" if with["property"] == "type" => json!("virtio-blk-device"),
                "qom-get" => json!(1),
                _ => json!({ "inuse": 1, "used-idx": used.replace(used.get() + others) }),
            })
        };
        await_completions(qmp, timeout)
    }

    #[test]
    fn a_hung_request_on_a_quiet_queue_is_seen() {
        let error = check_hung_request(0, Duration::ZERO).unwrap_err();
        assert!(error.to_string().contains("does not finish"), "{error}");
    }

    #[test]
    fn a_vhost_user_disk_is_not_asked_for_its_queues() {
        let qmp = |command: &str, with: Value| match command {
            "x-query-virtio" => Ok(json!([{ "name": "virtio-blk", "path": "/disk" }])),
            "qom-get" if with["property"] == "type" => Ok(json!("vhost-user-blk")),
            "qom-get" => Ok(json!(1)),
            _ => Err(Error::failed("go on", "its queue has been stopped")),
        };
        await_completions(qmp, Duration::ZERO).unwrap();
    }

    /// The counters do not say which request has completed.
    #[test]
    #[should_panic(expected = "the hung request is missed")]
    fn known_issue_h2_a_hung_request_is_seen_while_others_on_its_queue_complete() {
        let outcome = check_hung_request(1, Duration::from_secs(600));
        assert!(outcome.is_err(), "the hung request is missed");
    }
}
