# Starved coordinators spend their CPU on handshakes and on replacing each other

**Found by** A test: `overload-starved` of the audit, with seed 1033197. No root lasted, in 41 epochs, and the run gave up.

**Symptom** On 32 cores that seed puts the cluster, at its highest load, on one core. The planted run of the same name has the same seed, and so takes the same
core. Two such runs on one core, or one beside 6 to 24 busy loops, had a new root every second or two, although etcd mostly served.

Nothing was lost in any of these runs. The missing replicas and the handlers that had not run are what the end checks say of every run that gives up:
it kills its processes before they take stock. `grace`, `in-force`, `intact` and `one-log` held throughout.

**Cause** Two loops, each of which feeds itself. 0.4.0 has the same code and timeouts for both; it was not run under this load.

- A member that hears nothing for 0.55 s drops its connection, and one that looks for a parent does so every 0.8 s. That is meant to escape TCP's backoff after a
  partition. A starved coordinator then spent most of its CPU on TLS handshakes that were given up before they ended, and so stayed late.
- A late root is replaced. The new one replays the log and is sent every backlog again, which makes it late.

**Fix** [Starvation is now measured](starved-coordinators-find-no-root.md), which ends both loops. In an earlier attempt (fac831d8), a reset kept a connection on which TCP had no trouble, for up to 10 s of silence. And a coordinator that lost the root's seat while it
waited for a core most of the time doubled its timeouts, up to 16 times, for as long as it stayed short of CPU.

| On one core, one run each | Before: epochs | After |
|---|---|---|
| Two runs together, the one that finished | 40 | 11 |
| The other, which gave up | 38 | 5 |

**It was undone.** The run could still give up: in both builds one of the two waited over 60 s for the third coordinator to serve. And a tester showed that the kept
connections held frees for over 2 s after a heal, with no shortage of CPU: after two one-way cuts in a row, and behind a proxy. That is worse than the bug.

**Test** `tests/cases/members/starved-coordinators-find-no-root` shows [the same symptom](starved-coordinators-find-no-root.md).

**On the way** Longer timeouts alone were worse than nothing: the root lasted, but drowned in handshakes, and in two runs of two a host never joined. Sparing only unfinished
handshakes was too little, and sparing all sound connections without the timeouts still left 28 epochs beside 12 loops, where there had been 92.
A first form of the doubling counted every brief epoch, so repeated kills on a busy machine could have slowed a takeover.

**Cost** None.

Narrower forms of both changes have [since eased it](starved-coordinators-find-no-root.md).
