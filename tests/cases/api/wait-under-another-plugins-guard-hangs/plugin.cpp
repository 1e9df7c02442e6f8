// Each copy of this plugin opens the domain for itself. They pass each other nothing of gracetree's.
#include <gracetree/gracetree.hpp>

using namespace gracetree;

static const Domain& domain() {
  static const Domain* const own = new Domain(Domain::open("shared"));
  return *own;
}

extern "C" void under_guard(void (*body)()) {
  Processor self(domain(), "reader");
  const Guard guard(self);
  body();
}

extern "C" int wait_for_readers() { return static_cast<int>(domain().synchronize(std::chrono::seconds{3})); }
