#include "case.hpp"

#include <fcntl.h>

#include <filesystem>

#include "hash_table.hpp"
using namespace gracetree;
int main() {
  const int ballast = open("small/ballast", O_CREAT | O_WRONLY, 0600);
  int frozen = 0;
  int grown = 0;
  int tried = 0;
  for (off_t room = 17 << 20; room <= 24 << 20; room += 32 << 10, ++tried) {
    {
      Options options;
      options.directory = "small";
      const Domain domain = Domain::open("t", options);
      Processor self(domain, "writer");
      HashTable table(self, "table");
      if (table.put(0, 0) != Status::ok) return 2;
      const Ref first = domain.root("table").load();
      const auto available = static_cast<off_t>(std::filesystem::space("small").available);
      if (!control() && posix_fallocate(ballast, 0, available - room) != 0) return 2;
      for (int key = 1; key < 200 && domain.root("table").load() == first; ++key) table.put(key, key);
      grown += domain.root("table").load() != first;
      frozen += table.put(0, std::nullopt) != Status::ok;
    }
    Domain::remove("t", "small");
    if (ftruncate(ballast, 0) != 0) return 2;
  }
  std::printf("of %d tables, %d grew and %d refused an erasure\n", tried, grown, frozen);
  if (grown == 0) return 2;
  finish(frozen != 0);
}
