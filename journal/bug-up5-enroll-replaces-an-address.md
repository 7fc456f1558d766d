# UP5. A repeated `enroll` replaced a host's address

**Showed.** A host whose agent had another port became `unreachable`.

**Found by** the third tester of the operator's tools.

**Cause.** `enroll` always added it as `HOST:7401`.

**Fix.** A host that the controller knows keeps its address.

**Test.** `checks/findings/newcomer/offline.sh kept-address`.
