#include "classifier/text/times.hpp"

#include <fmt/compile.h>

#include <ctime>

#include "classifier/text/fields.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono;

struct Unit {
  std::string_view word;
  milliseconds length;
};
constexpr auto kUnits = std::to_array<Unit>({{"d", 24h}, {"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}});

// Takes the leading digits off `text`, or else all that comes before the next digit.
std::string_view take_run(std::string_view& text, bool digits) {
  const std::string_view run(text.begin(), std::ranges::find(text, !digits, is_digit));
  text.remove_prefix(run.size());
  return run;
}

milliseconds fraction_of_second(std::string_view digits) {
  milliseconds sum{digits.find_first_not_of('0', 3) != std::string_view::npos ? 1 : 0};
  milliseconds worth = 1s;
  for (const char digit : digits) sum += (digit - '0') * (worth /= 10);
  return sum;
}

std::optional<Deadline> to_deadline(const std::string& word) {
  std::tm parts{};
  const char* const after_seconds = strptime(word.c_str(), "%Y-%m-%dT%H:%M:%S", &parts);
  if (after_seconds == nullptr) return std::nullopt;
  std::string_view rest = after_seconds;
  const bool has_fraction = rest.starts_with('.');
  rest.remove_prefix(has_fraction ? 1 : 0);
  const std::string_view fraction = take_run(rest, true);
  const year_month_day date = year(parts.tm_year + 1900) / (parts.tm_mon + 1) / parts.tm_mday;
  if (has_fraction == fraction.empty() || !date.ok() ||
      strptime(rest.data(), "%z", &parts) != word.data() + word.size())
    return std::nullopt;
  return sys_days(date) + hours(parts.tm_hour) + minutes(parts.tm_min) +
         seconds(parts.tm_sec - parts.tm_gmtoff) + fraction_of_second(fraction);
}

}  // namespace

milliseconds parse_duration(std::string_view word) {
  milliseconds sum{};
  std::string_view rest = word;
  for (const auto* unit = kUnits.begin(); !rest.empty(); ++unit) {
    const auto count = to_number(take_run(rest, true), UINT32_MAX);
    unit = std::ranges::find(unit, kUnits.end(), take_run(rest, false), &Unit::word);
    if (!count || unit == kUnits.end()) {
      throw InputError(fmt::format(
          "expires-in takes a time such as 90s or 1h30m, in d, h, m, s and ms, and not {}", quoted(word)));
    }
    sum += *count * unit->length;
  }
  return sum;
}

std::string format_duration(milliseconds duration) {
  std::string text;
  for (const Unit& unit : kUnits) {
    if (duration >= unit.length) text += fmt::format("{}{}", duration / unit.length, unit.word);
    duration %= unit.length;
  }
  return text;
}

Deadline parse_deadline(std::string_view word) {
  if (spells(word, "never")) return kNever;
  if (const auto deadline = to_deadline(std::string(word))) return *deadline;
  throw InputError(fmt::format(
      "until takes never, or a time with its zone such as 2027-03-01T12:00:00Z, and not {}", quoted(word)));
}

std::string format_time(LogTime time) {
  if (time == kNever) return "never";
  const year_month_day date(floor<days>(time));
  const hh_mm_ss clock(time - sys_days(date));
  std::string text =
      fmt::format(FMT_COMPILE("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z"), int{date.year()},
                  unsigned{date.month()}, unsigned{date.day()}, clock.hours().count(),
                  clock.minutes().count(), clock.seconds().count(), clock.subseconds().count());
  if (clock.subseconds() == 0ms) text.erase(text.size() - 5, 4);
  return text;
}

}  // namespace gracetree::classifier
