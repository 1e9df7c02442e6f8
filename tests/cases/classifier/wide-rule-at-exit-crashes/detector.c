/* detector MATCH early|late|key: inserts a rule, and withdraws it when the program or its thread ends. */
#include <gracetree/classifier/cluster.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static gracetree_rules* rules;
static const char* match;

static void change(const char* verb) {
  char edit[200];
  const char* text = edit;
  snprintf(edit, sizeof edit, "%s 10 %s", verb, match);
  if (gracetree_rules_change_text(rules, &text, 1, NULL).effect == GRACETREE_CHANGE_APPLIED) return;
  fprintf(stderr, "%s: %s\n", edit, gracetree_last_error());
  _Exit(1);
}

static void withdraw(void) { change("delete"); }
static void withdraw_for_key(void* unused) {
  (void)unused;
  withdraw();
}

static void* work(void* unused) {
  pthread_key_t key;
  pthread_key_create(&key, withdraw_for_key);
  pthread_setspecific(key, &rules);
  change("insert");
  return unused;
}

int main(int count, char** words) {
  if (count != 3) return 2;
  match = words[1];
  if (strcmp(words[2], "early") == 0) atexit(withdraw);
  if ((rules = gracetree_rules_connect(NULL, "host0", 30000)) == NULL) _Exit(2);
  if (strcmp(words[2], "key") == 0) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, NULL);
    return pthread_join(thread, NULL);
  }
  change("insert");
  if (strcmp(words[2], "late") == 0) atexit(withdraw);
  return 0;
}
