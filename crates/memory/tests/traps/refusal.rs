//! Makes a system call misbehave.

use rustix::io::Errno;
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

/// Runs `test` on a thread for which `syscall` does nothing and fails with `errno`.
pub fn with_refusal(syscall: i64, errno: Errno, test: impl FnOnce() + Send) {
    let filter = SeccompFilter::new(
        [(syscall, vec![])].into(),
        SeccompAction::Allow,
        SeccompAction::Errno(errno.raw_os_error() as u32),
        std::env::consts::ARCH.try_into().unwrap(),
    );
    let filter = BpfProgram::try_from(filter.unwrap()).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            seccompiler::apply_filter(&filter).unwrap();
            test();
        });
    });
}
