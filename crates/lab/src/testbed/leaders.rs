//! Finds the leading controller, and etcd's leader.

use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::{Value, json};

use super::control::{Control, REPLICAS};
use super::{PATIENCE, Testbed};
use crate::clock;

impl Testbed {
    /// Waits until a controller leads, and returns its index.
    pub fn leader(&self) -> Result<usize> {
        self.insist(async |api| api.hosts().await)?;
        Ok(self.api.leader())
    }

    /// Waits until a member leads etcd, and returns its index.
    pub fn etcd_leader(&self) -> Result<usize> {
        let ask = |index| self.ask_etcd(index, "maintenance/status", json!({}));
        let leads = |&index: &u16| {
            let status = ask(index).unwrap_or_default();
            status["leader"].is_string() && status["leader"] == status["header"]["member_id"]
        };
        let deadline = clock::now() + PATIENCE;
        loop {
            if let Some(index) = (0..REPLICAS).find(leads) {
                return Ok(index.into());
            }
            if clock::now() >= deadline {
                let answers = (0..REPLICAS).map(|index| match ask(index) {
                    Ok(status) => status.to_string(),
                    Err(error) => format!("{error:#}"),
                });
                bail!("no member leads etcd: {}", Vec::from_iter(answers).join("; "));
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Calls one member's JSON gateway.
    pub fn ask_etcd(&self, index: u16, method: &str, request: Value) -> Result<Value> {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
        let request =
            client.post(format!("{}/v3/{method}", Control::client_url(index))).json(&request);
        self.runtime.block_on(async {
            Ok(request
                .timeout(Duration::from_secs(2))
                .send()
                .await?
                .error_for_status()?
                .json()
                .await?)
        })
    }
}
