//! Runs system calls on a sleeping thread of another process, and gives the thread back unchanged.
//!
//! # The hazard
//!
//! The agent may die at any moment, and the kernel then lets the thread go on with whatever registers
//! it has. So before they change, its state is put on its stack as a [signal frame](super::sigframe),
//! and each call is a `syscall; ret` that returns into `rt_sigreturn`. A thread that is let go early
//! ends the call, and restores itself. CRIU protects its tracees in the same way.
//!
//! Signals are blocked meanwhile, and stay pending.

use std::ops::Range;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use libc::user_regs_struct as Registers;
use zerocopy::IntoBytes;

use super::ptrace::{SLEEPS, Thread};
use super::seccomp::Filters;
use super::{refused, sigframe};
use crate::process::Process;
use crate::{Error, procfs};

/// How long it looks for a sleeping thread.
const TIMEOUT: Duration = Duration::from_secs(10);

const SYSCALL_BYTES: u64 = 2;
/// Arguments with which `rt_sigprocmask` does nothing.
const NO_CHANGE: [u64; 4] = [0, 0, 0, 8];

const NO_SYSCALL: u64 = u64::MAX;

/// A thread that is stopped, and safe to abandon.
pub struct Tracee<'a> {
    process: &'a Process,
    thread: Thread,
    gadget: u64,
    filters: Filters,
    /// The thread's own registers, about to restart the call that it slept in.
    saved: Registers,
    frame: sigframe::Placement,
    /// It is to [restore itself](Self::leave_in).
    is_left: bool,
}

/// Whether a thread will do that sleeps in this system call, with these first arguments.
pub type Suits = fn(i64, [u64; 3]) -> bool;

/// Stops a sleeping thread of `process` for `work`.
pub fn borrow_thread<T: Send>(
    process: &Process,
    suits: Suits,
    work: impl FnOnce(&mut Tracee) -> Result<T, Error> + Send,
) -> Result<T, Error> {
    let trace = || {
        let gadgets = Gadgets::find(process).map_err(refused("find its system call stubs"))?;
        let (thread, registers) = stop_a_sleeper(process, suits).map_err(refused("trace it"))?;
        let mut tracee = Tracee::prepare(process, thread, registers, gadgets)?;
        let outcome = work(&mut tracee);
        // After an error the thread restores itself.
        _ = tracee.restore();
        outcome
    };
    // A tracee is let go when its tracing thread ends, even one that cannot be stopped or has died.
    thread::scope(|scope| {
        let tracer = thread::Builder::new().name("inject".into()).spawn_scoped(scope, trace);
        tracer.map_err(refused("start a thread"))?.join().expect("the tracer panicked")
    })
}

impl<'a> Tracee<'a> {
    fn prepare(
        process: &'a Process,
        thread: Thread,
        mut saved: Registers,
        gadgets: Gadgets,
    ) -> Result<Self, Error> {
        (saved.rax, saved.rip) = (saved.orig_rax, saved.rip - SYSCALL_BYTES);
        saved.orig_rax = NO_SYSCALL;

        let inspect = || {
            let status = fs::read_to_string(format!("/proc/{}/status", thread.0))?;
            let field = |key| procfs::field(&status, key).unwrap_or_default();
            if field("x86_Thread_features").contains("shstk") {
                return Err(io::Error::other("it has a shadow stack"));
            }
            let filters = match field("Seccomp") {
                "" | "0" => Filters::default(),
                _ => thread.filters()?,
            };
            // What it would run if it were let go at once.
            filters.check(libc::SYS_rt_sigprocmask, NO_CHANGE, gadgets.syscall_ret)?;
            filters.check(libc::SYS_rt_sigreturn, [0; 4], gadgets.sigreturn + 7)?;
            Ok(filters)
        };
        let filters = inspect().map_err(refused("make sure that its sandbox would spare it"))?;

        let protect = || {
            let (mask, xsave) = (thread.signal_mask()?, thread.xsave()?);
            let (frame, bytes) = sigframe::build(&saved, mask, xsave, gadgets.sigreturn)?;
            process.write(frame.start, &bytes)?;
            let this = Self {
                process,
                thread,
                gadget: gadgets.syscall_ret,
                filters,
                saved,
                frame,
                is_left: false,
            };
            // In this order: from the first on, it would restore its mask too.
            this.thread.set_registers(&this.registers_for(libc::SYS_rt_sigprocmask, NO_CHANGE))?;
            this.thread.block_signals()?;
            io::Result::Ok(this)
        };
        protect().map_err(refused("save its thread's state"))
    }

    /// Runs a system call that does not block, and gives its result.
    pub fn call<const N: usize>(&mut self, number: i64, given: [u64; N]) -> io::Result<u64> {
        let arguments = std::array::from_fn(|index| given.get(index).copied().unwrap_or(0));
        self.filters.check(number, arguments, self.gadget)?;
        self.thread.set_registers(&self.registers_for(number, arguments))?;
        // Its entry, and its exit.
        self.thread.run_to_syscall_stop()?;
        self.thread.run_to_syscall_stop()?;
        match self.thread.registers()?.rax {
            error if error.wrapping_neg() < 4096 && error != 0 => {
                Err(io::Error::from_raw_os_error(error.wrapping_neg() as i32))
            }
            result => Ok(result),
        }
    }

