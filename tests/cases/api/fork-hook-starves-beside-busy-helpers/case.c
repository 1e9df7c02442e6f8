// Sixteen helpers each run one callback of 50 to 95 ms after another, and wait for nothing. The first thread
// calls the fork hooks. CONTROL=1 has one helper.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#include <urcu.h>

struct job {
  struct rcu_head head;
  long us;
};
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return (double)t.tv_sec + (double)t.tv_nsec * 1e-9;
}
static void work(struct rcu_head* head) {
  usleep(((struct job*)head)->us);
  call_rcu(head, work);
}
static void* start(void* us) {
  struct job* job = malloc(sizeof *job);
  job->us = (long)us;
  rcu_register_thread();
  set_thread_call_rcu_data(create_call_rcu_data(0, -1));
  call_rcu(&job->head, work);
  pause();
  return NULL;
}
int main(void) {
  const int control = getenv("CONTROL") != NULL && *getenv("CONTROL") == '1';
  pthread_t thread;
  for (long i = 0; i < (control ? 1 : 16); ++i)
    pthread_create(&thread, NULL, start, (void*)(50000 + i * 2941));
  for (int i = 0; i < 3; ++i) {
    usleep(700000);
    const double begin = now();
    alarm(4);
    call_rcu_before_fork();
    alarm(0);
    printf("the hook took %.2f s\n", now() - begin);
    fflush(stdout);
    call_rcu_after_fork_parent();
  }
  _exit(0);
}
