/* A variable in private memory. The main thread goes online and forks, and the child carries on: it starts a
 * writer, and reads. The parent takes its own copy of the id offline, and only waits for the child. */
#include <pthread.h>
#include <rte_rcu_qsbr.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static struct rte_rcu_qsbr* v;
static struct object { atomic_int freed; } objects[2], *_Atomic current = objects;

static void* writer(void* unused) {
  struct object* old = atomic_exchange(&current, &objects[1]);
  rte_rcu_qsbr_synchronize(v, RTE_QSBR_THRID_INVALID);
  old->freed = 1;
  return NULL;
}

int main(void) {
  const int control = getenv("CONTROL") && atoi(getenv("CONTROL"));
  v = aligned_alloc(64, rte_rcu_qsbr_get_memsize(4));
  if (rte_rcu_qsbr_init(v, 4) != 0 || rte_rcu_qsbr_thread_register(v, 0) != 0) return 2;
  if (!control) rte_rcu_qsbr_thread_online(v, 0);
  const pid_t child = fork();
  if (child != 0) {
    rte_rcu_qsbr_thread_offline(v, 0);
    int status;
    return child < 0 || waitpid(child, &status, 0) < 0 ? 2 : WIFEXITED(status) ? WEXITSTATUS(status) : 1;
  }
  if (control) rte_rcu_qsbr_thread_online(v, 0);
  struct object* held = current;
  pthread_t thread;
  if (pthread_create(&thread, NULL, writer, NULL) != 0) return 2;
  usleep(500000);
  const int early = held->freed;
  rte_rcu_qsbr_quiescent(v, 0);
  rte_rcu_qsbr_thread_offline(v, 0);
  pthread_join(thread, NULL);
  puts(early ? "the object was freed under its online reader" : "the writer waited for the reader");
  return early;
}
