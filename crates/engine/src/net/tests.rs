use std::io::{Read, Write};
use std::thread;

use decant_protocol::handshake::{Format, Lane, ZeroPages};
use decant_trust::Authority;

use super::*;

const LABEL: Label = Label { migration: 1, epoch: 2 };

fn identity() -> Identity {
    let (authority, host) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let principal = Principal::Host("a".into());
    Authority::open_or_create(&authority).unwrap().issue(&principal, &host).unwrap();
    Identity::load(&host).unwrap()
}

fn hello() -> Hello {
    let format = Format::ours(ZeroPages::Markers);
    Hello {
        format,
        ticket: String::new(),
        pages: 1,
        session: 1,
        lane: Lane::Control,
        delta_key: None,
        regions: Vec::new(),
    }
}

fn sealed(kind: Kind, body: &[u8]) -> Vec<u8> {
    [&Header::plain(kind, LABEL).seal(body), body].concat()
}

fn body(len: usize) -> Vec<u8> {
    (0..len).map(|index| (index % 251) as u8).collect()
}

/// Answers one caller, and sends each of its frames back.
fn echo(identity: Option<Identity>) -> SocketAddr {
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        let socket = listener.accept().unwrap().0;
        let answered = Connection::answer(socket, identity.as_ref(), || false).unwrap().0;
        let Connection { sender, mut receiver, .. } = answered.with_timeout(None);
        receiver.allow_messages_of(usize::MAX);
        while let Ok((header, body)) = receiver.frame(&[Kind::Message]) {
            sender.frame(header, &mut body.to_vec().into()).unwrap();
        }
    });
    address
}

/// Sends frames in `pieces` that ignore their bounds. The last is too long for a socket's buffer.
fn converse(mut peer: impl Read + Write, pieces: usize) {
    let frames = [0, 1, 16_383, 16_384, 16_385, 40_000, 24 << 20];
    let frames = frames.map(|len| sealed(Kind::Message, &body(len))).concat();
    let said = [&sealed(Kind::Handshake, &handshake::encode(&hello())), &frames[..]].concat();
    said.chunks(pieces).for_each(|piece| peer.write_all(piece).unwrap());
    let mut heard = vec![0; frames.len()];
    peer.read_exact(&mut heard).unwrap();
    assert!(heard == frames, "in pieces of {pieces}");
}

#[test]
fn frames_come_through_whole_however_they_are_cut() {
    for pieces in [997, 1 << 20] {
        converse(TcpStream::connect(echo(None)).unwrap(), pieces);
    }
}

#[test]
fn our_records_and_those_of_rustls_are_the_same() {
    let identity = identity();
    for pieces in [997, 16_384, 1 << 20] {
        let name = identity.principal().server_name();
        let tls = rustls::ClientConnection::new(identity.client_config(), name).unwrap();
        let socket = TcpStream::connect(echo(Some(identity.clone()))).unwrap();
        converse(rustls::StreamOwned::new(tls, socket), pieces);
    }
}

#[test]
fn rustls_follows_our_key_updates() {
    let (identity, listener) = (identity(), listen(([127, 0, 0, 1], 0).into()).unwrap());
    let name = identity.principal().server_name();
    let tls = rustls::ClientConnection::new(identity.client_config(), name).unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let answering = thread::spawn(move || {
        let socket = listener.accept().unwrap().0;
        let answered = Connection::answer(socket, Some(&identity), || false).unwrap().0;
        let sender = answered.with_timeout(None).sender;
        for _ in 0..3 {
            sender.writer.lock().update_key().unwrap();
            sender.send(Kind::Message, body(20_000)).unwrap();
        }
    });
    let mut peer = rustls::StreamOwned::new(tls, socket);
    peer.write_all(&sealed(Kind::Handshake, &handshake::encode(&hello()))).unwrap();
    let expected = sealed(Kind::Message, &body(20_000)).repeat(3);
    let mut heard = vec![0; expected.len()];
    peer.read_exact(&mut heard).unwrap();
    assert!(heard == expected);
    answering.join().unwrap();
}

