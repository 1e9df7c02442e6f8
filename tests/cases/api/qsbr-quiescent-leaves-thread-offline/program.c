/* An event loop goes offline to sleep, and begins its next round with rcu_quiescent_state(). On liburcu that
 * call puts it online. In the control it calls rcu_thread_online(). */
#include <stdio.h>
#include <unistd.h>
#include <urcu-qsbr.h>

static int first_freed, second_freed, reading;
static int* current = &first_freed;

static void* replace(void* unused) {
  while (!uatomic_read(&reading)) usleep(1000);
  int* old = rcu_xchg_pointer(&current, &second_freed);
  synchronize_rcu();
  uatomic_set(old, 1);
  return unused;
}

int main(int count, char** arguments) {
  pthread_t writer;
  pthread_create(&writer, NULL, replace, NULL);
  rcu_register_thread();
  rcu_thread_offline();
  usleep(1000);
  if (arguments[1][0] == '1') rcu_thread_online();
  rcu_quiescent_state();

  rcu_read_lock();
  int* held = rcu_dereference(current);
  uatomic_set(&reading, 1);
  usleep(500000);
  const int early = uatomic_read(held);
  rcu_read_unlock();

  rcu_unregister_thread();
  pthread_join(writer, NULL);
  puts(early ? "the object was freed while the reader held it" : "the writer waited for the reader");
  return early;
}
