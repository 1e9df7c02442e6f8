/* A program whose standard streams are closed connects to a host. Using them must go on failing. */
#include <errno.h>
#include <gracetree/classifier/cluster.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** words) {
  const int out = dup(STDOUT_FILENO);
  for (int stream = 0; stream < 3; ++stream) close(stream);
  gracetree_rules* rules = gracetree_rules_connect(NULL, count > 1 ? words[1] : NULL, 60000);
  if (rules == NULL) return dprintf(out, "set-up failed: %s\n", gracetree_last_error()), 2;
  for (int stream = 0; stream < 3; ++stream) {
    if (write(stream, "message\n", 8) >= 0 || errno != EBADF)
      return dprintf(out, "stream %d is now a descriptor of the client's\n", stream), 1;
  }
  gracetree_rules_close(rules);
  return 0;
}
