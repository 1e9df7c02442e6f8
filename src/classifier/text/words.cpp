// Rules and packets in words. A word is understood or refused, and never ignored.
#include <netinet/in.h>

#include <bitset>
#include <charconv>

#include "classifier/details/details.hpp"
#include "classifier/text/grammar.hpp"
#include "classifier/text/times.hpp"

namespace gracetree::classifier {
namespace {

// The first kFields.size() are the fields. The last of the match's terms is kAny.
enum Term : std::uint8_t {
  kSource = kFields.size(),
  kDestination,
  kFlags,
  kFragment,
  kIpv4,
  kIpv6,
  kAny,
  kAction,
  kVersion,
  kExpiresIn,
  kUntil,
  kCounter,
  kNoCounter,
  kComment,
  kCondition,
  kTerms
};
constexpr std::array<std::string_view, kTerms - kSource> kOtherWords = {
    "src",        "dst",   "tcp-flags", "fragment",   "ipv4",    "ipv6",           "any", "action", "version",
    "expires-in", "until", "counter",   "no-counter", "comment", kIfUnchangedSince};

std::string_view word_of(std::size_t term) {
  return term < kSource ? kFieldWords[term] : kOtherWords[term - kSource];
}

// kTerms if the word is none.
std::size_t term_named(std::string_view word) {
  std::size_t term = 0;
  while (term < kTerms && !spells(word, word_of(term))) ++term;
  return term;
}

std::optional<std::uint8_t> value_named(std::string_view word, std::span<const Name> names) {
  const auto name = std::ranges::find_if(names, [&](const Name& each) { return spells(word, each.word); });
  return name != names.end() ? std::optional(name->value) : std::nullopt;
}

[[noreturn]] void refuse_name(std::string_view word, std::string_view what, std::span<const Name> names,
                              std::string_view or_else = "") {
  std::vector<std::string_view> known;
  for (const Name& name : names) known.push_back(name.word);
  throw InputError(
      fmt::format("{} takes {}{}, and not {}", what, fmt::join(known, ", "), or_else, quoted(word)));
}

std::uint8_t name_or_byte(std::string_view word, std::string_view what, std::span<const Name> names) {
  if (const auto value = value_named(word, names)) return *value;
  if (const auto value = to_number(word, 0xFF)) return static_cast<std::uint8_t>(*value);
  refuse_name(word, what, names, " or a number up to 255");
}

[[noreturn]] void refuse_word(std::string_view word) {
  if (word.size() > 1 && word[0] == 'R' && Fields(word.substr(1)).at_columns()) {
    throw InputError(
        "l3fwd-acl's route lines are not read: write '@' for the 'R', and \"action PORT\" for the last "
        "column");
  }
  refuse_if_csv(word);
  throw InputError(fmt::format("{} is not a term; the terms are {}, {}", quoted(word),
                               fmt::join(kFieldWords, ", "), fmt::join(kOtherWords, ", ")));
}

class WordReader {
 public:
  enum class Subject : std::uint8_t { kRule, kRuleAfterColumns, kPacket };

  WordReader(Fields& fields, Subject subject, RuleText& text)
      : fields_(fields), subject_(subject), text_(text) {
    seen_[kAction] = text.action.has_value();
    seen_[kVersion] = text.version.has_value();
  }

  void read_all() {
    while (!fields_.done()) read(next_term());
  }

  // As if the term had been read.
  void forbid(std::size_t term) { seen_.set(term); }
  bool has(Term term) const { return seen_[term]; }
  bool has_match() const { return (seen_ << (kTerms - kAction)).any(); }

  WideMatch match;
  Notes notes;

