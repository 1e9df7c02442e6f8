// The Terms of a replica's change, in the few words that a run of replacements passes on.
#pragma once

#include "gracetree/classifier/writer.hpp"

namespace gracetree::classifier {

struct Stamp {
  std::uint64_t note;
  std::uint64_t gate;  // not 0
  std::uint64_t mark;

  Terms terms() const { return {.disposal = {.note = {note}, .gate = gate}, .mark = mark}; }
};

}  // namespace gracetree::classifier
