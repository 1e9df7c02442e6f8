#include "cluster/agent/loads/load_state.hpp"

namespace gracetree::cluster {

StoredLastLoads::StoredLastLoads(Domain domain) : domain_(std::move(domain)) {
  add(state_.others);
  while (add_region(false)) continue;
}

// The entries are taken in order, so that release 0.7.0 finds every load of a cluster that has few parts.
void StoredLastLoads::add(std::span<LoadState::Entry> entries) {
  std::vector<LoadState::Entry*> free;
  for (LoadState::Entry& entry : entries) {
    if (LoadState::is_free(entry)) {
      free.push_back(&entry);
    } else {
      taken_[entry.part] = &entry;
    }
  }
  free_.insert(free_.begin(), free.rbegin(), free.rend());
}

bool StoredLastLoads::add_region(bool makes_it) {
  constexpr std::size_t kBytes = 64 << 10;
  const std::string name = "gracetree.loads." + std::to_string(regions_ + 1);
  const std::span<std::byte> region = makes_it ? domain_.region(name, kBytes) : domain_.find_region(name);
  if (region.empty()) return false;
  add({reinterpret_cast<LoadState::Entry*>(region.data()), kBytes / sizeof(LoadState::Entry)});
  ++regions_;
  return true;
}

LastLoads StoredLastLoads::get() const {
  std::vector loads{state_.of_part_0.get()};
  for (const auto& [part, entry] : taken_) loads.push_back(entry->load.get(part));
  return LastLoads(std::move(loads));
}

void StoredLastLoads::set(const LastLoad& load) {
  if (load.part == 0) return state_.of_part_0.set(load);
  const bool forgets = load.position == protocol::Position{};
  auto own = taken_.find(load.part);
  if (own == taken_.end()) {
    if (forgets) return;
    protocol::ensure(taken_.size() < kMaxParts - 1, "an origin refuses a load of one part too many");
    if (free_.empty()) add_region(true);
    own = taken_.emplace(load.part, free_.back()).first;
    free_.pop_back();
    own->second->part = load.part;
  }
  own->second->load.set(load);
  if (!forgets) return;
  free_.push_back(own->second);
  taken_.erase(own);
}

}  // namespace gracetree::cluster
