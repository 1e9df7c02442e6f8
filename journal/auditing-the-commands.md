# Auditing the rule tables through the commands

## The problem

Tables, expiry, watching, counters, words, large changes, `reclaim`, a changing fleet and remote clients arrived together. The
[audit](audit.md) learnt the order of changes from an agent of its own, which wraps the replica. That agent is not the shipped one, and a
wrapper silently drops each call that `Replica` gains. Its changes follow from their ids, so every feature would be written in C++ and again in Python.

## Choices

| Question | Options | Choice, and why |
|---|---|---|
| Where the order comes from | A wrapped replica; a search over orders; `rules watch` | The watchers, on every host. They give only order and time. The effect is replayed from the text that was sent, so a watcher that lies fails the replay |
| How to cut a shipped agent off | A hook in the agent; network namespaces | `harness/namespaces`, which also cuts etcd and the remote API. It needs root |
| The model | One more; one for both | `auditor/model.py`, which the transaction runs now use too. `tests/cases/lib/history` still has its own |
| How to plant bugs | A shim; forging the record | Forging, since nothing stands between the audit and a command. It shows that a check can fail, not that the runs reach such a bug |

## What it found

| Found by | Fault |
|---|---|
| `counters` | With no root, `rules counters` summed only the hosts of its own cluster file, and named none as missing: 7,829 packets of about 29,000 |
| `tables` | On a host that was a moment behind, a table's name still meant a deleted table, so commands said that the new one did not exist |

Both are fixed. The older runs, which send one record in 3,000 at the largest size, also met the rise of that size to 8 MiB. On three shared cores, the root
changed eight times in five runs with no fault of a coordinator, each time with such a record in flight, and updates stopped for up to 2.6 s. No answer was wrong.

## Wrong guesses

- The model took a load's time in `rules watch` to be when its deadlines begin. They begin when it is logged, up to seconds earlier, as the manual says.
  Each policy now has a rule whose deadline tells that time. A rollback has no such rule, so the judge goes by what next happens to a rule that expired
  during the command. It can still guess wrong if another load comes before any expiry does.
- Where a load has more lines with one match than the table has rules, the model gave the surplus lines nothing. They inherit too, which the manual now says.
  The runs now draw no shared matches, and so do not check that pairing.

## What is not checked

No deadline is judged, except that no rule is overdue at the end. ICMP's terms, rules that share a number, a remote client's rights and the Python client
are left to the project's own tests. A power loss here keeps unflushed writes.
