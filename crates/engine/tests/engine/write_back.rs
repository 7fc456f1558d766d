//! The relay's early answers, between a test that speaks as QEMU's mirror does and one that serves it.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use decant_vmm::Service;

use crate::relay::Relayed;

const WRITE: u8 = 1;
const FLUSH: u8 = 3;

fn take(mut from: &UnixStream, bytes: usize) -> Vec<u8> {
    let mut taken = vec![0; bytes];
    from.read_exact(&mut taken).unwrap();
    taken
}

fn carry(bytes: &[u8], mut from: &UnixStream, to: &UnixStream) {
    from.write_all(bytes).unwrap();
    assert_eq!(take(to, bytes.len()), bytes);
}

fn request(kind: u8, cookie: u8, offset: u64, data: &[u8]) -> Vec<u8> {
    let (start, length) = ([0x25, 0x60, 0x95, 0x13, 0, 0, 0, kind], data.len() as u32);
    [&start[..], &[cookie; 8], &offset.to_be_bytes(), &length.to_be_bytes(), data].concat()
}

fn reply(cookie: &[u8], error: u8) -> Vec<u8> {
    [&[0x67, 0x44, 0x66, 0x98, 0, 0, 0, error], cookie].concat()
}

/// Takes that request, and gives the cookie under which it came.
fn expect(server: &UnixStream, request: &[u8]) -> Vec<u8> {
    let came = take(server, request.len());
    assert!(came[..8] == request[..8] && came[16..] == request[16..]);
    came[8..16].into()
}

/// The client's socket and the server's, after one write has been answered early, and that write's cookie.
fn with_a_promise(relayed: &Relayed) -> (UnixStream, UnixStream, Vec<u8>) {
    relayed.relay.answer_writes_early(Some(1));
    let (mut client, server) = relayed.open();
    carry(b"NBDMAGICIHAVEOPT\0\x03", &server, &client);
    carry(b"\0\0\0\x03IHAVEOPT\0\0\0\x07\0\0\0\x07\0\0\0\x01a\0\0", &client, &server);
    let export =
        b"\0\x03\xe8\x89\x04\x55\x65\xa9\0\0\0\x07\0\0\0\x03\0\0\0\x0c\0\0\0\0\0\0\x40\0\0\0\0\x05";
    carry(export, &server, &client);
    let write = request(WRITE, 1, 4096, &[7; 100_000]);
    client.write_all(&write).unwrap();
    assert_eq!(take(&client, 16), reply(&[1; 8], 0));
    let cookie = expect(&server, &write);
    (client, server, cookie)
}

#[test]
fn an_overlapping_write_a_flush_and_a_settle_wait_for_the_real_answers() {
    let relayed = Relayed::new();
    let (mut client, mut server, first) = with_a_promise(&relayed);
    let [apart, overlapping, flush] = [
        request(WRITE, 1, 0, &[8; 512]),
        request(WRITE, 2, 8192, &[9; 512]),
        request(FLUSH, 3, 0, &[]),
    ];
    client.write_all(&[&apart[..], &overlapping, &flush].concat()).unwrap();
    let second = expect(&server, &apart);
    let assert_waits = |mut server: &UnixStream| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        server.set_nonblocking(true).unwrap();
        assert!(server.read(&mut [0]).is_err());
        server.set_nonblocking(false).unwrap();
    };
    assert_waits(&server);
    server.write_all(&reply(&first, 0)).unwrap();
    let third = expect(&server, &overlapping);
    std::thread::scope(|scope| {
        let settled = scope.spawn(|| relayed.relay.settle());
        server.write_all(&reply(&third, 0)).unwrap();
        assert_waits(&server);
        assert!(!settled.is_finished());
        server.write_all(&reply(&second, 0)).unwrap();
        settled.join().unwrap().unwrap();
    });
    let cookie = expect(&server, &flush);
    server.write_all(&reply(&cookie, 0)).unwrap();
    assert_eq!(take(&client, 48), [1, 2, 3].map(|cookie| reply(&[cookie; 8], 0)).concat());
    drop(client);
    relayed.may_finish.raise();
    relayed.pair.moved(&relayed.moves);
}

#[test]
fn a_write_that_fails_or_is_cut_off_after_its_answer_fails_the_move() {
    for (error, why) in [(Some(28), "No space left"), (None, "its connection broke")] {
        let relayed = Relayed::new();
        let (mut client, mut server, cookie) = with_a_promise(&relayed);
        client.write_all(&request(FLUSH, 2, 0, &[])).unwrap();
        match error {
            Some(error) => server.write_all(&reply(&cookie, error)).unwrap(),
            None => drop(server),
        }
        assert_eq!(client.read(&mut [0]).unwrap_or(0), 0);
        assert!(relayed.relay.settle().is_err());
        assert!(relayed.relay.connect(Service::Nbd, UnixStream::pair().unwrap().0).is_err());
        relayed.may_finish.raise();
        let failure = relayed.pair.stayed(&relayed.moves);
        assert!(failure.message.contains(why), "{failure:?}");
    }
}
