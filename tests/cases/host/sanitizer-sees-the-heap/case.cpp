#include "case.hpp"

#include <gracetree/classifier.hpp>
#include <gracetree/map.hpp>
#include <random>
using namespace gracetree;

// Blocks pass between threads, sizes, extents and regions, and every byte of each is touched.
static void use_correctly() {
  const auto touch = [](const Free& free) { std::ranges::fill(free.bytes, std::byte{1}); };
  const Domain domain =
      Domain::anonymous({.heap_bytes = 512 << 20, .retired_limit = 8 << 20, .on_free = touch});
  const Map<int, int> map(domain, "map");
  std::vector<std::jthread> writers;
  for (unsigned writer = 0; writer < 3; ++writer) {
    writers.emplace_back([&, writer] {
      Processor self(domain, "writer");
      std::mt19937 random(writer);
      for (int i = 0; i < 30'000; ++i) {
        const std::size_t bytes = 1 + random() % 2000;
        Draft draft = i % 3000 == 0 ? self.allocate_extent(bytes) : self.allocate(bytes);
        std::memset(draft.data(), 1, i % 7 == 0 ? domain.block_bytes(draft.ref()) : bytes);
        std::ignore = self.replace(domain.root("slot"), std::move(draft));
        std::ignore = i % 3 == 0 ? map.erase(self, i % 1000)
                                 : map.put(self, i % 1000, map.get(self, i % 999).value_or(0));
      }
    });
  }
  writers.clear();

  const Domain small = Domain::anonymous({.heap_bytes = 16 << 20});
  Processor self(small, "writer");
  self.allocate_extent(16 << 20);
  std::ranges::fill(small.region("where the extent was", 12 << 20), std::byte{1});
}

static void use_a_table() {
  using namespace classifier;
  const Domain domain = Domain::anonymous();
  Processor self(domain, "writer");
  Table table = Table::create_own(domain);
  Writer writer(table, self);
  for (std::uint32_t i = 0; i < 20'000; ++i) {
    const RuleKey key{
        i % 5000 + 1,
        parse_match("@10.0.0.0/8 0.0.0.0/0 0 : 65535 0 : " + std::to_string(i % 5000) + " 0x06/0xFF")};
    writer.apply(
        {i < 5000 ? Operation::kInsert : (i < 15'000 ? Operation::kReplace : Operation::kErase), key, i});
  }
}

int main(int, char** words) {
  const std::string way = words[1];
  if (way == "correct") return use_correctly(), use_correctly(), use_a_table(), 0;
  const Domain domain = Domain::anonymous();
  Processor self(domain, "self");
  Slot& slot = domain.root("slot");
  Draft draft = way == "extent" ? self.allocate_extent(1) : self.allocate(way == "past-24" ? 24 : 64);
  const Draft neighbour = self.allocate(64);
  const void* stale = draft.data();
  if (way.starts_with("past-")) return draft.as<volatile char>()[std::stoi(way.substr(5))];
  if (way == "dropped") draft = {};
  if (way == "swept") {
    Structure structure{};
    std::ignore = self.begin_structure(draft, structure);
    stale = Builder(self, structure).add(16).data;
  }
  if (way == "map") {
    const Map<int, int> map(domain, "map");
    std::ignore = map.put(self, 1, 1);
    stale = (Guard(self), map.find(self, 1));
    std::ignore = map.put(self, 1, 2);
  }
  const Kind kind = way == "handled" ? domain.register_kind("kind", {.run = [](const Free&) {}}) : Kind::heap;
  std::ignore = self.replace(slot, std::move(draft));
  std::ignore = self.erase(slot, slot.load(), {.disposal = {kind}});
  self.barrier();
  return *static_cast<const volatile char*>(stale);
}
