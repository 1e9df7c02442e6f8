#pragma once

#include "gracetree/classifier/builder.hpp"

namespace gracetree::classifier {

// A shortage of the heap itself, and not of the memory behind it.
class HeapFull : public OutOfRoom {
 public:
  using OutOfRoom::OutOfRoom;
};

// Throws HeapFull if that is what the status says, and otherwise Error.
[[noreturn]] inline void throw_refusal(Status status, const std::string& text) {
  if (status == Status::heap_full) throw HeapFull(text);
  throw Error(text);
}

}  // namespace gracetree::classifier
