# After `down`, a container that was made again freed nothing

**Found by** A tester of this release's fixes.

**Symptom** `up` succeeded in the new container, and no change came into force until a fence.

**Cause** A segment on a mount that is out of sight is no longer taken for gone. `down` had the proof when it removed
the domain, and threw it away.

**Fix** `down` notes the domain's id in the host's folder, and the next agent takes that as proof.

**Test** `tests/cases/members/new-shm-after-clean-down-holds-frees`.

**Cost** A new file, `destroyed-domains`, and a flush for each host in `down`.
