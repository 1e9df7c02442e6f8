#pragma once

#include "gracetree/classifier/builder.hpp"

namespace gracetree::classifier {

// A builder's shortage is of the heap itself, and not of the memory behind it.
class HeapFull : public OutOfRoom {
 public:
  using OutOfRoom::OutOfRoom;
};

}  // namespace gracetree::classifier
