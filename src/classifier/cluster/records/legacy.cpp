#include "classifier/cluster/records/legacy.hpp"

#include <fmt/format.h>

#include <sstream>

#include "classifier/cluster/replica/applied_position.hpp"
#include "classifier/table/upgrade.hpp"
#include "cluster/agent/apply/resume_state.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kLegacyCapacity = 1'000'000;

// What those releases' replica kept in the domain, to finish a record that it died in.
struct LegacyState {
  std::atomic<bool> filled;
  std::atomic<std::uint64_t> position;
  std::atomic<std::uint64_t> cursor;  // the edit's index << 32 | its rule's version before it
};
constexpr std::string_view kLegacyStateRegion = "classifier.replica";

Edit decode_edit(Decoder& in, Operation operation) {
  Edit edit{operation};
  Match& match = edit.key.match;
  const auto read = [&]<typename... Numbers>(Numbers&... numbers) {
    ((numbers = in.number<Numbers>()), ...);
  };
  read(edit.key.number, match.source, match.source_length, match.destination, match.destination_length,
       match.source_ports.low, match.source_ports.high, match.destination_ports.low,
       match.destination_ports.high, match.protocol, match.protocol_mask, edit.action, edit.bytes,
       edit.version);
  require_format(edit.valid(), "a rule is not valid");
  return edit;
}

// A malformed record has no edits, unless it may be another program's.
std::vector<Edit> decode_record(const cluster::Record& record) {
  std::vector<Edit> edits;
  try {
    Decoder in(record.update);
    require_format(in.number<std::uint8_t>() == kLegacyFormat, "the record has another format");
    while (!in.done()) edits.push_back(decode_edit(in, static_cast<Operation>(in.number<std::uint8_t>())));
  } catch (const FormatError&) {
    if (record.unnamed_log) {
      throw Error(fmt::format("record {} is no change of rules, so this log is another program's",
                              static_cast<std::uint64_t>(record.position)));
    }
    edits.clear();
  }
  return edits;
}

std::size_t first_edit_not_made(const cluster::Record& record, std::span<const Edit> edits,
                                const Domain& domain, const RuleStore& store) {
  if (!record.interrupted) return 0;
  if (const AppliedPosition mark = AppliedPosition::unpack(store.totals().mark);
      mark.position == record.position)
    return mark.edits;
  const auto* old = reinterpret_cast<const LegacyState*>(domain.find_region(kLegacyStateRegion).data());
  if (old == nullptr || cluster::Position{old->position.load()} != record.position) return 0;
  const std::size_t index = old->cursor >> 32;
  if (index >= edits.size()) return 0;
  const std::optional<NewRule> found = store.find(edits[index].key.canonical());
  return (found ? found->rule.version : 0) == static_cast<std::uint32_t>(old->cursor) ? index : index + 1;
}

}  // namespace

std::vector<NewRule> decode_legacy_snapshot(std::string_view bytes) {
  Decoder in(bytes);
  require_format(in.byte() == kLegacyFormat, "the snapshot has another format");
  in.number();                 // the capacity
  in.number<std::uint64_t>();  // from here, a generated base, which only benchmarks had
  const std::uint32_t generated = in.number();
  in.number();
  in.number();
  require_format(generated == 0 && in.number() == 0, "the snapshot is of a benchmark's generated table");
  std::vector<NewRule> rules;
  for (std::uint32_t left = in.number(); left > 0; --left) {
    const Edit edit = decode_edit(in, Operation::kInsert);
    require_format(edit.version != 0, "a rule is not valid");
    require_format(rules.empty() || rules.back().rule.key < edit.key, "the rules are out of order");
    rules.push_back({edit.result(0), edit.bytes});
  }
  require_format(in.done(), "bytes follow the last rule");
  return rules;
}

std::string image_of_legacy_snapshot(std::istream& in) {
  std::ostringstream bytes;
  bytes << in.rdbuf();
  const std::vector<NewRule> rules = decode_legacy_snapshot(bytes.view());
  Totals totals{.rules = rules.size()};
  for (const NewRule& rule : rules) totals.bytes += Domain::rounded_bytes(rule.bytes);
  const auto rule_at = [&](std::uint64_t index) {
    const Rule& rule = rules[index].rule;
    return ImageRule{{rule.key, rule.action, rule.version}, rules[index].bytes};
  };
  std::ostringstream image;
  write_image(image, totals, rule_at, 1);
  return std::move(image).str();
}

void apply_legacy_record(const cluster::Record& record, const Domain& domain, RuleStore& store) {
  const std::vector<Edit> edits = decode_record(record);
  const auto position = static_cast<std::uint64_t>(record.position);
  for (std::size_t index = first_edit_not_made(record, edits, domain, store); index < edits.size(); ++index) {
    const Edit& edit = edits[index];
    Totals totals = store.totals();
    const std::optional<NewRule> old = store.find(edit.key.canonical());
    if (edit.operation == Operation::kInsert ? old || totals.rules >= kLegacyCapacity : !old) continue;
    Step step;
    if (old) {
      step.before = old->rule;
      --totals.rules;
      totals.bytes -= old->bytes;
    }
    if (edit.operation != Operation::kErase) {
      step.after = {edit.result(step.before.version),
                    static_cast<std::uint32_t>(Domain::rounded_bytes(edit.bytes))};
      ++totals.rules;
      totals.bytes += step.after.bytes;
    }
    const AppliedPosition mark{record.position, static_cast<std::uint16_t>(index + 1)};
    store.apply({{&edit, 1}, {&step, 1}, totals}, {.disposal = {.note = {position}, .gate = position},
                                                   .revision = totals.revision,
                                                   .mark = mark.pack()});
  }
}

void give_up_legacy_regions(const Domain& domain) {
  if (earlier_index(domain).empty()) return;
  const cluster::ResumeState* const resume = cluster::ResumeState::find(domain);
  if (resume != nullptr && resume->started <= resume->finished)
    host::Attachment::of(domain).tracker.directory.forget_region(kLegacyStateRegion);
  annex_earlier_index(domain);
}

}  // namespace gracetree::classifier
