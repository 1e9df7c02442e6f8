// Writes rules and edits so that the parsers give them back: in ClassBench's columns if they fit, or else in
// words.
#include <arpa/inet.h>
#include <endian.h>
#include <fmt/compile.h>

#include <bit>

#include "classifier/details/details.hpp"
#include "classifier/text/grammar.hpp"
#include "classifier/text/input.hpp"
#include "classifier/text/times.hpp"

namespace gracetree::classifier {
namespace {

std::size_t numbers_in(std::span<const Range> values) {
  return values.size() + static_cast<std::size_t>(std::ranges::count_if(
                             values, [](Range range) { return range.low != range.high; }));
}

bool fits_columns(const PackedDetails& wide) {
  const std::span<const Range> protocols = wide.values(Field::kProtocol);
  return wide.family == Family::kIpv6 && wide.fragment == Fragment::kAny && wide.list_entries == 0 &&
         numbers_in(protocols) <= 1;
}

// What the match would be in words, if it has any.
WideMatch terms_of(const Match& match) {
  WideMatch wide{Family::kIpv4,
                 {Address::of_ipv4(match.source), match.source_length},
                 {Address::of_ipv4(match.destination), match.destination_length}};
  const auto ask = [&](Field field, std::uint8_t value, std::uint8_t mask) {
    if (mask != 0) wide[field] = {{value, value}};
  };
  ask(Field::kProtocol, match.protocol, match.protocol_mask);
  if (match.source_ports != Range{}) wide[Field::kSourcePort] = {match.source_ports};
  if (match.destination_ports != Range{}) wide[Field::kDestinationPort] = {match.destination_ports};
  if (match.is_for_icmp_alone()) {
    ask(Field::kIcmpType, match.tcp_flags, match.tcp_flags_mask);
    ask(Field::kIcmpCode, match.icmp_code, match.icmp_code_mask);
  } else {
    wide.tcp_flags = match.tcp_flags;
    wide.tcp_flags_mask = match.tcp_flags_mask;
  }
  return wide;
}

// Columns can ask for things that words refuse or would read otherwise, such as ports beside ICMP.
bool reads_back_as(const WideMatch& terms, const Match& match) try {
  return pack(terms, {}, Written::kInWords).match == match;
} catch (const InputError&) {
  return false;
}

// Each part is written with a space after it.
class LineWriter {
 public:
  template <typename Format, typename... Values>
  void add(const Format& format, Values... values) {
    end_ = fmt::format_to(end_, format, values...);
  }

  void add_match(const Match& match, const PackedDetails* details) {
    if (!match.is_wide()) {
      add(FMT_COMPILE("@"));
      add_ipv4_prefix(match.source, match.source_length);
      add_ipv4_prefix(match.destination, match.destination_length);
      add_columns_after_addresses(match);
    } else if (details == nullptr || !details->has_match()) {
      add(FMT_COMPILE("wide-match-{:08x}{:08x} "), match.source, match.destination);
    } else if (fits_columns(*details)) {
      add_ipv6_columns(*details);
    } else {
      add_words(details->match());
    }
  }

  void add_after_match(std::optional<std::uint32_t> action, std::uint32_t version,
                       const PackedDetails* details) {
    if (action) add(FMT_COMPILE("action {} "), *action);
    if (version != 0) add(FMT_COMPILE("version {} "), version);
    if (details != nullptr) add_notes(*details);
  }

  void add_match_in_words(const Match& match, const PackedDetails* details) {
    const bool has_terms = details != nullptr && details->has_match();
    if (match.is_wide() && !(has_terms && fits_columns(*details))) return add_match(match, details);
    const WideMatch terms = has_terms ? details->match() : terms_of(match);
    reads_back_as(terms, match) ? add_words(terms) : add_match(match, details);
  }

  void add_line(const RuleLine& line, RuleForm form) {
    if (line.key.number != 0) add(FMT_COMPILE("{} "), line.key.number);
    if (form == RuleForm::kWords) {
      add_match_in_words(line.key.match, line.details.get());
    } else {
      add_match(line.key.match, line.details.get());
    }
    add_after_match(line.action, line.version, line.details.get());
  }

