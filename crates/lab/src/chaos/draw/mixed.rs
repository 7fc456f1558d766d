//! Draws fleets with several VMs and faults of every kind.

use decant_api::{Parameters, Postcopy};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::clock::Seconds;
use crate::draw::{self, Generator};
use crate::guest::Step;
use crate::workload::Kind::*;
use crate::workload::{
    Channel, Connection, Direction, Fault, Fleet, Group, Guest, Host, Kind, Pattern, Since, Target,
    Trigger, Vm,
};

/// Short, so that outlasting it is cheap, but long enough that a busy machine is not taken for a
/// dead one.
const POSTCOPY_TIMEOUT: Seconds = 4.0;
/// Also past the 3 s that a source then has to be heard.
const PAST_THE_TIMEOUT: Seconds = POSTCOPY_TIMEOUT + 8.0;

/// Several VMs, and faults of every kind.
pub fn mixed_fleet(seed: u64, run: u64) -> Fleet {
    let mut dice = Dice(draw::generator([seed, run]));
    let (sources, destinations) = (dice.pick([1, 1, 1, 2]), dice.pick([1, 2, 2, 3]));
    let names: Vec<String> = ('a'..).take(sources + destinations).map(String::from).collect();
    let mut hosts: Vec<_> = names.iter().map(|name| dice.host(name)).collect();
    if destinations > 1 && dice.chance(0.15) {
        hosts[sources + destinations - 1].mismatched = true;
    }
    let mut vms: Vec<_> = (0..dice.0.random_range(1..=4))
        .map(|index| dice.vm(index, &names[index % sources]))
        .collect();
    let movers = vms.len();
    if dice.chance(0.3) {
        vms.push(dice.vm(movers, &names[sources]));
    }
    let streams = dice.pick([1, 2, 4, 4, 8, 16]);
    let mut faults = Vec::new();
    for _ in 0..dice.pick([1, 1, 2, 2, 3, 4]) {
        let victim = dice.0.random_range(0..movers);
        faults.extend(dice.faults(&mut vms[victim], &names, streams));
    }
    fleet_of(names[..sources].to_vec(), streams, hosts, vms, faults)
}

/// A fleet with the timings that every chaos run has.
pub fn fleet_of(
    drain: Vec<String>,
    streams: u8,
    hosts: Vec<Host>,
    vms: Vec<Vm>,
    faults: Vec<Fault>,
) -> Fleet {
    Fleet {
        drain,
        patch_s: 0.0,
        streams,
        warmup_s: 0.05,
        settle_s: 0.1,
        deadline_s: 90.0,
        postcopy_timeout_ms: (POSTCOPY_TIMEOUT * 1e3) as u64,
        hosts,
        vms,
        faults,
    }
}

/// A mixed fleet, changed so that its first VM outruns every link with postcopy forbidden.
/// Further faults strike while that VM is throttled.
pub fn throttled_fleet(seed: u64, run: u64) -> Fleet {
    let (mut fleet, mut dice) = (mixed_fleet(seed, run), Dice(draw::generator([seed, run, 1])));
    fleet.hosts.iter_mut().for_each(|host| host.link_gbit = host.link_gbit.min(1.0));
    let vm = &mut fleet.vms[0];
    vm.postcopy = Postcopy::Never;
    (vm.guest.memory_mib, vm.guest.zero_share, vm.guest.entropy) = (32, 0.0, None);
    vm.guest.groups = vec![Group { write: 1.0, write_bytes: 4096, ..Group::at_rate(60_000.0) }];
    let (when, vm) = (Trigger::Throttle, Some(vm.name.clone()));
    for _ in 0..dice.pick([1, 1, 2]) {
        let (kind, target, after_s) = (dice.kind(when), dice.end(), dice.milliseconds(300));
        let for_s = dice.duration(kind, &target);
        fleet.faults.push(Fault {
            kind,
            target,
            direction: None,
            when,
            vm: vm.clone(),
            after_s,
            for_s,
        });
    }
    fleet
}

pub struct Dice(pub Generator);

impl Dice {
    fn host(&mut self, name: &str) -> Host {
        let (link_gbit, delay_ms) =
            (self.pick([0.5, 1.0, 1.0, 2.0, 5.0]), self.pick([0.0, 0.0, 0.0, 0.0, 0.3, 2.0]));
        Host { link_gbit, delay_ms, ..Host::new(name, 1024) }
    }

