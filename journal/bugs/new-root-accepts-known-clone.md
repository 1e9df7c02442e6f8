# A new root accepted the proof of a known clone

**Found by** A tester of membership.

**Symptom** After a change of root, frees ran under the original's readers.

**Cause** When the original was last heard was known only to one root.

**Fix** A root that refuses a reboot for that reason logs `Cloned`, and the ledger then takes no reboot as proof against
that incarnation. After a cold start a root also waits one link timeout for the member.

**Test** `tests/cases/members/new-root-accepts-known-clone`, and
`ProtocolRoot.ARebootProvesNothingOfAMemberThatWasHeardAfterIt`.

**On the way** Barring only the clone's boot id would let it through at its next boot. A clone with the same firmware
UUID that first asks a root which never heard the original is still taken for a reboot: telling that would need clocks
that agree between coordinators.

**Cost** A new control and a flag for each member, in format 3. Once a clone is known, the original's true reboot needs
a fence too. Frees resume up to 0.85 s later after a cold start with rebooted hosts; not measured.
