/* A call fails and leaves its message. Later, in an atexit handler or a key's destructor, the program
 * allocates, reads the message, and makes another call that fails. In the control it does that before the
 * thread ends. */
#include <gracetree/gracetree.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char first_message[256];
static pthread_key_t key;
static int control;

static void clean_up(void) {
  enum { kBlocks = 64 };
  char* mine[kBlocks];
  int bad = 0;
  for (int i = 0; i < kBlocks; ++i) {
    mine[i] = malloc(24 + 4 * i);
    memset(mine[i], 'x', 23 + 4 * i);
    mine[i][23 + 4 * i] = '\0';
  }
  if (strcmp(gracetree_last_error(), first_message) != 0)
    bad = printf("the message is now \"%.30s\"\n", gracetree_last_error());
  if (gracetree_remove("bad name", NULL)) _exit(2);
  for (int i = 0; i < kBlocks; ++i) {
    if (strspn(mine[i], "x") != 23 + 4 * (size_t)i)
      bad = printf("the program's block %d now holds \"%.30s\"\n", i, mine[i]);
  }
  fflush(stdout);
  if (bad) _exit(1);
}

static void fail_once(void) {
  if (gracetree_open("bad name", NULL) != NULL) _exit(2);
  snprintf(first_message, sizeof first_message, "%s", gracetree_last_error());
  if (control) clean_up();
}

static void at_thread_end(void* unused) { clean_up(); }

static void* work(void* unused) {
  fail_once();
  if (!control) pthread_setspecific(key, &key);
  return unused;
}

int main(int count, char** arguments) {
  pthread_t thread;
  control = arguments[1][0] == '1';
  printf("%s:\n", arguments[2]);
  if (strcmp(arguments[2], "atexit") == 0) {
    fail_once();
    return control ? 0 : atexit(clean_up);
  }
  pthread_key_create(&key, at_thread_end);
  pthread_create(&thread, NULL, work, NULL);
  return pthread_join(thread, NULL);
}
