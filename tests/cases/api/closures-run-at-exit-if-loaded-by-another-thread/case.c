#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
static void* load(void* unused) { return dlopen("./plugin.so", RTLD_NOW); }
int main() {
  void* plugin;
  pthread_t loader;
  if (getenv("CONTROL") && *getenv("CONTROL") == '1')
    plugin = load(0);
  else
    pthread_create(&loader, 0, load, 0), pthread_join(loader, &plugin);
  if (!plugin) return 2;
  ((void (*)(void))dlsym(plugin, "work"))();
  usleep(20000);
}
