/* A worker process keeps id 0 online. A second process unregisters the id, registers it again, and ends. The
 * worker then begins to read, and a later grace period must wait for it until its next call.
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
    sem_t to_worker, to_writer;
  }* s = shared(4096);
  struct rte_rcu_qsbr* v = shared(rte_rcu_qsbr_get_memsize(4));
  sem_init(&s->to_worker, 1, 0), sem_init(&s->to_writer, 1, 0);
  if (rte_rcu_qsbr_init(v, 4) != 0) return 2;
  if (!getenv("EARLY")) rte_rcu_qsbr_thread_register(v, 0);
  if (fork() == 0) {
    rte_rcu_qsbr_thread_online(v, 0);
    sem_post(&s->to_writer), sem_wait(&s->to_worker);
    if (getenv("CONTROL")) rte_rcu_qsbr_thread_register(v, 0);
    sem_post(&s->to_writer), sem_wait(&s->to_worker); /* It reads here. */
    rte_rcu_qsbr_quiescent(v, 0);
    sem_post(&s->to_writer), sem_wait(&s->to_worker);
    return 0;
  }
  sem_wait(&s->to_writer);
  if (fork() == 0) {
    if (!getenv("EARLY")) rte_rcu_qsbr_thread_unregister(v, 0);
    return getenv("CONTROL") ? 0 : rte_rcu_qsbr_thread_register(v, 0);
  }
  int status;
  if (wait(&status) < 0 || status != 0) return 2;
  sem_post(&s->to_worker), sem_wait(&s->to_writer);

  const uint64_t token = rte_rcu_qsbr_start(v);
  int early = 0;
  for (int i = 0; i < 200 && !early; ++i, usleep(10000)) early = rte_rcu_qsbr_check(v, token, false);
  sem_post(&s->to_worker), sem_wait(&s->to_writer);
  const int over = rte_rcu_qsbr_check(v, token, false);
  sem_post(&s->to_worker);
  if (wait(&status) < 0 || status != 0) return 2;
  if (early) return puts("BUG: a token was over under an id that is registered and online"), 1;
  if (!over) return puts("BUG: a token waits for an id that has reported"), 1;
  return puts("right: the token waited for the report"), 0;
}
