# A connection from before step 3 kept the old authority

**Found by** a tester of the operator's tools.

**Symptom.** A peer that connected before the last step of a rotation, and shook hands after it, got a link with its old
certificate.

**Cause.** A connection's TLS context is fixed as it is accepted, and the sweep passed over peers that had not greeted.

**Fix.** The greeting checks the certificate again if trust has changed since the connection was made, and the sweep covers
every connection whose handshake is over.

**Test.** `tests/cases/operator/old-authority-link-survives-rotation` and `Links.EndAWaitingStreamWhenItsAuthorityIsDropped`.

**Cost.** None expected.
