"""Puts members far from each other."""
import collections
import select
import socket
import threading
import time
from contextlib import suppress


def delay_links(cluster, far, seconds):
    """Frames to and from `far` are `seconds()` late."""
    delay_between(cluster, [far], cluster.members, seconds)


def delay_between(cluster, some, others, seconds):
    """Takes the place of the rig's bridge, since a kernel may lack netem. Frames between the two groups are `seconds()` late."""
    ports = []
    for i in range(len(cluster.members)):
        port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
        port.setsockopt(263, 15, 1)  # PACKET_VNET_HDR keeps the offloads' notes.
        port.setsockopt(263, 23, 1)  # PACKET_IGNORE_OUTGOING
        port.setsockopt(socket.SOL_SOCKET, 33, 32 << 20)  # SO_RCVBUFFORCE
        port.bind((cluster.switch.unplug(i), 0))
        ports.append(port)
    port_of = dict(zip(cluster.members, ports))
    distant = {frozenset((port_of[one], port_of[other])) for one in some for other in others}

    def forward():
        late, seen = collections.deque(), {}
        with suppress(OSError):
            while True:
                wait = max(0, late[0][0] - time.monotonic()) if late else None
                for source in select.select(ports, [], [], wait)[0]:
                    frame = source.recv(70000)
                    seen[frame[16:22]] = source
                    for port in [seen[frame[10:16]]] if frame[10:16] in seen else set(ports) - {source}:
                        if frozenset((source, port)) in distant:
                            late.append((time.monotonic() + seconds(), port, frame))
                        else:
                            port.send(frame)
                while late and late[0][0] <= time.monotonic():
                    _, port, frame = late.popleft()
                    port.send(frame)

    threading.Thread(target=forward, daemon=True).start()
