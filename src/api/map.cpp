// Changing a map.
//
// A change copies the leaves that it touches and their directory, and swaps that into its part's slot. The
// same replace() publishes the new leaves and retires the old ones. So a kill leaves all of it or none,
// rivals simply conflict, and no state exists that another thread would have to finish. A reader's section
// keeps a directory, and so each leaf that it names, from being freed.
//
// After its edit, a writer splits one leaf of a part that is too full, or merges two of one that is too
// empty. That is a change of its own, and if it fails the part's next writer tries again.
#include "gracetree/map.hpp"

#include <sys/random.h>
#include <unistd.h>

#include "host/os/cancellation.hpp"
#include "host/os/race_detector.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree {
namespace {

// The map's region. Each word is set once, by whoever comes first.
struct MapHeader {
  host::Word layout;
  std::array<host::Word, 2> seeds;
  alignas(128) std::array<Slot, RawMap::kParts> parts;
};

constexpr std::uint64_t kFormat = 0x6D01;  // A change to the blocks or the hash needs another.
constexpr std::size_t kMostLeaves = 65535;
constexpr std::size_t kMostInLeaf = 65535;

std::uint64_t set_once(host::Word& word, std::uint64_t value) {
  host::swap_if(word, std::uint64_t{0}, value);
  return word.load();
}

// Each size of block takes a span of the heap, so there are only two for each doubling. A multiple of 64
// stays one.
std::size_t block_bytes(std::size_t bytes) {
  const std::size_t step = std::max<std::size_t>(std::bit_floor(bytes) / 2, 64);
  return (bytes + step - 1) / step * step;
}

// Advice: the sizes of block that the thread has lately found a heap to lack. Finding that takes
// milliseconds.
class Shortage {
 public:
  void note(std::size_t bytes) {
    sizes_ |= bit_of(bytes);
    until_ = host::now() + std::chrono::milliseconds(200);
  }
  bool lasts() {
    if (sizes_ != 0 && host::now() > until_) sizes_ = 0;
    return sizes_ != 0;
  }
  bool has(std::size_t bytes) { return lasts() && (sizes_ & bit_of(bytes)) != 0; }

 private:
  static std::uint64_t bit_of(std::size_t bytes) { return host::bit(host::class_of(bytes) / 2 % 64); }

  std::uint64_t sizes_ = 0;
  host::Instant until_;
};
constinit thread_local Shortage shortage;

}  // namespace

// One try at changing one part, inside a section.
class RawMap::Change {
 public:
  Change(const RawMap& map, Processor& self, std::size_t part)
      : map_(map),
        layout_(map.layout_),
        self_(self),
        slot_(map.parts_[part]),
        old_(slot_.load()),
        leaves_(old_ ? std::span(map.domain_.get<const Leaf>(old_), old_.tag()) : std::span(&kEmptyLeaf, 1)) {
    host::note_acquire(&slot_);
  }

  std::span<const Leaf> leaves() const { return leaves_; }
  std::size_t keys() const {
    std::size_t total = 0;
    for (const Leaf& leaf : leaves_) total += leaf.count;
    return total;
  }
  template <class Visit>
  void for_each_entry(const Leaf& leaf, Visit visit) const {
    for (std::size_t i = 0; i < leaf.count; ++i) visit(map_.base_ + leaf.offset + i * layout_.entry_bytes);
  }

