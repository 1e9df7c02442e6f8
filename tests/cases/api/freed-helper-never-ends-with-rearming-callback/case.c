#include <pthread.h>
#include <unistd.h>
#include <urcu.h>
static struct rcu_head head;
static int rearms;
static void tick(struct rcu_head* own) {
  if (rearms) call_rcu(own, tick);
}
int main(int count, char** words) {
  (void)words;
  rearms = count == 1;
  rcu_register_thread();
  struct call_rcu_data* helper = create_call_rcu_data(0, -1);
  const pthread_t thread = get_call_rcu_thread(helper);
  set_thread_call_rcu_data(helper);
  call_rcu(&head, tick);
  usleep(100000);
  set_thread_call_rcu_data(NULL);
  call_rcu_data_free(helper);
  pthread_join(thread, NULL);
  _exit(0);
}
