# shellcheck shell=bash disable=SC2154
# For a case that has built keyed_rules.cpp as ./case.

# tar_beside MODE: `tar --sparse` lists the segment's holes, and then waits for its output before it reads the first
# byte. A writer in that mode does its work meanwhile, or with CONTROL=1 before. The archive is then restored.
tar_beside() {
  local writer archiver
  rm -f /dev/shm/gracetree.rules opened go output && ./case make || exit 2
  if [ "$1" != add ]; then
    ./case "$1" &
    writer=$!
    until [ -e opened ]; do kill -0 $writer && sleep 0.01 || exit 2; done
  fi
  write() { if [ "$1" = add ]; then ./case add; else : >go && wait "$writer"; fi || exit 2; }
  if [ "$control" = 1 ]; then write "$1"; fi
  mkfifo output && exec 3<>output || exit 2
  dd if=/dev/zero of=output bs=4096 oflag=nonblock status=none 2>/dev/null
  tar --create --numeric-owner --sparse --blocking-factor=1 --directory /dev/shm gracetree.rules >output 3>&- &
  archiver=$!
  # The header's write is the only place where it sleeps.
  until [[ $(</proc/$archiver/stat) == *"(tar) S "* ]]; do kill -0 $archiver && sleep 0.01 || exit 2; done
  if [ "$control" != 1 ]; then write "$1"; fi
  exec 4<output 3>&-
  cat <&4 >backup.tar
  exec 4<&-
  wait $archiver
  rm /dev/shm/gracetree.rules && tar --extract --ignore-zeros --file backup.tar --directory /dev/shm || exit 2
}
