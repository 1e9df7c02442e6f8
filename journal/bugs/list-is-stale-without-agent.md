# A list was stale while the agent was dead

**Found by** a tester of the operator's tools.

**Symptom.** `rules list` exited with 0 and lacked confirmed changes.

**Cause.** It waited only for the domain's membership word, which stays open with no agent.

**Fix.** The command first logs an empty change and waits until this host has applied it. If it cannot, it exits with 1 and names `--local`.
`RuleClient::list` still gives this host's rules, as its header says.

**Test.** `tests/cases/classifier/list-is-stale-without-agent`.

**Cost.** One commit for each list. With no root, only `--local` lists.
