/* A worker process keeps id 0 online. The control process unregisters the id and registers it again. The
 * worker then begins to read, and a later grace period must wait for it.
 * EARLY=1: the id goes online before its first registration instead. CONTROL=1: the worker registers it. */
#include <rte_rcu_qsbr.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static void* shared(size_t bytes) {
  return mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
}

int main(void) {
  struct {
    sem_t to_worker, to_control;
    int objects[2];
    int* volatile current;
  }* s = shared(4096);
  struct rte_rcu_qsbr* v = shared(rte_rcu_qsbr_get_memsize(4));
  sem_init(&s->to_worker, 1, 0), sem_init(&s->to_control, 1, 0);
  s->objects[0] = s->objects[1] = 1, s->current = &s->objects[0];
  if (rte_rcu_qsbr_init(v, 4) != 0) return 2;
  if (!getenv("EARLY")) rte_rcu_qsbr_thread_register(v, 0);
  if (fork() == 0) {
    rte_rcu_qsbr_thread_online(v, 0);
    sem_post(&s->to_control), sem_wait(&s->to_worker);
    if (getenv("CONTROL")) rte_rcu_qsbr_thread_register(v, 0);
    volatile int* held = s->current; /* registered and online */
    sem_post(&s->to_control), sem_wait(&s->to_worker);
    const int intact = *held;
    rte_rcu_qsbr_thread_offline(v, 0);
    puts(intact ? "right: the grace period waited" : "BUG: freed under an id that is registered and online");
    return !intact;
  }
  sem_wait(&s->to_control);
  if (!getenv("EARLY")) rte_rcu_qsbr_thread_unregister(v, 0);
  if (!getenv("CONTROL") && rte_rcu_qsbr_thread_register(v, 0) != 0) return 2;
  sem_post(&s->to_worker), sem_wait(&s->to_control);
  s->current = &s->objects[1];
  if (rte_rcu_qsbr_check(v, rte_rcu_qsbr_start(v), false)) s->objects[0] = 0; /* the free */
  sem_post(&s->to_worker);
  int status;
  wait(&status);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
