//! A second process that a test can kill: the test's own program, in another role.

use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::{env, thread};

use decant_api::agent::Attempt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::kinds::ANONYMOUS;
use crate::guest::{Handle, Puppet};
use crate::pair::Pair;

const VARIABLE: &str = "DECANT_TEST_ROLE";

#[derive(Serialize, Deserialize)]
pub enum Role {
    /// Receives a guest of the test's process, and tells its port.
    Agent { records: PathBuf, attempt: Box<Attempt>, guest: Handle },
    /// Holds anonymous memory, and tells its [`Handle`].
    Vmm { file: PathBuf },
}

/// It is killed when dropped.
pub struct Helper(Child);

impl Helper {
    /// The calling test must begin with [`play_role`].
    pub fn start<T: DeserializeOwned>(role: &Role) -> (Self, T) {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", "--nocapture", thread::current().name().unwrap()]);
        command.env(VARIABLE, serde_json::to_string(role).unwrap());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let told = lines.find_map(|line| serde_json::from_str(line.split_once(VARIABLE)?.1).ok());
        (Self(child), told.expect("the helper has failed"))
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// In a helper, it does not return.
pub fn play_role() {
    let Ok(role) = env::var(VARIABLE) else { return };
    match serde_json::from_str(&role).unwrap() {
        Role::Agent { records, attempt, guest } => {
            let engine = Pair::engine_on(records);
            engine.open().unwrap();
            engine.receive(*attempt, Puppet::remote(guest).guest()).unwrap();
            tell_and_stay(engine.port())
        }
        Role::Vmm { file } => {
            let guest = Puppet::with_regions(&file, &ANONYMOUS.layout(ANONYMOUS.0));
            tell_and_stay(guest.handle())
        }
    }
}

fn tell_and_stay(news: impl Serialize) -> ! {
    println!("{VARIABLE}{}", serde_json::to_string(&news).unwrap());
    // Until the test has gone.
    _ = std::io::stdin().read(&mut [0]);
    std::process::exit(1)
}
