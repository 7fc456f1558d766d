# GU11. A password reached the logs

**Found by** the tester of the guards. A syntax error on the line of a VNC password put that line in the agent's and the proxy's logs. An unquoted Keystone password of 26 digits was in the controller's error.

**Cause.** Both parsers quote their input, and decant passed their words on.

**Fix.** Of libvirt's syntax error only the first line is kept, where its reply is decoded. Of YAML's only the position is.

**Test.** `a_syntax_error_does_not_quote_the_xml` in `libvirt/src/connection.rs`; `an_error_names_the_line_of_a_password_and_not_the_password` in `fleet/src/openstack/clouds/tests.rs`.