 private:
  Term next_term() {
    const std::string_view rest = fields_.rest();
    const std::string_view word = fields_.word_before("\"", "term");
    const std::size_t term = term_named(word);
    if (subject_ == Subject::kRuleAfterColumns && (term == kTerms || term <= kAny)) {
      throw InputError(fmt::format("unexpected {} after the last column{}", quoted(rest),
                                   term == kTerms ? "" : "; write the whole match in words"));
    }
    if (term == kTerms) refuse_word(word);
    if (seen_[term]) throw InputError(fmt::format("{} is given twice", quoted(word)));
    if (term >= kIpv4 && term <= kAny && (seen_[kIpv4] || seen_[kIpv6] || seen_[kAny]))
      throw InputError(fmt::format("{} follows another of ipv4, ipv6 and any", quoted(word)));
    seen_.set(term);
    return static_cast<Term>(term);
  }

  void read(Term term) {
    switch (term) {
      case kSource:
        return read_addresses("src address", "src prefix length", match.source, match.source_set,
                              match.source_negated);
      case kDestination:
        return read_addresses("dst address", "dst prefix length", match.destination, match.destination_set,
                              match.destination_negated);
      case kFlags:
        return read_flags();
      case kFragment:
        return read_fragment();
      case kIpv4:
      case kIpv6:
        return narrow_family(term == kIpv4 ? Family::kIpv4 : Family::kIpv6, word_of(term));
      case kAny:
        return;
      case kAction:
        text_.action = fields_.number("action", UINT32_MAX);
        return;
      case kVersion:
        text_.version = fields_.number("version", UINT32_MAX, 1);
        return;
      case kExpiresIn:
        notes.expires_in = parse_duration(fields_.word_before("", "time after expires-in"));
        return;
      case kUntil:
        notes.until = parse_deadline(fields_.word_before("", "time after until"));
        return;
      case kCounter:
      case kNoCounter:
        if (notes.counter) throw InputError("give either counter or no-counter, and not both");
        notes.counter = term == kCounter;
        return;
      case kComment:
        return read_comment();
      case kCondition:
        text_.if_unchanged_since = read_revision(fields_);
        return;
      default:
        return read_values(static_cast<Field>(term));
    }
  }

  // Any word may be a comment's text, so an empty cell in its place would hide the next term.
  void read_comment() {
    if (fields_.at_empty_cell()) {
      if (const std::string_view word = Fields(fields_).word_before("", "comment");
          term_named(word) != kTerms)
        throw InputError(fmt::format(
            "the comment's cell is empty; if {} is its text, put that in double quotes", quoted(word)));
    }
    notes.comment = fields_.text("comment");
  }

  void narrow_family(Family family, std::string_view word) {
    if (match.family != Family::kAny && match.family != family) {
      throw InputError(fmt::format("{} is IPv{}, and an earlier term is not", quoted(word),
                                   family == Family::kIpv4 ? 4 : 6));
    }
    match.family = family;
  }

  void read_addresses(std::string_view what, std::string_view what_length, Prefix& prefix, std::string& set,
                      bool& negated) {
    negated = fields_.skip_word("not");
    const bool names_set = fields_.rest().starts_with('@');
    if (subject_ == Subject::kPacket && (negated || names_set))
      throw InputError(fmt::format("a packet has one {}", what));
    if (const std::string_view list = Fields(fields_).word_before("", what);
        list.find(',') != std::string_view::npos && list.find('@') != std::string_view::npos)
      throw InputError(
          fmt::format("a rule has one prefix or one set for each address, and not {}; write a rule for each",
                      quoted(list)));
    if (!names_set) return read_prefix(what, what_length, prefix);
    const std::string_view word = fields_.word_before("", what);
    set = word.substr(1);
    if (!is_set_name(set)) throw InputError(fmt::format("{} names no set: {}", quoted(word), kSetNameRule));
  }

  void read_prefix(std::string_view what, std::string_view what_length, Prefix& prefix) {
    const std::string_view word = Fields(fields_.rest()).word_before("", what);
    const IpAddress address = fields_.address(what);
    narrow_family(address.family, word);
    prefix = {address.address,
              fields_.skip('/') ? fields_.byte(what_length, address.bits()) : address.bits()};
    if (subject_ == Subject::kPacket && prefix.length != address.bits())
      throw InputError(fmt::format("a packet has one {}, and {} is a prefix", what, quoted(word)));
    if (prefix.address.first_bits(prefix.length) != prefix.address)
      throw InputError(fmt::format("the {} {} has bits past its prefix", what, quoted(word)));
  }

