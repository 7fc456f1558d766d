//! Where callers wait until they have shown who they are.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

/// A bounded set of unproven connections, each known by a handle `T`.
///
/// When it is full, the address with the most connections loses its oldest. So callers who say
/// nothing cannot fill it, and those who come straight back push out only each other.
#[derive(Debug)]
pub struct Lobby<T> {
    room: usize,
    waiting: VecDeque<(IpAddr, T)>,
}

impl<T> Lobby<T> {
    /// A lobby for `room` connections.
    pub fn new(room: usize) -> Self {
        Self { room, waiting: VecDeque::new() }
    }

    /// Forgets the connections that have proved themselves, or gone.
    pub fn retain(&mut self, is_waiting: impl Fn(&T) -> bool) {
        self.waiting.retain(|(_, handle)| is_waiting(handle));
    }

    /// Lets a connection in, and gives the one to hang up on if there are now too many.
    pub fn enter(&mut self, from: IpAddr, handle: T) -> Option<T> {
        self.waiting.push_back((from, handle));
        if self.waiting.len() <= self.room {
            return None;
        }
        let mut counts = HashMap::<_, usize>::new();
        self.waiting.iter().for_each(|(from, _)| *counts.entry(*from).or_default() += 1);
        let most = counts.values().max()?;
        let oldest = self.waiting.iter().position(|(from, _)| counts[from] == *most)?;
        self.waiting.remove(oldest).map(|(_, handle)| handle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_pushes_out_only_its_own() {
        let (host, crowd) = (IpAddr::from([127, 0, 0, 1]), IpAddr::from([127, 0, 0, 2]));
        let mut lobby = Lobby::new(5);
        assert_eq!(lobby.enter(host, 100), None);
        let pushed_out: Vec<_> = (0..8).filter_map(|number| lobby.enter(crowd, number)).collect();
        assert_eq!(pushed_out, [0, 1, 2, 3]);
        assert_eq!(lobby.enter(host, 101), Some(4));
        lobby.retain(|&number| number != 100);
        assert_eq!(lobby.enter(crowd, 8), None);
    }
}
