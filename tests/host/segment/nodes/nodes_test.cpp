// Where a segment's pages really lie. It needs a machine with several memory nodes, which `run` emulates.
#include <linux/mempolicy.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include <deque>
#include <map>
#include <set>
#include <thread>

#include "host/segment/attachment.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

// The kernel gives the page memory if it has none.
int node_of(const void* address) {
  int node = -1;
  EXPECT_EQ(syscall(SYS_get_mempolicy, &node, nullptr, 0, address, MPOL_F_NODE | MPOL_F_ADDR), 0);
  return node;
}

// Returns the core's node.
int move_to(int core) {
  cpu_set_t set{};
  CPU_SET(core, &set);
  EXPECT_EQ(sched_setaffinity(0, sizeof set, &set), 0);
  unsigned node = 0;
  EXPECT_EQ(getcpu(nullptr, &node), 0);
  return static_cast<int>(node);
}

class MemoryNodes : public testing::Test {
 protected:
  std::set<std::size_t> used_places() const {
    std::set<std::size_t> places;
    for (std::size_t place = 0; place < segment_.shape().processors; ++place) {
      if ((segment_.tracking.used_places[place / 64] & host::bit(place)) != 0) places.insert(place);
    }
    return places;
  }

  const ScratchName name_;
  const Domain domain_ = Domain::open(name_.get(), {.heap_bytes = 512 << 20, .max_processors = 8192});
  const host::Segment& segment_ = host::Attachment::of(domain_).tracker.segment;
};

TEST_F(MemoryNodes, ShareWhatOneCoreWritesToTheHeap) {
  constexpr std::size_t kBytes = 384 << 20, kPage = 4096;
  std::map<int, std::size_t> bytes_by_node;
  std::jthread([&] {
    for (int core = 0; core < get_nprocs(); ++core) bytes_by_node[move_to(core)] = 0;
    const std::span<std::byte> region = domain_.region("table", kBytes);
    std::ranges::fill(region, std::byte{1});
    for (std::size_t at = 0; at < kBytes; at += kPage) bytes_by_node[node_of(&region[at])] += kPage;
  }).join();
  ASSERT_GT(bytes_by_node.size(), 1);
  for (const auto& [node, bytes] : bytes_by_node) {
    std::printf("node %d has %zu MiB\n", node, bytes >> 20);
    EXPECT_GT(bytes, kBytes / bytes_by_node.size() * 3 / 4) << node;
  }
}

// A page is not divided, so the first records of a node's share may lie with the node before.
TEST_F(MemoryNodes, HoldTheRecordsAndLeavesOfTheirOwnProcessors) {
  const std::vector<std::uint32_t> widths = host::tree_widths(segment_.shape());
  for (int core = 0; core < get_nprocs(); ++core) {
    std::jthread([&] {
      const int node = move_to(core);
      const std::set<std::size_t> before = used_places();
      std::deque<Processor> processors;
      while (processors.size() < 600) processors.emplace_back(domain_, "reader");
      std::vector<std::size_t> taken;
      std::ranges::set_difference(used_places(), before, std::back_inserter(taken));
      ASSERT_EQ(taken.size(), processors.size());
      const std::size_t place = taken.back();
      EXPECT_EQ(node_of(&segment_.tracking.places[place]), node) << core;
      EXPECT_EQ(node_of(&segment_.actors[place]), node) << core;
      EXPECT_EQ(node_of(&segment_.tracking.nodes[place * widths.front() / segment_.shape().processors]), node)
          << core;
    }).join();
  }
}

}  // namespace
}  // namespace gracetree::test