  Range read_range(Field field) {
    const std::string_view what = word_of(static_cast<std::size_t>(field));
    const std::string_view word = fields_.word_before(",", what);
    if (field == Field::kProtocol && !is_digit(word.front())) {
      const std::uint8_t protocol = name_or_byte(word, what, kProtocolNames);
      return {protocol, protocol};
    }
    const auto number = [&](std::string_view text) {
      return static_cast<std::uint16_t>(
          Fields::number_in(text.empty() ? word : text, what, highest_value(field)));
    };
    const std::size_t dash = word.find('-');
    const std::uint16_t low = number(word.substr(0, dash));
    const std::uint16_t high = dash == std::string_view::npos ? low : number(word.substr(dash + 1));
    if (low > high) throw InputError(fmt::format("the {} range {} runs backwards", what, quoted(word)));
    return {low, high};
  }

  // Nobody writes a list of 8 and 80 as "8,080".
  bool skip_list_comma(std::string_view what) {
    if (!fields_.skip(',')) return false;
    const std::string_view rest = fields_.rest();
    const std::string_view digits = rest.substr(0, rest.find_first_not_of("0123456789"));
    if (digits.size() > 1 && digits.starts_with('0')) {
      throw InputError(
          fmt::format("{} has {} after a comma, which divides a list; write numbers with no thousands "
                      "separator or leading zero",
                      what, quoted(digits)));
    }
    return true;
  }

  void read_values(Field field) {
    const std::string_view what = word_of(static_cast<std::size_t>(field));
    const bool negated = fields_.skip_word("not");
    Values& values = match[field];
    do {
      values.push_back(read_range(field));
    } while (skip_list_comma(what));
    if (subject_ == Subject::kPacket && (negated || values.size() > 1 || values[0].low != values[0].high))
      throw InputError(fmt::format("a packet has one {}", what));
    if (!negated) return;
    try {
      values = all_but(values, field);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", what, error.what()));
    }
  }

  std::uint8_t read_flag_list(std::string_view what) {
    std::uint8_t flags = 0;
    do {
      flags |= name_or_byte(fields_.word_before(",/", what), "tcp-flags", kFlagNames);
    } while (fields_.skip(','));
    return flags;
  }

  void read_flags() {
    const std::string_view word = Fields(fields_.rest()).word_before("", "value of tcp-flags");
    match.tcp_flags = read_flag_list("value of tcp-flags");
    match.tcp_flags_mask = subject_ == Subject::kPacket ? 0xFF : 0;
    if (fields_.skip('/')) match.tcp_flags_mask = read_flag_list("mask of tcp-flags");
    if (match.tcp_flags_mask == 0 || (match.tcp_flags & ~match.tcp_flags_mask) != 0) {
      throw InputError(fmt::format(
          "tcp-flags {} needs a mask that has each flag of the value, as in syn/syn,ack", quoted(word)));
    }
  }

  void read_fragment() {
    int places = 0;
    do {
      const std::string_view word = fields_.word_before(",", "kind of fragment");
      const auto place = value_named(word, kFragmentNames);
      if (!place) refuse_name(word, "fragment", kFragmentNames);
      places |= *place;
    } while (fields_.skip(','));
    if (subject_ == Subject::kPacket && (places & (places - 1)) != 0)
      throw InputError("a packet's fragment is first, later or no");
    match.fragment = static_cast<Fragment>(places);
  }

