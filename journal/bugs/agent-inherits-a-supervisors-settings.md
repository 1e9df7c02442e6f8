# The agent failed under settings that it inherited

**Symptom.** Each setting was tried by itself on 0.7.0, with three coordinators, two hosts and a fence program.

| Inherited | On 0.7.0 |
|---|---|
| Every signal ignored | No coordinator started. With SIGCHLD ignored the kernel discards exit statuses, so `etcd --version` seemed to fail |
| A pending timer | Every agent died of SIGALRM |
| `umask 777` | Members made files that their owner could not read |
| A soft limit of 64 KiB on stacks | A coordinator crashed |
| Every signal blocked; closed standard streams; a log whose reader had gone | No fault |

**Fix.** `cli/inherited_settings.hpp` undoes these as a command starts. Only `agent`, `serve` and `metrics --port` cancel timers, since `alarm` before `exec` is a way to bound a short command.
`Child` gives etcd and fence programs the default action for every signal but SIGHUP. Limits on memory, processes and file sizes are the operator's choice, and stay.

**Test.** `tests/cases/operator/agent-inherits-a-supervisors-settings`.
