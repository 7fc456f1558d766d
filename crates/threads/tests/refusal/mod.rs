//! For the tests of each daemon, which include this file.

use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

/// From now on this process can start no thread. It needs no root.
pub fn refuse_threads() {
    let calls = [libc::SYS_clone, libc::SYS_clone3].map(|call| (call, Vec::new()));
    let (refusal, arch) = (SeccompAction::Errno(libc::EAGAIN as u32), std::env::consts::ARCH);
    let filter =
        SeccompFilter::new(calls.into(), SeccompAction::Allow, refusal, arch.try_into().unwrap());
    seccompiler::apply_filter_all_threads(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}
