// Entries of sets as text, and whole feeds as they are published. A line is understood or refused.
#include "classifier/sets/feed.hpp"

#include <arpa/inet.h>

#include "classifier/sets/leaves.hpp"
#include "classifier/text/fields.hpp"
#include "classifier/text/input.hpp"
#include "cluster/config/line_ends.hpp"
#include "host/os/cancellation.hpp"

namespace gracetree::classifier {
namespace {

using sets::address_of;
using sets::Bits;
using sets::bits_of;

std::string_view trimmed(std::string_view text) {
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

std::optional<unsigned> decimal(std::string_view text, unsigned limit) {
  unsigned value = 0;
  if (text.empty() || text.size() > 3) return std::nullopt;
  for (const char digit : text) {
    if (!is_digit(digit)) return std::nullopt;
    value = 10 * value + static_cast<unsigned>(digit - '0');
  }
  return value <= limit ? std::optional(value) : std::nullopt;
}

// Some feeds pad their numbers with zeros, which are decimal there as they are in a rule.
std::optional<IpAddress> to_address(std::string_view text) {
  if (text.find(':') == std::string_view::npos) {
    std::uint32_t address = 0;
    for (int part = 0; part < 4; ++part) {
      const std::size_t end = part < 3 ? text.find('.') : text.size();
      const auto byte = end != std::string_view::npos ? decimal(text.substr(0, end), 255) : std::nullopt;
      if (!byte) return std::nullopt;
      address = address << 8 | *byte;
      text.remove_prefix(std::min(end + 1, text.size()));
    }
    return IpAddress{Family::kIpv4, Address::of_ipv4(address)};
  }
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  std::array<std::uint64_t, 2> halves{};
  if (text.copy(terminated.data(), terminated.size() - 1) != text.size() || text != terminated.data() ||
      inet_pton(AF_INET6, terminated.data(), halves.data()) != 1)
    return std::nullopt;
  return IpAddress{Family::kIpv6, {be64toh(halves[0]), be64toh(halves[1])}};
}

constexpr Bits host_bits(unsigned length) { return length == 128 ? 0 : ~Bits{0} >> length; }

void append_range(const IpAddress& from, const IpAddress& to, Prefixes& prefixes) {
  const Bits last = bits_of(to.address) | host_bits(to.bits());
  for (Bits next = bits_of(from.address);; ++next) {
    std::uint8_t length = from.bits();
    while (length > 0 && (next & host_bits(length - 1U)) == 0 && (next | host_bits(length - 1U)) <= last)
      --length;
    prefixes.push_back({from.family, address_of(next), length});
    if ((next |= host_bits(length)) == last) return;
  }
}

void refuse_other_formats(std::string_view text) {
  if (text.starts_with('{') || text.starts_with('['))
    throw InputError(
        "this is JSON, and a feed has one address, prefix or range on each line; extract those with jq");
  if (text.starts_with('<'))
    throw InputError("this is HTML or XML, such as a server's error page, and not a list of addresses");
}

class FeedReader {
 public:
  void read_line(std::string_view line, bool may_be_cut) {
    if (line.find('\0') != std::string_view::npos)
      throw InputError("found a NUL byte: the file is binary, compressed or UTF-16, not UTF-8 text");
    if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
    const auto remark = static_cast<std::size_t>(
        std::ranges::find_if(line, [](char c) { return c == '#' || c == ';'; }) - line.begin());
    const std::string_view entry = trimmed(line.substr(0, remark)), comment = line.substr(remark);
    if (prefixes.empty()) refuse_other_formats(entry);
    if (line.size() > kLongestLine)
      throw InputError(fmt::format("the line is over {} bytes long", kLongestLine));
    if (!comment.empty() && cluster::hides_line(comment)) throw InputError(cluster::kRemarkHidesLine);
    open_lists += int{comment.starts_with(kSetBegins)} - int{comment.starts_with(kSetEnds)};
    if (entry.empty()) return;
    if (!comment.empty() && comment.front() == ';') refuse_entry_after_semicolon(line[remark - 1], comment);
    if (may_be_cut && comment.empty())
      throw InputError("the pipe ended inside this line, which may be cut short; end the last line too");
    try {
      parse_set_entry(entry, prefixes);
    } catch (const InputError&) {
      if (!is_set_entry(entry.substr(0, entry.find_first_of(" \t,"))) || is_set_entry(entry)) throw;
      throw InputError(fmt::format(
          "{} has a second column; if the first has the whole entry, keep only that, as `cut -f1` does",
          quoted(entry)));
    }
    if (prefixes.size() > kMaxPrefixesInSet)
      throw InputError(fmt::format("a set holds at most {} prefixes", kMaxPrefixesInSet));
  }

  Prefixes prefixes;
  std::int64_t open_lists = 0;

 private:
  // In "A;B", the semicolon more likely divides a list than begins a remark.
  static void refuse_entry_after_semicolon(char before, std::string_view comment) {
    const std::string_view next = trimmed(comment.substr(1, comment.find_first_of(";#", 1) - 1));
    if (!is_blank(before) && is_set_entry(next))
      throw InputError(
          fmt::format("{} would be taken for a remark; put each entry on a line of its own", quoted(next)));
  }
};

}  // namespace

void parse_set_entry(std::string_view entry, Prefixes& prefixes) {
  const std::size_t mark = entry.find_first_of("/-");
  const std::optional<IpAddress> first = to_address(trimmed(entry.substr(0, mark)));
  const std::string_view rest = mark != std::string_view::npos ? trimmed(entry.substr(mark + 1)) : "";
  if (first && mark == std::string_view::npos)
    return prefixes.push_back({first->family, first->address, first->bits()});
  if (first && entry[mark] == '/') {
    const auto length = decimal(rest, first->bits());
    if (!length)
      throw InputError(
          fmt::format("the length of {} is not a number from 0 to {}", quoted(entry), first->bits()));
    const IpPrefix prefix{first->family, first->address.first_bits(*length),
                          static_cast<std::uint8_t>(*length)};
    if (prefix.address != first->address)
      throw InputError(fmt::format("{} has bits past its prefix; write {} if you mean all of that",
                                   quoted(entry), format_prefix(prefix)));
    return prefixes.push_back(prefix);
  }
  const std::optional<IpAddress> last = first ? to_address(rest) : std::nullopt;
  if (!first || !last)
    throw InputError(fmt::format("{} is not an address, a prefix or a range A-B", quoted(entry)));
  if (first->family != last->family)
    throw InputError(fmt::format("the range {} mixes IPv4 and IPv6", quoted(entry)));
  if (first->address > last->address)
    throw InputError(fmt::format("the range {} runs backwards", quoted(entry)));
  append_range(*first, *last, prefixes);
}

bool is_set_entry(std::string_view text) {
  const std::size_t mark = text.find_first_of("/-");
  if (!to_address(trimmed(text.substr(0, mark)))) return false;
  if (mark == std::string_view::npos) return true;
  const std::string_view rest = trimmed(text.substr(mark + 1));
  return text[mark] == '/' ? decimal(rest, 128).has_value() : to_address(rest).has_value();
}

void put_in_order(Prefixes& prefixes) {
  if (!std::ranges::is_sorted(prefixes)) std::ranges::sort(prefixes);
  prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
}

void keep_difference(Prefixes& some, Prefixes& others) {
  auto kept = some.begin(), other = others.begin(), other_kept = others.begin();
  for (const IpPrefix& prefix : some) {
    while (other != others.end() && *other < prefix) *other_kept++ = *other++;
    if (other != others.end() && *other == prefix) {
      ++other;
    } else {
      *kept++ = prefix;
    }
  }
  some.erase(kept, some.end());
  others.erase(other_kept, other);
}

Prefixes read_feed(const std::filesystem::path& file, const std::function<void(std::uint64_t)>& progress) {
  const host::CancellationHeld held;
  TextFile text(file, "a list of addresses");
  FeedReader reader;
  std::uint64_t lines = 0;
  for (std::string block; !(block = text.blocks().next()).empty();) try {
      // A carriage return ends a line here, but the rest of so long a run without a line feed has been
      // dropped.
      const std::string_view unended = std::string_view(block).substr(block.rfind('\n') + 1);
      if (unended.size() > 2 * kLongestLine && unended.find('\r') != std::string_view::npos)
        throw InputError(cluster::kStrayCarriageReturn);
      for (std::string_view rest = block; !rest.empty();) {
        const auto end = static_cast<std::size_t>(
            std::ranges::find_if(rest, [](char c) { return c == '\n' || c == '\r'; }) - rest.begin());
        ++lines;
        reader.read_line(rest.substr(0, end), end == rest.size() && text.blocks().ended_in_line());
        rest.remove_prefix(end);
        rest.remove_prefix(rest.starts_with("\r\n") ? 2 : std::min<std::size_t>(rest.size(), 1));
      }
      if (progress) progress(reader.prefixes.size());
    } catch (const InputError& error) {
      throw at_line(file, std::max<std::uint64_t>(lines, 1), error.what());
    }
  if (reader.open_lists > 0)
    throw at_line(file, lines,
                  fmt::format("this list is cut short, since it lacks its last line, \"{}\"", kSetEnds));
  put_in_order(reader.prefixes);
  return std::move(reader.prefixes);
}

std::string format_prefix(const IpPrefix& prefix) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  const std::array<std::uint64_t, 2> halves = {htobe64(prefix.address.high), htobe64(prefix.address.low)};
  const std::uint32_t ipv4 = prefix.address.ipv4();
  const bool is_ipv6 = prefix.family == Family::kIpv6;
  std::string address =
      is_ipv6 ? inet_ntop(AF_INET6, halves.data(), text.data(), text.size())
              : fmt::format("{}.{}.{}.{}", ipv4 >> 24, ipv4 >> 16 & 255, ipv4 >> 8 & 255, ipv4 & 255);
  if (prefix.length != (is_ipv6 ? 128 : 32)) (address += '/') += std::to_string(prefix.length);
  return address;
}

}  // namespace gracetree::classifier
