# A review of the design by a reader who had not written it

**Problem.** Parts written side by side had grown their own plumbing. A search for repeated lines found 41 pairs, all
alike in shape only (runs of constants and fields). So the review searched by job: who waits for signals, forks, maps a
file, parses TOML or formats a size. It read the host library's read, write and housekeeping paths, the agent, the commands,
the runner's top level, the peers' adapters and the checker. The protocol's state machines and the classifier's index were
read only in part.

## Merged or removed

| Found | Now |
|---|---|
| Three ways to block and wait for the stop signals | `workload/stop_signals.hpp` |
| Three copies of create, size, map and unmap for a shared file | `workload/shared_file.hpp` |
| Two functions that raise the open-file limit | `cluster/io/files.hpp` |
| Two names for the "holder" notice, which had to agree | The protocol's |
| Build rules that tolerated missing directories | They are required |
| `class Judge` in `checker/sections.*` | `checker/judge.*` |

## Bugs that the repeats hid

- Every command that waited for `SIGHUP` ended at logout even under `nohup`: a blocked signal is queued although it is ignored.
- `status` and the metrics printed an incarnation in decimal. `host fence --incarnation` and the logs use hexadecimal.

## What following the manual found

From a minimal Debian 12, as a user with `sudo`: the README's `make install` failed for want of permission, `sudo make install`
left a file of root's that broke every later install and `make deb`, and the installed manual's links to the examples led
nowhere. Workloads, cluster files, rule files and traces were saved again in over 100 ways (line ends, encodings, stray text). None
was misread or crashed a command; those that were refused gave the cause.

## Left as two, and why

| Pair | Reason |
|---|---|
| The stream's layout in `checker/` and in the runner | The checker shares no code with what it checks |
| Blocking signals, and a file handle, in `src/host` and in `src/cluster/io` | The host library builds alone, so it cannot use the cluster's. Its own are a dozen private lines each, and the cluster's file does much more |
| `cluster::Child` and `workload::ChildProcess` | One has a log file, an environment and may be detached. The other has cores, sessions and a forking leader. What they share is `fork` and `exec` |
| The key readers of the cluster file and the workload file | The second has ranges, units and choices that the first does not need, and sits above it. One reader would put the runner's units in the installed cluster library |
| The host's worker pool and the agent's handler threads | The first is woken through shared memory by other processes. The second retries failures on the agent's event loop |

## A wrong guess

The result of `pthread_mutex_init` is not checked, and we expected it to fail where the kernel keeps no robust list. Under
qemu-user it succeeds, and the mutex is just never marked. A check would have caught nothing.
