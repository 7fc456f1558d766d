//! What `docs/monitoring.md` promises, tried with the tools that operators use.

mod browser;
mod events;
mod metrics;
mod morning;
mod openapi;
mod page;
mod stopped;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use decant_api::controller::MigrateVm;
use decant_api::{MigrationId, Parameters, Phase};
use decant_lab::testbed::{Testbed, Trust};
use decant_trust::Principal;
use serde_json::Value;

use crate::support::{eventually, text};

const DOCS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs");

/// Calls one server with `curl`, as the documents say to.
struct Curl {
    certs: PathBuf,
    name: &'static str,
    address: SocketAddr,
}

struct Answer {
    status: u16,
    media_type: String,
    body: String,
}

impl Curl {
    fn controller(testbed: &Testbed, who: &Principal) -> Self {
        let certs = certs(testbed, who);
        Self { certs, name: "controller.decant", address: Testbed::CONTROLLER }
    }

    fn agent(testbed: &Testbed, host: &str, who: &Principal) -> Self {
        Self {
            certs: certs(testbed, who),
            name: "host.decant",
            address: testbed.host(host).address,
        }
    }

    /// `request` is a method and a path.
    fn command(&self, request: &str) -> Command {
        let (method, path) = request.split_once(' ').unwrap();
        let (name, ip, port) = (self.name, self.address.ip(), self.address.port());
        let mut curl = Command::new("curl");
        curl.current_dir(&self.certs)
            .args("--cacert ca.pem --cert cert.pem --key key.pem".split(' '))
            .args("--silent --show-error --no-buffer --noproxy * --max-time 120".split(' '))
            .args(["--request", method, "--resolve", &format!("{name}:{port}:{ip}")])
            .arg(format!("https://{name}:{port}{path}"));
        curl
    }

    fn ask(&self, request: &str, options: &[&str]) -> Answer {
        let trailer = ["--write-out", "\n%{http_code} %{content_type}"];
        let output = run(self.command(request).args(options).args(trailer));
        let (body, trailer) = output.rsplit_once('\n').unwrap();
        let (status, content_type) = trailer.split_once(' ').unwrap();
        let media_type = content_type.split(';').next().unwrap().into();
        Answer { status: status.parse().unwrap(), media_type, body: body.into() }
    }

    fn json(&self, request: &str) -> Value {
        let Answer { status, body, .. } = self.ask(request, &[]);
        assert_eq!(status, 200, "{request}: {body}");
        serde_json::from_str(&body).unwrap()
    }
}

fn certs(testbed: &Testbed, who: &Principal) -> PathBuf {
    testbed.trust.directory(who).unwrap().unwrap()
}

fn operator() -> Principal {
    Trust::operator()
}

fn monitor() -> Principal {
    Principal::Monitor("monitor".into())
}

/// What a program prints. It must succeed.
fn run(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", text(&output));
    String::from_utf8(output.stdout).unwrap()
}

/// [`BUSY`](crate::support::BUSY), with memory beside it that is never written.
const PARTLY_BUSY: &str = "guest = { memory_mib = 128, group = [
    { threads = 2, rate = 30000, write = 0.9, zero = 0.1, region = [0.5, 0.75] },
] }";

/// With these, a move stays in precopy for minutes, unless it is told otherwise. Its guest must have
/// cold memory: once only hot memory is left, precopy rightly gives up on a guest that outruns it.
fn crawling() -> Parameters {
    Parameters { bandwidth: Some(125_000), ..Parameters::default() }
}

fn start_moving(testbed: &Testbed, parameters: Parameters) -> MigrationId {
    let order = MigrateVm { destination: None, parameters: Some(parameters) };
    let id = testbed.insist(async |api| api.migrate_vm("vm", &order).await).unwrap().id;
    await_phase(testbed, id, Phase::Active);
    id
}

fn await_phase(testbed: &Testbed, id: MigrationId, phase: Phase) {
    let migration = || testbed.insist(async |api| api.migration(id).await).unwrap();
    eventually(&format!("{phase:?}"), || migration().phase == phase);
}
