/* liburcu 0.13 does not join a freed helper's thread, so a tidy program does, with get_call_rcu_thread(). The
 * control leaves that join out. */
#include <string.h>
#include <unistd.h>
#include <urcu.h>

static int control, stop;
static struct rcu_head head;

static void nothing(struct rcu_head* unused) {}

static void* work(void* unused) {
  while (!uatomic_read(&stop)) usleep(1000);
  return unused;
}

static void use_helpers(int count) {
  struct call_rcu_data* helpers[8];
  pthread_t threads[8];
  for (int i = 0; i < count; ++i) {
    set_thread_call_rcu_data(helpers[i] = create_call_rcu_data(0, -1));
    call_rcu(&head, nothing);
    rcu_barrier();
    threads[i] = get_call_rcu_thread(helpers[i]);
  }
  set_thread_call_rcu_data(NULL);
  synchronize_rcu();
  for (int i = 0; i < count; ++i) {
    call_rcu_data_free(helpers[i]);
    if (!control) pthread_join(threads[i], NULL); /* a refusal would be right too */
  }
}

int main(int count, char** arguments) {
  pthread_t worker;
  control = arguments[1][0] == '1';
  rcu_register_thread();
  use_helpers(strcmp(arguments[2], "exit-after-eight") == 0 ? 8 : 1);
  if (strcmp(arguments[2], "exit-after-eight") != 0 && pthread_create(&worker, NULL, work, NULL) != 0)
    return 2;
  if (strcmp(arguments[2], "new-helper") == 0) {
    control = 1;
    use_helpers(1);
    uatomic_set(&stop, 1);
    if (pthread_join(worker, NULL) != 0) _exit(3);
  }
  rcu_unregister_thread();
  return 0;
}
