// Usage: case (load | write) DIRECTORY NAME. `write` adds rules until it is refused, and exits with 0 if that
// is with memory_full.
#include <cstdio>
#include <cstring>
#include <gracetree/gracetree.hpp>
#include <string>

using namespace gracetree;

int main(int, char** argv) try {
  const bool load = std::string(argv[1]) == "load";
  const Domain domain = Domain::open(argv[3], {.heap_bytes = 128 << 20,
                                               .retired_limit = 16 << 20,
                                               .max_processors = 8,
                                               .directory = argv[2],
                                               .create = load});
  Slot* const slots = reinterpret_cast<Slot*>(domain.region("table", 65536).data());
  Processor self(domain, "writer");
  if (!load) {
    FILE* rival =
        fopen((std::string(argv[2]) + "/rival").c_str(), "w");  // another program fills the file system
    for (static char page[4096] = {1}; fwrite(page, sizeof page, 1, rival) == 1 && fflush(rival) == 0;) {
    }
  }
  for (int i = 0; i < (load ? 10 : 8000); ++i) {
    Draft rule = self.allocate(1024);
    if (rule) memset(rule.data(), 1, 1024);
    const Status status = self.replace(slots[i], std::move(rule));
    if (status == Status::ok) continue;
    printf("rule %d: %s\n", i, std::string(to_string(status)).c_str());
    return status == Status::memory_full ? 0 : 1;
  }
  return load ? 0 : 2;
} catch (const Error& error) {
  printf("refused: %s\n", error.what());
  return 0;
}
