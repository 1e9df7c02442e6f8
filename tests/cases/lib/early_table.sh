# shellcheck shell=bash
# read_early [WORDS...]: a forwarder starts before its host's agent, as after a reboot, with `env WORDS`. It must get the
# cluster's answer or none. CONTROL=1 leaves the agent running. Unless $nothing_tells is set, it also asks for a table of its own.
. "$CASE_LIB/rig.sh"
read_early() {
  build early_table ../../lib/early_table.cpp gracetree-classifier
  gracetree up >/dev/null && gracetree rules insert 7 '@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00' --wait || exit 2
  [ "${CONTROL:-0}" = 1 ] || gracetree down || exit 2
  for own in '' own; do
    answer=$(env "$@" ./early_table "$(sed -n 's/^domain = "\(host0.*\)"/\1/p' cluster.toml)" ${own:+"$own"}) || exit 2
    [ "$answer" != "rule 0" ] || { echo "BUG: a packet that the cluster's rule 7 wins got no rule"; exit 1; }
    [ -z "${nothing_tells:-}" ] || break
  done
  gracetree up >/dev/null || exit 2
  echo "right: $answer"
}
