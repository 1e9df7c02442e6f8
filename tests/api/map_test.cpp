// The concurrent map, in one process.
#include "gracetree/map.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using Numbers = Map<std::uint64_t, std::uint64_t>;

class MapTest : public DomainTest {
 protected:
  // Random changes and lookups must give what std::map gives, while the map fills and then empties.
  template <class Key, class Value>
  void compare_with_model(const Map<Key, Value>& map, std::size_t keys, auto key_of, auto value_of) {
    std::map<std::uint64_t, std::uint64_t> model;
    std::mt19937_64 random(keys);
    const auto is_right = [&](const Value* found, std::uint64_t number) {
      return model.contains(number) ? found != nullptr && *found == value_of(model[number])
                                    : found == nullptr;
    };
    for (std::size_t step = 0; step < 4 * keys; ++step) {
      const std::uint64_t number = random() % keys;
      if (random() % 8 < (step < 2 * keys ? 1 : 6)) {
        ASSERT_EQ(map.erase(self_, key_of(number)), model.erase(number) != 0 ? Status::ok : Status::conflict);
      } else if (step % 2 == 0) {
        ASSERT_EQ(map.insert(self_, key_of(number), value_of(step)),
                  model.emplace(number, step).second ? Status::ok : Status::conflict);
      } else {
        ASSERT_EQ(map.put(self_, key_of(number), value_of(model[number] = step)), Status::ok);
      }
      if (step % (keys / 2) != 0) continue;
      std::vector<Key> all;
      for (std::uint64_t each = 0; each < keys; ++each) all.push_back(key_of(each));
      std::vector<const Value*> found(keys);
      const Guard section(self_);
      map.find(self_, all, found);
      for (std::uint64_t each = 0; each < keys; ++each) {
        ASSERT_TRUE(is_right(found[each], each)) << each;
        ASSERT_EQ(map.find(self_, all[each]), found[each]);
        ASSERT_EQ(reinterpret_cast<std::uintptr_t>(found[each]) % alignof(Value), 0);
      }
      ASSERT_EQ(map.size(self_), model.size());
    }
    std::size_t visited = 0;
    map.for_each(
        self_, [&](const Key& key, const Value&) { visited += map.erase(self_, key) == Status::ok ? 1 : 0; });
    EXPECT_EQ(visited, model.size());
    ASSERT_EQ(self_.barrier(kPatience), Status::ok);
    EXPECT_EQ(domain_.census().live_blocks, 0);
  }

  const Domain domain_ = Domain::anonymous();
  Processor self_{domain_, "self"};
};

constexpr auto kSame = [](std::uint64_t number) { return number; };

TEST_F(MapTest, AgreesWithAModelAsLeavesSplitAndMerge) {
  using Large = std::array<std::uint64_t, 32>;  // so that leaves split early
  compare_with_model(Map<std::uint64_t, Large>(domain_, "map"), 100'000, kSame, [](std::uint64_t step) {
    return Large{step, ~step};
  });
}

TEST_F(MapTest, TakesKeysAndValuesOfOddSizesAndAlignments) {
  struct alignas(32) Wide {
    std::uint64_t number;
    bool operator==(const Wide&) const = default;
  };
  using Odd = std::array<std::uint8_t, 37>;
  const auto odd = [](std::uint64_t number) {
    Odd key{};
    std::memcpy(&key[35], &number, 2);
    return key;
  };
  compare_with_model(Map<Odd, Wide>(domain_, "wide"), 5000, odd,
                     [](std::uint64_t step) { return Wide{step}; });
  compare_with_model(
      Map<std::uint16_t, char>(domain_, "small"), 5000,
      [](std::uint64_t number) { return static_cast<std::uint16_t>(number); },
      [](std::uint64_t step) { return static_cast<char>(step); });
}

// A key that begins with the second seed has the hash 0.
TEST_F(MapTest, KeepsKeysWhoseHashesAreAllTheSame) {
  using Key = std::array<std::uint64_t, 2>;
  const Map<Key, std::uint64_t> map(domain_, "map");
  const std::uint64_t seed = reinterpret_cast<const std::uint64_t*>(domain_.find_region("map").data())[2];
  ASSERT_EQ(map.put(self_, {seed, 1}, 1), Status::ok);
  ASSERT_EQ(map.put(self_, {seed, 2}, 2), Status::ok);
  std::size_t in_first_part = 0;
  map.for_each(
      self_,
      [&](const Key& key, std::uint64_t) { in_first_part += map.erase(self_, key) == Status::ok ? 1 : 0; }, 0,
      1);
  ASSERT_EQ(in_first_part, 2);
  compare_with_model(
      map, 400,
      [&](std::uint64_t number) {
        return Key{seed, number};
      },
      kSame);
}

