# `host remove` took a revocation for the root's reply

**Found by** following `docs/guide/hosts.md` on the Debian package. It happened in one removal of seven.

**Symptom.** The command printed a JSON parser's error and exited with 2. The host was removed, but its agent ran on and the cluster file still listed it.

**Cause.** A removal revokes the host's certificates, and a coordinator sends a new revocation to every peer that has greeted it, also the
command's own connection. `Requests::call_on` took the next frame for its reply, whatever its type.

**Fix.** It waits for a frame of the type `kReply`.

**Test.** `Links.ACallOnAStreamDoesNotTakeARevocationForItsReply`.
