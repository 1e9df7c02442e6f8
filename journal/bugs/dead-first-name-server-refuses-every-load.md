# One dead name server refused every load

**Symptom.** With the first of two name servers down, each lookup took 5 s. Every load failed after 30 s, and a restarted coordinator stayed out of etcd.

**Cause.** Five places looked names up while something waited. A file's connection spent its 1.5 s on the lookup. So did each call to etcd, and the
supervisor's loop before a redial. Links shared one resolver thread, so one slow name delayed all, numeric addresses too. An agent without `--name` looked
every member up in turn. And etcd itself gives up a dial after 1.4 s, lookup included.

**Fix.** `io/names` keeps each name's last addresses for the process, and refreshes each on a thread of its own. Callers never wait for a refresh, and a
failed one keeps the old answer. Until a first lookup succeeds, a member is dialled where its own authenticated link came from, and a coordinator reaches
its own etcd on loopback. etcd gets `RES_OPTIONS=timeout:1`.

**Limit.** etcd resolves its peers' names itself, and checks certificates against them, so it cannot be given numbers. With two dead servers first, each
of its lookups outlasts a dial. That was expected to keep a restarted coordinator out, but one returned in five tries of five, and all three in two of two.

**Test.** `tests/cases/operator/dead-first-name-server-refuses-every-load` and `two-dead-name-servers`.
