/* One helper is kept busy by 5 ms callbacks. Each callback of an older helper hands one to it and waits for
 * it. The main thread calls the fork hooks. Usage: case WAITERS [chain]. In a chain, each waits for the next
 * newer helper. CONTROL=1: no callback waits. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <urcu.h>

static struct waiter {
  struct call_rcu_data *helper, *awaited;
  struct rcu_head ask_head, answer_head;
  sem_t answered;
} waiters[16];
static struct call_rcu_data* busy;
static struct rcu_head work_head;
static int control;

static void queue(struct call_rcu_data* helper, struct rcu_head* head, void (*function)(struct rcu_head*)) {
  struct call_rcu_data* before = get_thread_call_rcu_data();
  set_thread_call_rcu_data(helper);
  call_rcu(head, function);
  set_thread_call_rcu_data(before);
}
static void work(struct rcu_head* head) {
  usleep(5000);
  queue(busy, head, work);
}
static void answer(struct rcu_head* head) {
  sem_post(&caa_container_of(head, struct waiter, answer_head)->answered);
}
static void ask(struct rcu_head* head) {
  struct waiter* own = caa_container_of(head, struct waiter, ask_head);
  if (!control) {
    queue(own->awaited, &own->answer_head, answer);
    sem_wait(&own->answered);
  }
  queue(own->helper, head, ask);
}
int main(int count, char** words) {
  const long used = strtol(words[1], NULL, 10);
  const char* const asked = getenv("CONTROL");
  control = asked && *asked == '1';
  rcu_register_thread();
  for (int i = 0; i < used; ++i) waiters[i].helper = create_call_rcu_data(0, -1);
  busy = create_call_rcu_data(0, -1);
  queue(busy, &work_head, work);
  for (int i = 0; i < used; ++i) {
    sem_init(&waiters[i].answered, 0, 0);
    waiters[i].awaited = count > 2 && i + 1 < used ? waiters[i + 1].helper : busy;
    queue(waiters[i].helper, &waiters[i].ask_head, ask);
  }
  for (int i = 0; i < 10; ++i) {
    usleep(50000);
    alarm(6);
    call_rcu_before_fork();
    call_rcu_after_fork_parent();
    fprintf(stderr, "%d ", i);
  }
  _exit(0);
}
