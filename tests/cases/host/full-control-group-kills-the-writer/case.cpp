// case WAY USAGE_FILE: asks for 512 MiB in that way. It must be refused, and must then still replace and
// free. Two more words are a file and the limit to write there after opening.
#include "case.hpp"

#include <fstream>
using namespace gracetree;

constexpr std::size_t kTooMuch = 512 << 20;

constexpr std::size_t kCachedFiles = 40 << 20;
const char* usage_file = nullptr;

// Does the kernel's bookkeeping.
void publish_usage() {
  std::size_t kibibytes = 0;
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;) {
    if (word == "RssShmem:") status >> kibibytes;
  }
  std::ofstream(usage_file) << kibibytes * 1024 + kCachedFiles << '\n';
}

bool is_refused(Processor& self, std::string_view way) try {
  if (way == "extent") return self.allocate_extent(kTooMuch).status() == Status::memory_full;
  if (way == "region") return self.domain().region("large", kTooMuch).empty();
  if (way == "reserve") return self.domain().reserve(kTooMuch), false;
  for (std::size_t bytes = 0; bytes < kTooMuch; bytes += 4096) {
    if (bytes % (1 << 20) == 0) publish_usage();
    Draft draft = self.allocate(4096);
    if (!draft) {
      std::printf("refused after %zu MiB\n", bytes >> 20);
      return draft.status() == Status::memory_full && bytes > 64 << 20 && bytes < 90 << 20;
    }
    self.keep(std::move(draft));
  }
  return false;
} catch (const Error& error) {
  std::puts(error.what());
  return true;
}

int main(int count, char** words) {
  const std::string_view way = words[1];
  usage_file = words[2];
  publish_usage();
  const Options options{.max_processors = 8};
  const Domain domain = way == "anonymous" ? Domain::anonymous(options) : Domain::open("full", options);
  if (count > 4) std::ofstream(words[3]) << words[4] << '\n';
  std::this_thread::sleep_for(20ms);  // a new limit is seen within 10 ms
  Processor self(domain, "writer");
  const auto replace = [&] { return self.replace(domain.root("root"), self.make<int>(1)) == Status::ok; };
  finish(!(replace() && is_refused(self, way) && replace() && self.barrier() == Status::ok));
}
