// The Terms of a replica's change, in the few words that a run of edits passes on.
#pragma once

#include "gracetree/classifier/writer.hpp"

namespace gracetree::classifier {

struct Stamp {
  std::uint64_t note;
  std::uint64_t gate;  // not 0
  std::uint64_t mark;

  // Nothing if the terms say more than a stamp can.
  static std::optional<Stamp> of(const Terms& terms) {
    const Disposal& disposal = terms.disposal;
    if (terms.if_revision || terms.revision || !terms.mark || disposal.kind != Kind::heap ||
        disposal.note[1] != 0 || disposal.gate == 0)
      return std::nullopt;
    return Stamp{disposal.note[0], disposal.gate, *terms.mark};
  }
  Terms terms() const { return {.disposal = {.note = {note}, .gate = gate}, .mark = mark}; }
};

}  // namespace gracetree::classifier
