"""Puts one member far from the others."""
import collections
import select
import socket
import threading
import time
from contextlib import suppress


def delay_links(cluster, far, seconds):
    """Takes the place of the rig's bridge, since a kernel may lack netem. Frames to and from `far` are `seconds()` late."""
    ports = []
    for i in range(len(cluster.members)):
        port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
        port.setsockopt(263, 15, 1)  # PACKET_VNET_HDR keeps the offloads' notes.
        port.setsockopt(263, 23, 1)  # PACKET_IGNORE_OUTGOING
        port.setsockopt(socket.SOL_SOCKET, 33, 32 << 20)  # SO_RCVBUFFORCE
        port.bind((cluster.switch.unplug(i), 0))
        ports.append(port)
    distant = ports[cluster.members.index(far)]

    def forward():
        late, seen = collections.deque(), {}
        with suppress(OSError):
            while True:
                wait = max(0, late[0][0] - time.monotonic()) if late else None
                for source in select.select(ports, [], [], wait)[0]:
                    frame = source.recv(70000)
                    seen[frame[16:22]] = source
                    for port in [seen[frame[10:16]]] if frame[10:16] in seen else set(ports) - {source}:
                        if distant in (source, port):
                            late.append((time.monotonic() + seconds(), port, frame))
                        else:
                            port.send(frame)
                while late and late[0][0] <= time.monotonic():
                    _, port, frame = late.popleft()
                    port.send(frame)

    threading.Thread(target=forward, daemon=True).start()
