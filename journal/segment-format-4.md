# Shutting out running programs of earlier releases

Releases 0.4.0 and 0.5.0 shared format 3, so their programs could use one segment. Every fix then had to work beside a program that lacked it. Two could not:
[an old sweep leaked blocks](bugs/old-reader-leaks-annexed-spans.md), and an old `mlockall` made a sound domain look like a copy.

**Decision.** Format 4. An old program refuses it by its number, and the upgrade waits until no old program has the file open. That deleted the second timetable, the lock
that both kinds of holder could see, and the settling of old regions in every lookup of a name, which is now one step of the upgrade.

The upgrade keeps the id and the membership word of a format 3 segment, since an agent refuses a domain whose id has changed. The header, the tracker and the cores'
records are made afresh at the file's end, and their old sizes are frozen in `upgrade.cpp`, so the tracker can change with no migration.

**Rejected.** Letting observers upgrade would keep `status` working on a domain at rest. But `gracetree metrics` opens every domain, and one that came between two runs of an old
program would lock that program out for good. The one exception is a default domain that its process left behind, which is upgraded only to be removed.