    fn vm(&mut self, index: usize, host: &str) -> Vm {
        let postcopy =
            self.pick([Postcopy::Auto, Postcopy::Force, Postcopy::Force, Postcopy::Never]);
        // Without postcopy a VM must write slowly enough to converge on a share of the slowest
        // link.
        let rates =
            if postcopy == Postcopy::Never { [50., 100., 200.] } else { [500., 5000., 20_000.] };
        let guest = Guest {
            phantom: None,
            noise_share: 0.0,
            memory_mib: self.pick([1, 3, 8, 8, 13, 16, 16, 24, 32, 48, 131]),
            seed: self.0.random(),
            zero_share: self.pick([0.0, 0.0, 0.3, 0.9]),
            zero_touched: false,
            zero_run: self.pick([1, 37, 512, 1024]),
            entropy: Some(self.pick([1.0, 1.0, 0.25, 0.0])),
            contents: Default::default(),
            groups: (0..self.pick([0, 1, 1, 2, 2, 3])).map(|_| self.group(rates)).collect(),
        };
        let max_brownout_ms = Parameters::default().max_brownout_ms;
        Vm {
            name: format!("vm{index}"),
            host: host.into(),
            guest,
            postcopy,
            max_brownout_ms,
            expect: None,
        }
    }

    fn group(&mut self, rates: [f64; 3]) -> Group {
        let [write, zero, toggle, rewrite] = self.pick([
            [1.0, 0.0, 0.0, 0.0],
            [0.9, 0.1, 0.0, 0.0],
            [0.5, 0.5, 0.0, 0.0],
            [0.3, 0.0, 0.0, 0.0],
            [0.0, 0.0, 0.0, 0.0],
            [0.0, 0.0, 1.0, 0.0],
            [0.1, 0.0, 0.0, 0.9],
            [0.2, 0.05, 0.5, 0.25],
        ]);
        let (on_s, off_s) = self.pick([(None, None), (None, None), (Some(0.03), Some(0.05))]);
        Group {
            region: self.pick([[0.0, 1.0], [0.0, 1.0], [0.25, 0.5], [0.9, 1.0]]).into(),
            scatter: self.chance(0.5),
            window: self.pick([0, 0, 1, 200]),
            move_every_s: self.pick([0.0, 0.02]),
            pattern: self.pick([
                Pattern::Uniform,
                Pattern::Zipf,
                Pattern::Sequential,
                Pattern::Chase,
            ]),
            stride: self.pick([1, -1, 513]),
            run: self.pick([1, 1, 16]),
            threads: self.pick([1, 2, 3]),
            write_bytes: self.pick([64, 1024, 4096]),
            since: self.pick([Since::Boot, Since::Boot, Since::Boot, Since::Resume]),
            write,
            zero,
            toggle,
            rewrite,
            on_s,
            off_s,
            ..Group::at_rate(self.pick(rates))
        }
    }

    /// One fault, and perhaps another that belongs with it.
    fn faults(&mut self, vm: &mut Vm, hosts: &[String], streams: u8) -> Vec<Fault> {
        let (when, after_s) = self.moment();
        let has_connections = !matches!(when, Trigger::Drain | Trigger::Setup);
        let is_pair = has_connections && self.chance(0.15);
        // So that there is a postcopy to strike, and a long one.
        if when == Trigger::Postcopy || is_pair || self.chance(0.25) {
            vm.postcopy = Postcopy::Force;
            vm.guest.groups.push(Group { write: 1.0, ..Group::at_rate(20_000.0) });
        }
        if is_pair {
            // So that the move is still under way when the second fault strikes.
            vm.guest.memory_mib = 131;
            return self.without_redial(&vm.name, when, after_s, streams);
        }
        let kind = self.kind(when);
        let target = match when {
            Trigger::Drain => Target::Host(hosts[self.0.random_range(0..hosts.len())].clone()),
            _ if kind.suits_a_connection() && has_connections && self.chance(0.6) => {
                self.connection(streams)
            }
            _ => self.end(),
        };
        let for_s = self.duration(kind, &target);
        let (direction, vm) = (self.direction(kind, &target), Some(vm.name.clone()));
        let fault = Fault { kind, target, direction, when, vm, after_s, for_s };
        if matches!(kind, Crash | Rollback | AgentCrash) && self.chance(0.25) {
            // A host that loses power closes no connection, and a peer may miss an agent's last
            // words.
            let cut = Fault { kind: Cut, for_s: Some(0.5), ..fault.clone() };
            vec![cut, Fault { after_s: after_s + 0.0625, ..fault }]
        } else if when != Trigger::Drain && self.chance(0.3) {
            vec![self.aftershock(&fault, streams), fault]
        } else {
            vec![fault]
        }
    }

