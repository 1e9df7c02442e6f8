"""Whether etcd admits a certificate."""
import glob
import socket
import ssl


def is_answered(holder):
    """By coordinator0's etcd, with the certificate and key at that path."""
    context = ssl.create_default_context(cafile=glob.glob("state/tls-*/ca.crt")[0])
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(f"{holder}.crt", f"{holder}.key")
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", 7001), 5), server_hostname="127.0.0.1") as link:
            link.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return link.recv(4) == b"HTTP"
    except OSError:
        return False
