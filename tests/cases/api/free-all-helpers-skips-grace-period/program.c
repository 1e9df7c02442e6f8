/* At teardown a program unpublishes its table, frees the per-core helpers, and frees the table. liburcu's
 * manual says that free_all_cpu_call_rcu_data() calls synchronize_rcu(). In the control the program calls
 * that too. */
#include <stdio.h>
#include <unistd.h>
#include <urcu.h>

static int freed, reading, early;
static int* table = &freed;

static void* reader(void* unused) {
  rcu_register_thread();
  rcu_read_lock();
  int* held = rcu_dereference(table);
  uatomic_set(&reading, 1);
  usleep(1000000);
  early = uatomic_read(held);
  rcu_read_unlock();
  rcu_unregister_thread();
  return unused;
}

int main(int count, char** arguments) {
  pthread_t thread;
  if (create_all_cpu_call_rcu_data(0) != 0 || pthread_create(&thread, NULL, reader, NULL) != 0) return 2;
  while (!uatomic_read(&reading)) usleep(1000);
  int* old = rcu_xchg_pointer(&table, NULL);
  free_all_cpu_call_rcu_data();
  if (arguments[1][0] == '1') synchronize_rcu();
  uatomic_set(old, 1);
  pthread_join(thread, NULL);
  puts(early ? "the table was freed while a reader held it" : "the teardown waited for the reader");
  return early;
}
