// Adding entries to a forest and erasing them, while lookups read it. One thread at a time may do so. Either
// call may be repeated after a kill.
#pragma once

#include "classifier/forest/forest.hpp"

namespace gracetree::classifier {

// What makes two entries the same. Positions mean nothing once the forest's index has been replaced.
enum class Identity : std::uint8_t { kWithPosition, kWithoutPosition };

// False if the forest's block is full, or the forest is overworked.
template <std::size_t kWords>
bool insert_entry(Forest& forest, const Entry<kWords>& entry, Identity identity);
// An overworked forest keeps the entry as a stray.
template <std::size_t kWords>
void erase_entry(Forest& forest, const Entry<kWords>& entry, Identity identity);

}  // namespace gracetree::classifier
