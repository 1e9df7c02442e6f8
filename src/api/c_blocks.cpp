// The C interface's calls that make, publish and free blocks.
#include <cstring>

#include "api/c_processor.hpp"

using namespace gracetree;
using c_api::domain_of;
using c_api::handle;
using c_api::Handle;
using c_api::processor_of;
using c_api::slot_of;
using c_api::to_c;

namespace {

Disposal from_c(const gracetree_disposal* given) {
  if (given == nullptr) return {};
  return {.kind = Kind{given->kind}, .note = {given->note[0], given->note[1]}, .gate = given->gate};
}

// Lends drafts to a call that needs them side by side, and takes back those that it has not published.
class LentDrafts {
 public:
  explicit LentDrafts(Handle& owner) : owner_(owner) {}
  ~LentDrafts() {
    for (Draft& draft : all()) {
      if (draft) *owner_.find(nullptr) = std::move(draft);
    }
  }
  LentDrafts(const LentDrafts&) = delete;
  LentDrafts& operator=(const LentDrafts&) = delete;

  // False if the address is not that of a draft, or has been added already.
  bool add(const void* address) {
    Draft* const draft = address != nullptr ? owner_.find(address) : nullptr;
    if (draft != nullptr) drafts_[size_++] = std::move(*draft);
    return draft != nullptr;
  }
  std::span<Draft> all() { return std::span(drafts_).first(size_); }

 private:
  Handle& owner_;
  std::array<Draft, kMaxDrafts> drafts_;
  std::size_t size_ = 0;
};

Status swap(Handle& self, Slot& slot, Ref expected, const void* address, std::uint16_t tag = 0,
            const Change& change = {}) {
  if (address == nullptr) return self.processor.erase(slot, expected, change);
  Draft* const draft = self.find(address);
  if (draft == nullptr) return Status::invalid;
  draft->set_tag(tag);
  return self.processor.replace(slot, expected, *draft, change);
}

gracetree_status hand_out(const Block& added, void** block) {
  *block = added.data;
  return to_c(added.status);
}

}  // namespace

static_assert(sizeof(Pin) <= sizeof(gracetree_pin));

gracetree_status gracetree_take_pin(gracetree_processor* processor, const void* block, gracetree_pin* pin) {
  const Ref ref = Ref::from_bits(gracetree_ref_of(processor, block, 0));
  return to_c((new (pin) Pin(processor_of(processor).pin(ref)))->status());
}

void gracetree_release_pin(gracetree_pin* pin) {
  // The program may have zeroed or copied the bytes, which a Pin bears.
  alignas(Pin) std::array<std::byte, sizeof(Pin)> bytes;
  std::memcpy(bytes.data(), pin, bytes.size());
  std::launder(reinterpret_cast<Pin*>(bytes.data()))->release();
  *pin = {};
}

gracetree_status gracetree_allocate(gracetree_processor* processor, size_t bytes, void** draft) {
  return handle(processor).hold(processor_of(processor).allocate(bytes), draft);
}

gracetree_status gracetree_allocate_in(gracetree_processor* processor, size_t bytes,
                                       gracetree_structure structure, void** draft) {
  return handle(processor).hold(processor_of(processor).allocate(bytes, Structure{structure}), draft);
}

gracetree_status gracetree_allocate_extent(gracetree_processor* processor, size_t bytes,
                                           gracetree_structure structure, bool back_later, void** draft) {
  const Backing backing = back_later ? Backing::later : Backing::now;
  return handle(processor).hold(processor_of(processor).allocate_extent(bytes, Structure{structure}, backing),
                                draft);
}

gracetree_status gracetree_back(gracetree_domain* domain, void* part, size_t bytes) {
  return to_c(domain_of(domain).back({static_cast<std::byte*>(part), bytes}));
}

size_t gracetree_block_bytes(gracetree_domain* domain, gracetree_ref block) {
  return domain_of(domain).block_bytes(Ref::from_bits(block));
}

void gracetree_discard(gracetree_processor* processor, void* draft) {
  if (Draft* found = handle(processor).find(draft)) *found = Draft{};
}

gracetree_status gracetree_replace(gracetree_processor* processor, gracetree_slot* slot, void* draft) {
  Status status = Status::conflict;
  while (status == Status::conflict)
    status = swap(handle(processor), slot_of(slot), slot_of(slot).load(), draft);
  return to_c(status);
}

