# shellcheck shell=bash disable=SC2154
. "$CASE_LIB/rig.sh"

# fork_under_locked_malloc LIBURCU_LIBRARY [FLAGS...]: runs locked_malloc.c, and ends the case.
fork_under_locked_malloc() {
  build_urcu case ../../lib/locked_malloc.c "$@"
  if [ "$control" = 1 ]; then within 3 ./case aside; else within 3 ./case; fi
  [ "$status" = 0 ] && { echo "the child ran"; exit 0; }
  echo "fork() never returned in the child (status $status)"; exit 1
}
