#include <dlfcn.h>
#include <stddef.h>

int main(int count, char** words) {
  void* plugin = NULL;
  for (int i = 1; i < count; ++i) plugin = dlopen(words[i], RTLD_NOW);
  return plugin == NULL ? 2 : ((int (*)(void))dlsym(plugin, "reuses_a_held_key"))();
}
