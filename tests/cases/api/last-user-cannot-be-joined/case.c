#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <urcu-bp.h>
static struct rcu_head head;
static volatile int stop;
static int control;
static void again(struct rcu_head* h) {
  if (!stop && !control) call_rcu(h, again);
}
static void* worker(void* a) {
  rcu_read_lock();
  usleep(200000);
  rcu_read_unlock();
  call_rcu(&head, again);
  return a;
}
static void* boss(void* a) {
  pthread_t t;
  pthread_create(&t, 0, worker, 0);
  pthread_join(t, 0);
  stop = 1;
  puts("joined");
  exit(0);
}
int main() {
  control = getenv("CONTROL") && *getenv("CONTROL") == '1';
  pthread_t t;
  pthread_create(&t, 0, boss, 0);
  pthread_exit(0);
}
