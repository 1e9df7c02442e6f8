/* The concurrent map of <gracetree/map.hpp>, for C. C and C++ programs can share one map.
 *
 *   gracetree_map* flows = gracetree_map_open(domain, "flows", sizeof(struct key), sizeof(struct flow));
 *   gracetree_map_put(flows, self, &key, &flow);
 *   gracetree_lock(self);
 *   const struct flow* found = gracetree_map_find(flows, self, &key);
 *   gracetree_unlock(self);
 *
 * Keys are compared by their bytes, so zero their padding. A value is aligned to 8 bytes, or less if its size
 * is no multiple of 8. Any number of threads may share a handle. */
#ifndef GRACETREE_MAP_H
#define GRACETREE_MAP_H

#include "gracetree.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct gracetree_map gracetree_map;

/* A map is divided into this many parts by its keys' hashes. */
#define GRACETREE_MAP_PARTS 16384

/* Opens the map, which is empty at first. NULL if it was made for keys or values of other sizes. */
gracetree_map* gracetree_map_open(gracetree_domain* domain, const char* name, size_t key_bytes,
                                  size_t value_bytes);
/* The map itself lasts as long as its domain. */
void gracetree_map_close(gracetree_map* map);

/* The key's value, or NULL. It needs a section, and the value stays as it is until that ends. */
const void* gracetree_map_find(const gracetree_map* map, gracetree_processor* processor, const void* key);
/* The same for an array of keys, and several times as fast. */
void gracetree_map_find_burst(const gracetree_map* map, gracetree_processor* processor, const void* keys,
                              size_t count, const void** values);

/* Adds the key, or replaces its value. */
gracetree_status gracetree_map_put(const gracetree_map* map, gracetree_processor* processor, const void* key,
                                   const void* value);
/* GRACETREE_CONFLICT if the key is there already. */
gracetree_status gracetree_map_insert(const gracetree_map* map, gracetree_processor* processor,
                                      const void* key, const void* value);
/* GRACETREE_CONFLICT if the key is not there. */
gracetree_status gracetree_map_erase(const gracetree_map* map, gracetree_processor* processor,
                                     const void* key);

typedef enum gracetree_map_edit {
  GRACETREE_MAP_KEEP,
  GRACETREE_MAP_SET,
  GRACETREE_MAP_ERASE
} gracetree_map_edit;

/* Reads and changes the key in one step. `edit` gets the value, or NULL, and room for a new one. It runs
 * again if a rival comes first. GRACETREE_CONFLICT if it keeps what there is, or erases what is not there. */
gracetree_status gracetree_map_update(
    const gracetree_map* map, gracetree_processor* processor, const void* key,
    gracetree_map_edit (*edit)(const void* old_value, void* new_value, void* context), void* context);

/* Visits the entries in a range of parts, with a section for each part. `visit` may change the map. Its key
 * may be unaligned. */
void gracetree_map_for_each(const gracetree_map* map, gracetree_processor* processor, size_t first_part,
                            size_t end_part, void (*visit)(const void* key, const void* value, void* context),
                            void* context);
size_t gracetree_map_size(const gracetree_map* map, gracetree_processor* processor);

#ifdef __cplusplus
}
#endif

#endif
