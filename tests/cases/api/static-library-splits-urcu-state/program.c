/* Uses gracetree's own C calls and liburcu's, and loads a plugin that is built on gracetree-urcu. */
#include <dlfcn.h>
#include <gracetree/gracetree.h>
#include <unistd.h>
#include <urcu-qsbr.h>

static void* plugin;
static int flag;

static void call(const char* name) { ((void (*)(int*))dlsym(plugin, name))(&flag); }

static void* free_after_grace_period(void* unused) {
  synchronize_rcu();
  uatomic_set(&flag, 1);
  return unused;
}

int main(int count, char** arguments) {
  pthread_t writer;
  if (gracetree_status_text(GRACETREE_OK) == NULL || (plugin = dlopen("./plugin.so", RTLD_NOW)) == NULL)
    return 2;
  rcu_register_thread();
  switch (arguments[1][0]) {
    case 'b':
      call("queue");
      rcu_barrier();
      return !uatomic_read(&flag);
    case 'r':
      call("sleep_offline");
      call("go_offline");
      rcu_thread_online(); /* from here on the thread may hold anything */
      pthread_create(&writer, NULL, free_after_grace_period, NULL);
      usleep(500000);
      _exit(uatomic_read(&flag));
    default:
      call("wait_for_readers");
      return 0;
  }
}
