"""Delays the flushes of running coordinators."""
import subprocess
from contextlib import contextmanager

from auditor.faults import children
from rig.core import need


def delaying(milliseconds):
    """The words that start strace so."""
    return ["strace", "-f", "-qq", "-A", "-o", "flushes", "-e", "trace=fsync,fdatasync",
            "-e", f"inject=fsync,fdatasync:delay_exit={milliseconds * 1000}"]


@contextmanager
def slow_flushes(agents, milliseconds, etcds=True):
    """`agents` are process ids."""
    open("flushes", "w").close()
    targets = [word for agent in agents for pid in (agent, *(children(agent) if etcds else ())) for word in ("-p", str(pid))]
    tracer = subprocess.Popen([*delaying(milliseconds), *targets])
    try:
        yield
    finally:
        tracer.terminate()
        tracer.wait()
    need("DELAYED" in open("flushes").read(), "a flush is delayed")
