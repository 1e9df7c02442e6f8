# A host whose disk is full runs under 0.4.0, but does not start after the upgrade

**Promise.** C39 (a host whose disk takes no files goes on), O19 (the changelog's steps are all that an upgrade needs).

**Trigger.** A host's disk is full, which 0.4.0 rides out, restarts included. The new agent exits with "cannot write .../identity.new: No space left on device". Its old incarnation then holds every free of the cluster
until the disk is mended. The message does name the cause.

**Cause.** `claim_domain` calls `Folder::set_domain` (`src/cluster/agent/ownership.cpp`, its last lines), and `Folder::save` (`folder.cpp`) rewrites the file because only its version differs.

**0.4.0** does not have it with its own folders.

**Possible fix.** On a host, let a rewrite that changes only the version fail; `look_at_files` already tries again each second. Or add "each member's disk must take a write" to the changelog.

**Found by** a tester of the operator's tools.
