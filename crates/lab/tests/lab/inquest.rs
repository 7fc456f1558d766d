//! A short inquest. `make inquest` runs long ones.

use crate::support::{Cores, lab, text};

#[test]
fn an_inquest_finds_no_breach() {
    let _cores = Cores::take(8);
    let output = lab(&["inquest", "--seed", "1", "--seconds", "30"]).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
}
