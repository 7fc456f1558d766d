//! The attach protocol: a stream of messages, read as both ends do and put to a VMM's server.

use decant_vmm::attach::message::{Message, VERSION};
use decant_vmm::attach::{Machine, Server};

/// An input says whether the guest is incoming, and then has the messages.
pub fn seeds() -> Vec<Vec<u8>> {
    use Message::*;
    let stream = |incoming: u8, messages: &[Message]| {
        [incoming].into_iter().chain(messages.iter().flat_map(Message::encode)).collect()
    };
    vec![
        stream(0, &[Attach(VERSION), Resume, Pause, Save, HasRun]),
        stream(1, &[Load(vec![]), Load(vec![1; 9]), Resume]),
        stream(0, &[Attached(1), Done, State(vec![1]), Answer(true), Refused("no".into())]),
    ]
}

pub fn feed(input: &[u8]) -> Option<()> {
    let (incoming, mut stream) = input.split_first().map(|(first, rest)| (first % 2 == 1, rest))?;
    let mut server = Server::new(Strict { has_state: !incoming, running: false }, 0, incoming);
    while !stream.is_empty() {
        let before = stream;
        let request = Message::read(&mut stream).ok()?;
        assert_eq!(request.encode(), before[..before.len() - stream.len()]);
        let reply = server.answer(request);
        assert_eq!(Message::read(&mut &reply.encode()[..]).ok(), Some(reply));
    }
    Some(())
}

/// A guest that bears only the calls that [`Machine`] promises it.
struct Strict {
    has_state: bool,
    running: bool,
}

impl Machine for Strict {
    fn pause(&mut self) {
        assert!(self.running);
        self.running = false;
    }

    fn save(&mut self) -> Result<Vec<u8>, String> {
        assert!(self.has_state && !self.running);
        Ok(vec![1])
    }

    fn load(&mut self, state: &[u8]) -> Result<(), String> {
        assert!(!self.has_state);
        self.has_state = !state.is_empty();
        if self.has_state { Ok(()) } else { Err("no state".into()) }
    }

    fn resume(&mut self) {
        assert!(self.has_state && !self.running);
        self.running = true;
    }
}
