// Looks up a packet every millisecond, in the domain that it is given.
#include <cstdio>
#include <gracetree/classifier.hpp>
#include <thread>

int main(int /*count*/, char** arguments) try {
  using namespace std::chrono_literals;
  auto domain = gracetree::Domain::open(arguments[1]);
  gracetree::Processor processor(domain, "old");
  auto table = gracetree::classifier::Table::open(domain);
  if (!table) return 2;
  for (;; std::this_thread::sleep_for(1ms)) {
    if (processor.try_lock(10ms) != gracetree::Status::ok) continue;
    static_cast<void>(table->lookup(gracetree::classifier::Packet{}));
    processor.unlock();
  }
} catch (const gracetree::Error& error) {
  std::puts(error.what());
  return 1;
}
