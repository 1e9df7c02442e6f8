#include "host/segment/directory.hpp"

#include "host/write/intent.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint64_t kUnitsMask = bit(24) - 1;

struct Found {
  Binding* binding = nullptr;
  std::uint32_t units = 0;
  std::uint32_t units_from_top = 0;
};

// FNV-1a, in the bits that the size leaves. Part of the segment's format.
std::uint64_t hash_of(std::string_view name) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char c : name) hash = (hash ^ static_cast<unsigned char>(c)) * 0x100000001b3;
  return ((hash ^ hash << 24) & ~kUnitsMask) | bit(63);
}

// Extends the regions to `units`, over empty spans if need be. Another thread may hold one for a moment.
bool make_room(Heap& heap, Roster& roster, std::uint32_t units) {
  if (heap.extend_regions(units)) return true;
  const std::optional<Place> place = roster.join(Role::service, to_name("region", "a name"));
  if (!place) return false;
  const auto cede = [&] { return heap.cede(units, place->id, roster.actor(place->id).drafts[0]); };
  Heap::Cession cession = cede();
  for (const Instant begin = now(); cession == Heap::Cession::contended && now() - begin < kLockPatience;
       cession = cede())
    back_off(now() - begin, 10ms);
  roster.leave(*place);
  return cession == Heap::Cession::made;
}

// Finds the name among the regions, or among the bindings of no size. With `units`, binds it if need be, but
// only if the regions already reach that far.
Found look_up(std::span<Binding> table, Heap& heap, std::string_view text, bool region,
              std::optional<std::uint32_t> units) {
  const Name name = to_name(text, "the name of a region, root or kind");
  const std::uint64_t hash = hash_of(text);
  Found found;
  for (Binding& binding : table) {
    if (binding.key.load() == 0) {
      if (!units || (region && heap.frontier().region_units < found.units_from_top + *units)) return found;
      swap_if(binding.key, 0, hash | *units);
    }
    const std::uint64_t key = binding.key.load();
    found.units = static_cast<std::uint32_t>(key & kUnitsMask);
    found.units_from_top += found.units;
    if ((key & ~kUnitsMask) != hash || (found.units != 0) != region) continue;
    if (!binding.ready.load()) {
      binding.name.store(name);
    } else if (binding.name.load() != name) {
      continue;
    }
    found.binding = &binding;
    return found;
  }
  if (!units) return found;
  throw Error("the domain has no room for the name '" + std::string(text) + "': it holds " +
              std::to_string(table.size()));
}

std::span<std::byte> bytes_of(const Found& found, std::span<std::byte> heap) {
  return heap.last(found.units_from_top * Frontier::kUnitBytes).first(found.units * Frontier::kUnitBytes);
}

}  // namespace

std::span<std::byte> Directory::region(std::string_view name, std::size_t bytes, Roster& roster) {
  const std::string what = "region '" + std::string(name) + "' of " + std::to_string(bytes) + " bytes";
  if (bytes == 0) throw Error(what + " is empty");
  const auto no_room = [&] { return Error(what + " does not fit in the domain's heap; raise heap_bytes"); };
  if (bytes > segment_.heap.size()) throw no_room();
  const auto units = static_cast<std::uint32_t>((bytes - 1) / Frontier::kUnitBytes + 1);
  // A name is bound only once it has its room, and room is taken only while there is a name to be had.
  const auto bind = [&] { return look_up(segment_.header->directory, heap_, name, true, units); };
  Found found = look_up(segment_.header->directory, heap_, name, true, std::nullopt);
  while (found.binding == nullptr) {
    const std::uint32_t reach = found.units_from_top + units;
    if (reach * Frontier::kUnitBytes > segment_.heap.size()) throw no_room();
    const std::span<std::byte> likely = bytes_of({nullptr, units, reach}, segment_.heap);
    if (!segment_.has_room({&likely, 1})) throw_errno("cannot make " + what, errno);
    found = bind();
    if (found.binding != nullptr || found.units_from_top + units != reach) continue;
    if (!make_room(heap_, roster, reach)) throw no_room();
    found = bind();
  }
  if (found.units < units) throw Error(what + " already exists with a smaller size");
  const std::span<std::byte> memory = bytes_of(found, segment_.heap);
  if (!found.binding->ready.load()) {
    if (!segment_.commit_huge(memory)) throw_errno("cannot make " + what, errno);
    found.binding->ready.store(true);
  }
  return memory.first(bytes);
}

