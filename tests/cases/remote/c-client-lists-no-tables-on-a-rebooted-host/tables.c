/* Prints the host's tables for each line of its input. */
#include <gracetree/classifier/cluster.h>
#include <stdio.h>

static void print(const char* name, void* out) { fprintf(out, "%s ", name); }

int main(void) {
  gracetree_rules* rules = gracetree_rules_connect(NULL, "host0", 3000);
  if (rules == NULL) return 2;
  while (getchar() != EOF) {
    puts(gracetree_rules_tables(rules, print, stdout) ? "true" : "false");
    fflush(stdout);
  }
}
