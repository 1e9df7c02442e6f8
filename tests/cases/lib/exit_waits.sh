# shellcheck shell=bash disable=SC2154
# For the cases in which a static destructor waits for closures or frees.

# expect_end SECONDS COMMAND...: the program must end in that time, with status 0.
expect_end() {
  within "$@"
  [ "$status" = 0 ] || echo "BUG: $*: status $status" | tee -a bugs
}

# expect_report COMMAND...: the program waits without a barrier. The library must say so, and must still hold back what
# it waits for 2 s later.
expect_report() {
  local errors program deadline=$((SECONDS + 30))
  errors=$(mktemp errors.XXXXXX)
  "$@" 2>"$errors" &
  program=$!
  until grep -q 'must call barrier()' "$errors" || ((SECONDS > deadline)); do sleep 0.1; done
  sleep 2
  [ "$(grep -c 'must call barrier()' "$errors")" = 1 ] || echo "BUG: $*: not reported once" | tee -a bugs
  kill -KILL $program
  wait $program 2>/dev/null
  [ $? = 137 ] || echo "BUG: $*: its wait was ended without a barrier" | tee -a bugs
}
