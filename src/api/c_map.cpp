// The map's C interface.
#include "api/c_handles.hpp"
#include "gracetree/map.h"
#include "gracetree/map.hpp"
#include "host/os/race_detector.hpp"

using namespace gracetree;
using c_api::processor_of;
using c_api::to_c;

struct gracetree_map {
  RawMap raw;
};

namespace {

static_assert(GRACETREE_MAP_PARTS == RawMap::kParts);
static_assert(static_cast<int>(MapEdit::keep) == GRACETREE_MAP_KEEP &&
              static_cast<int>(MapEdit::set) == GRACETREE_MAP_SET &&
              static_cast<int>(MapEdit::erase) == GRACETREE_MAP_ERASE);

// Hashing and comparing a key of a known size calls no function. The sizes are those of addresses and
// five-tuples.
template <std::size_t... kSizes>
[[gnu::flatten]] void with_size_among(const RawMap::Layout& layout, auto look_up) {
  const auto with = [&](std::size_t bytes) {
    look_up(RawMap::Layout{bytes, layout.value_bytes, layout.entry_bytes});
    return true;
  };
  if (!((layout.key_bytes == kSizes && with(kSizes)) || ...)) with(layout.key_bytes);
}

void with_layout(const gracetree_map* map, auto look_up) {
  with_size_among<4, 8, 12, 13, 16, 37, 40>(map->raw.layout(), look_up);
  host::note_all_done();  // ThreadSanitizer has not seen the slots' loads.
}

}  // namespace

gracetree_map* gracetree_map_open(gracetree_domain* domain, const char* name, size_t key_bytes,
                                  size_t value_bytes) {
  return c_api::or_zero([&] {
    return new gracetree_map{
        RawMap(c_api::domain_of(domain), c_api::text(name), RawMap::Layout::of(key_bytes, value_bytes))};
  });
}

void gracetree_map_close(gracetree_map* map) { delete map; }

const void* gracetree_map_find(const gracetree_map* map, gracetree_processor* processor, const void* key) {
  const void* value = nullptr;
  with_layout(map, [&](const RawMap::Layout& layout) {
    value = map->raw.find(processor_of(processor), key, layout);
  });
  return value;
}

void gracetree_map_find_burst(const gracetree_map* map, gracetree_processor* processor, const void* keys,
                              size_t count, const void** values) {
  with_layout(map, [&](const RawMap::Layout& layout) {
    map->raw.find_burst(processor_of(processor), keys, count, values, layout);
  });
}

gracetree_status gracetree_map_put(const gracetree_map* map, gracetree_processor* processor, const void* key,
                                   const void* value) {
  return to_c(map->raw.put(processor_of(processor), key, value));
}

gracetree_status gracetree_map_insert(const gracetree_map* map, gracetree_processor* processor,
                                      const void* key, const void* value) {
  return to_c(map->raw.insert(processor_of(processor), key, value));
}

gracetree_status gracetree_map_erase(const gracetree_map* map, gracetree_processor* processor,
                                     const void* key) {
  return to_c(map->raw.erase(processor_of(processor), key));
}

gracetree_status gracetree_map_update(const gracetree_map* map, gracetree_processor* processor,
                                      const void* key, gracetree_map_edit (*edit)(const void*, void*, void*),
                                      void* context) {
  std::pair callback{edit, context};
  const auto call = [](const void* old, void* fresh, void* held) {
    const auto& [function, argument] = *static_cast<decltype(callback)*>(held);
    return static_cast<MapEdit>(function(old, fresh, argument));
  };
  return to_c(map->raw.update(processor_of(processor), key, call, &callback));
}

void gracetree_map_for_each(const gracetree_map* map, gracetree_processor* processor, size_t first_part,
                            size_t end_part, void (*visit)(const void*, const void*, void*), void* context) {
  map->raw.for_each(processor_of(processor), first_part, end_part, visit, context);
}

size_t gracetree_map_size(const gracetree_map* map, gracetree_processor* processor) {
  return map->raw.size(processor_of(processor));
}
