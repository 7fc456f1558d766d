//! Predicts what a thread's seccomp filters would do about a system call.
//!
//! A filter may kill the process for a call that it dislikes, so no call is injected without asking.
//! `PTRACE_O_SUSPEND_SECCOMP` would not do: it ends when the tracer dies, perhaps in mid-call.

use std::io;

use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP, BPF_JSET};
use libc::{BPF_LD, BPF_RET, sock_filter};

pub const AUDIT_ARCH_X86_64: u64 = 0xc000_003e;

/// All of a thread's filters.
#[derive(Default)]
pub struct Filters(Vec<Vec<sock_filter>>);

/// `struct seccomp_data`
type Data = [u64; 8];

impl Filters {
    pub fn add(&mut self, program: &[sock_filter]) {
        self.0.push(program.to_vec());
    }

    /// Fails unless this call, from the `syscall` instruction at `address`, would be carried out.
    pub fn check(&self, number: i64, arguments: [u64; 4], address: u64) -> io::Result<()> {
        let [a, b, c, d] = arguments;
        let data = [number as u64 | AUDIT_ARCH_X86_64 << 32, address + 2, a, b, c, d, 0, 0];
        let allows = |program: &Vec<sock_filter>| {
            let action = run(program, &data).map(|it| it & libc::SECCOMP_RET_ACTION_FULL);
            matches!(action, Some(libc::SECCOMP_RET_ALLOW | libc::SECCOMP_RET_LOG))
        };
        match self.0.iter().all(allows) {
            true => Ok(()),
            false => Err(io::Error::other(format!("its seccomp filter forbids call {number}"))),
        }
    }
}

/// Runs classic BPF, as far as libseccomp emits it. `None` at any other instruction.
fn run(program: &[sock_filter], data: &Data) -> Option<u32> {
    let (mut next, mut accumulator) = (0, 0);
    loop {
        let &sock_filter { code, jt, jf, k } = program.get(next)?;
        let jump = |is_taken| usize::from(if is_taken { jt } else { jf });
        next += 1;
        match (u32::from(code) & 0x07, u32::from(code) & !0x07) {
            (BPF_LD, BPF_ABS) => accumulator = (data.get(k as usize / 8)? >> (k % 8 * 8)) as u32,
            (BPF_ALU, BPF_AND) => accumulator &= k,
            (BPF_JMP, BPF_JA) => next += k as usize,
            (BPF_JMP, BPF_JEQ) => next += jump(accumulator == k),
            (BPF_JMP, BPF_JGT) => next += jump(accumulator > k),
            (BPF_JMP, BPF_JGE) => next += jump(accumulator >= k),
            (BPF_JMP, BPF_JSET) => next += jump(accumulator & k != 0),
            (BPF_RET, 0) => return Some(k),
            _ => return None,
        }
    }
}
