/* A writer has a helper of its own, and frees in two stages: the first callback calls call_rcu() for the
 * second. Both count in a variable that has no lock, since one helper runs one callback at a time. In the
 * control the writer uses the default helper. */
#include <stdio.h>
#include <unistd.h>
#include <urcu.h>

enum { kObjects = 100000 };
static struct rcu_head heads[kObjects];
static struct call_rcu_data* helper;
static volatile long counted;
static long running, overlaps, strangers;

static void count(void) {
  if (uatomic_add_return(&running, 1) != 1) uatomic_inc(&overlaps);
  if (!pthread_equal(pthread_self(), get_call_rcu_thread(helper))) uatomic_inc(&strangers);
  const long before = counted;
  for (volatile int i = 0; i < 300; ++i) continue;
  counted = before + 1;
  uatomic_dec(&running);
}

static void second(struct rcu_head* head) { count(); }

static void first(struct rcu_head* head) {
  count();
  call_rcu(head, second);
}

int main(int unused, char** arguments) {
  rcu_register_thread();
  if (arguments[1][0] != '1') set_thread_call_rcu_data(create_call_rcu_data(0, -1));
  helper = get_call_rcu_data();
  for (int i = 0; i < kObjects; ++i) call_rcu(&heads[i], first);
  rcu_barrier();
  rcu_barrier();
  rcu_unregister_thread();
  printf("%ld callbacks ran on another helper, %ld ran beside another, and the count is %ld of %d\n",
         strangers, overlaps, counted, 2 * kObjects);
  return strangers != 0 || overlaps != 0;
}
