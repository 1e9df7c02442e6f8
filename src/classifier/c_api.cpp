// The classifier's C interface. No exception leaves this file.
#include <algorithm>
#include <cstring>

#include "api/c_handles.hpp"
#include "classifier/c_types.hpp"
#include "classifier/text/input.hpp"
#include "gracetree/classifier/builder.hpp"
#include "gracetree/classifier/frame.hpp"

using namespace gracetree;
using namespace gracetree::classifier;
using c_api::or_zero;

struct gracetree_writer {
  const Table& table;
  Writer writer;
  std::vector<Edit> edits;
};

namespace {

template <typename Enum>
constexpr bool same(int value, Enum other) {
  return value == static_cast<int>(other);
}
static_assert(same(GRACETREE_INSERT, Operation::kInsert) && same(GRACETREE_REPLACE, Operation::kReplace) &&
              same(GRACETREE_ERASE, Operation::kErase) && same(GRACETREE_BY_NUMBER, Target::kNumber) &&
              same(GRACETREE_BY_NUMBER_WITH_NEW_MATCH, Target::kNumberWithNewMatch));
static_assert(same(GRACETREE_RULE_EXISTS, Outcome::kExists) &&
              same(GRACETREE_RULE_ABSENT, Outcome::kAbsent) &&
              same(GRACETREE_TABLE_FULL, Outcome::kTableFull) && same(GRACETREE_REFUSED, Outcome::kRefused) &&
              same(GRACETREE_RULE_AMBIGUOUS, Outcome::kAmbiguous) &&
              same(GRACETREE_OTHER_REVISION, Outcome::kOtherRevision));

std::uint32_t bytes_or_least(std::uint32_t bytes) { return bytes != 0 ? bytes : kMinRuleBytes; }

template <typename Change>
gracetree_result make(gracetree_writer* writer, const std::uint64_t* if_revision, Change change) noexcept {
  const host::CancellationHeld held;
  const auto failed = [&](gracetree_status status, const std::exception& error) {
    c_api::set_last_error(error.what());
    return gracetree_result{GRACETREE_REFUSED, status, 0, writer->table.revision()};
  };
  try {
    const Result result =
        change(Terms{.if_revision = if_revision != nullptr ? std::optional(*if_revision) : std::nullopt});
    if (!result) c_api::set_last_error(std::string(describe(result)).c_str());
    return {static_cast<gracetree_outcome>(result.outcome), static_cast<gracetree_status>(result.status),
            result.edit, result.revision};
  } catch (const OutOfRoom& error) {
    return failed(GRACETREE_HEAP_FULL, error);
  } catch (const Error& error) {
    return failed(GRACETREE_INVALID, error);
  } catch (const std::exception& error) {
    return failed(GRACETREE_MEMORY_FULL, error);
  }
}

// A Writer takes nothing but notes from the old rule, so a replacement must give its action.
Edit exact_edit(const char* text) {
  RuleEdit edit = parse_edit(text != nullptr ? text : "");
  const bool replaces = edit.operation == Operation::kReplace;
  if (replaces && !edit.action) throw InputError("a replacement in a table of your own needs its action");
  if (edit.if_unchanged_since)
    throw InputError("only a cluster's table takes if-unchanged-since; give if_revision");
  return {edit.operation,
          {edit.number, edit.match.value_or(Match{})},
          edit.action.value_or(0),
          kMinRuleBytes,
          edit.version.value_or(0),
          !edit.match ? Target::kNumber : replaces ? Target::kKeyOrNumber : Target::kKey,
          std::move(edit.details)};
}

}  // namespace

bool gracetree_parse_match(const char* text, gracetree_match* match) {
  return or_zero([&] {
    *match = std::bit_cast<gracetree_match>(parse_match(text != nullptr ? text : ""));
    return true;
  });
}

bool gracetree_parse_frame(const void* frame, size_t bytes, gracetree_link link, size_t bytes_on_wire,
                           gracetree_wide_packet* packet) {
  const auto parsed =
      parse_frame({static_cast<const std::uint8_t*>(frame), bytes},
                  narrowed<Link>(link, {GRACETREE_LINK_ETHERNET, GRACETREE_LINK_RAW_IP}), bytes_on_wire);
  if (parsed) *packet = std::bit_cast<gracetree_wide_packet>(*parsed);
  return parsed.has_value();
}

size_t gracetree_format_rule(const gracetree_rule* rule_in_table, char* text, size_t bytes) {
  return or_zero([&] {
    const std::string line = format_rule_line(line_of(*reinterpret_cast<const Rule*>(rule_in_table)));
    if (bytes != 0) text[line.copy(text, bytes - 1)] = '\0';
    return line.size();
  });
}

gracetree_table* gracetree_table_create_own(gracetree_domain* domain) {
  return or_zero([&] { return new gracetree_table{Table::create_own(c_api::domain_of(domain))}; });
}

gracetree_table* gracetree_table_open_own(gracetree_domain* domain) {
  return or_zero([&] {
    const std::optional<Table> table = Table::open_own(c_api::domain_of(domain));
    if (!table) throw Error("the domain has no rule table");
    return new gracetree_table{*table};
  });
}

