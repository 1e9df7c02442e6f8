# Fixes that are held back

Three testers of 1021e1b found 28 bugs, and the audit two more. Most have a fix, a case and a journal file in the commits from e183ef5 to 774e3cd, with
fixes for several older known issues, stricter checks and four seeded suites. Those commits have not met the sanitizers, the newer compilers,
the whole suite or a second tester, so 72a727d takes them out of the tree. The README lists their bugs as open.

To bring them back, revert 72a727d and follow `journal/held-back-notes.md`, which returns with them. Keep this tree's form of
`change-rejected-before-upgrade-takes-effect-after`, which is fixed here. Then remove this file.

Four bugs have a case there but no fix: `up-through-link-starts-empty-twin`, `rebuilt-cluster-admits-revoked-host`,
`up-fails-for-good-with-left-revoked-host` and `upgrade-stops-host-with-full-disk`.

`.ci/run systemd` failed on 1021e1b: after every agent was killed, a `rules` command exited with "coordinator1 is a coordinator". That is the symptom of
`rules-exit-2-while-hosts-agent-restarts`; the stage has not run with its fix.
