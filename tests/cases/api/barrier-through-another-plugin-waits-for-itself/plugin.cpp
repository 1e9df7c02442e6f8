// Each copy of this plugin opens the domains for itself. They pass each other nothing of gracetree's.
#include <gracetree/gracetree.hpp>

using namespace gracetree;

using Body = void (*)();

static Domain open(const char* name, Options options = {}) {
  options.heap_bytes = 64 << 20;
  options.max_processors = 8;
  return Domain::open(name, options);
}

extern "C" void in_closure(Body body) {
  const Domain domain = open("shared");
  if (domain.defer(body) == Status::ok) domain.barrier();
}

extern "C" void in_handler(Body body) {
  const Domain domain = open("shared");
  const Kind kind = domain.register_kind("calls", {.run = [body](const Free&) { body(); }});
  Processor self(domain, "writer");
  if (self.retire(self.keep(self.allocate(16)), {.kind = kind}) == Status::ok) self.barrier();
}

// The housekeeper runs this free, since its writer has left.
extern "C" void in_observer(Body body) {
  const Domain domain = open("shared", {.on_free = [body](const Free&) { body(); }});
  {
    Processor self(domain, "writer");
    if (self.retire(self.keep(self.allocate(16)), {.gate = 1}) != Status::ok) return;
  }
  domain.open_gate(1);
  domain.barrier();
}

extern "C" Status barrier_of(const char* name) {
  return open(name, {.housekeeping = false}).barrier(std::chrono::seconds{3});
}

extern "C" Status synchronize_of(const char* name) {
  return open(name, {.housekeeping = false}).synchronize(std::chrono::seconds{10});
}
