//! What goes wrong round a move that has been committed.

use std::fs;

use decant_api::agent::{Attempt, Resolve};
use decant_api::{Phase, VmState};

use crate::support::{Host, until};
use crate::{hosts, plan, spec, states};

/// Commits a move that has no postcopy timeout. The destination's VMM is then in its resume, until what
/// is returned lets it go on.
async fn commit(a: &Host, b: &Host) -> (Attempt, impl FnOnce() + use<>) {
    let vm = a.api.start_vm(&spec("vm", 2)).await.unwrap();
    let mut outgoing = plan(1, &vm, a, b);
    let parameters = &mut outgoing.attempt.parameters;
    (parameters.max_downtime_ms, parameters.postcopy_timeout_ms) = (60_000, None);
    b.api.incoming(&outgoing.attempt).await.unwrap();
    let home = b.home("vm");
    fs::write(home.join("hold-resume"), "").unwrap();
    a.api.outgoing(&outgoing).await.unwrap();
    until(async || fs::read_to_string(home.join("call")).ok().filter(|it| it == "resume")).await;
    (outgoing.attempt, move || fs::remove_file(home.join("hold-resume")).unwrap())
}

/// One agent is killed after the commit, and the next has `setting` in place of the port's.
async fn finish_with(side: usize, setting: &str) {
    let (mut hosts, _certs) = hosts(["a", "b"]).await;
    let (_, go_on) = commit(&hosts[0], &hosts[1]).await;
    let host = &mut hosts[side];
    host.kill_agent();
    go_on();
    let config = fs::read_to_string(host.path("config")).unwrap();
    fs::write(host.path("config"), config.replace("stream_port = 7802", setting)).unwrap();
    host.restart().await;
    hosts[0].report_when(|report| report.migrations[0].phase == Phase::Completed).await;
    hosts[1].report_when(|report| states(report) == [VmState::Running]).await;
}

#[tokio::test]
async fn h28_a_move_ends_though_its_source_comes_back_with_other_zero_pages() {
    finish_with(0, "stream_port = 7802\nzero_pages = 'literal'").await;
}

#[tokio::test]
async fn h28_a_move_ends_though_its_destination_comes_back_with_other_zero_pages() {
    finish_with(1, "stream_port = 7802\nzero_pages = 'literal'").await;
}

#[tokio::test]
async fn h28_a_move_ends_though_its_destination_comes_back_on_another_port() {
    finish_with(1, "stream_port = 7803").await;
}

/// A host whose held copy was told to resume, and whose agent died before the VMM had answered.
async fn interrupt_resume() -> (Host, Resolve, impl Sized) {
    let ([mut a, b], certs) = hosts(["a", "b"]).await;
    let (attempt, _) = commit(&a, &b).await;
    a.kill_agent();
    drop(b);
    fs::remove_file(a.path(&format!("state/engine/{}.json", attempt.id))).unwrap();
    assert_eq!(states(&a.restart().await), [VmState::Held]);
    let (home, api) = (a.home("vm"), a.api.clone());
    fs::write(home.join("hold-resume"), "").unwrap();
    let resolve = Resolve { epoch: attempt.epoch, resume: true, is_elsewhere: false };
    let request = tokio::spawn(async move { api.resolve_vm("vm", &resolve).await });
    until_called(&a, "resume").await;
    a.kill_agent();
    request.await.unwrap().unwrap_err();
    fs::remove_file(home.join("hold-resume")).unwrap();
    (a, resolve, certs)
}

async fn until_called(host: &Host, call: &str) {
    let path = host.home("vm").join("call");
    until(async || fs::read_to_string(&path).ok().filter(|it| it == call)).await;
}

#[tokio::test]
async fn a_resume_that_was_not_confirmed_waits_for_a_new_order() {
    let (mut a, resolve, _certs) = interrupt_resume().await;
    assert_eq!(states(&a.restart().await), [VmState::Held]);
    until_called(&a, "pause").await;
    a.api.resolve_vm("vm", &resolve).await.unwrap();
    until_called(&a, "resume").await;
    assert_eq!(states(&a.api.report().await.unwrap()), [VmState::Running]);
}

#[tokio::test]
async fn a_copy_whose_resume_was_not_confirmed_can_be_discarded() {
    let (mut a, resolve, _certs) = interrupt_resume().await;
    a.restart().await;
    a.api.resolve_vm("vm", &Resolve { resume: false, ..resolve }).await.unwrap();
    a.until_bare().await;
}

#[tokio::test]
async fn c22_a_source_that_is_told_to_stop_waiting_holds_its_copy() {
    let ([a, mut b], _certs) = hosts(["a", "b"]).await;
    let (attempt, _) = commit(&a, &b).await;
    b.kill_agent();
    drop(b);
    a.api.stop_waiting(attempt.id).await.unwrap();
    a.report_when(|report| states(report) == [VmState::Held]).await;
}
