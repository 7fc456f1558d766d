//! A short soak test. `make soak` runs long ones.

use crate::support::{lab, text};

#[test]
fn a_soak_test_finds_no_violation() {
    let output = lab(&["soak", "local", "--seed", "1", "--seconds", "30"]).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
}
