#include <pthread.h>
#include <string.h>
#include <unistd.h>
#include <urcu-bp.h>
static struct rcu_head heads[1000];
static int left = 50;
static void nothing(struct rcu_head* head) { (void)head; }
static void chain(struct rcu_head* head) {
  if (--left > 0) call_rcu(head, chain);
}
static void slow(struct rcu_head* head) {
  (void)head;
  usleep(1500000);
}
static void* writer(void* unused) { /* It never reads, and bp needs no registration. */
  for (int i = 0; i < 1000; ++i) {
    call_rcu(&heads[i], nothing);
    if (i == 0) usleep(100000);
  }
  rcu_barrier();
  return unused;
}
int main(int count, char** words) {
  pthread_t thread;
  (void)count;
  if (strcmp(words[1], "plain") == 0) call_rcu(heads, nothing);
  if (strcmp(words[1], "chain") == 0) call_rcu(heads, chain);
  if (strcmp(words[1], "slow") == 0) call_rcu(heads, slow);
  if (strcmp(words[1], "writer") == 0) {
    pthread_create(&thread, NULL, writer, NULL);
    usleep(50000);
  }
  pthread_exit(NULL);
}