gracetree_table* gracetree_table_create(gracetree_domain* domain) {
  return or_zero([&] { return new gracetree_table{Table::create(c_api::domain_of(domain))}; });
}

gracetree_table* gracetree_table_open(gracetree_domain* domain) {
  return gracetree_table_open_named(domain, "main");
}

gracetree_table* gracetree_table_open_named(gracetree_domain* domain, const char* name) {
  return or_zero([&] {
    const std::optional<Table> table = Table::open(c_api::domain_of(domain), name);
    if (!table) throw Error(std::string("the domain has no rule table named ") + name);
    return new gracetree_table{*table};
  });
}

bool gracetree_table_exists(const gracetree_table* table) { return table->table.exists(); }

void gracetree_table_count(const gracetree_table* table, const gracetree_rule* const* answers,
                           const uint32_t* lengths, size_t count) {
  table->table.count({reinterpret_cast<const Rule* const*>(answers), count}, {lengths, count});
}

void gracetree_table_close(gracetree_table* table) { delete table; }

void gracetree_table_lookup(const gracetree_table* table, const gracetree_packet* packets, size_t count,
                            const gracetree_rule** answers) {
  table->table.lookup({reinterpret_cast<const Packet*>(packets), count},
                      {reinterpret_cast<const Rule**>(answers), count});
}

void gracetree_table_lookup_wide(const gracetree_table* table, const gracetree_wide_packet* packets,
                                 size_t count, const gracetree_rule** answers) {
  table->table.lookup_wide({reinterpret_cast<const WidePacket*>(packets), count},
                           {reinterpret_cast<const Rule**>(answers), count});
}

const gracetree_rule* gracetree_table_find(const gracetree_table* table, uint32_t number,
                                           const gracetree_match* match) {
  return reinterpret_cast<const gracetree_rule*>(or_zero([&]() -> const Rule* {
    if (match != nullptr) return table->table.find({number, from_c(*match)});
    std::vector<const Rule*> found;
    table->table.find_numbered(number, found);
    return found.empty() ? nullptr : found.front();
  }));
}

uint64_t gracetree_table_revision(const gracetree_table* table) { return table->table.revision(); }

uint64_t gracetree_table_rules(const gracetree_table* table) { return table->table.totals().rules; }

gracetree_writer* gracetree_writer_create(gracetree_table* table, gracetree_processor* processor) {
  return or_zero([&] {
    if (c_api::processor_of(processor).domain().id() != table->table.domain().id())
      throw Error("the processor is of another domain than the table");
    return new gracetree_writer{table->table, {table->table, c_api::processor_of(processor)}, {}};
  });
}

void gracetree_writer_destroy(gracetree_writer* writer) { delete writer; }

gracetree_result gracetree_writer_apply(gracetree_writer* writer, const gracetree_edit* edits, size_t count,
                                        const uint64_t* if_revision) {
  return make(writer, if_revision, [&](const Terms& terms) {
    writer->edits.clear();
    for (const gracetree_edit& edit : std::span(edits, std::min(count, kMaxEditsInChange + 1))) {
      const Rule rule = from_c(edit.rule);
      writer->edits.push_back({from_c(edit.operation), rule.key, rule.action, bytes_or_least(edit.bytes),
                               rule.version, from_c(edit.target)});
    }
    return writer->writer.apply(writer->edits, terms);
  });
}

gracetree_result gracetree_writer_apply_text(gracetree_writer* writer, const char* const* edits, size_t count,
                                             const uint64_t* if_revision) {
  writer->edits.clear();
  const bool parsed = or_zero([&] {
    for (const char* text : std::span(edits, std::min(count, kMaxEditsInChange + 1)))
      writer->edits.push_back(exact_edit(text));
    return true;
  });
  const auto place = static_cast<std::uint32_t>(writer->edits.size());
  if (!parsed) return {GRACETREE_REFUSED, GRACETREE_INVALID, place, writer->table.revision()};
  return make(writer, if_revision,
              [&](const Terms& terms) { return writer->writer.apply(writer->edits, terms); });
}

gracetree_result gracetree_writer_load(gracetree_writer* writer, const gracetree_rule* rules, size_t count,
                                       uint32_t bytes, const uint64_t* if_revision) {
  return make(writer, if_revision, [&](const Terms& terms) {
    constexpr std::size_t kAtOnce = 4096;
    TableBuilder builder(writer->table, count, {.bytes = count * bytes_or_least(bytes)});
    std::vector<NewRule> some;
    for (std::size_t first = 0; first < count; first += kAtOnce, some.clear()) {
      for (const gracetree_rule& given : std::span(rules + first, std::min(kAtOnce, count - first))) {
        Rule& rule = some.emplace_back(NewRule{from_c(given), bytes_or_least(bytes)}).rule;
        rule.version = std::max(rule.version, 1U);
      }
      builder.add(some);
    }
    return writer->writer.switch_to(builder, terms);
  });
}
