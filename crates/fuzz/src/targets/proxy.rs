//! What the proxy reads from a caller, before libvirtd has judged it.

use decant_libvirt::message::{Message, Procedure};
use decant_libvirt::xdr::Encoder;
use decant_libvirt::{Domain, Parameter, Uuid, flags};
use decant_proxy::call::{Call, descriptors_after};

pub fn seeds() -> Vec<Vec<u8>> {
    let domain = Domain { name: "web".into(), uuid: Uuid([7; 16]) };
    let parameters = [
        ("migrate_uri", "tcp://[fd00::2]:49152".into()),
        ("destination_xml", "<domain/>".into()),
        ("bandwidth", Parameter::Number(100)),
    ];
    let uri = domain.encode().u32(1).bytes("qemu+ssh://nova@b:22/system?no_verify=1");
    let perform = Parameter::encode_all(uri, &parameters).bytes([]);
    let calls = [
        (305, perform.u32(flags::LIVE | flags::PEER2PEER | flags::POSTCOPY)),
        (28, domain.encode()),
        (164, domain.encode()),
        (166, domain.encode().u64(50).u32(0)),
        (207, domain.encode().u64(100).u32(0)),
        (298, domain.encode().u32(0)),
        (316, Encoder::default().u32(20).u32(1).fixed(&domain.encode().finish())),
        (317, Encoder::default().u32(3)),
        (364, domain.encode().u32(0)),
    ];
    let encode = |(number, body): (u32, Encoder)| {
        let (procedure, body, mut bytes) = (Procedure::remote(number), body.finish(), Vec::new());
        let call = Message { procedure, kind: Message::CALL, serial: 1, status: 0, body };
        call.write(&mut bytes).map(|()| bytes).unwrap()
    };
    calls.into_iter().map(encode).collect()
}

pub fn feed(input: &[u8]) -> Option<()> {
    let mut rest = input;
    let message = Message::read(&mut rest).ok()?;
    // libvirtd must get exactly the bytes that were sent.
    let mut forwarded = Vec::new();
    message.write(&mut forwarded).unwrap();
    assert_eq!([&forwarded, rest].concat(), input);

    let descriptors = descriptors_after(&message).ok()?;
    let call = Call::parse(&message)?;
    assert_eq!(descriptors, 0, "a call that is served would lose its descriptors");
    if let Call::Perform(_, order) = call {
        assert!(order.uri.starts_with("qemu") && !order.uri.starts_with("qemu+ext"), "{order:?}");
        assert!(order.host.bytes().all(|byte| byte.is_ascii_graphic()), "{order:?}");
        assert!(order.bandwidth != Some(0));
    }
    Some(())
}
