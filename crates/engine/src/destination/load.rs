//! A VMM that refuses its device state exits, and so does one whose resume libvirt refuses. A thread that
//! publishes pages may notice that first, but only the call can say why. A resume counts as a load here.

/// Whether the VMM's exit is left for the load to report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Load {
    /// It has not begun, or has succeeded.
    #[default]
    Idle,
    /// It has not answered, or has failed.
    Pending,
    /// The same, and the VMM has been seen to exit.
    Exited,
}

impl Load {
    /// Says whether the load will end the attempt for this exit.
    pub fn takes_exit(&mut self) -> bool {
        if *self == Self::Pending {
            *self = Self::Exited;
        }
        *self == Self::Exited
    }

    /// The VMM says that it has loaded. Says whether that stands, which it does not after an exit.
    pub fn succeeds(&mut self) -> bool {
        std::mem::take(self) != Self::Exited
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::{Duration, Instant};

    use decant_api::agent::Attempt;
    use decant_api::{Failure, FailureKind, MigrationId, Parameters, VmSpec};
    use decant_core::destination::Input;
    use decant_protocol::handover::destination::Step;
    use decant_protocol::handover::source::Step as Peer;
    use decant_vmm::Vmm;

    use super::*;
    use crate::puppet::Puppet;
    use crate::{Engine, Settings, ZeroPages};

    /// How a move ends if a thread meets its VMM's exit in the load, which then gives `answer`.
    fn failure_of_a_load(answer: fn() -> Result<(), decant_vmm::Error>) -> Failure {
        failure_of_a_call(false, answer)
    }

    fn failure_of_a_call(
        is_resume: bool,
        answer: fn() -> Result<(), decant_vmm::Error>,
    ) -> Failure {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let puppet = Puppet::new(&home.path().join("ram"));
        let settings = Settings {
            listen: ([127, 0, 0, 1], 0).into(),
            identity: None,
            bandwidth: None,
            zero_pages: ZeroPages::Markers,
            compression: true,
            cpus: Vec::new(),
            records: home.path().join("records"),
            on_change: Arc::new(|| {}),
        };
        let attempt = Attempt {
            id: MigrationId(1),
            ticket: "0123456789abcdef0123456789abcdef".into(),
            vm: VmSpec::new("vm", 17, "puppet"),
            epoch: 7,
            source: "a".into(),
            destination: "b".into(),
            parameters: Parameters::default(),
            timed_by_controller: false,
        };
        // It is never opened, so no timeout runs.
        let engine = Engine::start(settings).unwrap();
        let this = engine.receive(attempt, puppet.guest()).unwrap();
        let arrival = engine.arrivals.lock()[&this.id()].arrival.clone().unwrap();
        let publisher = Arc::downgrade(&arrival);
        let hook = if is_resume { &puppet.on_resume } else { &puppet.on_load };
        *hook.lock() = Some(Box::new(move |puppet| {
            publisher.upgrade().unwrap().fail(decant_memory::Error::Exited);
            if is_resume {
                *puppet.why_ended.lock() = Some("no definition".into());
                puppet.kill();
            }
            answer()
        }));
        arrival.machine.handle(Input::State(b"registers".to_vec()));
        let deadline = Instant::now() + Duration::from_secs(60);
        while !this.is_finished() {
            assert!(Instant::now() < deadline, "the exit has ended nothing");
            let step = crate::marker::read(&puppet.guest().ram).map(|it| it.step);
            if step == Some(decant_core::recovery::Step::Destination(Step::Loaded)) {
                arrival.machine.handle(Input::Heard(Peer::Committed, None));
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        this.migration().failure.unwrap()
    }

    #[test]
    fn e27_a_load_that_fails_gives_its_reason_though_the_exit_was_seen_first() {
        let refusal = || Err(decant_vmm::Error::Failed { action: "load", reason: "no vga".into() });
        let failure = failure_of_a_load(refusal);
        assert!(failure.message.contains("no vga"), "{failure:?}");
    }

    #[test]
    fn a_resume_that_fails_gives_its_reason_though_the_exit_was_seen_first() {
        let failure = failure_of_a_call(true, || Err(decant_vmm::Error::Exited));
        assert!(failure.message.contains("no definition"), "{failure:?}");
    }

    #[test]
    fn e27_a_load_that_succeeds_does_not_hide_the_exit() {
        assert_eq!(failure_of_a_load(|| Ok(())).kind, FailureKind::GuestExited);
    }

    #[test]
    fn e27_an_exit_during_the_load_is_left_to_the_load_and_spoils_its_success() {
        let mut load = Load::Pending;
        assert!(load.takes_exit() && load.takes_exit());
        assert!(!load.succeeds());
    }

    #[test]
    fn e27_an_exit_before_or_after_the_load_is_reported_at_once() {
        assert!(!Load::default().takes_exit());
        let mut load = Load::Pending;
        assert!(load.succeeds() && !load.takes_exit());
    }
}