gracetree_status gracetree_replace_if(gracetree_processor* processor, gracetree_slot* slot,
                                      const void* expected, void* draft) {
  const Ref current = slot_of(slot).load();
  if (processor_of(processor).domain().get<std::byte>(current) != expected) return GRACETREE_CONFLICT;
  return to_c(swap(handle(processor), slot_of(slot), current, draft));
}

gracetree_status gracetree_swap(gracetree_processor* processor, gracetree_slot* slot, gracetree_ref expected,
                                void* draft, const gracetree_change* change) {
  const gracetree_change given = change != nullptr ? *change : gracetree_change{};
  std::array<Ref, kMaxAlsoRetired> retiring;
  if (given.also_retire_count > retiring.size()) return GRACETREE_INVALID;
  std::transform(given.also_retire, given.also_retire + given.also_retire_count, retiring.begin(),
                 Ref::from_bits);
  LentDrafts others(handle(processor));
  for (const void* const other : std::span(given.also_publish, given.also_publish_count)) {
    if (!others.add(other)) return GRACETREE_INVALID;
  }
  return to_c(swap(handle(processor), slot_of(slot), Ref::from_bits(expected), draft, given.tag,
                   {.disposal = from_c(&given.disposal),
                    .also_publish = others.all(),
                    .also_retire = std::span(retiring).first(given.also_retire_count),
                    .keep_old = given.keep_old,
                    .moved = given.moved}));
}

gracetree_status gracetree_replace_batch(gracetree_processor* processor, gracetree_slot* const* slots,
                                         void* const* drafts, size_t count,
                                         const gracetree_disposal* disposal, size_t* done) {
  *done = 0;
  LentDrafts lent(handle(processor));
  for (const void* const draft : std::span(drafts, count)) {
    if (!lent.add(draft)) return GRACETREE_INVALID;
  }
  std::array<Swap, kMaxDrafts> swaps;
  for (std::size_t i = 0; i < count; ++i)
    swaps[i] = {.slot = &slot_of(slots[i]), .draft = std::move(lent.all()[i])};
  const BatchResult result = processor_of(processor).replace(std::span(swaps).first(count), from_c(disposal));
  for (std::size_t i = result.done; i < count; ++i) lent.all()[i] = std::move(swaps[i].draft);
  *done = result.done;
  return to_c(result.status);
}

gracetree_status gracetree_retire(gracetree_processor* processor, gracetree_ref block,
                                  const gracetree_disposal* disposal) {
  return to_c(processor_of(processor).retire(Ref::from_bits(block), from_c(disposal)));
}

gracetree_ref gracetree_keep(gracetree_processor* processor, void* draft) {
  Draft* const found = handle(processor).find(draft);
  return found != nullptr ? processor_of(processor).keep(std::move(*found)).bits() : 0;
}

gracetree_status gracetree_free_now(gracetree_domain* domain, gracetree_ref block) {
  return to_c(domain_of(domain).free_now(Ref::from_bits(block)));
}

void gracetree_open_gate(gracetree_processor* processor, uint64_t gate) {
  processor_of(processor).open_gate(gate);
}

gracetree_status gracetree_begin_structure(gracetree_processor* processor, void* root,
                                           gracetree_structure* structure) {
  const Draft* const draft = handle(processor).find(root);
  Structure begun{};
  const Status status =
      draft != nullptr ? processor_of(processor).begin_structure(*draft, begun) : Status::invalid;
  *structure = static_cast<gracetree_structure>(begun);
  return to_c(status);
}

void gracetree_begin_building(gracetree_processor* processor, gracetree_structure structure) {
  handle(processor).builder.emplace(processor_of(processor), Structure{structure});
}

gracetree_status gracetree_build(gracetree_processor* processor, size_t bytes, void** block) {
  std::optional<Builder>& builder = handle(processor).builder;
  return hand_out(builder ? builder->add(bytes) : Block{.status = Status::invalid}, block);
}

gracetree_status gracetree_build_extent(gracetree_processor* processor, size_t bytes, void** block) {
  std::optional<Builder>& builder = handle(processor).builder;
  return hand_out(builder ? builder->add_extent(bytes) : Block{.status = Status::invalid}, block);
}

void gracetree_end_building(gracetree_processor* processor) { handle(processor).builder.reset(); }
