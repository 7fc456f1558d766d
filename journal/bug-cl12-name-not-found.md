# CL12. One controller's lost name failed every command

**Found by** the tester of the clients. With `--controller one:7400,two:7400` and no `two`, each command exited with 2, though `one` led.

**Cause.** Each name had to resolve while the flags were parsed.

**Fix.** A command uses those that resolve. The doctor and `certs revoke`, which must reach every controller, name the others.

**Test.** `a_controller_whose_name_is_not_found_keeps_no_command_from_the_others` in `decant/tests/cli/mishaps.rs`.