  Fields& fields_;
  const Subject subject_;
  RuleText& text_;
  std::bitset<kTerms> seen_;
};

void read_rule_words(Fields& fields, WideMatch* ipv6_columns, RuleText& text) {
  using Subject = WordReader::Subject;
  WordReader words(fields,
                   text.match || ipv6_columns != nullptr ? Subject::kRuleAfterColumns : Subject::kRule, text);
  words.read_all();
  if (ipv6_columns == nullptr && !words.has_match()) {
    text.details = Details(words.notes);
    return;
  }
  Packed packed = ipv6_columns != nullptr ? pack(std::move(*ipv6_columns), words.notes)
                                          : pack(std::move(words.match), words.notes, Written::kInWords);
  text.match = packed.match;
  text.details = std::move(packed.details);
}

}  // namespace

bool begins_with_column_or_term(std::string_view text) {
  Fields fields(text);
  return fields.at_columns() || term_named(fields.word_before("\"", "term")) != kTerms;
}

std::uint64_t read_revision(Fields& fields) {
  const std::string_view word = fields.word_before("", "revision after if-unchanged-since");
  const char* const end = word.data() + word.size();
  std::uint64_t revision = 0;
  if (const auto [next, error] = std::from_chars(word.data(), end, revision);
      error != std::errc{} || next != end)
    throw InputError(fmt::format("if-unchanged-since takes a revision in decimal, and not {}", quoted(word)));
  return revision;
}

RuleText read_rule_text(Fields& fields) {
  RuleText text;
  const std::unique_ptr<WideMatch> ipv6_columns = fields.at_columns() ? read_columns(fields, text) : nullptr;
  // Most lines of a large file end with these two.
  if (fields.skip_word("action")) text.action = fields.number("action", UINT32_MAX);
  if (fields.skip_word("version")) text.version = fields.number("version", UINT32_MAX, 1);
  if (ipv6_columns || !fields.done()) read_rule_words(fields, ipv6_columns.get(), text);
  return text;
}

WidePacket read_packet_words(Fields& fields, const std::optional<WidePacket>& columns) {
  RuleText text;
  WordReader words(fields, WordReader::Subject::kPacket, text);
  if (columns) {
    for (const Field field : {Field::kProtocol, Field::kSourcePort, Field::kDestinationPort})
      words.forbid(static_cast<std::size_t>(field));
    words.forbid(kSource);
    words.forbid(kDestination);
    words.match.family = columns->family;
  }
  words.read_all();
  if (text.action || text.version || text.if_unchanged_since || words.notes != Notes{} || words.has(kAny))
    throw InputError("a packet takes only the terms of a match, and not `any`");

  const WideMatch& given = words.match;
  WidePacket packet = columns.value_or(
      packet_between({given.family, given.source.address}, {given.family, given.destination.address}));
  Packet& basic = packet.basic;
  const auto take = [&]<typename Number>(Field field, Number& value) {
    if (!given[field].empty()) value = static_cast<Number>(given[field][0].low);
    return !given[field].empty();
  };
  std::uint8_t flags = given.tcp_flags;
  const bool has_type = take(Field::kIcmpType, flags);
  const bool asks_icmp = take(Field::kIcmpCode, packet.icmp_code) || has_type;
  if (!take(Field::kProtocol, basic.protocol) && !columns) {
    if (asks_icmp) basic.protocol = packet.is_ipv6() ? WidePacket::kIcmpv6 : Packet::kIcmp;
    if (words.has(kFlags)) basic.protocol = IPPROTO_TCP;
  }
  const bool is_tcp = basic.protocol == IPPROTO_TCP;
  if (words.has(kFlags) && !is_tcp) throw InputError("tcp-flags needs proto tcp");
  if (asks_icmp && !packet.is_icmp())
    throw InputError("icmp-type and icmp-code need proto icmp for IPv4, or icmpv6 for IPv6");
  if (words.has(kFlags) || has_type || (!is_tcp && !packet.is_icmp())) basic.tcp_flags = TcpFlags::of(flags);
  take(Field::kSourcePort, basic.source_port);
  take(Field::kDestinationPort, basic.destination_port);
  take(Field::kDscp, packet.dscp);
  take(Field::kLength, packet.length);
  take(Field::kInterface, packet.interface);
  packet.first_fragment = given.fragment == Fragment::kFirst;
  basic.later_fragment = given.fragment == Fragment::kLater;
  return packet;
}

}  // namespace gracetree::classifier
