// References, swaps, structures, extents, time limits and maps, through the C interface.
#include <gmock/gmock.h>

#include "gracetree/map.h"
#include "gracetree/map.hpp"
#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

class CBlocks : public DomainTest {
 protected:
  ~CBlocks() override {
    gracetree_unregister(self_);
    gracetree_close(domain_);
  }

  void* draft(gracetree_ref next = 0) {
    void* block = nullptr;
    EXPECT_EQ(gracetree_allocate(self_, sizeof next, &block), GRACETREE_OK);
    return new (block) gracetree_ref(next);
  }
  std::uint64_t blocks_after_barrier() {
    EXPECT_EQ(gracetree_barrier(self_), GRACETREE_OK);
    const Census census = cpp_.census();
    return census.live_blocks + census.draft_blocks;
  }

  const gracetree_options options_{.directory = directory_.c_str()};
  gracetree_domain* domain_ = gracetree_open(kName, &options_);
  gracetree_processor* self_ = gracetree_register(domain_, "c");
  gracetree_slot* slot_ = gracetree_root(domain_, "slot");
  const Domain cpp_ = open_as_guest();
};

TEST_F(CBlocks, OneSwapPublishesAndRetiresSeveralBlocks) {
  void* const tail = draft();
  const gracetree_ref tail_ref = gracetree_ref_of(self_, tail, 0);
  void* const head = draft(tail_ref);
  const gracetree_change publish{.tag = 7, .also_publish = &tail, .also_publish_count = 1};
  EXPECT_EQ(gracetree_swap(self_, slot_, tail_ref, head, &publish), GRACETREE_CONFLICT);
  EXPECT_EQ(gracetree_swap(self_, slot_, 0, tail, &publish), GRACETREE_INVALID);
  ASSERT_EQ(gracetree_swap(self_, slot_, 0, head, &publish), GRACETREE_OK);
  const gracetree_ref found = gracetree_load(slot_);
  EXPECT_EQ(found, cpp_.root("slot").load().bits());
  EXPECT_EQ(gracetree_tag(found), 7);
  EXPECT_EQ(gracetree_get(self_, found), head);
  EXPECT_EQ(gracetree_block_bytes(domain_, found), 16);
  EXPECT_EQ(cpp_.census().live_blocks, 2);

  const gracetree_change erase{.also_retire = &tail_ref, .also_retire_count = 1};
  EXPECT_EQ(gracetree_swap(self_, slot_, gracetree_ref_of(self_, head, 0), nullptr, &erase),
            GRACETREE_CONFLICT);
  ASSERT_EQ(gracetree_swap(self_, slot_, found, nullptr, &erase), GRACETREE_OK);
  EXPECT_EQ(gracetree_load(slot_), 0);
  EXPECT_EQ(blocks_after_barrier(), 0);
}

TEST(CPins, ACopyOfAPinKeepsItsBlockUntilItIsReleased) {
  const gracetree_options options{.allow_pins = true};
  gracetree_domain* const domain = gracetree_open(nullptr, &options);
  gracetree_processor* const self = gracetree_register(domain, "c");
  gracetree_slot* const slot = gracetree_root(domain, "slot");
  void* block = nullptr;
  ASSERT_EQ(gracetree_allocate(self, 64, &block), GRACETREE_OK);
  ASSERT_EQ(gracetree_replace(self, slot, block), GRACETREE_OK);
  gracetree_pin pin{};
  gracetree_release_pin(&pin);
  EXPECT_EQ(gracetree_take_pin(self, block, &pin), GRACETREE_INVALID);
  gracetree_lock(self);
  EXPECT_EQ(gracetree_take_pin(self, nullptr, &pin), GRACETREE_INVALID);
  EXPECT_EQ(gracetree_take_pin(self, gracetree_read(self, slot), &pin), GRACETREE_OK);
  gracetree_unlock(self);
  ASSERT_EQ(gracetree_replace(self, slot, nullptr), GRACETREE_OK);
  EXPECT_EQ(gracetree_barrier_for(self, 50'000'000), GRACETREE_TIMED_OUT);
  std::thread([pin]() mutable {
    gracetree_release_pin(&pin);
    gracetree_release_pin(&pin);
  }).join();
  EXPECT_EQ(gracetree_barrier(self), GRACETREE_OK);
  gracetree_unregister(self);
  gracetree_close(domain);
}