    /// Something breaks while no new connection can be made: mostly a single connection.
    fn without_redial(
        &mut self,
        vm: &str,
        when: Trigger,
        after_s: Seconds,
        streams: u8,
    ) -> Vec<Fault> {
        let block = Fault {
            kind: NoConnect,
            target: self.end(),
            direction: None,
            when,
            vm: Some(vm.into()),
            after_s,
            for_s: Some(self.pick([1.0, PAST_THE_TIMEOUT])),
        };
        let kind = self.pick([Reset, Reset, Cut, Cut, Corrupt, DropLarge]);
        let target = if self.chance(0.8) { self.connection(streams) } else { self.end() };
        let (after_s, for_s) = (after_s + self.pick([0.0, 0.03]), self.duration(kind, &target));
        let direction = self.direction(kind, &target);
        vec![block.clone(), Fault { kind, target, direction, after_s, for_s, ..block }]
    }

    /// A second fault, at the same instant or during the recovery from the first.
    fn aftershock(&mut self, first: &Fault, streams: u8) -> Fault {
        let (kind, target) = if self.chance(0.25) {
            (self.pick([Reset, Cut]), self.connection(streams))
        } else {
            let rare = self.pick([ControllerCrash, ControllerCrash, NoConnect, DropLarge]);
            (self.pick([AgentCrash, AgentCrash, AgentCrash, Reset, Crash, rare]), self.end())
        };
        let recovery = first.for_s.unwrap_or(0.0) + self.milliseconds(100);
        Fault {
            kind,
            after_s: first.after_s + self.pick([0.0, recovery, recovery]),
            for_s: self.duration(kind, &target),
            direction: self.direction(kind, &target),
            target,
            ..first.clone()
        }
    }

    pub fn end(&mut self) -> Target {
        self.pick([Target::Source, Target::Destination])
    }

    fn connection(&mut self, streams: u8) -> Target {
        let stream = Connection::Stream(self.0.random_range(0..streams).into());
        let [urgent, control] = [Channel::Urgent, Channel::Control].map(Connection::Channel);
        Target::Connection(self.pick([stream, urgent, control]))
    }

    pub fn direction(&mut self, kind: Kind, target: &Target) -> Option<Direction> {
        let direction =
            self.pick([None, Some(Direction::ToDestination), Some(Direction::ToSource)]);
        direction.filter(|_| kind.drops_packets() && !target.is_host())
    }

    /// Half are aimed at a step of the handover. With no delay the guest waits there for them.
    fn moment(&mut self) -> (Trigger, Seconds) {
        use Trigger::{Completed, Copy, Drain, Postcopy, Setup};
        if self.chance(0.5) {
            let step = self.pick([Step::Pause, Step::Save, Step::Load, Step::Load, Step::Resume]);
            let soon_after = self.milliseconds(3);
            return (Trigger::Step(step), self.pick([0.0, soon_after]));
        }
        let when = self.pick([Drain, Setup, Copy, Copy, Postcopy, Postcopy, Postcopy, Completed]);
        (when, self.milliseconds(if matches!(when, Setup | Completed) { 10 } else { 50 }))
    }

    fn kind(&mut self, when: Trigger) -> Kind {
        let slow = Slow(self.pick([0.001, 0.01, 0.1]));
        // The records to go back to are taken when the first page is sent.
        let rollback =
            if matches!(when, Trigger::Drain | Trigger::Setup) { Crash } else { Rollback };
        let common = self.pick([AgentCrash, AgentCrash, Crash, Cut, Reset]);
        let rare = [
            rollback,
            Freeze,
            slow,
            Corrupt,
            ControllerCrash,
            GuestExit,
            Cancel,
            Hurry,
            FullTmpfs,
            NoConnect,
            DropLarge,
        ];
        if self.chance(0.5) { common } else { self.pick(rare) }
    }

    /// A silence has any length up to the postcopy timeout, or is well past it. One connection may stay cut
    /// for good, since no move may depend on it.
    fn duration(&mut self, kind: Kind, target: &Target) -> Option<Seconds> {
        let is_connection = !target.is_host();
        match kind {
            Reset | Corrupt | GuestExit | Hurry => None,
            Cancel if self.chance(0.5) => None,
            Cut | DropLarge if is_connection && self.chance(0.6) => None,
            AgentCrash | Freeze | Cut if self.chance(0.12) => Some(PAST_THE_TIMEOUT),
            NoConnect | DropLarge if self.chance(0.4) => Some(PAST_THE_TIMEOUT),
            AgentCrash | Freeze | Cut | DropLarge if self.chance(0.35) => {
                Some(self.up_to(POSTCOPY_TIMEOUT))
            }
            _ => Some(self.pick([0.001, 0.05, 0.3, 1.0])),
        }
    }

    pub fn up_to(&mut self, longest: Seconds) -> Seconds {
        f64::from(self.0.random_range(1..=(longest * 1e3) as u32)) / 1e3
    }

    pub fn milliseconds(&mut self, below: u32) -> Seconds {
        f64::from(self.0.random_range(0..below * 1000)) / 1e6
    }

    pub fn pick<T: Clone, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices.choose(&mut self.0).expect("there is a choice").clone()
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.0.random_bool(share)
    }
}