  std::string_view text() const {
    return {buffer_.data(), static_cast<std::size_t>(end_ - buffer_.data() - 1)};
  }

 private:
  void add_ipv4_prefix(std::uint32_t address, unsigned length) {
    add(FMT_COMPILE("{}.{}.{}.{}/{} "), address >> 24, address >> 16 & 255, address >> 8 & 255, address & 255,
        length);
  }

  void add_prefix(Family family, Address address, unsigned length) {
    if (family != Family::kIpv6) return add_ipv4_prefix(address.ipv4(), length);
    const std::array<std::uint64_t, 2> halves = {htobe64(address.high), htobe64(address.low)};
    end_ += std::string_view(inet_ntop(AF_INET6, halves.data(), end_, INET6_ADDRSTRLEN)).size();
    add(FMT_COMPILE("/{} "), length);
  }

  void add_columns_after_addresses(const Match& match) {
    add(FMT_COMPILE("{} : {} {} : {} "), match.source_ports.low, match.source_ports.high,
        match.destination_ports.low, match.destination_ports.high);
    add(FMT_COMPILE("0x{:02X}/0x{:02X} "), match.protocol, match.protocol_mask);
    if ((match.tcp_flags_mask | match.icmp_code_mask) == 0) return;
    add(FMT_COMPILE("0x{:04X}/0x{:04X} "), match.tcp_flags << 8 | match.icmp_code,
        match.tcp_flags_mask << 8 | match.icmp_code_mask);
  }

  void add_ipv6_columns(const PackedDetails& wide) {
    add(FMT_COMPILE("@"));
    add_prefix(wide.family, wide.source, wide.source_length);
    add_prefix(wide.family, wide.destination, wide.destination_length);
    const Range protocols = wide.bound(Field::kProtocol);
    add_columns_after_addresses(
        {.source_ports = wide.bound(Field::kSourcePort),
         .destination_ports = wide.bound(Field::kDestinationPort),
         .protocol = static_cast<std::uint8_t>(protocols.low),
         .protocol_mask = static_cast<std::uint8_t>(protocols.low == protocols.high ? 0xFF : 0),
         .tcp_flags = wide.tcp_flags,
         .tcp_flags_mask = wide.tcp_flags_mask});
  }

  void add_addresses(std::string_view word, Family family, const Prefix& prefix, std::string_view set,
                     bool negated) {
    if (prefix.length == 0 && set.empty()) return;
    add(FMT_COMPILE("{} {}"), word, negated ? "not " : "");
    set.empty() ? add_prefix(family, prefix.address, prefix.length) : add(FMT_COMPILE("@{} "), set);
  }

  void add_words(const WideMatch& wide) {
    const char* const start = end_;
    if (wide.family != Family::kAny && wide.source.length == 0 && wide.destination.length == 0)
      add(FMT_COMPILE("ipv{} "), wide.family == Family::kIpv4 ? 4 : 6);
    add_addresses("src", wide.family, wide.source, wide.source_set, wide.source_negated);
    add_addresses("dst", wide.family, wide.destination, wide.destination_set, wide.destination_negated);
    for (const Field field : kFields) add_values(field, wide[field]);
    if (wide.tcp_flags_mask != 0) {
      add(FMT_COMPILE("tcp-flags "));
      add_set(wide.tcp_flags, kFlagNames, '/');
      add_set(wide.tcp_flags_mask, kFlagNames, ' ');
    }
    if (wide.fragment != Fragment::kAny) {
      add(FMT_COMPILE("fragment "));
      add_set(static_cast<std::uint8_t>(wide.fragment), kFragmentNames, ' ');
    }
    if (end_ == start) add(FMT_COMPILE("any "));
  }

