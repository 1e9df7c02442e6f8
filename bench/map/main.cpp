// The map beside liburcu's cds_lfht and DPDK's rte_hash, as a flow table with keys and values of 16 bytes.
//
// Usage: gracetree-bench-map (map | lfht | rte) KEYS [SECONDS]
//
// One thread fills the table, and each insertion is timed. Then two readers look up keys, singly and in
// bursts of 32, while a writer replaces 50,000 values a second. Readers and writer draw keys from the same
// distribution: Zipf's, or an even one. A tenth of the lookups are for absent keys, and every answer is
// checked. Each table is asked to use huge pages, and each reader passes a quiescent state after 32 lookups.
#define _LGPL_SOURCE  // NOLINT(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp): liburcu's inlined
                      // read side
#include <fmt/format.h>
#include <rte_eal.h>
#include <rte_hash.h>
#include <rte_hash_crc.h>
#include <rte_memory.h>
#include <sys/mman.h>
#include <urcu/urcu-qsbr.h>
// clang-format off
#include <urcu/rculfhash.h>
// clang-format on

#include <cmath>
#include <future>
#include <random>
#include <thread>
#include <vector>

#include "gracetree/map.hpp"

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr std::size_t kBurst = 32;
constexpr unsigned kReaders = 2;
constexpr std::size_t kTraceLength = 1 << 24;

using Key = std::array<std::uint64_t, 2>;
struct Value {
  std::uint64_t check;
  std::uint64_t version;
};
using Keys = std::span<const Key, kBurst>;
using Values = std::array<const Value*, kBurst>;

