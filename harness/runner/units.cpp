#include "harness/runner/units.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <initializer_list>

namespace gracetree::workload {
namespace {

struct Unit {
  std::string_view name;
  double scale;
};

std::optional<std::int64_t> parse_scaled(std::string_view text, std::initializer_list<Unit> units) {
  constexpr double kLargest = 1e18;
  double number = 0;
  const char* const end = text.data() + text.size();
  auto [rest, error] = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  if (error != std::errc{} || !(number >= 0)) return std::nullopt;
  while (rest != end && *rest == ' ') ++rest;
  for (const Unit& unit : units) {
    if (unit.name == std::string_view(rest, end) && number * unit.scale < kLargest) {
      return std::llround(number * unit.scale);
    }
  }
  return std::nullopt;
}

// Three figures, in the largest of `units` (listed from large to small) that the value reaches.
std::string format_scaled(double value, std::initializer_list<Unit> units) {
  const Unit* unit = units.begin();
  while (unit + 1 != units.end() && value < unit->scale) ++unit;
  const double scaled = value / unit->scale;
  const bool whole = scaled >= 100 || scaled == std::floor(scaled);
  return fmt::format("{:.{}f}{}", scaled, whole ? 0 : (scaled >= 10 ? 1 : 2), unit->name);
}

}  // namespace

std::optional<std::uint64_t> parse_size(std::string_view text) {
  return parse_scaled(text, {{"B", 1},
                             {"kB", 1e3},
                             {"KB", 1e3},
                             {"MB", 1e6},
                             {"GB", 1e9},
                             {"TB", 1e12},
                             {"KiB", 0x1p10},
                             {"MiB", 0x1p20},
                             {"GiB", 0x1p30},
                             {"TiB", 0x1p40}});
}

std::optional<std::chrono::nanoseconds> parse_duration(std::string_view text) {
  const auto count = parse_scaled(text, {{"ns", 1},
                                         {"us", 1e3},
                                         {"µs", 1e3},
                                         {"ms", 1e6},
                                         {"s", 1e9},
                                         {"m", 6e10},
                                         {"min", 6e10},
                                         {"h", 36e11}});
  if (!count) return std::nullopt;
  return std::chrono::nanoseconds(*count);
}

std::string format_size(std::uint64_t bytes) {
  return format_scaled(static_cast<double>(bytes),
                       {{" TB", 1e12}, {" GB", 1e9}, {" MB", 1e6}, {" kB", 1e3}, {" B", 1}});
}

std::string format_microseconds(double microseconds) {
  return format_scaled(microseconds, {{" s", 1e6}, {" ms", 1e3}, {" us", 1}});
}

std::string format_count(double count) {
  if (count < 1e6) return fmt::format("{:.0f}", count);
  return format_scaled(count, {{" billion", 1e9}, {" million", 1e6}});
}

}  // namespace gracetree::workload
