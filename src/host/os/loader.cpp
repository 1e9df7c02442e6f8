#include "host/os/loader.hpp"

#include <dlfcn.h>
#include <link.h>

namespace gracetree::host {

// The program itself has no name here, and is never unloaded. dlopen() is looked up, since naming it makes
// the linker warn about every static program.
void keep_loaded(const void* address) noexcept {
  Dl_info symbol{};
  link_map* object = nullptr;
  if (dladdr1(address, &symbol, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP) == 0 ||
      object->l_name[0] == '\0')
    return;
  if (const auto open = reinterpret_cast<decltype(&dlopen)>(dlsym(RTLD_DEFAULT, "dlopen")))
    open(object->l_name, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
}

}  // namespace gracetree::host
