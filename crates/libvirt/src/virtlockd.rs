//! Calls to virtlockd, as libvirtd makes them (`lock_protocol.x`).

use std::io;
use std::path::Path;
use std::time::Duration;

use crate::message::Procedure;
use crate::xdr::Encoder;
use crate::{Connection, Domain, Error};

const SOCKET: &str = "/run/libvirt/virtlockd-sock";
/// Short, so that a frozen virtlockd holds nothing up for long.
const TIMEOUT: Duration = Duration::from_secs(10);

const REGISTER: Procedure = procedure(1);
const ACQUIRE: Procedure = procedure(6);
const RELEASE: Procedure = procedure(7);

const fn procedure(number: u32) -> Procedure {
    Procedure { program: 0x0ea7_beef, number }
}

/// A QEMU, as the owner of leases.
pub struct LeaseOwner(Connection);

impl LeaseOwner {
    /// Connects to this host's virtlockd.
    pub fn connect(domain: &Domain, qemu_pid: i32) -> Result<Self, Error> {
        let mut connection = Connection::connect(SOCKET.as_ref(), TIMEOUT)?;
        // virtlockd tells owners apart by their pid, and asks only that the domain's id is not zero.
        let owner = Encoder::default().fixed(&domain.uuid.0).bytes(&domain.name).u32(1);
        connection.call(REGISTER, owner.u32(qemu_pid.cast_unsigned()).u32(0))?;
        Ok(Self(connection))
    }

    /// Gives up a lease, and says whether this owner had it.
    pub fn release(&mut self, lockspace: &str, lease: &str) -> Result<bool, Error> {
        match self.call(RELEASE, lockspace, lease) {
            Err(Error::Refused { .. }) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Takes a lease for this owner alone.
    pub fn acquire(&mut self, lockspace: &str, lease: &str) -> Result<(), Error> {
        self.call(ACQUIRE, lockspace, lease)
    }

    fn call(&mut self, procedure: Procedure, lockspace: &str, lease: &str) -> Result<(), Error> {
        self.0.call(procedure, Encoder::default().bytes(lockspace).bytes(lease).u32(0)).map(drop)
    }
}

impl Connection {
    /// Has libvirtd make a call to virtlockd, which refuses it. Nothing changes in either.
    pub fn knock_at_virtlockd(socket: &Path) -> Result<(), Error> {
        const VIR_ERR_OPERATION_DENIED: i32 = 29;
        const VIR_ERR_RPC: i32 = 39;
        let uri = format!("qemu+unix:///system?socket={SOCKET}");
        // If a client hangs up on this call, libvirtd serves nobody until virtlockd has answered.
        // So first see that it does answer.
        if let Err(Error::Disconnected(cause)) = Self::open_uri(SOCKET.as_ref(), &uri, TIMEOUT)
            && cause.kind() == io::ErrorKind::TimedOut
        {
            return Err(Error::Unreachable(SOCKET.into(), cause));
        }
        match Self::open_uri(socket, &uri, TIMEOUT) {
            Err(Error::Refused { code: VIR_ERR_RPC, .. }) => Ok(()),
            // libvirt 12.8 makes no such call for a client, so asking again would be of no use.
            Err(Error::Refused { code: VIR_ERR_OPERATION_DENIED, .. }) => Ok(()),
            outcome => outcome.map(drop),
        }
    }
}
