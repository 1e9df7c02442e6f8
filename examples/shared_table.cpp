// A table shared by processes. Two readers look up routes while a third process replaces them.
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <string>

struct Route {
  unsigned destination;
  unsigned revision;
};
using Table = std::array<gracetree::Slot, 256>;
constexpr unsigned kRevisions = 100;

// Every process finds the same table by its name, wherever the domain is mapped. It starts as null slots.
Table& table_of(const gracetree::Domain& domain) {
  return *reinterpret_cast<Table*>(domain.region("routes", sizeof(Table)).data());
}

bool read_routes(const std::string& name) {
  gracetree::Processor self(gracetree::Domain::open(name), "reader");
  const Table& table = table_of(self.domain());
  for (unsigned destination = 0; destination < table.size();) {
    const gracetree::Guard guard(self);
    const auto* route = self.read<Route>(table[destination]);  // good until the guard ends
    if (route != nullptr && route->destination != destination) return false;
    if (route != nullptr && route->revision == kRevisions) ++destination;
  }
  return true;
}

bool write_routes(const std::string& name) {
  gracetree::Processor self(gracetree::Domain::open(name), "writer");
  Table& table = table_of(self.domain());
  for (unsigned revision = 1; revision <= kRevisions; ++revision) {
    for (unsigned destination = 0; destination < table.size(); ++destination) {
      // Publishes the new route, and frees the old one once no reader in any process can hold it.
      const auto status = self.replace(table[destination], self.make<Route>(destination, revision));
      if (status != gracetree::Status::ok) throw gracetree::Error(std::string(to_string(status)));
    }
  }
  return self.barrier() == gracetree::Status::ok;
}

int main() {
  const std::string name = "example-routes-" + std::to_string(getpid());
  for (const auto job : {read_routes, read_routes, write_routes}) {
    if (fork() == 0) return job(name) ? 0 : 1;
  }
  int failures = 0;
  for (int status = 0; wait(&status) > 0;) failures += status != 0 ? 1 : 0;
  gracetree::Domain::remove(name);
  std::cout << kRevisions << " revisions of every route, " << failures << " failures\n";
  return failures;
}
