# An agent froze at a full log, and died of a closed one or of SIGHUP

**Found by** A review of how agents are run.

**Symptom** With standard error on a pipe that nobody drained, the root stopped at its next log line and stayed alive, so
nothing restarted it. With the pipe's reader gone, SIGPIPE killed it. SIGHUP ended it with status 0, which its unit takes as final.

**Cause** The event loop wrote the log itself. So did the last message of an agent that was exiting or aborting.

**Fix** The log goes through the host library's bounded queue, whose thread blocks every signal and counts the lines that it
drops. A last message waits 200 ms for room. The agent takes no notice of SIGHUP: a closed terminal is one more closed output.

**On the way** spdlog's asynchronous logger joins its thread when it ends, so a full pipe would have held up the exit instead.
`O_NONBLOCK` belongs to the open file, which the agent shares with its parent.

**Test** `tests/cases/operator/blocked-log-freezes-agent`.

**Cost** A line that was logged in the instant before a SIGKILL may be missing.
