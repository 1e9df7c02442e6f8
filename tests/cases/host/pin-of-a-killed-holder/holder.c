/* Pins a block of 4 KiB, retires it, and waits to be killed. */
#include <gracetree/gracetree.h>
#include <unistd.h>

int main(void) {
  const gracetree_options options = {.allow_pins = true};
  gracetree_domain* domain = gracetree_open("pinned", &options);
  gracetree_processor* self = gracetree_register(domain, "request-7");
  gracetree_slot* slot = gracetree_root(domain, "slot");
  void* block = NULL;
  gracetree_pin pin;
  if (gracetree_allocate(self, 4096, &block) || gracetree_replace(self, slot, block)) return 2;
  gracetree_lock(self);
  if (gracetree_take_pin(self, gracetree_read(self, slot), &pin)) return 2;
  gracetree_unlock(self);
  if (gracetree_replace(self, slot, NULL)) return 2;
  return pause();
}