TEST_F(CBlocks, ARetiredBlockWaitsForItsGateAndTheWaitTimesOut) {
  const gracetree_disposal gated{.gate = 3};
  ASSERT_EQ(gracetree_retire(self_, gracetree_keep(self_, draft()), &gated), GRACETREE_OK);
  EXPECT_EQ(gracetree_barrier_for(self_, 20'000'000), GRACETREE_TIMED_OUT);
  gracetree_open_gate(self_, 3);
  EXPECT_EQ(gracetree_barrier_for(self_, UINT64_MAX), GRACETREE_OK);
  EXPECT_EQ(gracetree_free_now(domain_, gracetree_keep(self_, draft())), GRACETREE_OK);
  EXPECT_EQ(blocks_after_barrier(), 0);
}

TEST_F(CBlocks, EachWaitEndsAtItsLimit) {
  Actor reader(cpp_, "reader");
  reader.lock();
  const std::uint64_t ticket = gracetree_start_grace_period(domain_);
  EXPECT_EQ(gracetree_synchronize_for(self_, 1'000'000), GRACETREE_TIMED_OUT);
  EXPECT_EQ(gracetree_synchronize_expedited_for(self_, 1'000'000), GRACETREE_TIMED_OUT);
  EXPECT_EQ(gracetree_wait(domain_, ticket, 1'000'000), GRACETREE_TIMED_OUT);
  reader.unlock();
  EXPECT_EQ(gracetree_wait(domain_, ticket, UINT64_MAX), GRACETREE_OK);
  ASSERT_TRUE(cpp_.change_membership({}, {Membership::State::joining}));
  EXPECT_EQ(gracetree_try_lock(self_, 1'000'000), GRACETREE_TIMED_OUT);
  EXPECT_EQ(gracetree_try_busy(self_, 1'000'000), GRACETREE_TIMED_OUT);
}

TEST_F(CBlocks, ABatchReplacesEachSlotOrGivesItsDraftsBack) {
  const std::array slots{slot_, gracetree_root(domain_, "other")};
  const std::array drafts{draft(), draft()};
  std::size_t done = 9;
  const gracetree_disposal unknown{.kind = 100};
  EXPECT_EQ(gracetree_replace_batch(self_, slots.data(), drafts.data(), 2, &unknown, &done),
            GRACETREE_INVALID);
  EXPECT_EQ(done, 0);
  ASSERT_EQ(gracetree_replace_batch(self_, slots.data(), drafts.data(), 2, nullptr, &done), GRACETREE_OK);
  EXPECT_EQ(done, 2);
  EXPECT_EQ(gracetree_get(self_, gracetree_load(slots[1])), drafts[1]);
}

TEST_F(CBlocks, AStructureAndItsExtentsGoWithTheRoot) {
  void* const root = draft();
  void* block = nullptr;
  gracetree_structure structure = 0;
  EXPECT_EQ(gracetree_build(self_, 16, &block), GRACETREE_INVALID);
  ASSERT_EQ(gracetree_begin_structure(self_, root, &structure), GRACETREE_OK);
  gracetree_begin_building(self_, structure);
  ASSERT_EQ(gracetree_build_extent(self_, 3 << 20, &block), GRACETREE_OK);
  ASSERT_EQ(gracetree_build(self_, sizeof(gracetree_slot), &block), GRACETREE_OK);
  auto* const inner = new (block) gracetree_slot{};
  gracetree_end_building(self_);
  ASSERT_EQ(gracetree_replace(self_, slot_, root), GRACETREE_OK);
  ASSERT_EQ(gracetree_allocate_in(self_, 16, structure, &block), GRACETREE_OK);
  ASSERT_EQ(gracetree_replace(self_, inner, block), GRACETREE_OK);
  ASSERT_EQ(gracetree_allocate_extent(self_, 1, structure, true, &block), GRACETREE_OK);
  ASSERT_EQ(gracetree_back(domain_, block, 2 << 20), GRACETREE_OK);
  ASSERT_EQ(gracetree_replace(self_, inner, block), GRACETREE_OK);
  EXPECT_EQ(blocks_after_barrier(), 4);
  ASSERT_EQ(gracetree_replace(self_, slot_, nullptr), GRACETREE_OK);
  EXPECT_TRUE(eventually([&] { return blocks_after_barrier() == 0; }));
}

