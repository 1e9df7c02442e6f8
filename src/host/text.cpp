// The names of the public enumerations, and reports as text.
#include <array>
#include <cinttypes>
#include <cstdio>

#include "gracetree/identity.hpp"
#include "gracetree/report.hpp"
#include "gracetree/types.hpp"

namespace gracetree {
namespace {

template <class Enumeration, std::size_t N>
std::string_view name_of(Enumeration value, const std::array<const char*, N>& names) {
  const auto index = static_cast<std::size_t>(value);
  return index < N ? names[index] : "unknown";
}

// A name cannot end the line, close its quotes or reach the terminal as a control code.
std::string in_quotes(std::string_view text) {
  std::string result = "\"";
  const auto byte_at = [&](std::size_t at) {
    return at < text.size() ? static_cast<unsigned char>(text[at]) : 0U;
  };
  const auto is_c1 = [&](std::size_t at) { return (byte_at(at) & 0xe0) == 0x80; };
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    const unsigned byte = byte_at(at);
    // A C1 code follows 0xc2 in UTF-8, and may also stand alone.
    const bool in_c1 =
        byte == 0xc2 ? is_c1(at + 1) : is_c1(at) && static_cast<unsigned char>(result.back()) < 0x80;
    std::array<char, 5> escaped{c};
    if (byte < 0x20 || byte == 0x7f || in_c1 || c == '"' || c == '\\')
      std::snprintf(escaped.data(), escaped.size(), "\\x%02x", byte);
    result += escaped.data();
  }
  return result + '"';
}

}  // namespace

std::string_view to_string(Status status) noexcept {
  return name_of(status,
                 std::array{"ok", "the slot held another value", "over the limit", "the heap is full",
                            "the file system under the domain is full", "called inside a section or handler",
                            "timed out", "invalid argument or handle"});
}

std::string_view to_string(ReportKind kind) noexcept {
  return name_of(kind, std::array{"stall", "nesting", "crash", "stuck-free", "unhandled-kind"});
}

std::string_view to_string(ThreadState state) noexcept {
  return name_of(state, std::array{"unknown", "running", "runnable", "sleeping", "stopped", "gone"});
}

std::string to_string(const DomainId& id) {
  std::array<char, 33> text{};
  std::snprintf(text.data(), text.size(), "%016" PRIx64 "%016" PRIx64, id.words[0], id.words[1]);
  return text.data();
}

std::string to_string(const Report& report) {
  std::string text = std::string(to_string(report.kind)) + " " + in_quotes(report.name);
  if (report.thread != 0) {
    text += " (process " + std::to_string(report.process) + ", thread " + std::to_string(report.thread) +
            ", " + std::string(to_string(report.state)) + ")";
  }
  if (report.age.count() > 0)
    text += " for " + std::to_string(report.age / std::chrono::milliseconds{1}) + " ms";
  if (report.depth > 0) text += " at interrupt depth " + std::to_string(report.depth);
  return text + ": " + report.evidence;
}

}  // namespace gracetree
