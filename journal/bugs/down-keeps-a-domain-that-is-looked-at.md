# `down` kept a domain that a server was looking at

**Found by** CI, as a rare failure of `server-refuses-loads-after-the-heap-is-raised`.

**Symptom.** With an idle server running, `down` said that the domain was still in use, in 7 of 254 crowded runs. `up` with a larger heap then failed.

**Cause.** A server opens its host's domain five times a second, to see whether it is current. `down` tried the removal once. So did `host remove` and `segments --remove`.

**Fix.** All three try for up to 2 s. Each try examines the domain anew.

**Test.** tests/cases/operator/down-keeps-a-domain-that-is-looked-at.

**Cost.** These commands take 2 s longer if a domain stays in use.
