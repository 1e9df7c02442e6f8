/* urcu SEED: one thread makes random calls, in runs long and quick enough that it comes to linger in the
 * tree. After each run it prints whether it is reading, and whether a grace period of some kind ends without
 * it. */
#ifdef QSBR
#include <urcu-qsbr.h>
#else
#include <urcu.h>
#endif
#include <semaphore.h>
#include <urcu-defer.h>

#include "objects.h"

enum Wait { kSynchronize, kCall, kDefer, kWaits };
enum { kRounds = 120 };

static sem_t asked;
static enum Wait wanted;
static atomic_int over;
static unsigned seed;

static int below(int bound) { return rand_r(&seed) % bound; }

static void end_by_call(struct rcu_head* head) { over = 1; }
static void end_by_defer(void* unused) { over = 1; }

static void* wait_when_asked(void* unused) {
  static struct rcu_head head;
  rcu_defer_register_thread();
  while (sem_wait(&asked) == 0) {
    const enum Wait kind = wanted;
    rcu_register_thread();
    if (kind == kSynchronize) synchronize_rcu(), over = 1;
    if (kind == kCall) call_rcu(&head, end_by_call);
    if (kind == kDefer) defer_rcu(end_by_defer, NULL);
    rcu_unregister_thread();
    if (kind == kDefer) rcu_defer_barrier();
  }
  return unused;
}

#ifdef QSBR
static int online = 1;

static void make_call(int rarely) {
  if (rarely && below(2) == 0) {
    synchronize_rcu();
  } else if (rarely) {
    rcu_unregister_thread();
    rcu_register_thread();
    online = 1;
  } else if (below(2) == 0) {
    rcu_quiescent_state();
    online = 1;
  } else {
    online ? rcu_thread_offline() : rcu_thread_online();
    online = !online;
  }
}
static int is_reading(void) { return online; }
static void let_pass(int way) {
  way == 0 ? rcu_quiescent_state() : rcu_thread_offline();
  online = way == 0;
}
#else
static int depth;

static void make_call(int rarely) {
  if (rarely && depth == 0) {
    below(2) == 0 ? synchronize_rcu() : (rcu_unregister_thread(), rcu_register_thread());
  } else if (depth == 0 || below(4) == 0) {
    rcu_read_lock(), ++depth;
  } else {
    rcu_read_unlock(), --depth;
  }
}
static int is_reading(void) { return depth != 0; }
static void let_pass(int way) {
  for (; depth > 0; --depth) rcu_read_unlock();
}
#endif

int main(int count, char** words) {
  seed = atoi(words[1]);
  pthread_t waiting;
  if (sem_init(&asked, 0, 0) != 0 || pthread_create(&waiting, NULL, wait_when_asked, NULL) != 0) return 2;
  rcu_register_thread();
  for (int round = 0; round < kRounds; ++round) {
    for (int left = below(1 << below(13)); left > 0; --left) make_call(below(left < 4 ? 16 : 2000) == 0);
    const int ongoing = rcu_read_ongoing() != 0, reading = is_reading(), way = below(2);
    wanted = below(kWaits);
    over = 0;
    sem_post(&asked);
    for (long end = now_us() + (reading ? 3000 : 30000000); !over && now_us() < end;) usleep(50);
    printf("round %d: ongoing %d, wait %d, over %d\n", round, ongoing, wanted, over);
    if (!reading) continue;
    do let_pass(way), usleep(50);
    while (!over);
  }
  fflush(stdout);
  _exit(0);
}
