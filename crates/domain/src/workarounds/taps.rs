//! Raises an arriving domain's taps again, if the host's switch has taken them down.
//!
//! Open vSwitch in user space makes a new tap promiscuous by reading its flags and writing them back.
//! If libvirt raises the tap in between, it is down again, and the guest would have no network.

use std::{fs, io};

use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{AddressFamily, SendFlags, SocketFlags, SocketType, sendto, socket_with};

const IFF_UP: u32 = 1;

pub fn raise(tap: &str) -> io::Result<()> {
    const RTM_SETLINK: u16 = 19;
    const REQUEST: u16 = 1;
    if is_up(tap)? {
        return Ok(());
    }
    tracing::warn!(tap, "raising a tap that was taken down after libvirt had raised it");
    // An `nlmsghdr`, and an `ifinfomsg` whose mask changes this flag alone.
    let mut request = [0; 32];
    request[..4].copy_from_slice(&32u32.to_ne_bytes());
    request[4..6].copy_from_slice(&RTM_SETLINK.to_ne_bytes());
    request[6..8].copy_from_slice(&REQUEST.to_ne_bytes());
    request[20..24].copy_from_slice(&read(tap, "ifindex", 10)?.to_ne_bytes());
    request[24..].copy_from_slice(IFF_UP.to_ne_bytes().repeat(2).as_slice());
    let socket = socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, None)?;
    sendto(&socket, &request, SendFlags::empty(), &SocketAddrNetlink::new(0, 0))?;
    // The kernel has acted by the time that the call returns.
    is_up(tap)?.then_some(()).ok_or_else(|| io::Error::other("it is down, and cannot be raised"))
}

fn is_up(tap: &str) -> io::Result<bool> {
    Ok(read(tap, "flags", 16)? & IFF_UP != 0)
}

fn read(tap: &str, attribute: &str, radix: u32) -> io::Result<u32> {
    let text = fs::read_to_string(format!("/sys/class/net/{tap}/{attribute}"))?;
    u32::from_str_radix(text.trim().trim_start_matches("0x"), radix).map_err(io::Error::other)
}
