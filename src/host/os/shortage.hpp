// The Error for a lack of memory or threads, after which a later try may work.
#pragma once

#include "gracetree/types.hpp"

namespace gracetree::host {

class Shortage : public Error {
 public:
  using Error::Error;
};

}  // namespace gracetree::host
