// A first program: replace a shared value while another thread reads it.
#include <gracetree/gracetree.hpp>
#include <thread>

using namespace gracetree;

int main() {
  const Domain domain = Domain::anonymous();  // or Domain::open("name"), for many processes
  Slot& limit = domain.root("limit");
  Processor writer(domain, "writer");
  if (writer.replace(limit, writer.make<int>(0)) != Status::ok) return 1;

  const std::jthread reader([&](const std::stop_token& stop) {
    Processor self(domain, "reader");
    for (int newest = 0; !stop.stop_requested();) {
      const Guard section(self);  // what it reads is not freed until this ends
      const int value = *self.read<int>(limit);
      if (value < std::exchange(newest, value)) std::abort();
    }
  });
  for (int value = 1; value <= 100'000; ++value) {
    if (writer.replace(limit, writer.make<int>(value)) != Status::ok) return 1;  // frees the old one later
  }
}