Key key_of(std::uint64_t number) { return {number * 0xD6E8'FEB8'6659'FD93, number}; }

void require(bool holds, const char* what) {
  if (!holds) throw std::runtime_error(what);
}

// A table's `Thread` is what one thread needs to use it. It is made idle.
class OwnMap {
 public:
  explicit OwnMap(std::size_t keys)
      : domain_(gracetree::Domain::anonymous({.heap_bytes = std::uint64_t{16} << 30})) {
    domain_.reserve(keys * 80 + (64 << 20));
  }
  class Thread {
   public:
    Thread(OwnMap& table, unsigned /*number*/) : map_(table.map_), self_(table.domain_, "bench") {}
    void begin_reading() { self_.busy(); }
    void quiescent() { self_.quiescent(); }
    const Value* find(const Key& key) { return map_.find(self_, key); }
    void find(Keys keys, Values& values) { map_.find(self_, keys, values); }
    void put(const Key& key, const Value& value) {
      require(map_.put(self_, key, value) == gracetree::Status::ok, "put");
    }

   private:
    gracetree::Map<Key, Value> map_;
    gracetree::Processor self_;
  };

 private:
  gracetree::Domain domain_;
  gracetree::Map<Key, Value> map_{domain_, "flows"};
};

// Run it with GLIBC_TUNABLES=glibc.malloc.hugetlb=1 for huge pages. It has no lookup in bursts.
class Lfht {
 public:
  explicit Lfht(std::size_t /*keys*/)
      : table_(cds_lfht_new_flavor(1024, 1024, 0, CDS_LFHT_AUTO_RESIZE | CDS_LFHT_ACCOUNTING,
                                   &urcu_qsbr_flavor, nullptr)) {}
  // Its own resizing may lag behind the insertions.
  void settle(std::size_t keys) { cds_lfht_resize(table_, std::bit_ceil(keys)); }

  class Thread {
   public:
    Thread(Lfht& table, unsigned /*number*/) : table_(table.table_) {
      urcu_qsbr_register_thread();
      urcu_qsbr_thread_offline();
    }
    ~Thread() { urcu_qsbr_unregister_thread(); }
    Thread(const Thread&) = delete;
    Thread& operator=(const Thread&) = delete;
    static void begin_reading() { urcu_qsbr_thread_online(); }
    static void quiescent() { urcu_qsbr_quiescent_state(); }
    const Value* find(const Key& key) {
      cds_lfht_iter place{};
      cds_lfht_lookup(table_, hash_of(key), matches, &key, &place);
      const auto* const node = reinterpret_cast<Node*>(cds_lfht_iter_get_node(&place));
      return node != nullptr ? &node->value : nullptr;
    }
    void find(Keys keys, Values& values) {
      for (std::size_t i = 0; i < kBurst; ++i) values[i] = find(keys[i]);
    }
    void put(const Key& key, const Value& value) {
      auto* const node = new Node{.key = key, .value = value};
      urcu_qsbr_thread_online();
      if (cds_lfht_node* const old = cds_lfht_add_replace(table_, hash_of(key), matches, &key, &node->link)) {
        urcu_qsbr_call_rcu(&reinterpret_cast<Node*>(old)->head,
                           [](rcu_head* head) { delete caa_container_of(head, Node, head); });
      }
      urcu_qsbr_thread_offline();
    }

   private:
    cds_lfht* table_;
  };

 private:
  struct Node {
    cds_lfht_node link{};
    Key key{};
    Value value{};
    rcu_head head{};
  };
  static unsigned long hash_of(const Key& key) { return rte_hash_crc(&key, sizeof key, 0); }
  static int matches(cds_lfht_node* node, const void* key) {
    return reinterpret_cast<Node*>(node)->key == *static_cast<const Key*>(key) ? 1 : 0;
  }

  cds_lfht* table_;
};

// It cannot grow, so it is made with room for a quarter more. Its values are pointers, so a reader would pay
// one more cache miss for ours. Here the pointer itself is the value, which spares it that and any freeing.
class RteHash {
 public:
  explicit RteHash(std::size_t keys) {
    std::array words = {"bench",          "--no-huge", "--no-pci", "--no-shconf",
                        "--no-telemetry", "-m",        "4096",     "--log-level=1"};
    // The calling thread would be pinned.
    const int started = std::async(std::launch::async, [&] {
                          return rte_eal_init(words.size(), const_cast<char**>(words.data()));
                        }).get();
    require(started >= 0, "cannot start DPDK");
    rte_memseg_list_walk([](const rte_memseg_list* list,
                            void*) { return madvise(list->base_va, list->len, MADV_HUGEPAGE) & 0; },
                         nullptr);
    rte_hash_parameters parameters{};
    parameters.name = "flows";
    parameters.entries = static_cast<std::uint32_t>(keys + keys / 4);
    parameters.key_len = sizeof(Key);
    parameters.hash_func = rte_hash_crc;
    parameters.extra_flag = RTE_HASH_EXTRA_FLAGS_RW_CONCURRENCY_LF;
    table_ = rte_hash_create(&parameters);
    require(table_ != nullptr, "cannot make the table");
  }
  class Thread {
   public:
    Thread(RteHash& table, unsigned /*number*/) : table_(table.table_) {}
    static void begin_reading() {}
    static void quiescent() {}
    const Value* find(const Key& key) {
      return rte_hash_lookup_data(table_, &key, data_.data()) >= 0 ? value_at(0) : nullptr;
    }
    void find(Keys keys, Values& values) {
      std::array<const void*, kBurst> addresses{};
      for (std::size_t i = 0; i < kBurst; ++i) addresses[i] = &keys[i];
      std::uint64_t hits = 0;
      rte_hash_lookup_bulk_data(table_, addresses.data(), kBurst, &hits, data_.data());
      for (std::size_t i = 0; i < kBurst; ++i) values[i] = (hits >> i & 1) != 0 ? value_at(i) : nullptr;
    }
    void put(const Key& key, const Value& value) {
      require(rte_hash_add_key_data(table_, &key, std::bit_cast<void*>(value.check)) == 0, "put");
    }

   private:
    const Value* value_at(std::size_t i) {
      return &(values_[i] = {std::bit_cast<std::uint64_t>(data_[i]), 0});
    }

    rte_hash* table_;
    std::array<void*, kBurst> data_{};
    std::array<Value, kBurst> values_{};
  };

 private:
  rte_hash* table_;
};

// With Zipf's distribution, a key's share falls as its rank rises. Ranks are scattered over the order of
// insertion.
std::vector<Key> make_trace(std::size_t keys, bool is_even, unsigned seed, bool has_absent) {
  std::mt19937_64 random(seed);
  std::uniform_real_distribution<double> unit;
  std::vector<Key> trace(kTraceLength);
  for (Key& key : trace) {
    const auto rank = is_even ? random() % keys
                              : static_cast<std::uint64_t>(std::pow(static_cast<double>(keys), unit(random)));
    key = key_of(rank * 1'000'000'007 % keys + (has_absent && random() % 10 == 0 ? keys : 0));
  }
  return trace;
}

// Millions of lookups a second.
template <class Table>
double read(Table& table, unsigned number, std::span<const Key> trace, std::size_t keys, bool in_bursts,
            Clock::duration length) {
  typename Table::Thread self(table, number);
  self.begin_reading();
  std::uint64_t done = 0;
  std::uint64_t wrong = 0;
  const auto check = [&](const Key& key, const Value* value) {
    wrong += (value != nullptr ? value->check != key[1] : key[1] < keys) ? 1 : 0;
  };
  const Clock::time_point begin = Clock::now();
  for (Values values{}; done % 8192 != 0 || Clock::now() - begin < length; done += kBurst, self.quiescent()) {
    const Keys burst = trace.subspan(done % kTraceLength).template first<kBurst>();
    if (in_bursts) self.find(burst, values);
    for (std::size_t i = 0; i < kBurst; ++i) check(burst[i], in_bursts ? values[i] : self.find(burst[i]));
  }
  require(wrong == 0, "a wrong answer");
  return static_cast<double>(done) / std::chrono::duration<double, std::micro>(Clock::now() - begin).count();
}

template <class Table>
void run(std::string_view name, std::size_t keys, Clock::duration length) {
  Table table(keys);
  typename Table::Thread writer(table, kReaders);
  Clock::duration longest{};
  const Clock::time_point begin = Clock::now();
  Clock::time_point time = begin;
  for (std::uint64_t number = 0; number < keys; ++number) {
    writer.put(key_of(number), {number, 0});
    const Clock::time_point before = std::exchange(time, Clock::now());
    longest = std::max(longest, time - before);
  }
  fmt::print("{} {} keys: insert {} ns, longest {:.2f} ms;", name, keys,
             static_cast<std::size_t>((time - begin) / 1ns) / keys,
             std::chrono::duration<double, std::milli>(longest).count());
  if constexpr (std::is_same_v<Table, Lfht>) table.settle(keys);
  for (const bool is_even : {false, true}) {
    std::vector<std::vector<Key>> traces;
    for (unsigned i = 0; i <= kReaders; ++i) traces.push_back(make_trace(keys, is_even, i, i < kReaders));
    for (const bool in_bursts : {false, true}) {
      std::vector<std::future<double>> readers;
      for (unsigned i = 0; i < kReaders; ++i)
        readers.push_back(std::async(std::launch::async,
                                     [&, i] { return read(table, i, traces[i], keys, in_bursts, length); }));
      const Clock::time_point start = Clock::now();
      for (std::uint64_t done = 0; done * 20us < length; ++done) {
        if (done % 5 == 0) std::this_thread::sleep_until(start + done * 20us);
        const Key& key = traces[kReaders][done % kTraceLength];
        writer.put(key, {key[1], done});
      }
      require(Clock::now() - start < length * 1.05, "the writer fell behind");
      double total = 0;
      for (auto& reader : readers) total += reader.get();
      fmt::print(" {} {} {:.1f}", is_even ? "even" : "zipf", in_bursts ? "burst" : "single",
                 total / kReaders);
    }
  }
  fmt::print(" M/s a reader\n");
}

}  // namespace

int main(int count, char** words) try {
  require(count >= 3, "usage: gracetree-bench-map (map | lfht | rte) KEYS [SECONDS]");
  const std::string_view name = words[1];
  const std::size_t keys = std::stoul(words[2]);
  const std::chrono::seconds length(count > 3 ? std::stoul(words[3]) : 2);
  require(keys != 0 && (name == "map" || name == "lfht" || name == "rte"), "no such table, or no keys");
  (name == "map" ? run<OwnMap> : (name == "lfht" ? run<Lfht> : run<RteHash>))(name, keys, length);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
