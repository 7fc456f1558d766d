//! A VMM that refuses its device state exits. A thread that publishes pages may notice that first, but
//! only the load can say why.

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
    use super::*;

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
