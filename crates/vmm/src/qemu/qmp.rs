//! QMP, QEMU's monitor protocol: a JSON object a line, with events among the replies.

use std::collections::BTreeSet;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};

use crate::socket::Socket;

const MAX_LINE_BYTES: u64 = 1 << 20;

/// A connection to a QEMU's monitor. After any error it must be dropped.
#[derive(Debug)]
pub struct Monitor {
    socket: BufReader<Socket>,
    /// QEMU's major and minor version.
    pub version: (u64, u64),
    /// The status that QEMU's own migration last announced.
    migration: Option<String>,
}

impl Monitor {
    /// Everything on this connection must be over within `time`, until [`Self::allow`] gives more.
    pub fn connect(path: &Path, time: Duration) -> io::Result<Self> {
        let socket = BufReader::new(Socket::connect(path)?);
        let mut monitor = Self { socket, version: (0, 0), migration: None };
        monitor.allow(time);
        let greeting = monitor.receive_until(|message| message.get("QMP").is_some())?;
        let part = |name| greeting["QMP"]["version"]["qemu"][name].as_u64().unwrap_or_default();
        monitor.version = (part("major"), part("minor"));
        monitor.call("qmp_capabilities", json!({}))?;
        Ok(monitor)
    }

    /// Sets a deadline, `time` from now, for all further calls.
    pub fn allow(&mut self, time: Duration) {
        self.socket.get_mut().allow(time);
    }

    /// The pid of the process that answers.
    pub fn peer(&self) -> io::Result<i32> {
        self.socket.get_ref().peer()
    }

    /// Carries out a command, and returns its result.
    pub fn call(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        self.call_with(command, arguments, None)
    }

    /// Gives QEMU an open file, and returns the number of its set: QEMU opens it as `/dev/fdset/N`.
    pub(super) fn add_fd(&mut self, file: BorrowedFd<'_>) -> io::Result<u64> {
        let set = self.call_with("add-fd", json!({}), Some(file))?["fdset-id"].as_u64();
        set.ok_or_else(|| io::Error::other("`add-fd` returned no set"))
    }

    fn call_with(
        &mut self,
        command: &str,
        arguments: Value,
        file: Option<BorrowedFd<'_>>,
    ) -> io::Result<Value> {
        // Match replies by a random ID: QEMU may send its late reply to an earlier connection, even
        // an earlier agent's.
        let id = rand::random::<u64>() >> 1;
        let request = json!({ "execute": command, "arguments": arguments, "id": id });
        let (socket, request) = (self.socket.get_mut(), request.to_string());
        match file {
            Some(file) => socket.write_with(request.as_bytes(), file)?,
            None => socket.write_all(request.as_bytes())?,
        }
        let mut reply = self.receive_until(|message| message["id"] == id)?;
        match reply["error"]["desc"].as_str() {
            Some(reason) => Err(io::Error::other(reason)),
            None => Ok(reply["return"].take()),
        }
    }

    /// Turns on capabilities of QEMU's own migration.
    pub fn enable(&mut self, capabilities: &[&str]) -> io::Result<()> {
        let list = capabilities.iter().map(|name| json!({ "capability": name, "state": true }));
        let arguments = json!({ "capabilities": list.collect::<Vec<_>>() });
        self.call("migrate-set-capabilities", arguments).map(drop)
    }

    /// The next event that is wanted. Those that came during a call are lost.
    pub fn await_event(&mut self, is_wanted: impl Fn(&Value) -> bool) -> io::Result<Value> {
        self.receive_until(|message| message.get("event").is_some() && is_wanted(message))
    }

    /// Calls a command that starts QEMU's own migration, and waits for that to complete.
    pub(super) fn migrate(&mut self, command: &str, arguments: Value) -> io::Result<()> {
        self.migration = None;
        self.call(command, arguments)?;
        while !self.migration.as_deref().is_some_and(is_over) {
            self.receive_until(|_| true)?;
        }
        if self.migration.as_deref() == Some("completed") {
            return Ok(());
        }
        let status = self.call("query-migrate", json!({}))?;
        Err(io::Error::other(status["error-desc"].as_str().unwrap_or("it was cancelled")))
    }

    /// Ends any migration of QEMU's own, which would stop a guest that was resumed under it.
    pub(super) fn abandon_migration(&mut self) -> io::Result<()> {
        self.call("migrate_cancel", json!({}))?;
        while self.is_migrating()?
            || self.call("query-status", json!({}))?["status"] == "finish-migrate"
        {
            std::thread::sleep(Duration::from_micros(200));
        }
        Ok(())
    }

    /// The ids of the threads that run the guest. Under emulation one thread may run all vCPUs.
    pub(super) fn vcpu_threads(&mut self) -> io::Result<Vec<i32>> {
        Ok(vcpu_threads(&self.call("query-cpus-fast", json!({}))?))
    }

    /// Whether QEMU's own migration is under way.
    pub(super) fn is_migrating(&mut self) -> io::Result<bool> {
        Ok(!self.call("query-migrate", json!({}))?["status"].as_str().is_none_or(is_over))
    }

    fn receive_until(&mut self, is_wanted: impl Fn(&Value) -> bool) -> io::Result<Value> {
        loop {
            let mut line = Vec::new();
            if self.socket.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let message: Value = serde_json::from_slice(&line)?;
            if message["event"] == "MIGRATION" {
                self.migration = message["data"]["status"].as_str().map(String::from);
            }
            if is_wanted(&message) {
                return Ok(message);
            }
        }
    }
}

/// The thread ids in a reply to `query-cpus-fast`.
pub fn vcpu_threads(vcpus: &Value) -> Vec<i32> {
    let id = |vcpu: &Value| i32::try_from(vcpu["thread-id"].as_i64()?).ok();
    let ids: BTreeSet<_> = vcpus.as_array().into_iter().flatten().filter_map(id).collect();
    ids.into_iter().collect()
}

fn is_over(status: &str) -> bool {
    matches!(status, "completed" | "failed" | "cancelled")
}
