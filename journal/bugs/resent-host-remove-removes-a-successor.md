# A paused `host remove` removed a later host of that name

**Found by** the review of the design.

**Symptom.** A command that was paused after its request took effect undid a later `host add`. A paused `host add` likewise undid a later removal.

**Cause.** The request is sent until it is done, and the root resolved the name anew each time.

**Fix.** The command first reads the name's last removal, and each request carries it. If that has moved, a removal is done and an addition is refused.

**Test.** `tests/cases/operator/resent-host-remove-removes-a-successor`, which fails on 0.6.0.

**Cost.** One more round trip. The command and the root must be of the same release.
