"""Only the questions of history.past, which need no feature level. So they can be asked while releases are mixed.

`python3 -m historians HOST SINCE_MS` asks one."""
import sys

from history.past import PastCommand, historian

ON_FIRST_HOST = ("historian",)
ROLES = {"historian": historian}

if __name__ == "__main__":
    PastCommand.process = 10**4  # No client has that number.
    PastCommand(sys.argv[1], "main").history(1, int(sys.argv[2]))
