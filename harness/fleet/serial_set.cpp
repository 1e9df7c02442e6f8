#include "harness/fleet/serial_set.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace gracetree::fleet {

bool SerialSet::insert(std::uint64_t serial) {
  if (!runs_.empty() && runs_.rbegin()->second == serial) {
    ++runs_.rbegin()->second;
    return true;
  }
  return insert_run(serial, serial + 1) == 1;
}

std::uint64_t SerialSet::insert_run(std::uint64_t first, std::uint64_t end) {
  auto run = runs_.upper_bound(first);
  if (run != runs_.begin() && std::prev(run)->second >= first) --run;
  std::uint64_t absorbed = 0;
  while (run != runs_.end() && run->first <= end) {
    first = std::min(first, run->first);
    end = std::max(end, run->second);
    absorbed += run->second - run->first;
    run = runs_.erase(run);
  }
  runs_.emplace_hint(run, first, end);
  return end - first - absorbed;
}

void SerialSet::merge(const SerialSet& other) {
  for (const auto& [first, end] : other.runs_) insert_run(first, end);
}

std::uint64_t SerialSet::size() const {
  std::uint64_t total = 0;
  for (const auto& [first, end] : runs_) total += end - first;
  return total;
}

std::uint64_t SerialSet::count_shared_with(const SerialSet& other) const {
  SerialSet both = *this;
  both.merge(other);
  return size() + other.size() - both.size();
}

void to_json(nlohmann::json& json, const SerialSet& set) { json = set.runs_; }

void from_json(const nlohmann::json& json, SerialSet& set) {
  set = {};
  for (const auto& run : json) {
    const std::uint64_t first = run.at(0);
    const std::uint64_t end = run.at(1);
    if (first < end) set.insert_run(first, end);
  }
}

}  // namespace gracetree::fleet
