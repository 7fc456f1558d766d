//! The `ptrace` requests for one thread.
//!
//! Stops are only ever peeked at (`WNOWAIT`), since the kernel drops the signal of a stop whose
//! tracer has collected it and then died.

use std::time::{Duration, Instant};
use std::{io, thread};

use libc::user_regs_struct as Registers;
use rustix::io::Errno;

use super::seccomp::Filters;
use crate::userfault::last_errno;

/// How long a thread may take to stop.
const TIMEOUT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_micros(20);

/// Calls in which a thread may be borrowed. They can be interrupted and restarted with no effect.
pub const SLEEPS: [i64; 3] = [libc::SYS_futex, libc::SYS_ppoll, libc::SYS_clock_nanosleep];

/// `ERESTARTSYS`, `ERESTARTNOINTR`, `ERESTARTNOHAND` and `ERESTART_RESTARTBLOCK`.
const RESTARTS: [i64; 4] = [-512, -513, -514, -516];

const SYSCALL_STOP: i32 = libc::SIGTRAP | 0x80;

/// A thread that the calling one traces, by its id.
pub struct Thread(pub i32);

impl Thread {
    pub fn seize(id: i32) -> Result<Self, Errno> {
        // Without the option, a system call stop would turn into a fatal `SIGTRAP` if the tracer died.
        let this = Self(id);
        this.command(libc::PTRACE_SEIZE, libc::PTRACE_O_TRACESYSGOOD).map(|()| this)
    }

    /// If it had woken, or was about to take a signal, it is let go untouched.
    pub fn stop_if_asleep(&self) -> io::Result<Option<Registers>> {
        self.command(libc::PTRACE_INTERRUPT, 0)?;
        let (signal, registers) = (signal_of(self.await_stop()?), self.registers()?);
        let is_asleep = SLEEPS.contains(&(registers.orig_rax as i64))
            && RESTARTS.contains(&(registers.rax as i64));
        if is_asleep && signal == 0 {
            return Ok(Some(registers));
        }
        self.command(libc::PTRACE_DETACH, signal)?;
        Ok(None)
    }

    pub fn run_to_syscall_stop(&self) -> io::Result<()> {
        let (deadline, mut signal) = (Instant::now() + TIMEOUT, 0);
        while Instant::now() < deadline {
            self.command(libc::PTRACE_SYSCALL, signal)?;
            match self.await_stop()? {
                SYSCALL_STOP => return Ok(()),
                // `SIGSTOP` cannot be blocked. This thread joins the stop when it is let go.
                stop => signal = signal_of(stop),
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// Gives the stop's code: a signal, with any ptrace event in the next byte.
    fn await_stop(&self) -> io::Result<i32> {
        let flags = libc::WSTOPPED | libc::WEXITED | libc::WNOWAIT | libc::WNOHANG | libc::__WALL;
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let is_last_look = Instant::now() > deadline;
            // SAFETY: all zeros is a valid `siginfo_t`, which is what `waitid` writes to.
            let (result, info) = unsafe {
                let mut info: libc::siginfo_t = std::mem::zeroed();
                (libc::waitid(libc::P_PID, self.0 as _, &raw mut info, flags), info)
            };
            match (result, info.si_code) {
                (0, 0) if is_last_look => return Err(io::ErrorKind::TimedOut.into()),
                (0, 0) => thread::sleep(POLL),
                // SAFETY: a stop has a status.
                (0, libc::CLD_TRAPPED) => return Ok(unsafe { info.si_status() }),
                (0, _) => return Err(Errno::SRCH.into()),
                _ => return Err(io::Error::last_os_error()),
            }
        }
    }

    pub fn detach(&self) -> Result<(), Errno> {
        self.command(libc::PTRACE_DETACH, 0)
    }

    /// Makes one of the requests that take only a number.
    fn command(&self, request: u32, data: i32) -> Result<(), Errno> {
        // SAFETY: callers pass no request that takes a pointer.
        unsafe { self.request(request, 0, data as usize as *mut ()) }.map(drop)
    }

    pub fn registers(&self) -> Result<Registers, Errno> {
        // SAFETY: all zeros are valid registers, and the request writes that structure.
        unsafe {
            let mut registers: Registers = std::mem::zeroed();
            self.request(libc::PTRACE_GETREGS, 0, &raw mut registers).map(|_| registers)
        }
    }

    pub fn set_registers(&self, registers: &Registers) -> Result<(), Errno> {
        // SAFETY: the request only reads that structure.
        unsafe { self.request(libc::PTRACE_SETREGS, 0, &raw const *registers as *mut ()) }.map(drop)
    }

    /// The mask that it has outside the call, if that is a `ppoll` with one of its own.
    pub fn signal_mask(&self) -> Result<u64, Errno> {
        let mut mask = 0;
        // SAFETY: the request writes eight bytes.
        unsafe { self.request(libc::PTRACE_GETSIGMASK, 8, &raw mut mask) }.map(|_| mask)
    }

    pub fn block_signals(&self) -> Result<(), Errno> {
        let mut mask = u64::MAX;
        // SAFETY: the request reads eight bytes.
        unsafe { self.request(libc::PTRACE_SETSIGMASK, 8, &raw mut mask) }.map(drop)
    }

    /// The thread's floating-point and vector registers, as `XSAVE` lays them out.
    pub fn xsave(&self) -> Result<Vec<u8>, Errno> {
        const NT_X86_XSTATE: usize = 0x202;
        let mut area = vec![0u8; 64 << 10];
        let mut iovec = libc::iovec { iov_base: area.as_mut_ptr().cast(), iov_len: area.len() };
        // SAFETY: the request writes no more than the `iovec` describes, and then its length.
        unsafe { self.request(libc::PTRACE_GETREGSET, NT_X86_XSTATE, &raw mut iovec) }?;
        area.truncate(iovec.iov_len);
        Ok(area)
    }

    pub fn filters(&self) -> io::Result<Filters> {
        const PTRACE_SECCOMP_GET_FILTER: u32 = 0x420c;
        let mut filters = Filters::default();
        for index in 0.. {
            let blank = libc::sock_filter { code: 0, jt: 0, jf: 0, k: 0 };
            let mut program = vec![blank; libc::BPF_MAXINSNS as usize];
            // SAFETY: the request writes one program, and none is longer than this.
            match unsafe { self.request(PTRACE_SECCOMP_GET_FILTER, index, program.as_mut_ptr()) } {
                Ok(len) => filters.add(&program[..len]),
                Err(Errno::NOENT) => break,
                Err(error) => {
                    return Err(io::Error::other(format!("reading its filters: {error}")));
                }
            }
        }
        Ok(filters)
    }

    /// # Safety
    ///
    /// `data` must be valid for whatever `request` does with it.
    unsafe fn request<T>(
        &self,
        request: u32,
        address: usize,
        data: *mut T,
    ) -> Result<usize, Errno> {
        // SAFETY: the caller vouches for `data`.
        let result = unsafe { libc::ptrace(request, self.0, address, data) };
        usize::try_from(result).map_err(|_| last_errno())
    }
}

/// The signal that a thread at this stop was about to take, or zero.
fn signal_of(stop: i32) -> i32 {
    if stop >> 8 == 0 { stop } else { 0 }
}
