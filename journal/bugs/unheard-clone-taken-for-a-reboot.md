# A new root took a clone for a reboot

**Found by** A reader of the code.

**Symptom** A copy of a host's disk, with its machine-id and its firmware's UUID, released the original's incarnation if
the root had changed since the original was last heard. Frees then ran under the original's readers.

**Cause** Only the root that heard the original knew that it lived after the copy had booted. A refusal is logged, but
here the copy had not yet asked that root.

**Fix** The root and the standbys ask each other how long ago each member was last heard, and each keeps the answers on
its own monotonic clock. So the knowledge passes through takeovers and rolling restarts.

**Test** `tests/cases/members/unheard-clone-taken-for-a-reboot`, and
`ProtocolScenario.ACloneIsKnownToCoordinatorsThatNeverHeardTheOriginal`.

**On the way** Ages in the root's announcements would be simpler. But one that waits in a paused standby's socket makes
a dead host seem alive, and its true reboot then needs a fence. So an age counts back from the moment of asking.
What remains is in [clone-unknown-after-every-coordinator-reboots.md](clone-unknown-after-every-coordinator-reboots.md).

**Cost** A new message in wire format 4. Each standby exchanges about 22 bytes for each member with the root, twice a second.