std::span<std::byte> Directory::find_region(std::string_view name) const {
  const Found found = look_up(segment_.header->directory, heap_, name, true, std::nullopt);
  if (found.binding == nullptr || !found.binding->ready.load()) return {};
  return bytes_of(found, segment_.heap);
}

void Directory::forget_region(std::string_view name) {
  const Found found = look_up(segment_.header->directory, heap_, name, true, std::nullopt);
  if (found.binding != nullptr && found.binding->ready.load()) found.binding->name.store({});
}

void Directory::annex_region(std::string_view name) {
  auto& table = segment_.header->directory;
  Found found = look_up(table, heap_, name, true, std::nullopt);
  if (found.binding == nullptr) return;
  for (const Binding* above = found.binding; above != table.data();) {
    --above;
    const auto units = static_cast<std::uint32_t>(above->key.load() & kUnitsMask);
    if (units != 0 && (!above->ready.load() || above->name.load() != Name{})) break;
    found.units += units;
  }
  heap_.annex(bytes_of(found, segment_.heap));
}

// A region that is not ready holds only zeros, so a kill at any step at worst leaves the region unused.
void Directory::reuse_locks_region() {
  Found found;
  for (Binding& binding : segment_.header->directory) {
    found.units = static_cast<std::uint32_t>(binding.key.load() & kUnitsMask);
    found.units_from_top += found.units;
    if (found.units == 0 || !std::string_view(binding.name.load().data()).starts_with(kLocksRegion)) continue;
    if (binding.ready.load()) std::ranges::fill(bytes_of(found, segment_.heap), std::byte{0});
    binding.ready.store(false);
    binding.key.store(hash_of(std::string(kLocksRegion) + to_string(segment_.holdings.header->id)) |
                      found.units);
    return;
  }
}

// Release 0.4.0 bound a region before it had the room. Regions lie in the order of their bindings, so each
// must have its room, or never get it, before the next is placed. A region has no root, so that word held the
// verdict.
void Directory::settle_old_regions() noexcept {
  constexpr std::uint64_t kRefused = 2;
  constexpr std::uint64_t kVoid = bit(62);  // a key that is no name's, and has no size
  std::uint32_t units_above = 0;
  for (Binding& binding : segment_.header->directory) {
    const auto units = static_cast<std::uint32_t>(binding.key.load() & kUnitsMask);
    if (units == 0) continue;
    if (binding.ready.load() ||
        (word_of(binding.root).load() != kRefused && heap_.extend_regions(units_above + units))) {
      units_above += units;
    } else {
      binding.key.store(kVoid);
    }
  }
}

bool Directory::commit_regions() const noexcept {
  Found found;
  for (const Binding& binding : segment_.header->directory) {
    found.units = static_cast<std::uint32_t>(binding.key.load() & kUnitsMask);
    found.units_from_top += found.units;
    if (found.units == 0 || !binding.ready.load()) continue;
    const std::span<std::byte> memory = bytes_of(found, segment_.heap);
    if (!segment_.commit(memory.data(), memory.size())) return false;
  }
  return true;
}

Slot& Directory::root(std::string_view name) {
  Binding& binding = *look_up(segment_.header->directory, heap_, name, false, 0).binding;
  binding.ready.store(true);
  return binding.root;
}

Kind Directory::kind(std::string_view name) {
  auto& kinds = segment_.header->kinds;
  Binding& binding = *look_up(kinds, heap_, name, false, 0).binding;
  binding.ready.store(true);
  return static_cast<Kind>(&binding - kinds.data() + 1);
}

std::string Directory::kind_name(Kind kind) const {
  return segment_.header->kinds[static_cast<std::size_t>(kind) - 1].name.load().data();
}

}  // namespace gracetree::host
