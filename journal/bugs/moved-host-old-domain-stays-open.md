# A folder that moved to another disk lost its domain, which stayed open

**Found by** A tester of the operator's commands.

**Symptom** The agent refused its own domain. Given a new one, it left the old one open, and readers there got replaced
rules for ever.

**Cause** A folder was known by its path or its inode, and a move between file systems changes both.

**Fix** A folder also keeps its domain if the recorded path no longer holds that member's folder. A domain that cannot
be closed is not proved gone.

**Test** `tests/cases/members/moved-host-old-domain-stays-open`.

**On the way** The case assumed that the agents refuse the move. It now requires that they accept it, and then moves the
folders again with new domains.

**Cost** None expected.
