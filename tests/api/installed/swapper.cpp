// usage: swapper memb|helpers|qsbr|standard|c|slots-guarded|slots-busy [early], or swapper pairs
// Two readers, and a writer that frees by callback and after waiting. With `early` it does not wait.
#include <gracetree/gracetree.h>
#include <urcu/urcu-memb.h>
#include <urcu/urcu-qsbr.h>

#include <atomic>
#include <gracetree/gracetree.hpp>
#include <gracetree/rcu.hpp>
#include <string_view>
#include <thread>

namespace {

constexpr long kSwaps = 300;

struct Item : rcu_head {
  long value = 0;
};
Item* current = nullptr;
std::atomic<long> sum;
long freed = 0;  // not atomic, since callbacks run one at a time

void release(rcu_head* head) { delete static_cast<Item*>(head); }
void release_and_count(rcu_head* head) {
  release(head);
  ++freed;
}
void rest(long microseconds) { std::this_thread::sleep_for(std::chrono::microseconds(microseconds)); }

rcu_flavor_struct standard() {
  rcu_flavor_struct calls = urcu_memb_flavor;
  calls.read_lock = [] { gracetree::rcu_default_domain().lock(); };
  calls.read_unlock = [] { gracetree::rcu_default_domain().unlock(); };
  calls.update_call_rcu = [](rcu_head* head, void (*)(rcu_head*)) { gracetree::rcu_retire(head, release); };
  calls.update_synchronize_rcu = [] { gracetree::rcu_synchronize(); };
  calls.barrier = [] { gracetree::rcu_barrier(); };
  return calls;
}

gracetree_domain* domain = nullptr;
thread_local gracetree_processor* processor = nullptr;

rcu_flavor_struct c_interface() {
  rcu_flavor_struct calls = urcu_memb_flavor;
  calls.register_thread = [] { processor = gracetree_register(domain, "thread"); };
  calls.unregister_thread = [] { gracetree_unregister(processor); };
  calls.read_lock = [] { gracetree_lock(processor); };
  calls.read_unlock = [] { gracetree_unlock(processor); };
  calls.update_call_rcu = [](rcu_head* head, void (*)(rcu_head*)) {
    gracetree_call(
        domain, [](void* old) { release(static_cast<rcu_head*>(old)); }, head, 0);
  };
  calls.update_synchronize_rcu = [] { gracetree_synchronize(processor); };
  calls.barrier = [] { gracetree_barrier(processor); };
  return calls;
}

void swap_pointers(const rcu_flavor_struct& rcu, bool early) {
  current = new Item;
  const auto read = [&](const std::stop_token& stop) {
    rcu.register_thread();
    for (unsigned turn = 0; !stop.stop_requested(); ++turn) {
      rcu.read_lock();
      sum.fetch_add(rcu_dereference(current)->value, std::memory_order_relaxed);
      rcu.read_unlock();
      rcu.read_quiescent_state();
      if (turn % 16 == 0) rest(20);
    }
    rcu.unregister_thread();
  };
  const std::jthread one(read);
  const std::jthread two(read);
  rcu.register_thread();
  rcu.thread_offline();
  for (long value = 1; value <= kSwaps || (early && sum < kSwaps * kSwaps); ++value) {
    Item* old = rcu_xchg_pointer(&current, (new Item{{}, value}));
    if (value % 2 == 0 && !early) {
      rcu.update_call_rcu(old, release_and_count);
    } else {
      if (!early) rcu.update_synchronize_rcu();
      delete old;
    }
    rest(200);
  }
  rcu.barrier();
  rcu.unregister_thread();
}

// The second retirement of a pair joins a queue that is not empty. Only that queue's lock then orders it
// before the worker, since the relaxed wait orders nothing for the sanitizer.
void retire_in_pairs() {
  static std::atomic<long> deleted;
  const auto count = [](const Item* item) {
    delete item;
    deleted.fetch_add(1, std::memory_order_relaxed);
  };
  for (long retired = 2; retired <= kSwaps; retired += 2) {
    gracetree::rcu_retire(new Item, count);
    gracetree::rcu_retire(new Item, count);
    while (deleted.load(std::memory_order_relaxed) < retired) rest(20);
  }
  gracetree::rcu_barrier();
}

// Blocks of the domain's heap, which are used again. Every other one is overwritten by a handler first.
bool swap_slots(bool busy) {
  using namespace gracetree;
  const Domain shared = Domain::anonymous({.heap_bytes = 64 << 20});
  Slot& slot = shared.root("value");
  std::array<int, kSwaps + 1> handled{};
  const auto handle = [&](const Free& free) {
    ++handled.at(std::exchange(*shared.get<long>(free.block), 0));
  };
  const Kind kind = shared.register_kind("cleared", {.run = handle});
  Processor writer(shared, "writer");
  bool ok = writer.replace(slot, writer.make<long>(0)) == Status::ok;
  const auto read = [&](const std::stop_token& stop) {
    Processor reader(shared, "reader");
    for (unsigned turn = 0; !stop.stop_requested(); ++turn) {
      busy ? reader.busy() : reader.lock();
      sum.fetch_add(*reader.read<long>(slot), std::memory_order_relaxed);
      busy ? reader.quiescent() : reader.unlock();
      if (turn % 16 == 0) rest(20);
    }
  };
  const std::jthread one(read);
  const std::jthread two(read);
  for (long value = 1; value <= kSwaps; ++value) {
    const Change change{.disposal = {.kind = value % 2 == 0 ? kind : Kind::heap}};
    ok = writer.replace(slot, writer.make<long>(value), change) == Status::ok && ok;
    if (value % 3 == 0) writer.collect();
    rest(200);
  }
  return writer.barrier() == Status::ok && ok && handled[kSwaps - 1] == 1;
}

// The reader stays in its section until the block is overwritten. Relaxed steps order nothing for the
// sanitizer.
bool overwrite_a_slot_early(bool busy) {
  using namespace gracetree;
  const Domain shared = Domain::anonymous({.heap_bytes = 64 << 20});
  Slot& slot = shared.root("value");
  Processor writer(shared, "writer");
  bool ok = writer.replace(slot, writer.make<long>(1)) == Status::ok;
  enum Step { kBegun, kRead, kOverwritten };
  std::atomic<Step> step = kBegun;
  const auto await = [&](Step wanted) {
    while (step.load(std::memory_order_relaxed) != wanted) rest(20);
  };
  const std::jthread holder([&] {
    Processor reader(shared, "reader");
    busy ? reader.busy() : reader.lock();
    sum.fetch_add(*reader.read<long>(slot), std::memory_order_relaxed);
    step.store(kRead, std::memory_order_relaxed);
    await(kOverwritten);
    busy ? reader.quiescent() : reader.unlock();
  });
  await(kRead);
  const Ref old = slot.load();
  ok = writer.replace(slot, writer.make<long>(2), {.keep_old = true}) == Status::ok && ok;
  *shared.get<long>(old) = 0;
  step.store(kOverwritten, std::memory_order_relaxed);
  return ok;
}

}  // namespace

int main(int count, char** arguments) {
  const std::string_view name = arguments[1];
  const bool early = count > 2;
  if (name.starts_with("slots"))
    return (early ? overwrite_a_slot_early : swap_slots)(name == "slots-busy") ? 0 : 1;
  if (name == "pairs") {
    retire_in_pairs();
  } else if (name == "standard") {
    swap_pointers(standard(), early);
  } else if (name == "c") {
    domain = gracetree_open(nullptr, nullptr);
    swap_pointers(c_interface(), early);
    gracetree_close(domain);
  } else {
    if (name == "helpers") urcu_memb_set_thread_call_rcu_data(urcu_memb_create_call_rcu_data(0, -1));
    swap_pointers(name == "qsbr" ? urcu_qsbr_flavor : urcu_memb_flavor, early);
    urcu_memb_call_rcu_data_free(urcu_memb_get_thread_call_rcu_data());
    return freed == kSwaps / 2 ? 0 : 1;
  }
}
