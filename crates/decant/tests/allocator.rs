//! The linker can drop the allocator's options without a word.

use std::process::Command;

#[test]
fn the_program_has_few_arenas() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_decant"));
    command.arg("--version").env("_RJEM_MALLOC_CONF", "confirm_conf:true");
    let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(said.contains("Set conf value: narenas:4"), "{said}");
}
