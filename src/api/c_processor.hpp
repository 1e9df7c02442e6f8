// What lies behind a gracetree_processor. C names a draft by its address, so the drafts are kept here.
#pragma once

#include <algorithm>

#include "api/c_handles.hpp"
#include "gracetree/structure.hpp"

namespace gracetree::c_api {

struct Handle : gracetree_processor {
  Handle(const Domain& domain, std::string_view name) : gracetree_processor{}, processor(domain, name) {
    watch = reinterpret_cast<gracetree_watch*>(&processor.watch());
    base = reinterpret_cast<const char*>(domain.base());
  }

  // The draft at that address; for NULL, an empty one.
  Draft* find(const void* address) {
    const auto found = std::ranges::find_if(
        drafts, [&](const Draft& draft) { return (draft ? draft.data() : nullptr) == address; });
    return found == drafts.end() ? nullptr : &*found;
  }

  // Keeps the draft, and gives out its address.
  gracetree_status hold(Draft draft, void** address) {
    *address = draft ? draft.data() : nullptr;
    if (!draft) return to_c(draft.status());
    *find(nullptr) = std::move(draft);  // The processor has no more drafts than there are places.
    return GRACETREE_OK;
  }

  Processor processor;
  std::array<Draft, kMaxDrafts> drafts;
  std::optional<Builder> builder;
};

inline Handle& handle(gracetree_processor* processor) { return *static_cast<Handle*>(processor); }
inline Slot& slot_of(gracetree_slot* slot) { return *reinterpret_cast<Slot*>(slot); }

}  // namespace gracetree::c_api
