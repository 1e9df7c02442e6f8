// case WAY: prints the addresses of words that hold kValue, and crashes.
// case look CORE ADDRESS...: exits with 0 if the core itself has that value at each.
#include "case.hpp"

#include <elf.h>

#include <fstream>
using namespace gracetree;

constexpr long kValue = 0x1234'5678'9abc;

template <class T>
static T read_at(std::ifstream& file, std::uint64_t offset) {
  T value{};
  file.seekg(static_cast<std::streamoff>(offset)).read(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

static bool has_value(std::ifstream core, std::uint64_t address) {
  const auto header = read_at<Elf64_Ehdr>(core, 0);
  for (unsigned i = 0; i < header.e_phnum; ++i) {
    const auto part = read_at<Elf64_Phdr>(core, header.e_phoff + i * sizeof(Elf64_Phdr));
    if (part.p_type == PT_LOAD && address - part.p_vaddr < part.p_filesz)
      return read_at<long>(core, part.p_offset + address - part.p_vaddr) == kValue;
  }
  return false;
}

// The block lies behind `filler` bytes of others, and before `rest`.
static void write(const Domain& domain, std::size_t filler, std::size_t rest) {
  Processor self(domain, "writer");
  if (filler != 0) self.keep(self.allocate_extent(filler));
  if (self.replace(domain.root("flow"), self.make<long>(kValue)) != Status::ok) set_up_failed("replace");
  if (rest != 0) self.keep(self.allocate_extent(rest));
  *reinterpret_cast<long*>(domain.region("index", 8 << 20).data()) = kValue;
}

int main(int count, char** words) {
  const std::string way = words[1];
  if (way == "look") {
    return count < 5 || !std::all_of(words + 3, words + count, [&](const char* address) {
             return has_value(std::ifstream(words[2]), std::strtoull(address, nullptr, 16));
           });
  }
  const Domain domain = way == "anonymous" ? Domain::anonymous() : Domain::open("flows");
  Processor self(domain, "reader");
  if (way == "grown-by-another") {
    waitpid(spawn([] { write(Domain::open("flows"), 100 << 20, 0); }), nullptr, 0);
    sleep(3);
  } else {
    write(domain, way == "named" ? 0 : 100 << 20, way == "large" ? 800 << 20 : 0);
  }
  self.busy();
  std::printf("%p %p\n", self.read<void>(domain.root("flow")), domain.find_region("index").data());
  std::fflush(stdout);
  raise(SIGSEGV);
}