  // Nothing if a rival has come first.
  std::optional<Status> edit(const void* key, std::uint64_t hash, Editor editor, void* context) {
    const std::size_t index = index_of(hash, leaves_.size());
    const Leaf& leaf = leaves_[index];
    const auto* const found =
        static_cast<const std::byte*>(search(map_.run_of(leaf, hash, layout_), key, layout_));
    auto* const entry = static_cast<std::byte*>(__builtin_alloca_with_align(layout_.entry_bytes, 512));
    std::memset(entry, 0, layout_.entry_bytes);
    std::memcpy(entry + layout_.value_bytes, key, layout_.key_bytes);
    const MapEdit wanted = editor(found, entry, context);
    if (wanted == MapEdit::keep || (wanted == MapEdit::erase && found == nullptr)) return Status::conflict;
    if (wanted != MapEdit::set && wanted != MapEdit::erase) return Status::invalid;

    const bool grows = found == nullptr;
    changes_size_ = grows || wanted == MapEdit::erase;
    Leaf fresh =
        begin_leaf(wanted == MapEdit::erase ? leaf.count - 1U : leaf.count + (grows ? 1U : 0U), leaf);
    if (status_ != Status::ok) return status_;
    if (wanted == MapEdit::erase) {
      for_each_entry(leaf, [&](const std::byte* other) {
        if (other != found) add(fresh, other);
      });
    } else {
      std::copy_n(map_.base_ + leaf.offset, leaf.count * layout_.entry_bytes, entries_of(fresh));
      fresh.taken = leaf.taken;
      fresh.count = leaf.count;
      if (grows) {
        add(fresh, entry);
      } else {
        std::memcpy(entries_of(fresh) + (found - (map_.base_ + leaf.offset)), entry, layout_.value_bytes);
      }
    }
    retire(leaf);
    const Status status = publish(leaves_.size(), {{index, fresh}});
    return status == Status::conflict ? std::nullopt : std::optional(status);
  }
  bool changes_size() const { return changes_size_; }

  // Large entries get smaller leaves, so that a change copies about as much.
  void balance() {
    const std::size_t load = std::clamp<std::size_t>(1024 / layout_.entry_bytes, 4, 14);
    const std::size_t total = keys();
    if (total > load * leaves_.size() && leaves_.size() < kMostLeaves) split();
    if (2 * total < load * (leaves_.size() - 1)) merge();
  }

 private:
  // The leaf that gave this one its keys.
  static std::size_t sibling_of(std::size_t index) { return index - std::bit_floor(index); }

  void split() {
    const std::size_t last = leaves_.size();
    const Leaf& whole = leaves_[sibling_of(last)];
    const auto moves = [&](const std::byte* entry) { return index_of(hash_of(entry), last + 1) == last; };
    std::size_t moving = 0;
    for_each_entry(whole, [&](const std::byte* entry) { moving += moves(entry) ? 1 : 0; });
    Leaf kept = begin_leaf(whole.count - moving, whole);
    Leaf moved = begin_leaf(moving, kEmptyLeaf);
    if (status_ != Status::ok) return;
    for_each_entry(whole, [&](const std::byte* entry) { add(moves(entry) ? moved : kept, entry); });
    retire(whole);
    std::ignore = publish(last + 1, {{sibling_of(last), kept}, {last, moved}});
  }

  void merge() {
    const std::size_t last = leaves_.size() - 1;
    Leaf whole = begin_leaf(std::size_t{leaves_[last].count} + leaves_[sibling_of(last)].count,
                            leaves_[sibling_of(last)]);
    if (status_ != Status::ok) return;
    for (const std::size_t half : {last, sibling_of(last)}) {
      for_each_entry(leaves_[half], [&](const std::byte* entry) { add(whole, entry); });
      retire(leaves_[half]);
    }
    std::ignore = publish(last, {{sibling_of(last), whole}});
  }

  std::uint64_t hash_of(const std::byte* entry) const {
    return map_.hash_of(entry + layout_.value_bytes, layout_.key_bytes);
  }
  std::byte* entries_of(const Leaf& leaf) const { return map_.domain_.base() + leaf.offset; }

