// Prints the stacks of stalled readers for `watch --stacks`, apart from the reports so that it delays none.
#pragma once

#include <mutex>
#include <vector>

#include "gracetree/domain.hpp"

namespace gracetree::cli {

class StallStacks {
 public:
  // Any thread may call. Reports of other kinds are ignored, since their threads may be idle.
  void add(const Report& report);
  // Gives the text for each stall that was added since the last call, with no line end.
  std::vector<std::string> take(const Domain& domain, bool json);

 private:
  std::mutex mutex_;  // Guards waiting_.
  std::vector<Report> waiting_;
};

}  // namespace gracetree::cli
