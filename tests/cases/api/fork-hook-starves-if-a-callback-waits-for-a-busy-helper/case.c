/* Helper A is kept busy by 5 ms callbacks. Each callback of helper B hands one to A and waits for it. The
 * main thread calls the fork hooks. CONTROL=1: B's callbacks do not wait. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <urcu.h>

static struct call_rcu_data *a, *b;
static struct rcu_head work_head, ask_head, answer_head;
static sem_t answered;
static int control;

static void queue(struct call_rcu_data* helper, struct rcu_head* head, void (*function)(struct rcu_head*)) {
  struct call_rcu_data* before = get_thread_call_rcu_data();
  set_thread_call_rcu_data(helper);
  call_rcu(head, function);
  set_thread_call_rcu_data(before);
}
static void work(struct rcu_head* head) {
  usleep(5000);
  queue(a, head, work);
}
static void answer(struct rcu_head* head) {
  (void)head;
  sem_post(&answered);
}
static void ask(struct rcu_head* head) {
  if (!control) {
    queue(a, &answer_head, answer);
    sem_wait(&answered);
  }
  queue(b, head, ask);
}
int main(void) {
  control = getenv("CONTROL") && *getenv("CONTROL") == '1';
  sem_init(&answered, 0, 0);
  rcu_register_thread();
  b = create_call_rcu_data(0, -1);
  a = create_call_rcu_data(0, -1);
  queue(a, &work_head, work);
  queue(b, &ask_head, ask);
  for (int i = 0; i < 10; ++i) {
    usleep(50000);
    alarm(6);
    call_rcu_before_fork();
    call_rcu_after_fork_parent();
    fprintf(stderr, "%d ", i);
  }
  _exit(0);
}
