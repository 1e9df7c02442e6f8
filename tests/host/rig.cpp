#include "host/rig.hpp"

#include <cstring>
#include <optional>
#include <thread>

#include "host/os/atomics.hpp"

namespace gracetree::test {

using namespace std::chrono_literals;

struct Tally {
  struct Fate {
    std::atomic<std::uint8_t> accepted;  // published, or deferred with success
    std::atomic<std::uint8_t> freed;
    std::atomic<std::uint8_t> freed_again;  // calls marked `adopted`
    std::atomic<std::uint8_t> handled;
  };

  std::array<Slot, 4> slots;
  host::Word clock;
  host::Word newest_freed;  // the latest time at which a retirement began whose free has run
  host::Word next_id;
  host::Word writes;
  host::Word early_frees;
  std::atomic<bool> stopped;
  std::array<Fate, 1 << 21> fates;
};

namespace {

struct Object {
  std::uint64_t id;
  Ref child;
};

std::uint64_t id_of(const Free& free) {
  std::uint64_t id = 0;
  std::memcpy(&id, free.bytes.data(), sizeof id);
  return id;
}

Options with_observer(Options options, std::function<void(const Free&)> observer) {
  options.on_free = std::move(observer);
  return options;
}

}  // namespace

Rig::Rig(const std::string& name, const Options& options)
    : domain_(Domain::open(name, with_observer(options, [this](const Free& free) { observe(free); }))) {
  auto* tally = reinterpret_cast<Tally*>(domain_.region("tally", sizeof(Tally)).data());
  kind_ = domain_.kind("rig");
  tally_ = tally;
  if (!options.housekeeping) return;
  domain_.register_kind(
      "rig", {.run = [tally](const Free& free) { ++tally->fates[id_of(free)].handled; },
              .already_ran = [tally](const Free& free) { return tally->fates[id_of(free)].handled > 0; }});
}

void Rig::observe(const Free& free) {
  while (tally_ == nullptr)
    std::this_thread::yield();  // the housekeeper can start before the constructor ends
  Tally& tally = *tally_;
  host::raise(tally.newest_freed, free.note[0]);
  Tally::Fate& fate = tally.fates[id_of(free)];
  ++(free.adopted ? fate.freed_again : fate.freed);
  if (free.kind != Kind::heap && fate.handled != 1) ++tally.early_frees;
}

void Rig::look(Processor& self, std::uint32_t choice, bool planted_bug) {
  Tally& tally = *tally_;
  const std::uint64_t began = ++tally.clock;
  const auto* object = self.read<Object>(tally.slots[choice % tally.slots.size()]);
  if (planted_bug) {
    self.synchronize();
    self.barrier();
  } else if (object != nullptr) {
    const std::uint64_t id = object->id;
    const auto* child = domain_.get<const Object>(object->child);
    tally.fates[id].accepted = 1;
    if (choice % 64 == 0) sched_yield();
    if (object->id != id || tally.fates[id].freed != 0 || (child != nullptr && child->id != id + 1))
      ++tally.early_frees;
  }
  if (tally.newest_freed > began) ++tally.early_frees;
}

void Rig::read(Processor& self, std::mt19937& random) {
  if (random() % 2 == 0) {
    const Guard guard(self);
    look(self, random());
    return;
  }
  self.busy();
  for (unsigned sections = random() % 32; sections > 0; --sections) {
    look(self, random());
    self.quiescent();
  }
  if (random() % 8 == 0) {
    self.offline();
  } else {
    self.idle();
  }
}

void Rig::write(Processor& self, std::mt19937& random) {
  Tally& tally = *tally_;
  if (tally.next_id > tally.fates.size() - 1024) return;
  if (const auto choice = random() % 8; choice > 1) {
    change_slot(self, random);
  } else if (choice == 1) {
    change_slots(self);
  } else if (const std::uint64_t id = tally.next_id++;
             self.defer(std::as_bytes(std::span(&id, 1)), {kind_, {++tally.clock}}) == Status::ok) {
    tally.fates[id].accepted = 1;
  }
  if (random() % 2 == 0) self.collect();
  ++tally.writes;
}

void Rig::change_slot(Processor& self, std::mt19937& random) {
  Tally& tally = *tally_;
  const std::uint64_t id = tally.next_id.fetch_add(2);
  Slot& slot = tally.slots[random() % tally.slots.size()];
  const Guard guard(self);
  const Ref old = slot.load();
  const Ref old_child = old ? domain_.get<Object>(old)->child : Ref{};
  Change change{.disposal = {.note = {++tally.clock}}, .also_retire = {&old_child, old_child ? 1U : 0U}};
  if (random() % 4 == 0) {
    static_cast<void>(self.erase(slot, old, change));
    return;
  }
  Draft child = random() % 2 == 0 ? self.make<Object>(id + 1, Ref{}) : Draft{};
  Draft draft = self.allocate(random() % 16 == 0 ? 8192 : 64);
  if (!draft) return;
  *draft.as<Object>() = {id, child.ref()};
  const bool has_child = static_cast<bool>(child);
  if (has_child) change.also_publish = {&child, 1};
  if (self.replace(slot, old, draft, change) != Status::ok) return;
  tally.fates[id].accepted = 1;
  if (has_child) tally.fates[id + 1].accepted = 1;
}

// One batch, over the slots whose objects have no child.
void Rig::change_slots(Processor& self) {
  Tally& tally = *tally_;
  const std::uint64_t first = tally.next_id.fetch_add(tally.slots.size());
  const Guard guard(self);
  std::vector<Swap> swaps;
  for (Slot& slot : tally.slots) {
    const Ref old = slot.load();
    if (old && domain_.get<Object>(old)->child) continue;
    swaps.push_back({&slot, self.make<Object>(first + swaps.size(), Ref{}), old});
  }
  const std::size_t done = self.replace(swaps, {.note = {++tally.clock}}).done;
  for (std::size_t i = 0; i < done; ++i) tally.fates[first + i].accepted = 1;
}

void Rig::churn(Processor& self, std::mt19937& random) {
  {
    std::array<std::optional<Processor>, 8> crowd;
    for (auto& extra : crowd) extra.emplace(domain_, "extra").busy();
    write(*crowd[0], random);
    std::array<Draft, 8> drafts;
    const std::size_t bytes = (512 + 64 * (random() % 9)) << 10;
    for (Draft& draft : drafts) draft = self.allocate(bytes);
  }
  self.synchronize(1ms);
  std::this_thread::sleep_for(25ms);
}

void Rig::stop() { tally_.load()->stopped = true; }
bool Rig::stopped() const { return tally_.load()->stopped; }
std::uint64_t Rig::writes() const { return tally_.load()->writes; }
std::uint64_t Rig::early_frees() const { return tally_.load()->early_frees; }

std::string Rig::audit(bool after_kills) {
  Tally& tally = *tally_;
  std::string faults;
  const auto expect = [&](bool holds, const std::string& fault) {
    if (!holds && faults.size() < 500) faults += fault + "; ";
  };
  Processor self(domain_, "auditor");
  expect(self.barrier(60s) == Status::ok, "the first barrier timed out");
  for (Slot& slot : tally.slots) {
    const Ref old = slot.load();
    const Ref child = old ? domain_.get<Object>(old)->child : Ref{};
    expect(self.erase(slot, old, {.also_retire = {&child, child ? 1U : 0U}}) == Status::ok,
           "a live object was invalid");
  }
  // The dead may not all have been adopted yet.
  const auto deadline = std::chrono::steady_clock::now() + 20s;
  while (self.barrier(20s) == Status::ok && domain_.census().bytes != 0 &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(5ms);
  }
  expect(self.barrier(20s) == Status::ok, "the last barrier timed out");
  const Census census = domain_.census();
  expect(census.bytes == 0, "leaked " + std::to_string(census.live_blocks) + " live, " +
                                std::to_string(census.draft_blocks) + " draft, " +
                                std::to_string(census.freeing_blocks) + " freeing");
  expect(tally.early_frees == 0, std::to_string(tally.early_frees) + " early frees");
  for (std::uint64_t id = 0; id < tally.next_id; ++id) {
    const Tally::Fate& fate = tally.fates[id];
    const bool repeated = fate.freed > 1 || fate.handled > 1 || (fate.freed_again > 0 && !after_kills);
    const bool lost = fate.accepted != 0 && fate.freed + fate.freed_again == 0;
    if (repeated || lost)
      expect(false, "free " + std::to_string(id) + (lost ? " was lost" : " was repeated"));
  }
  return faults;
}

}  // namespace gracetree::test
