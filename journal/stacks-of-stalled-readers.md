# Stacks of stalled readers

**The problem.** A stall report names a thread, but not where it is. By the time that somebody attaches a debugger, the stall is often over.
The library may add no cost to a section, needs only the C++ runtime and hwloc, and must not disturb an idle thread.

| Option | For | Against |
|---|---|---|
| A signal to the stalled thread, whose handler calls `backtrace()` | It needs no other process | The library would take a signal from the program. A blocked signal or a stopped process gives nothing, and unwinding in a handler can deadlock in the loader |
| `perf_event_open` for a running thread, and `/proc/PID/task/TID/syscall` for a sleeping one | It never touches the thread | Two mechanisms. Debian forbids the first to ordinary users, and the second gives no frame pointer, so stacks of debug builds end early |
| `ptrace` from `gracetree watch`, with libdw to unwind (chosen) | One mechanism for running, sleeping and stopped threads. The library does not change | It pauses the thread, and needs the right to trace it |

The first two were reasoned about and not built.

libdw's own attachment sends SIGSTOP, which would stop the whole process if the watcher died at the wrong moment. So the watcher uses `PTRACE_SEIZE` and `PTRACE_INTERRUPT`, which send no signal.

It checks that the processor is still stalled just before the pause, and again during it, so a printed stack is that of a stalled section.
A reader that ends its stall in the microseconds between the first check and the pause is paused although it is no longer stalled. That, and the EINTR that a pause gives to calls such as `epoll_wait`, are why `--stacks` is off by default.
