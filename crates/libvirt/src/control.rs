//! Whether a call on a domain would have to wait for another's job.

use std::time::Duration;

use crate::message::Procedure;
use crate::xdr::Decoder;
use crate::{Connection, Domain, Error};

const GET_CONTROL_INFO: Procedure = Procedure::remote(229);

/// `VIR_DOMAIN_CONTROL_JOB` and `VIR_DOMAIN_CONTROL_OCCUPIED`.
const BUSY_STATES: [u32; 2] = [1, 2];

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Connection {
    /// Whether some call has had the domain's job, or its monitor, for longer than `limit`. One that
    /// began later is waited for, until it ends or reaches that limit.
    pub fn is_stuck(&mut self, domain: &Domain, limit: Duration) -> Result<bool, Error> {
        let mut before = Duration::ZERO;
        loop {
            match self.busy_for(domain)? {
                Some(time) if time > limit => return Ok(true),
                // A shorter time is that of another call.
                Some(time) if time >= before => before = time + Duration::from_millis(1),
                _ => return Ok(false),
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// This call itself needs no job.
    fn busy_for(&mut self, domain: &Domain) -> Result<Option<Duration>, Error> {
        let reply = self.call(GET_CONTROL_INFO, domain.encode().u32(0))?;
        let mut reply = Decoder::new(&reply);
        let (state, _details, ms) = (reply.u32()?, reply.u32()?, reply.u64()?);
        Ok(BUSY_STATES.contains(&state).then(|| Duration::from_millis(ms)))
    }
}
