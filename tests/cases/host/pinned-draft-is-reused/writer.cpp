// Pins a draft, drops it, and exits with 1 if later blocks overwrite what the pin holds.
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <utility>

using namespace gracetree;

int main() {
  Options options;
  options.allow_pins = true;
  const Domain domain = Domain::anonymous(options);
  Processor self(domain, "writer");
  Pin pin;
  {
    const Draft draft = self.make<int>(7);
    const Guard section(self);
    pin = self.pin(draft.ref());
  }
  for (int count = 0; count < 1000; ++count) {
    if (self.replace(domain.root("slot"), self.make<int>(9)) != Status::ok) return 2;
  }
  const bool is_reused = pin && *pin.as<int>() != 7;
  std::cout << (is_reused ? "the pinned block was reused\n" : "the pin is refused, or holds\n");
  return is_reused ? 1 : 0;
}
