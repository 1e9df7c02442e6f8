#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace checker {

struct Verdict {
  std::uint64_t reads = 0, sections = 0, violations = 0, wrong_answers = 0;
  std::uint64_t accepted = 0, ran_once = 0, lost = 0, repeated = 0, interrupted = 0;
  std::uint64_t table_digest = 0;
  std::vector<std::string> findings;

  /// Counts one finding in `counter`, one of this object's, and describes the first few of each kind.
  template <class... Arguments>
  [[gnu::cold]] void add(std::uint64_t& counter, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) {
    constexpr std::uint64_t kDescribed = 8;
    if (++counter <= kDescribed)
      findings.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  bool ok() const { return violations == 0 && wrong_answers == 0 && lost == 0 && repeated == 0; }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verdict, reads, sections, violations, wrong_answers, accepted, ran_once,
                                   lost, repeated, interrupted, table_digest, findings)

}  // namespace checker
