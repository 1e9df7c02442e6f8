# A program that had ended still kept a domain from being upgraded or exported

- **Found by:** one failure of the case `domain-locked-by-0-4-0-after-status-is-refused` in CI.
- **Symptom:** Just after the last old program had been reaped, the new one was told that the domain "is in use by an earlier release". An export or a `--vouch` could be refused in the same way.
- **Cause:** A segment's lock lasts as long as any mapping of it. A tool that is reading a process's files in `/proc`, as `ps` does, holds that process's mappings, and takes them down itself afterwards. Beside such a reader, 20 of 25 opens were refused.
- **Fix:** Each step that needs the file to itself asks again for up to 2 s before it refuses. None of 25 opens was then refused. A refusal that is right now takes 2 s.
- **Test:** `ReleasedSegment.OpensIfAnOldProcessLetsGoAMomentLater` and `Backup.ADomainThatIsClosedAMomentLaterIsExported`.
