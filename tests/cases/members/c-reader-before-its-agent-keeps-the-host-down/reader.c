/* reader DOMAIN [existing]: says when it has first tried to open the domain, and ends once it sees a rule. */
#include <gracetree/classifier.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** words) {
  gracetree_domain* (*const try_opening)(const char*, const gracetree_options*) =
      count > 2 ? gracetree_open_existing : gracetree_open;
  alarm(50);
  gracetree_domain* domain = try_opening(words[1], NULL);
  puts(domain == NULL ? gracetree_last_error() : "opened");
  fflush(stdout);
  for (; domain == NULL; usleep(10000)) domain = try_opening(words[1], NULL);
  gracetree_table* table = NULL;
  for (; table == NULL; usleep(10000)) table = gracetree_table_open(domain);
  gracetree_processor* self = gracetree_register(domain, "forwarder");
  gracetree_lock(self);
  return gracetree_table_rules(table) == 1 ? 0 : 1;
}