TEST_F(CBlocks, ABackupKeepsARegion) {
  const std::string file = directory_ / "export";
  gracetree_domain* other = gracetree_open("other", &options_);
  std::size_t bytes = 1;
  EXPECT_EQ(gracetree_find_region(other, "index", &bytes), nullptr);
  *static_cast<int*>(gracetree_region(other, "index", 4)) = 5;
  EXPECT_FALSE(gracetree_export("other", file.c_str(), &options_));
  gracetree_close(other);
  ASSERT_TRUE(gracetree_export("other", file.c_str(), &options_) &&
              gracetree_import(file.c_str(), "copy", &options_));
  other = gracetree_open_existing("copy", &options_);
  EXPECT_EQ(*static_cast<int*>(gracetree_find_region(other, "index", &bytes)), 5);
  EXPECT_EQ(bytes, 64 << 10);
  gracetree_close(other);
}

template <std::size_t kKeyBytes>
void share_map(gracetree_domain* domain, gracetree_processor* self, const Domain& cpp) {
  using Key = std::array<std::uint8_t, kKeyBytes>;
  const std::string name = std::to_string(kKeyBytes);
  const Map<Key, std::uint32_t> typed(cpp, name);
  EXPECT_EQ(gracetree_map_open(domain, name.c_str(), kKeyBytes, 8), nullptr);
  gracetree_map* const map = gracetree_map_open(domain, name.c_str(), kKeyBytes, 4);
  std::array<Key, 200> keys{};
  for (std::uint32_t i = 0; i < keys.size(); ++i) {
    keys[i].back() = static_cast<std::uint8_t>(i);
    ASSERT_EQ(gracetree_map_insert(map, self, &keys[i], &i), GRACETREE_OK);
    ASSERT_EQ(gracetree_map_insert(map, self, &keys[i], &i), GRACETREE_CONFLICT);
  }
  const std::uint32_t large = 1000;
  const auto twice = [](const void* old, void* fresh, void*) {
    *static_cast<std::uint32_t*>(fresh) = 2 * *static_cast<const std::uint32_t*>(old);
    return GRACETREE_MAP_SET;
  };
  ASSERT_EQ(gracetree_map_erase(map, self, keys.data()), GRACETREE_OK);
  ASSERT_EQ(gracetree_map_put(map, self, &keys[1], &large), GRACETREE_OK);
  ASSERT_EQ(gracetree_map_update(map, self, &keys[1], twice, nullptr), GRACETREE_OK);

  Processor other(cpp, "cpp");
  std::array<const void*, keys.size()> values{};
  gracetree_lock(self);
  gracetree_map_find_burst(map, self, keys.data(), keys.size(), values.data());
  EXPECT_EQ(values[0], nullptr);
  for (std::uint32_t i = 1; i < keys.size(); ++i) {
    ASSERT_EQ(gracetree_map_find(map, self, &keys[i]), values[i]);
    ASSERT_EQ(*static_cast<const std::uint32_t*>(values[i]), i == 1 ? 2000 : i);
    ASSERT_EQ(typed.get(other, keys[i]), i == 1 ? 2000 : i);
  }
  gracetree_unlock(self);
  std::size_t visited = 0;
  gracetree_map_for_each(
      map, self, 0, GRACETREE_MAP_PARTS,
      [](const void*, const void*, void* count) { ++*static_cast<std::size_t*>(count); }, &visited);
  EXPECT_EQ(visited, 199);
  EXPECT_EQ(gracetree_map_size(map, self), 199);
  gracetree_map_close(map);
}

TEST_F(CBlocks, AMapIsSharedWithCpp) {
  share_map<1>(domain_, self_, cpp_);
  share_map<3>(domain_, self_, cpp_);
  share_map<6>(domain_, self_, cpp_);
  share_map<13>(domain_, self_, cpp_);
  share_map<16>(domain_, self_, cpp_);
  share_map<41>(domain_, self_, cpp_);
}

}  // namespace
}  // namespace gracetree::scenario
