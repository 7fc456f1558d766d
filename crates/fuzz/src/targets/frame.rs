//! The frame decoder: only the bytes that `seal` would write are accepted.

use decant_protocol::frame::{HEADER_BYTES, Header, Kind, Label};

pub fn seeds() -> Vec<Vec<u8>> {
    let label = Label { migration: 1, epoch: 2 };
    Kind::ALL.map(|kind| Header::plain(kind, label).seal(&[]).to_vec()).into()
}

pub fn feed(input: &[u8]) -> Option<()> {
    let (&(mut header), rest) = input.split_first_chunk::<HEADER_BYTES>()?;
    open(header, rest);
    // A hostile peer can work out checksums, which a fuzzer would never guess. They end the header.
    let checksum = |bytes: &[u8]| {
        (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32).to_le_bytes()
    };
    header[HEADER_BYTES - 8..][..4].copy_from_slice(&checksum(rest));
    let (fields, own_checksum) = header.split_at_mut(HEADER_BYTES - 4);
    own_checksum.copy_from_slice(&checksum(fields));
    open(header, rest)
}

fn open(header: [u8; HEADER_BYTES], rest: &[u8]) -> Option<()> {
    let expected = Header::open(header, &Kind::ALL).ok()?;
    let kind = expected.header.kind;
    assert!(expected.body_bytes <= kind.max_bytes());
    assert!(Kind::ALL.iter().all(|&it| Header::open(header, &[it]).is_ok() == (it == kind)));
    let body = &rest[..rest.len().min(expected.body_bytes)];
    expected.verify(body, false).ok()?;
    assert_eq!(expected.header.seal(body), header);
    Some(())
}
