"""A cluster with a server of the remote API on each host, and a link to a server that a case can hold up."""
import contextlib
import importlib
import os
import queue
import socket
import subprocess
import sys
import threading
import time

from rig.core import gt, need, rule_lines, until
from rig.members import COORDINATORS, agent, joined, line, prevent_history, spawn, write_cluster

sys.path.append(os.path.join(os.environ["PREFIX"], "share/gracetree/python"))
os.environ["PYTHONPATH"] += os.pathsep + sys.path[-1]
gracetree = importlib.import_module("gracetree")


def serve(host, listen="127.0.0.1:0", prefix=()):
    """Returns the process and its address."""
    server = spawn("server", *prefix, "gracetree", "serve", "--listen", listen, "--host", host, stdout=subprocess.PIPE)
    said = line(server, 60)
    need("serving" in said, "no server")
    return server, said.split()[2].rstrip(",")


def through(address, client="detector", timeout=60):
    return "--server", address, "--credentials", client, "--table", "ddos", "--timeout", timeout


def start(*words, stdout=subprocess.PIPE):
    return spawn("command", "gracetree", *words, stdin=subprocess.PIPE, stdout=stdout)


def send(stream, edit):
    """Gives a running `rules apply` an edit, and returns its verdict."""
    print(edit, file=stream.stdin, flush=True)
    return line(stream, 120)


def rules(host="host0"):
    return rule_lines(gt("rules", "list", "--table", "ddos", "--host", host, "--timeout", 60, show=False).stdout)


def python_caller(address, call, before="", client="boss"):
    """Starts a program with a session, which makes the call once it is given a line, and prints the result."""
    program = f"""
import gracetree
from gracetree.link import message
client = gracetree.Client({address!r}, {client!r}, "ddos", timeout=60)
{before}
print(client.change().effect, flush=True)
input()
print({call}, flush=True)
"""
    caller = spawn("python", sys.executable, "-c", program, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                   env={**os.environ, "PYTHONPATH": os.environ["PREFIX"] + "/share/gracetree/python"})
    need(line(caller, 60) == "applied", "Python has no session")
    return caller


def failure_of(call, *arguments):
    """The text of the client's error, or "" if the call works."""
    try:
        call(*arguments)
    except gracetree.Error as error:
        return str(error)
    return ""


class Served:
    """The client `detector` may write the table `ddos`, and `boss` administers."""

    def __init__(self, hosts=1, keeps_history=True, **settings):
        coordinators = COORDINATORS[:1 if hosts == 1 else 3]
        write_cluster(hosts, len(coordinators), **settings)
        if not keeps_history:
            prevent_history(coordinators)
        names = [f"host{each}" for each in range(hosts)]
        self.agents = {name: agent(name) for name in (*coordinators, *names)}
        joined(*names, seconds=60)
        gt("tables", "create", "ddos", "--wait", "--timeout", 60)
        gt("certificates", "client", "detector", "--write", "ddos", "--out", "detector", show=False)
        gt("certificates", "client", "boss", "--admin", "--out", "boss", show=False)
        self.servers, self.addresses = zip(*map(serve, names))
        self.address = ",".join(self.addresses)

    def connect(self, timeout=60):
        return gracetree.Client(self.address, "detector", "ddos", timeout=timeout)

    def revoke(self, client):
        gt("certificates", "revoke", client)
        until(lambda: "revoked" in gt("rules", "revision", *through(self.address, client), ok=False, show=False).stderr,
              60, "the server learns of the revocation")


def far_from(target, seconds):
    """Returns an address through which each byte to or from the server is that much later."""
    def run(work, *arguments):
        threading.Thread(target=work, args=arguments, daemon=True).start()

    def read(source, pieces):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                pieces.put((time.monotonic() + seconds, data))

    def write(sink, pieces):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            for due, data in iter(pieces.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)

    def accept():
        while True:
            ends = listener.accept()[0], socket.create_connection(target.split(":"))
            for source, sink in ends, ends[::-1]:
                pieces = queue.SimpleQueue()
                run(read, source, pieces)
                run(write, sink, pieces)

    listener = socket.create_server(("127.0.0.1", 0))
    run(accept)
    return "%s:%d" % listener.getsockname()


class Relay:
    """Carries one connection to a server. The server never hears that the client has gone."""

    def __init__(self, target, passes=float("inf")):
        self.passes = passes  # The client's bytes past this many are held.
        self.held = b""
        self.drops_answer = lambda: False  # It is asked before each piece that goes to the client.
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._server = socket.socket()
        self._target = target.split(":")
        self.address = "%s:%d" % self._listener.getsockname()
        threading.Thread(target=self._carry_requests, daemon=True).start()

    def release(self):
        with contextlib.suppress(OSError):
            self._server.sendall(self.held)

    def close(self):
        for each in self._listener, self._server:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def _carry_requests(self):
        with contextlib.suppress(OSError):
            with self._listener:
                client = self._listener.accept()[0]
            self._server = socket.create_connection(self._target)
            threading.Thread(target=self._carry_answers, args=(client,), daemon=True).start()
            while data := client.recv(1 << 16):
                self.passes -= len(data)
                if self.passes < 0:
                    self.held += data
                else:
                    self._server.sendall(data)

    def _carry_answers(self, client):
        with contextlib.suppress(OSError):
            while (data := self._server.recv(1 << 16)) and not self.drops_answer():
                client.sendall(data)
