"""What every case uses: the `gracetree` program, waiting, compiling, and giving the verdict."""
import os
import subprocess
import sys
import traceback
from pathlib import Path

from auditor.faults import poll

LIB = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
HERE = os.path.dirname(os.path.abspath(sys.argv[0]))
FILE = os.environ["GRACETREE_CLUSTER"]
CONTROL = bool(os.environ.get("CONTROL"))


def finish(code, text):
    """Ends the case: 0 if the product was right, 1 if it was not, 2 if the set-up failed."""
    print(text, flush=True)
    os._exit(code)


def need(condition, what):
    if not condition:
        finish(2, "set-up failed: " + what)


def fail_set_up(kind, error, trace):
    """Python exits with 1 on an exception, which would read as the bug."""
    sys.stdout.flush()
    traceback.print_exception(kind, error, trace)
    finish(2, f"set-up failed: {error}")


sys.excepthook = fail_set_up


def main(case):
    """`case` returns whether the product was right, and what was seen."""
    right, seen = case()
    finish(0 if right else 1, ("right: " if right else "BUG: ") + seen)


def gt(*words, ok=True, stdin=None, program="gracetree", timeout=150, show=True):
    """Runs a command, and prints what it said. With `ok`, a failure is one of the set-up."""
    words = [str(word) for word in words]
    done = subprocess.run([program, *words], input=stdin, capture_output=True, text=True, timeout=timeout)
    if show or (ok and done.returncode):
        print(f"$ gracetree {' '.join(words)} -> {done.returncode}")
        for line in (done.stdout + done.stderr).splitlines()[:30]:
            print("    " + line[:260])
        sys.stdout.flush()
    if ok and done.returncode:
        raise RuntimeError(f"gracetree {' '.join(words)} failed")
    return done


def until(test, seconds, what=None, step=0.1):
    """Returns the test's last result. With `what`, running out of time is a failure of the set-up."""
    result = poll(test, seconds, step)
    if what and not result:
        raise RuntimeError("timed out: " + what)
    return result


def build(source, package="gracetree-classifier"):
    """Compiles a program against the installed libraries, and returns its path."""
    program = os.path.abspath(Path(source).stem)
    subprocess.check_call([Path(__file__).parents[1] / "compile", program, source, package, "-O1"])
    return program


def folder(name):
    return os.path.join(os.path.dirname(FILE), "state", name)


def rule_lines(text):
    return [line for line in text.splitlines() if not line.startswith("#")]