  // A full heap must not stop the erasures that would empty it. A block of the size of the one that it
  // replaces takes no room for long. One of another size must leave two more free, which is what such a
  // change needs.
  Draft allocate(std::size_t bytes, Ref replaced) {
    if (status_ != Status::ok) return {};
    const std::size_t best = block_bytes(bytes);
    const std::size_t old = map_.domain_.block_bytes(replaced);
    if (best > old || (best < old && !shortage.has(best))) {
      std::array<Draft, 3> three;
      for (std::size_t i = 0; i < three.size() && status_ == Status::ok; ++i) three[i] = take(best);
      if (status_ == Status::ok || best > old) return std::move(three[0]);
    }
    return take(old);
  }
  Draft take(std::size_t bytes) {
    Draft draft = self_.allocate(bytes);
    status_ = draft.status();
    if (!draft) shortage.note(bytes);
    return draft;
  }

  // An empty leaf with room for so many entries.
  Leaf begin_leaf(std::size_t entries, const Leaf& replaced) {
    if (entries > kMostInLeaf) status_ = Status::invalid;
    if (entries == 0) return kEmptyLeaf;
    const Draft& draft = drafts_[drafted_++] = allocate(entries * layout_.entry_bytes, ref_of(replaced));
    return {.taken = 0, .offset = draft.ref().offset() & Ref::kOffsetMask, .count = 0};
  }

  void add(Leaf& leaf, const std::byte* entry) const {
    const std::uint64_t free = ~leaf.taken & ~std::uint64_t{0} << position_of(hash_of(entry));
    const std::uint64_t position = free & -free;
    const std::size_t before = position != 0 ? count_bits(leaf.taken & (position - 1)) : leaf.count;
    std::byte* const place = entries_of(leaf) + before * layout_.entry_bytes;
    std::memmove(place + layout_.entry_bytes, place, (leaf.count - before) * layout_.entry_bytes);
    std::memcpy(place, entry, layout_.entry_bytes);
    leaf.taken |= position;
    ++leaf.count;
  }

  static Ref ref_of(const Leaf& leaf) { return leaf.count != 0 ? Ref::from_offset(leaf.offset) : Ref{}; }
  void retire(const Leaf& leaf) {
    if (leaf.count != 0) retiring_[retired_++] = ref_of(leaf);
  }

  Status publish(std::size_t size, std::initializer_list<std::pair<std::size_t, Leaf>> changed) {
    const gracetree::Change rest{.also_publish = std::span(drafts_).first(drafted_),
                                 .also_retire = std::span(retiring_).first(retired_)};
    if (size == 1 && drafted_ == 0) return self_.erase(slot_, old_, rest);
    Draft directory = allocate(size * sizeof(Leaf), old_);
    if (status_ != Status::ok) return status_;
    std::copy_n(leaves_.begin(), std::min(size, leaves_.size()), directory.as<Leaf>());
    for (const auto& [index, leaf] : changed) directory.as<Leaf>()[index] = leaf;
    directory.set_tag(static_cast<std::uint16_t>(size));
    return self_.replace(slot_, old_, directory, rest);
  }

  const RawMap& map_;
  const Layout layout_;
  Processor& self_;
  Slot& slot_;
  const Ref old_;
  const std::span<const Leaf> leaves_;

  Status status_ = Status::ok;  // of the first allocation that failed
  bool changes_size_ = false;
  std::array<Draft, 2> drafts_;
  std::size_t drafted_ = 0;
  std::array<Ref, 2> retiring_;
  std::size_t retired_ = 0;
};

RawMap::RawMap(Domain domain, std::string_view name, Layout layout)
    : domain_(std::move(domain)), base_(domain_.base()), layout_(layout) {
  if (layout.key_bytes == 0 ||
      std::max({layout.key_bytes, layout.value_bytes, layout.entry_bytes}) > kMaxEntryBytes ||
      layout.key_bytes + layout.value_bytes > layout.entry_bytes)
    throw Error("a map's key takes at least 1 byte, and with its value at most 16,384");
  auto& header = *reinterpret_cast<MapHeader*>(domain_.region(name, sizeof(MapHeader)).data());
  const std::uint64_t own =
      kFormat << 48 | layout.entry_bytes << 32 | layout.value_bytes << 16 | layout.key_bytes;
  if (set_once(header.layout, own) != own)
    throw Error("region '" + std::string(name) + "' is not a map for keys and values of these sizes");
  const host::CancellationHeld held;
  if (TEMP_FAILURE_RETRY(getrandom(seeds_.data(), sizeof seeds_, 0)) != sizeof seeds_)
    host::throw_errno("cannot seed the map", errno);
  for (std::size_t i = 0; i < seeds_.size(); ++i) seeds_[i] = set_once(header.seeds[i], seeds_[i] | 1);
  parts_ = header.parts.data();
}

