// reader DOMAIN ENDS: a second thread holds a section until standard input ends. With ENDS 1, the main thread
// ends first.
#include <pthread.h>

#include <cstdlib>
#include <gracetree/domain.hpp>
#include <gracetree/processor.hpp>
#include <iostream>
#include <thread>

int main(int, char** words) {
  std::thread reader([name = std::string(words[1])] {
    const auto domain = gracetree::Domain::open(name, {.create = false});
    gracetree::Processor self(domain, "reader");
    const gracetree::Guard guard(self);
    std::cout << "holding" << std::endl;
    std::cin.get();
    std::_Exit(0);
  });
  if (words[2][0] == '1') {
    reader.detach();
    ::pthread_exit(nullptr);
  }
  reader.join();
}
