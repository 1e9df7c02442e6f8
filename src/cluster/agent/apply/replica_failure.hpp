#pragma once

#include <exception>
#include <string>

namespace gracetree::cluster {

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
