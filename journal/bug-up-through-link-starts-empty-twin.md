# `up` through a symbolic link to the cluster file starts an empty twin of the cluster

**Promise.** O2 (`down` then `up` brings the same rules back), O7 (relative paths start from the file's folder), B19.

**Trigger.** The cluster file is reached through a symbolic link in another folder, as when it is linked to the default place. After `down`
or a reboot, `up` through the link exits with 0 and starts the same cluster id, ports and *domain names* on a new, empty `state/` beside the link.
Readers get an empty table, and `rules list` prints an empty backup with exit 0. Changes that are confirmed there are missing once the file is used by its own name.
While the cluster runs, commands through the link say that no agent runs, and advise `gracetree up`.

**Cause.** `src/cluster/config/config_file.cpp:210` takes `fs::absolute(file).parent_path()`, which is the link's folder. `up` writes `state_directory = "state"`.

**0.4.0** has it too.

**Possible fix.** Resolve the link (`fs::canonical(file)`). For B15/B16, keep the link's folder if the relative `state_directory` (or `tls_directory`) exists there and not beside
the target: `/etc/gracetree/cluster.toml` may be a link into a store of configuration, with `tls/` beside the link. Refuse if both exist. `down --erase` removes only the link (`down.cpp`).

**Found by** a tester of the operator's tools.
