// readers DOMAIN N: N forwarding threads that pass a safe point every 50 ms, until standard input ends.
#include <atomic>
#include <gracetree/domain.hpp>
#include <gracetree/processor.hpp>
#include <iostream>
#include <latch>
#include <thread>
#include <vector>

using namespace gracetree;

int main(int, char** words) {
  const Domain domain = Domain::open(words[1], {.create = false, .log_reports = false});
  const int count = std::stoi(words[2]);
  std::latch started(count);
  std::vector<std::jthread> threads;
  for (int i = 0; i < count; ++i) {
    threads.emplace_back([&, i](const std::stop_token& stop) {
      Processor self(domain, "forwarder" + std::to_string(i));
      self.busy();
      started.count_down();
      for (; !stop.stop_requested(); self.quiescent())
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
    });
  }
  started.wait();
  std::cout << "reading" << std::endl;
  for (std::string line; std::getline(std::cin, line);) continue;
}