    /// Has the thread call `function` once it is let go, and then restore itself. No call may follow this.
    pub fn leave_in(&mut self, function: u64, [first, second]: [u64; 2]) -> io::Result<()> {
        // The frame begins with a return address, and is aligned as a function expects its stack to be.
        let registers = Registers { rip: function, ..self.registers_for(0, [first, second, 0, 0]) };
        self.thread.set_registers(&registers)?;
        self.is_left = true;
        Ok(())
    }

    /// Whether the filters that it had when it was stopped allow that call.
    pub fn may_call(&self, number: i64, arguments: [u64; 4]) -> bool {
        self.filters.check(number, arguments, self.gadget).is_ok()
    }

    fn registers_for(&self, number: i64, [rdi, rsi, rdx, r10]: [u64; 4]) -> Registers {
        let (rip, rsp, rax) = (self.gadget, self.frame.start, number as u64);
        Registers { rip, rsp, rax, rdi, rsi, rdx, r10, r8: 0, r9: 0, ..self.saved }
    }

    /// The address of [`sigframe::SCRATCH_WORDS`] that calls may use.
    pub fn scratch(&self) -> u64 {
        self.frame.scratch
    }

    pub fn write_scratch(&mut self, words: &[u64]) -> io::Result<()> {
        assert!(words.len() <= sigframe::SCRATCH_WORDS);
        self.process.write(self.scratch(), words.as_bytes())
    }

    pub fn read_scratch<const N: usize>(&self) -> io::Result<[u64; N]> {
        let mut words = [0; N];
        self.process.read_at(self.scratch(), words.as_mut_bytes())?;
        Ok(words)
    }

    fn restore(mut self) -> io::Result<()> {
        if !self.is_left {
            // By a call of its own, since `PTRACE_SETSIGMASK` would not have it look for pending signals.
            let set_mask = [libc::SIG_SETMASK as u64, self.frame.signal_mask, 0, 8];
            self.call(libc::SYS_rt_sigprocmask, set_mask)?;
            self.thread.set_registers(&self.saved)?;
        }
        Ok(self.thread.detach()?)
    }
}

/// glibc has under 2 MiB of code, and the process can give that name to a mapping of any size.
pub const MAX_LIBRARY_BYTES: u64 = 8 << 20;

/// Two stubs of the process's C library.
#[derive(Clone, Copy)]
struct Gadgets {
    /// `syscall; ret`
    syscall_ret: u64,
    /// `mov rax, 15; syscall`, to which signal handlers return.
    sigreturn: u64,
}

impl Gadgets {
    fn find(process: &Process) -> io::Result<Self> {
        let maps = procfs::maps(process.as_fd())?;
        let library = procfs::areas(&maps).find(|it| it.is_code && it.path.contains("/libc.so"));
        let Range { start, end } = library.ok_or(io::Error::other("it has no glibc"))?.addresses;
        let mut code = vec![0; (end - start).min(MAX_LIBRARY_BYTES) as usize];
        process.read_at(start, &mut code)?;
        let find = |stub: &[u8]| {
            let offset = code.windows(stub.len()).position(|window| window == stub);
            offset.map(|offset| start + offset as u64).ok_or(io::ErrorKind::NotFound)
        };
        let sigreturn = find(b"\x48\xc7\xc0\x0f\0\0\0\x0f\x05")?;
        Ok(Self { syscall_ret: find(b"\x0f\x05\xc3")?, sigreturn })
    }
}

/// Stops a thread in a call that it can restart. Prefers the oldest but the main one: in QEMU that
/// is `call_rcu`, which nearly always sleeps and which nothing waits for.
fn stop_a_sleeper(process: &Process, suits: Suits) -> io::Result<(Thread, Registers)> {
    let (deadline, tasks) = (Instant::now() + TIMEOUT, format!("/proc/{}/task", process.pid()));
    while Instant::now() < deadline {
        let names = fs::read_dir(&tasks)?.flatten().map(|entry| entry.file_name());
        let mut threads: Vec<i32> = names.filter_map(|it| it.to_str()?.parse().ok()).collect();
        threads.sort_by_key(|&id| id == process.pid());
        for id in threads {
            let is_asleep = || match fs::read_to_string(format!("{tasks}/{id}/syscall")) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Err(error),
                call => Ok(call.ok().as_deref().and_then(parse_call).is_some_and(
                    |(number, arguments)| SLEEPS.contains(&number) && suits(number, arguments),
                )),
            };
            if !is_asleep()? {
                continue;
            }
            let thread = Thread::seize(id)?;
            // Its id cannot go to another thread now, but it may have done so before.
            fs::metadata(format!("{tasks}/{id}")).and_then(|_| process.check())?;
            match thread.stop_if_asleep()? {
                Some(at) if suits(at.orig_rax as i64, [at.rdi, at.rsi, at.rdx]) => {
                    return Ok((thread, at));
                }
                Some(_) => thread.detach()?,
                None => {}
            }
        }
        thread::sleep(Duration::from_millis(1));
    }
    Err(io::Error::other("none of its threads is ever idle"))
}

/// Reads `/proc/PID/task/TID/syscall`.
fn parse_call(text: &str) -> Option<(i64, [u64; 3])> {
    let mut words = text.split(' ');
    let number = words.next()?.parse().ok()?;
    let mut argument = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
    Some((number, [argument()?, argument()?, argument()?]))
}
