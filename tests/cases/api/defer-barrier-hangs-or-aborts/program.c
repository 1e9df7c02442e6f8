/* In liburcu, defer_rcu and call_rcu have separate queues and threads, so a wait for the one never waits for
 * the other. The control leaves out the call that crosses from one to the other. */
#include <string.h>
#include <unistd.h>
#include <urcu-defer.h>
#include <urcu.h>

static pthread_mutex_t pool_lock = PTHREAD_MUTEX_INITIALIZER;
static struct rcu_head head;
static int control, done;

static void nothing(struct rcu_head* unused) {}

static void return_to_pool(struct rcu_head* unused) {
  pthread_mutex_lock(&pool_lock);
  pthread_mutex_unlock(&pool_lock);
}

static void flush_deferred(struct rcu_head* unused) {
  if (!control) rcu_defer_barrier();
}

static void flush_callbacks(void* unused) {
  if (!control) rcu_barrier();
  uatomic_set(&done, 1);
}

int main(int count, char** arguments) {
  control = arguments[1][0] == '1';
  rcu_register_thread();
  rcu_defer_register_thread();
  defer_rcu(free, malloc(8));
  if (strcmp(arguments[2], "unregister-under-lock") == 0) {
    pthread_mutex_lock(&pool_lock); /* which no reader and no deferred call takes */
    call_rcu(&head, control ? nothing : return_to_pool);
    rcu_defer_unregister_thread();
    pthread_mutex_unlock(&pool_lock);
  } else {
    if (strcmp(arguments[2], "defer-barrier-in-callback") == 0) {
      call_rcu(&head, flush_deferred);
    } else {
      call_rcu(&head, nothing);
      defer_rcu(flush_callbacks, NULL);
      while (!uatomic_read(&done)) usleep(1000);
    }
    rcu_barrier();
    rcu_defer_unregister_thread();
  }
  rcu_barrier();
  rcu_unregister_thread();
  return 0;
}