  // With `not` if the list reaches the highest value, and is then shorter.
  void add_values(Field field, std::span<const Range> values) {
    if (values.empty()) return;
    const bool may_negate = values.back().high == highest_value(field) && values.back().low != 0;
    const Values others = may_negate ? all_but(values, field) : Values{};
    const bool negated = may_negate && numbers_in(others) < numbers_in(values);
    add(FMT_COMPILE("{} {}"), kFieldWords[static_cast<std::size_t>(field)], negated ? "not " : "");
    for (const Range range : negated ? std::span(others) : values) {
      const auto* const name = std::ranges::find(kProtocolNames, range.low, &Name::value);
      if (range.low != range.high) {
        add(FMT_COMPILE("{}-{},"), range.low, range.high);
      } else if (field == Field::kProtocol && name != kProtocolNames.end()) {
        add(FMT_COMPILE("{},"), name->word);
      } else {
        add(FMT_COMPILE("{},"), range.low);
      }
    }
    end_[-1] = ' ';
  }

  // By the set's own name if it has one, or else by those of its members.
  void add_set(std::uint8_t set, std::span<const Name> names, char after) {
    const bool has_name = std::ranges::count(names, set, &Name::value) != 0;
    for (const Name& name : names) {
      if (has_name ? name.value == set : std::has_single_bit(name.value) && (name.value & set) != 0)
        add(FMT_COMPILE("{},"), name.word);
    }
    end_[-1] = after;
  }

  void add_notes(const PackedDetails& details) {
    if (details.expiry == PackedDetails::Expiry::kExpiresIn) {
      add(FMT_COMPILE("expires-in {} "), format_duration(std::chrono::milliseconds(details.expiry_ms)));
    } else if (details.expiry != PackedDetails::Expiry::kUnstated) {
      add(FMT_COMPILE("until {} "), format_time(details.deadline()));
    }
    if (details.counter != PackedDetails::Counter::kUnstated)
      add(FMT_COMPILE("{}counter "), details.counter == PackedDetails::Counter::kOn ? "" : "no-");
    if (details.states_comment) add(FMT_COMPILE("comment {} "), in_quotes(details.comment()));
  }

  static_assert(kMaxRangesInRule * sizeof "65533-65534" + 2 * kMaxCommentBytes + 500 <= kLongestLine,
                "the other words of a line take less than 500 bytes");
  std::array<char, kLongestLine> buffer_;
  char* end_ = buffer_.data();
};

}  // namespace

std::string format_match(const Match& match) {
  LineWriter writer;
  writer.add_match(match, nullptr);
  return std::string(writer.text());
}

std::string format_rule(const Rule& rule) { return format_rule_line({rule.key, rule.action, rule.version}); }

std::string format_rule_line(const RuleLine& line) { return format_rule_line(line, RuleForm::kColumns); }

std::string format_rule_line(const RuleLine& line, RuleForm form) {
  LineWriter writer;
  writer.add_line(line, form);
  return std::string(writer.text());
}

std::string format_edit(const RuleEdit& edit) {
  const bool inserts = edit.operation == Operation::kInsert;
  LineWriter writer;
  writer.add(FMT_COMPILE("{} {} "),
             inserts                               ? "insert"
             : edit.operation == Operation::kErase ? "delete"
                                                   : "replace",
             edit.number);
  const std::size_t bare = writer.text().size();
  if (edit.match) writer.add_match(*edit.match, edit.details.get());
  if (edit.operation != Operation::kErase)
    writer.add_after_match(edit.action, edit.version.value_or(0), edit.details.get());
  if (edit.operation == Operation::kReplace && writer.text().size() == bare)
    writer.add(FMT_COMPILE("version next "));
  if (edit.if_unchanged_since) writer.add(FMT_COMPILE("{} {} "), kIfUnchangedSince, *edit.if_unchanged_since);
  return std::string(writer.text());
}

void append_rule_line(std::string& text, const RuleLine& line, RuleForm form) {
  LineWriter writer;
  writer.add_line(line, form);
  text.append(writer.text()) += '\n';
}

}  // namespace gracetree::classifier
