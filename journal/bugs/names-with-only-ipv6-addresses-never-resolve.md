# Members whose names had only IPv6 addresses never formed a cluster

**Found by** A tester on a network with only IPv6.

**Symptom** The agents logged "cannot resolve NAME: Host not found", and no root was chosen.

**Cause** The lookup asked only for IPv4 addresses, and a member with a name listened only on 0.0.0.0.

**Fix** The lookup asks for both families, and IPv4 addresses are tried first. A member with a name listens on both, whatever `net.ipv6.bindv6only` says.
The agent, the remote API and the runner open their listeners through one function. etcd already took both families on either wildcard.

**Test** `tests/cases/members/names-with-only-ipv6-addresses-never-resolve`.