#if __has_builtin(__builtin_clear_padding)
TEST_F(MapTest, IgnoresAKeysPadding) {
  struct Padded {
    std::uint8_t protocol;
    std::uint32_t address;
  };
  std::uint8_t noise = 0;
  const auto noisy = [&](std::uint64_t number) {
    std::array<std::uint8_t, sizeof(Padded)> bytes{6, ++noise, noise, noise};
    std::memcpy(&bytes[4], &number, 4);
    return std::bit_cast<Padded>(bytes);
  };
  compare_with_model(Map<Padded, std::uint64_t>(domain_, "map"), 1000, noisy, kSame);
}
#endif

TEST_F(MapTest, RefusesOtherSizesAndOtherDomainsProcessors) {
  const Numbers map(domain_, "map");
  EXPECT_THROW((Map<std::uint64_t, std::uint32_t>(domain_, "map")), Error);
  EXPECT_THROW(RawMap(domain_, "empty", RawMap::Layout::of(0, 8)), Error);
  EXPECT_THROW(RawMap(domain_, "huge", RawMap::Layout::of(8, ~std::size_t{0})), Error);
  Processor stranger(Domain::anonymous(), "stranger");
  EXPECT_EQ(map.put(stranger, 1, 1), Status::invalid);
}

TEST_F(MapTest, AValueStaysAsItWasUntilTheSectionEnds) {
  const Numbers map(domain_, "map");
  ASSERT_EQ(map.put(self_, 1, 10), Status::ok);
  const Guard section(self_);
  const std::uint64_t* const held = map.find(self_, 1);
  std::jthread([&] {
    Processor writer(domain_, "writer");
    for (std::uint64_t value = 0; value < 10'000; ++value) ASSERT_EQ(map.put(writer, 1, value), Status::ok);
  }).join();
  EXPECT_EQ(*held, 10);
  EXPECT_EQ(map.get(self_, 1), 9999);
}

TEST_F(MapTest, RivalsLoseNoUpdateAndAReaderNeverGoesBack) {
  constexpr std::uint64_t kEach = 20'000;
  constexpr std::uint64_t kKeys = 4;
  const Numbers map(domain_, "map");
  std::array<std::jthread, 2> writers;
  for (std::jthread& thread : writers) {
    thread = std::jthread([&] {
      Processor writer(domain_, "writer");
      const auto count = [](const std::uint64_t* old, std::uint64_t& fresh) {
        fresh = old != nullptr ? *old + 1 : 1;
        return MapEdit::set;
      };
      for (std::uint64_t i = 0; i < kEach; ++i) ASSERT_EQ(map.update(writer, i % kKeys, count), Status::ok);
    });
  }
  for (std::uint64_t seen = 0, looks = 0; looks < 100'000; ++looks) {
    const std::uint64_t found = map.get(self_, 0).value_or(0);
    ASSERT_LE(std::exchange(seen, found), found);
  }
  for (std::jthread& thread : writers) thread.join();
  for (std::uint64_t key = 0; key < kKeys; ++key) EXPECT_EQ(map.get(self_, key), 2 * kEach / kKeys);
}

TEST_F(MapTest, AFullHeapRefusesNewKeysButTakesUpdatesAndErasures) {
  using Value = std::array<std::uint64_t, 16>;
  const Domain small = Domain::anonymous({.heap_bytes = 32 << 20});
  Processor self(small, "writer");
  const Map<std::uint64_t, Value> map(small, "map");
  std::vector<std::uint64_t> keys;
  for (std::uint64_t key = 0, refused = 0; refused < 2000; ++key) {
    const Status status = map.put(self, key, {key});
    ASSERT_THAT(status, ::testing::AnyOf(Status::ok, Status::heap_full));
    status == Status::ok ? keys.push_back(key) : static_cast<void>(++refused);
  }
  ASSERT_GT(keys.size(), 50'000);
  for (std::size_t i = 0; i < keys.size(); i += 50) ASSERT_EQ(map.put(self, keys[i], {1}), Status::ok);
  for (const std::uint64_t key : keys) ASSERT_EQ(map.erase(self, key), Status::ok);
  EXPECT_EQ(map.size(self), 0);
}

TEST_F(MapTest, AtTheCapAWriterIsHeldAndThenRefused) {
  const Domain small =
      Domain::anonymous({.retired_limit = 1 << 20, .hold_limit = 20ms, .log_reports = false});
  Processor self(small, "writer");
  const Numbers map(small, "map");
  Actor reader(small, "reader");
  reader.lock();
  std::uint64_t value = 0;
  Status status = Status::ok;
  while (status == Status::ok) status = map.put(self, 1, ++value);
  EXPECT_EQ(status, Status::over_limit);
  EXPECT_EQ(map.get(self, 1), value - 1);
  reader.unlock();
  EXPECT_TRUE(eventually([&] { return map.put(self, 1, 0) == Status::ok; }));
}

}  // namespace
}  // namespace gracetree::scenario
