//! The client against a scripted libvirtd, honest or not.

use std::io::Write;
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::Duration;

use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::{Decoder, Encoder};
use decant_libvirt::{Connection, Domain, Error, Parameter, PauseReason, State, Uuid};
use proptest::prelude::*;

fn reply(mut socket: &UnixStream, status: u32, body: Encoder) -> Message {
    let call = Message::read(&mut socket).unwrap();
    let reply = Message { kind: Message::REPLY, status, body: body.finish(), ..call.clone() };
    reply.write(socket).unwrap();
    call
}

/// A connection to a server that lets it in, and then follows `script`.
fn connect(script: impl FnOnce(UnixStream) + Send + 'static) -> Connection {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("socket");
    let listener = UnixListener::bind(&path).unwrap();
    std::thread::spawn(move || {
        let (socket, _) = listener.accept().unwrap();
        reply(&socket, 0, Encoder::default().u32(1).u32(2));
        assert_eq!(reply(&socket, 0, Encoder::default()).procedure, Procedure::remote(70));
        reply(&socket, 0, Encoder::default());
        script(socket);
    });
    Connection::open(&path).unwrap()
}

fn web() -> Domain {
    Domain { name: "web".into(), uuid: Uuid([7; 16]) }
}

#[test]
fn an_event_during_a_call_is_kept_and_an_error_leaves_the_connection_open() {
    let mut connection = connect(|socket| {
        let (procedure, body) = (Procedure::remote(318), Vec::new());
        Message { procedure, kind: Message::EVENT, serial: 1, status: 0, body }
            .write(&socket)
            .unwrap();
        reply(&socket, 1, Encoder::default().u32(42).u32(10).u32(1).bytes("no domain"));
        reply(&socket, 0, Encoder::default().u32(3).u32(2));
        _ = Message::read(&socket);
    });
    let error = connection.state(&web()).unwrap_err();
    assert!(error.is_no_domain() && error.to_string().ends_with("no domain"), "{error}");
    assert_eq!(connection.state(&web()).unwrap(), State::Paused(PauseReason::Migration));
    assert!(connection.wait_for_event(Duration::ZERO).unwrap());
    assert!(!connection.wait_for_event(Duration::ZERO).unwrap() && !connection.is_closed());
}

#[test]
fn a_timeout_closes_the_connection_and_with_it_any_job() {
    let (ended, has_ended) = std::sync::mpsc::channel();
    let mut connection = connect(move |socket| {
        Message::read(&socket).unwrap();
        ended.send(Message::read(&socket).is_err()).unwrap();
    });
    connection.set_timeout(Some(Duration::from_millis(1))).unwrap();
    assert!(matches!(connection.suspend(&web()), Err(Error::Disconnected(_))));
    assert!(connection.is_closed() && has_ended.recv().unwrap());
}

#[test]
fn no_length_is_believed() {
    let mut connection = connect(|mut socket| {
        reply(&socket, 0, Encoder::default().u32(u32::MAX));
        reply(&socket, 0, Encoder::default().u32(u32::MAX).bytes("web"));
        Message::read(&socket).unwrap();
        socket.write_all(&[0xff; 28]).unwrap();
    });
    assert!(matches!(connection.begin(&web(), 0), Err(Error::Malformed(_))));
    assert!(matches!(connection.active_domains(), Err(Error::Malformed(_))));
    assert!(matches!(connection.resume(&web()), Err(Error::Disconnected(_))));
}

proptest! {
    #[test]
    fn parameters_survive_encoding_and_any_cut_is_noticed(text: String, number: u64, cut: usize) {
        let parameters = [("text", Parameter::Text(text)), ("number", Parameter::Number(number))];
        let bytes = Parameter::encode_all(Encoder::default(), &parameters).finish();
        let decode = |bytes| Parameter::decode_all(&mut Decoder::new(bytes));
        prop_assert_eq!(decode(&bytes).unwrap(), parameters.map(|(name, it)| (name.to_owned(), it)));
        prop_assert!(decode(&bytes[..cut % bytes.len()]).is_err());
    }
}
