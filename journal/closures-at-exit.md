# Closures during an exit

**The problem.** Closures, handlers and `on_free` run on the library's threads, which go on while static destructors run. If they keep running, they can use
destroyed objects. If they stop, a destructor that waits for them hangs. Release 0.7.0 tried to serve both kinds of program: it stopped them, and started them again once the
exit seemed stuck. That took about 490 lines, which read `/proc`, sampled the exiting thread's stack, and read its registers with `SIGURG`.

**How we knew that it could not work.** Six bugs in a row each added a sign: blocked threads, repeating stacks, integer registers, floating-point registers, writers at the cap,
and waits for a child. [The last](bugs/closures-run-in-an-exit-that-waits-15-s.md) had no fix, since telling a slow destructor from a stuck one is deciding whether a program halts.

| Option | Result |
|---|---|
| Keep running closures | Use after destruction in ordinary programs |
| Run the pending ones before the first destructor | They run after `main`'s own objects have gone, and a held region would hang the exit |
| Run them after a timeout (0.6.0: 2 s; 0.7.0: 2, 15 or 90 s) | A timeout decides what is true, so a slow destructor gets a use after destruction |
| Abort a slow exit | It kills a program whose destructor is only slow, and loses what that was flushing |
| **Run them only for a barrier, and report a slow exit** | Chosen |

A barrier is the program's own statement that its closures may run now. Only this process can make it: another process's barrier knows nothing of these destructors.
The failure that remains is a hang with a message that names the fix. It is the same on every run, so it shows in the first test, and it corrupts nothing.

The message used to come only for closures, and only with `log_reports`. It now also comes for handlers and `on_free`, and always, since it is the only sign of the hang.
