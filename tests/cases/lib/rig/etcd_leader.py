"""Chooses the leader of a rig.network cluster's etcd."""
import json
import subprocess


def etcdctl(cluster, name, *words):
    keys = ["--cacert=site/tls/ca.crt", f"--cert=site/tls/{name}.crt", f"--key=site/tls/{name}.key"]
    command = ["etcdctl", f"--endpoints=https://{cluster.address[name]}:7411", "--command-timeout=2s", *keys, *words]
    return subprocess.run([*cluster.inside(name), *command], capture_output=True, text=True)


def member_id(cluster, name):
    done = etcdctl(cluster, name, "endpoint", "status", "-w", "json")
    return done.returncode == 0 and json.loads(done.stdout)[0]["Status"]["header"]["member_id"]


def make_leader(cluster, name):
    """Only the present leader takes the request."""
    chosen = member_id(cluster, name)
    return chosen and any(etcdctl(cluster, each, "move-leader", f"{chosen:x}").returncode == 0 for each in cluster.coordinators)
