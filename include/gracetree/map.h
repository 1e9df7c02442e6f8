/* This is the C interface to the concurrent map of <gracetree/map.hpp>. C and C++ programs can share one map.
 *
 *   gracetree_map* flows = gracetree_map_open(domain, "flows", sizeof(struct key), sizeof(struct flow));
 *   gracetree_map_put(flows, self, &key, &flow);
 *   gracetree_lock(self);
 *   const struct flow* found = gracetree_map_find(flows, self, &key);
 *   gracetree_unlock(self);
 *
 * Keys are compared by their bytes, so zero their padding. A value is aligned to 8 bytes, or to less if its
 * size is not a multiple of 8. Any number of threads may share a handle. */
#ifndef GRACETREE_MAP_H
#define GRACETREE_MAP_H

#include "gracetree.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct gracetree_map gracetree_map;

/* A map is divided into this many parts by its keys' hashes. */
#define GRACETREE_MAP_PARTS 16384

/* Opens the map with this name. A new map is empty. It returns NULL if the map was created for keys or values
 * of other sizes. */
gracetree_map* gracetree_map_open(gracetree_domain* domain, const char* name, size_t key_bytes,
                                  size_t value_bytes);
/* Closes the handle. The map itself lasts as long as its domain. */
void gracetree_map_close(gracetree_map* map);

/* Returns the key's value, or NULL if the key is absent. Call it inside a section. The value stays unchanged
 * until that section ends. */
const void* gracetree_map_find(const gracetree_map* map, gracetree_processor* processor, const void* key);
/* Looks up an array of keys, which is several times as fast as looking them up one by one. */
void gracetree_map_find_burst(const gracetree_map* map, gracetree_processor* processor, const void* keys,
                              size_t count, const void** values);

/* Adds the key, or replaces its value. */
gracetree_status gracetree_map_put(const gracetree_map* map, gracetree_processor* processor, const void* key,
                                   const void* value);
/* Adds the key, or returns GRACETREE_CONFLICT if it is already there. */
gracetree_status gracetree_map_insert(const gracetree_map* map, gracetree_processor* processor,
                                      const void* key, const void* value);
/* Removes the key, or returns GRACETREE_CONFLICT if it is not there. */
gracetree_status gracetree_map_erase(const gracetree_map* map, gracetree_processor* processor,
                                     const void* key);

typedef enum gracetree_map_edit {
  GRACETREE_MAP_KEEP,
  GRACETREE_MAP_SET,
  GRACETREE_MAP_ERASE
} gracetree_map_edit;

/* Reads and changes the key's value in one step. `edit` gets the old value, or NULL if the key is absent, and
 * room for a new value. It is called again if another writer comes first. The result is GRACETREE_CONFLICT if
 * `edit` returns GRACETREE_MAP_KEEP, or erases a key that is absent. */
gracetree_status gracetree_map_update(
    const gracetree_map* map, gracetree_processor* processor, const void* key,
    gracetree_map_edit (*edit)(const void* old_value, void* new_value, void* context), void* context);

/* Visits the entries in a range of parts, with one section for each part. `visit` may change the map. The key
 * that it gets may be unaligned. */
void gracetree_map_for_each(const gracetree_map* map, gracetree_processor* processor, size_t first_part,
                            size_t end_part, void (*visit)(const void* key, const void* value, void* context),
                            void* context);
size_t gracetree_map_size(const gracetree_map* map, gracetree_processor* processor);

#ifdef __cplusplus
}
#endif

#endif
