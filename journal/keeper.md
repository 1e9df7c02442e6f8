# Proving a killed agent's disk

With one of three coordinators gone, a kill of another's agent stopped the writers until a person vouched. So did a clean restart of both together,
since each was the other's witness.

| Option | Verdict |
|---|---|
| The agent writes a mark as it goes | etcd acknowledges and votes without the agent, so the mark is always old |
| A keeper that holds the files until the next agent comes | It keeps the disk from being unmounted for an unknown time, and a service manager ends it |
| A keeper that seals the folder on disk | It needs a witness, which may be the coordinator that has just died. It also writes into a folder that the operator is replacing |
| **A keeper that waits for etcd's end, leaves a mark in shared memory, and ends** | Chosen |

A clean stop must not leave two proofs. A copy of the folder on another machine could use the seal, and the first machine its mark. So a sealed folder
still needs its witness, and the witness's tokens survive in the witness's own mark. Tokens that survive count only for an asker that has a mark too.

**A wrong guess.** We took the moment between etcd's end and the keeper's look to be too short to matter. A paused keeper makes it as long as one likes, and
[a confirmed change was lost](bugs/paused-keeper-marks-a-folder-that-was-put-back.md). The kernel now queues each writer's close for the keeper.

The keeper is the `gracetree` program, which a library cannot find by itself. A fork without an exec would keep the agent's memory and locks alive. So
`AgentOptions::gracetree_program` is empty by default, and `gracetree agent` sets it.