#[test]
fn a_peer_that_reads_nothing_may_have_a_large_message_wait_but_not_small_ones_without_end() {
    const LARGE: usize = 16 << 20;
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let socket = Socket::connect(listener.local_addr().unwrap(), Duration::from_secs(60)).unwrap();
    let sender = Connection::new(socket, None, LABEL, Wait::Never).unwrap().sender;
    sender.send(Kind::Message, body(LARGE)).unwrap();
    let small = (0..100_000).take_while(|_| sender.send(Kind::Message, body(1000)).is_ok()).count();
    assert!(small > 1000 && sender.unsent_bytes() < 3 * LARGE, "{small} were taken");
}

#[test]
fn y4_a_frame_that_is_too_long_to_send_fails_only_its_connection() {
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let socket = Socket::connect(listener.local_addr().unwrap(), Duration::from_secs(60)).unwrap();
    let sender = Connection::new(socket, None, LABEL, Wait::Never).unwrap().sender;
    let sent = sender.send(Kind::Handshake, body(Kind::Handshake.max_bytes() + 1));
    assert!(matches!(sent, Err(Error::TooLong(..))) && sender.is_closed());
}

#[test]
fn a_message_may_have_1_mib_and_where_more_is_allowed_256() {
    let is_taken = |allowed, bytes| {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let mut peer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        peer.write_all(&sealed(Kind::Handshake, &handshake::encode(&hello()))).unwrap();
        peer.write_all(&Header::plain(Kind::Message, LABEL).seal_unchecked(bytes)).unwrap();
        let answered = Connection::answer(listener.accept().unwrap().0, None, || false).unwrap().0;
        let mut receiver = answered.with_timeout(None).receiver;
        receiver.allow_messages_of(allowed);
        receiver.is_next_large_message(&[Kind::Message]).is_ok()
    };
    assert!(is_taken(0, 1 << 20) && !is_taken(0, (1 << 20) + 1) && is_taken(usize::MAX, 256 << 20));
    // `a_length_is_bounded_by_the_kinds_expected` shows that no header may claim more than this.
    assert_eq!(Kind::Message.max_bytes(), 256 << 20);
}

#[test]
fn connections_share_a_buffer_for_pages_but_not_while_one_is_in_the_middle_of_a_frame() {
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let [(mut to_a, mut a), (mut to_b, mut b)] = [(); 2].map(|()| {
        let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = Socket::new(listener.accept().unwrap().0).unwrap();
        (peer, Connection::new(socket, None, LABEL, Wait::Never).unwrap().receiver)
    });
    let spares = Arc::new(Spares::default());
    (a.spares, b.spares) = (spares.clone(), spares.clone());
    let [ones, twos] = [1, 2].map(|byte| vec![byte; OWN_BODY_BYTES + 100 * usize::from(byte)]);
    let try_read = |from: &mut Receiver| match from.frame(&[Kind::Pages]) {
        Err(error) if error.would_block() => None,
        frame => Some(frame.unwrap().1.to_vec()),
    };
    let read = |from: &mut Receiver| {
        let body = std::iter::repeat_with(|| try_read(from)).flatten().next();
        assert_eq!(try_read(from), None);
        body.unwrap()
    };

    to_b.write_all(&sealed(Kind::Pages, &twos)).unwrap();
    assert!(read(&mut b) == twos && spares.count() == 1);
    let frame = sealed(Kind::Pages, &ones);
    to_a.write_all(&frame[..HEADER_BYTES + 5000]).unwrap();
    while a.filled < 5000 {
        assert_eq!(try_read(&mut a), None);
    }
    assert_eq!(spares.count(), 0);
    to_b.write_all(&sealed(Kind::Pages, &twos)).unwrap();
    assert!(read(&mut b) == twos);
    to_a.write_all(&frame[HEADER_BYTES + 5000..]).unwrap();
    assert!(read(&mut a) == ones && spares.count() == 2);
}
