//! Strikes the fleet in bursts of up to three faults, most of them aimed at a handover.

use std::collections::BTreeMap;
use std::os::unix::net::UnixDatagram;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, ensure};
use decant_api::controller::AddHost;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rustix::process::{Pid, Signal, kill_process};

use super::record::Fact;
use super::{GRACE, Inquest, guest, rest};
use crate::clock::{self, Seconds};
use crate::draw::{Generator, generator};
use crate::history::Harm;
use crate::testbed::{Control, Heal, Host, Records};

/// Between bursts, so that short silences do not add up to the grace.
const CALM: Seconds = 1.2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    KillAgent,
    /// Again and again, while it recovers.
    HoundAgent,
    /// Its guests live on, and it returns to older records of them.
    RewindAgent,
    Freeze,
    Cut,
    Reset,
    /// The controller does not hear it, though it hears the controller and its peers.
    Mute,
    Crash,
    CrashToOldRecords,
    KillController,
    FreezeController,
    OldStore,
    EmptyStore,
}

/// What a host held a moment ago, and the store at the start.
struct Past<'a> {
    records: &'a Records,
    store: &'a [u8],
}

impl Inquest<'_> {
    pub fn strike(&self, mut random: Generator) -> Result<()> {
        let cues = UnixDatagram::bind(guest::cues())?;
        let store = fs::read(Control::disks().join("embedded"))?;
        while self.operators.is_on() {
            rest(CALM);
            let records = |host: &Host| (host.name.clone(), host.records());
            let records: BTreeMap<_, _> = self.testbed.hosts.iter().map(records).collect();
            rest(random.random_range(0.0..0.5));
            let cued = self.await_cue(&cues)?;
            thread::scope(|scope| {
                let mut blows = Vec::new();
                for index in 0..random.random_range(1..=3) {
                    let host =
                        cued.filter(|_| index == 0).unwrap_or_else(|| self.any_host(&mut random));
                    let past = Past { records: &records[&host.name], store: &store };
                    let mut random = generator([random.random()]);
                    blows.push(scope.spawn(move || {
                        rest(random.random_range(0.0..[0.03, 0.06, 0.6][index]));
                        self.deal(host, &past, &mut random)
                    }));
                }
                blows.into_iter().try_for_each(|blow| blow.join().expect("a blow panicked"))
            })?;
        }
        Ok(())
    }

    /// The host of the next guest to reach a step of the handover, if one does soon.
    fn await_cue(&self, cues: &UnixDatagram) -> Result<Option<&Host>> {
        let mut name = [0; 16];
        cues.set_nonblocking(true)?;
        while cues.recv(&mut name).is_ok() {}
        cues.set_nonblocking(false)?;
        cues.set_read_timeout(Some(Duration::from_millis(500)))?;
        let length = cues.recv(&mut name).unwrap_or(0);
        Ok(self.testbed.hosts.iter().find(|host| host.name.as_bytes() == &name[..length]))
    }

    fn deal(&self, host: &Host, past: &Past, random: &mut Generator) -> Result<()> {
        use Fault::*;
        let common = [
            KillAgent,
            KillAgent,
            HoundAgent,
            RewindAgent,
            Freeze,
            Cut,
            Reset,
            Mute,
            KillController,
        ];
        let rare = [Crash, CrashToOldRecords, FreezeController, OldStore, EmptyStore];
        let faults = if random.random_bool(0.75) { &common[..] } else { &rare };
        let fault = *faults.choose(random).expect("there are some");
        let is_long = matches!(fault, KillAgent | Freeze | Cut | Mute) && random.random_bool(0.12);
        let length = if is_long { GRACE + 1.5 } else { random.random_range(0.0..0.6) };

        let began = clock::now();
        let heal = self.inflict(fault, host, past, random)?;
        rest(length);
        heal()?;
        self.operators.record.note(began, Fact::Fault(format!("{fault:?} {}", host.name)));
        match fault {
            Crash | CrashToOldRecords => {
                self.operators.record.note(began, Fact::Crashed(host.name.clone()))
            }
            RewindAgent => self.operators.record.note(began, Fact::Absent(host.name.clone())),
            KillAgent | Freeze | Cut if is_long => {
                self.operators.record.note(began, Fact::Absent(host.name.clone()))
            }
            _ => {}
        }
        Ok(())
    }

    fn inflict<'a>(
        &'a self,
        fault: Fault,
        host: &'a Host,
        past: &Past,
        random: &mut Generator,
    ) -> Result<Heal<'a>> {
        let nothing = || Box::new(|| Ok(())) as Heal;
        Ok(match fault {
            Fault::KillAgent => host.kill_agent()?.heal,
            Fault::HoundAgent => {
                for _ in 0..4 {
                    (host.kill_agent()?.heal)()?;
                    rest(random.random_range(0.0..0.05));
                }
                nothing()
            }
            Fault::RewindAgent => {
                let blow = host.kill_agent()?;
                host.rewind(past.records)?;
                blow.heal
            }
            Fault::Freeze => host.freeze()?.heal,
            Fault::Cut => host.with_link(|link| link.cut())?,
            Fault::Reset => host.with_link(|link| link.reset(None)).map(|_| nothing())?,
            Fault::Mute => mute(host, random.random())?,
            Fault::Crash => host.power_off(Harm::Crashed, None)?.heal,
            Fault::CrashToOldRecords => {
                host.power_off(Harm::Crashed, Some(past.records.clone()))?.heal
            }
            Fault::KillController
            | Fault::FreezeController
            | Fault::OldStore
            | Fault::EmptyStore => self.harm_controller(fault, past)?,
        })
    }

    /// Losing the store loses its cordons and hosts, so operators wait until they are back.
    fn harm_controller<'a>(&'a self, fault: Fault, past: &Past) -> Result<Heal<'a>> {
        let (control, store) = (&self.testbed.control, Control::disks().join("embedded"));
        let alone = self.controller.lock();
        if fault == Fault::FreezeController {
            let pid = control.controllers[0].pid().and_then(|pid| Pid::from_raw(pid as i32));
            let signal = move |signal| pid.map_or(Ok(()), |pid| Ok(kill_process(pid, signal)?));
            signal(Signal::STOP)?;
            return Ok(Box::new(move || signal(Signal::CONT).inspect(|()| drop(alone))));
        }
        let forgetting =
            (fault != Fault::KillController).then(|| self.operators.store.try_write()).flatten();
        let killed = clock::now();
        control.kill_controllers()?;
        match fault {
            Fault::OldStore if forgetting.is_some() => fs::write(store, past.store)?,
            Fault::EmptyStore if forgetting.is_some() => fs::remove_file(store)?,
            _ => {}
        }
        Ok(Box::new(move || {
            control.start_controllers()?;
            for host in self.testbed.hosts.iter().filter(|_| forgetting.is_some()) {
                let add = AddHost { address: host.address, rack: None };
                self.testbed.insist(async |api| api.add_host(&host.name, &add).await)?;
            }
            if forgetting.is_some() {
                self.operators.record.note(killed, Fact::StoreLost);
            }
            drop(alone);
            Ok(())
        }))
    }
}

fn mute(host: &Host, serial: u32) -> Result<Heal<'static>> {
    let nft = |script: String| {
        ensure!(Command::new("nft").arg(script).status()?.success(), "nft failed");
        Ok(())
    };
    let (table, address) = (format!("table ip mute{serial}"), host.address.ip());
    let rule = format!("type filter hook input priority 0; ip saddr {address} drop");
    nft(format!("{table} {{ chain heard {{ {rule}; }}; }}"))?;
    Ok(Box::new(move || nft(format!("delete {table}"))))
}
