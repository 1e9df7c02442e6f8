#pragma once

#include <exception>
#include <string>

#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// A record does not fit in the heap now. It may once the frees of the records before it have run.
class ShortOfHeap : public gracetree::Error {
 public:
  using gracetree::Error::Error;
};

/// For a handler of any exception: what was thrown, in words. Never empty.
inline std::string current_failure() {
  try {
    throw;
  } catch (const std::exception& error) {
    if (*error.what() != '\0') return error.what();
  } catch (...) {
  }
  return "it threw, and gave no reason";
}

}  // namespace gracetree::cluster