// As in Processor::replace(), a caller outside every section is held while frees may make room. A full heap
// gets one such wait.
Status RawMap::update(Processor& self, const void* key, Editor editor, void* context) const {
  if (domain_.inherited() || self.domain().inherited() || self.domain().id() != domain_.id())
    return Status::invalid;
  const std::uint64_t hash = hash_of(key, layout_.key_bytes);
  const auto attempt = [&] {
    const Guard section(self);
    for (;;) {
      Change change(*this, self, part_of(hash));
      const std::optional<Status> status = change.edit(key, hash, editor, context);
      if (status == Status::ok && change.changes_size()) Change(*this, self, part_of(hash)).balance();
      if (status) return *status;
    }
  };
  const auto lacks_room = [](Status status) {
    return status == Status::over_limit || status == Status::heap_full || status == Status::memory_full;
  };
  const host::Duration limit = host::Attachment::of(domain_).tracker.options.hold_limit;
  // Getting the last change's blocks back is far quicker than finding that the heap has no others.
  if (shortage.lasts() && !self.in_section() && self.synchronize(limit) == Status::ok) [[unlikely]]
    self.collect();
  Status status = attempt();
  if (!lacks_room(status) || self.in_section()) [[likely]]
    return status;
  const host::Instant begin = host::now();
  do {
    if (self.barrier(limit - (host::now() - begin)) == Status::in_section) break;
    status = attempt();
  } while (status == Status::over_limit && host::now() - begin < limit);
  return status;
}

Status RawMap::put(Processor& self, const void* key, const void* value) const noexcept {
  return set(self, key, value, true);
}

Status RawMap::insert(Processor& self, const void* key, const void* value) const noexcept {
  return set(self, key, value, false);
}

Status RawMap::set(Processor& self, const void* key, const void* value, bool replaces) const noexcept {
  struct Request {
    std::span<const std::byte> value;
    bool replaces;
  } request{{static_cast<const std::byte*>(value), layout_.value_bytes}, replaces};
  const auto edit = [](const void* old, void* fresh, void* context) {
    const Request& wanted = *static_cast<Request*>(context);
    std::ranges::copy(wanted.value, static_cast<std::byte*>(fresh));
    return old == nullptr || wanted.replaces ? MapEdit::set : MapEdit::keep;
  };
  return update(self, key, edit, &request);
}

Status RawMap::erase(Processor& self, const void* key) const noexcept {
  return update(
      self, key, [](const void*, void*, void*) { return MapEdit::erase; }, nullptr);
}

void RawMap::for_each(Processor& self, std::size_t first_part, std::size_t end_part, Visitor visitor,
                      void* context) const {
  for (std::size_t part = first_part; part < std::min(end_part, kParts); ++part) {
    if (!parts_[part].load()) continue;
    const Guard section(self);
    const Change view(*this, self, part);
    for (const Leaf& leaf : view.leaves())
      view.for_each_entry(
          leaf, [&](const std::byte* entry) { visitor(entry + layout_.value_bytes, entry, context); });
  }
}

std::size_t RawMap::size(Processor& self) const noexcept {
  const Guard section(self);
  std::size_t total = 0;
  for (std::size_t part = 0; part < kParts; ++part) total += Change(*this, self, part).keys();
  return total;
}

}  // namespace gracetree
