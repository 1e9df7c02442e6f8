# `dlclose` unloaded a plugin that held the static library

**Found by** a tester of the connectors.

**Symptom.** A crash with a free pending, and an abort after 1,024 reloads.

**Cause.** Only the first copy of the default domain kept itself loaded, though every copy has threads, hooks and keys.

**Fix.** Each copy of the host library, and of the default domain, keeps its own object loaded.

**Test.** `tests/cases/api/plugin-with-static-library-is-unloaded`.

**Cost.** Such a plugin is never unloaded.
