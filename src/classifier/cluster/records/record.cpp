#include "classifier/cluster/records/record.hpp"

#include <algorithm>

#include "classifier/cluster/replica/room.hpp"

namespace gracetree::classifier {
namespace {

// The first byte. Formats 1 and 2 were the bytes 1 and 2.
constexpr unsigned kFormat = 3 << 2;
constexpr unsigned kFormatWithSizes = 4 << 2;
constexpr unsigned kFormatWithDetails = 5 << 2;
constexpr unsigned kFormatWithCount = 6 << 2;
constexpr unsigned kFormatWithConditions = 7 << 2;
constexpr unsigned kHasRevision = 1;
constexpr unsigned kHasRoom = 2;
constexpr std::uint32_t kBlockUnit = 16;

// Format 5 has one more byte, whose two lowest bits are the TableOperation.
constexpr unsigned kHasTable = 4;
constexpr unsigned kHasAuthor = 8;
constexpr unsigned kHasSession = 16;
constexpr unsigned kEndsSession = 32;
constexpr unsigned kHeldRuleUnit = 64;

// Format 7 has one more byte after those fields. kSet and kArrange are stored as kCreate, with a bit each.
constexpr unsigned kOnlySets = 1;
constexpr unsigned kHasQuota = 2;
constexpr unsigned kArranges = 4;
constexpr unsigned kIsPlaced = 8;

// An edit's first byte. The two lowest bits are the operation's place in kOperations.
constexpr std::array kOperations = {Operation::kReplace, Operation::kInsert, Operation::kErase};
constexpr unsigned kHasMatch = 4;
constexpr unsigned kHasAction = 8;
constexpr unsigned kHasVersion = 16;
constexpr unsigned kHasBytes = 32;
constexpr unsigned kHasNotes = 64;
constexpr unsigned kHasCondition = 128;  // from format 7

void encode_edit(Encoder& out, const RuleEdit& edit) {
  out.byte(static_cast<unsigned>(std::ranges::find(kOperations, edit.operation) - kOperations.begin()) |
           (edit.match ? kHasMatch : 0) | (edit.action ? kHasAction : 0) | (edit.version ? kHasVersion : 0) |
           (edit.bytes ? kHasBytes : 0) | (edit.details.has_notes() ? kHasNotes : 0) |
           (is_conditional(edit) ? kHasCondition : 0));
  out.number(edit.number);
  if (edit.match) out.match(edit.match->canonical(), edit.details.get());
  if (edit.action) out.number(*edit.action);
  if (edit.version) out.number(*edit.version);
  if (edit.bytes) out.number(*edit.bytes);
  if (edit.details.has_notes()) out.notes(*edit.details);
  if (edit.if_unchanged_since) out.number(*edit.if_unchanged_since);
}

void decode_edit(Decoder& in, unsigned format, RuleEdit& edit) {
  const unsigned has = in.byte();
  require_format((has < kHasCondition || format == kFormatWithConditions) && (has & 3) < kOperations.size(),
                 "an edit is of an unknown kind");
  edit.operation = kOperations[has & 3];
  edit.number = in.number();
  if ((has & kHasMatch) != 0) in.match(edit.match.emplace(), edit.details);
  if ((has & kHasAction) != 0) edit.action = in.number();
  if ((has & kHasVersion) != 0) edit.version = in.number();
  if ((has & kHasBytes) != 0) edit.bytes = in.number();
  if ((has & kHasNotes) != 0) in.notes(edit.match.value_or(Match{}), edit.details);
  if ((has & kHasCondition) != 0) edit.if_unchanged_since = in.number<std::uint64_t>();
  require_format(is_valid(edit), "an edit is not valid");
}

// Copying this is several times as quick as what the compiler does to clear an edit.
const RuleEdit& blank_edit() {
  static RuleEdit blank;
  return blank;
}

void decode_expired(Decoder& in, RuleEdit& edit) {
  edit = {Operation::kErase, in.number()};
  const std::string_view bytes = in.text();
  require_format(bytes.size() == sizeof(Match), "a key has another size");
  bytes.copy(reinterpret_cast<char*>(&edit.match.emplace()), sizeof(Match));
  require_format(edit.match->valid() && edit.match == edit.match->canonical() && edit.number != 0,
                 "a key is not valid");
}

bool needs_details(const RuleEdit& edit) {
  return edit.details || (edit.match && edit.match->icmp_code_mask != 0);
}

unsigned table_byte(const Conditions& conditions) {
  const bool sets = conditions.operation >= TableOperation::kSet;
  return static_cast<unsigned>(sets ? TableOperation::kCreate : conditions.operation) |
         (conditions.table != kMainTable ? kHasTable : 0) | (conditions.author.empty() ? 0 : kHasAuthor) |
         (conditions.session != 0 ? kHasSession : 0) | (conditions.ends_session ? kEndsSession : 0) |
         static_cast<unsigned>(conditions.held_rule) * kHeldRuleUnit;
}

void encode_table_and_author(Encoder& out, const Conditions& conditions) {
  out.byte(table_byte(conditions));
  if (conditions.table != kMainTable) out.number(conditions.table);
  if (conditions.changes_tables()) out.text(conditions.table_name);
  if (!conditions.author.empty()) out.text(conditions.author);
  if (conditions.session != 0) out.number(conditions.session);
}

void decode_table_and_author(Decoder& in, Conditions& conditions) {
  const unsigned has = in.byte();
  conditions.operation = static_cast<TableOperation>(has & 3);
  conditions.held_rule = static_cast<HeldRule>(has / kHeldRuleUnit);
  require_format(conditions.held_rule <= HeldRule::kEmergency, "the record has an unknown field");
  if ((has & kHasTable) != 0) conditions.table = in.number();
  if (conditions.changes_tables()) conditions.table_name = in.text();
  if ((has & kHasAuthor) != 0) conditions.author = in.text();
  if ((has & kHasSession) != 0) conditions.session = in.number<std::uint64_t>();
  conditions.ends_session = (has & kEndsSession) != 0;
}

unsigned settings_byte(const Conditions& conditions) {
  return (conditions.operation == TableOperation::kSet ? kOnlySets : 0) | (conditions.quota ? kHasQuota : 0) |
         (conditions.operation == TableOperation::kArrange ? kArranges
          : conditions.layout.empty()                      ? 0
                                                           : kIsPlaced);
}

void encode_settings(Encoder& out, const Conditions& conditions) {
  out.byte(settings_byte(conditions));
  if (conditions.quota) out.number(*conditions.quota);
  if ((settings_byte(conditions) & (kArranges | kIsPlaced)) != 0) out.text(conditions.layout);
}

void decode_settings(Decoder& in, Conditions& conditions) {
  const unsigned has = in.byte();
  const bool is_known = has <= kArranges || (has & ~kHasQuota) == kIsPlaced;
  require_format(has == 0 || (is_known && conditions.operation == TableOperation::kCreate),
                 "the record has an unknown setting");
  if ((has & kOnlySets) != 0) conditions.operation = TableOperation::kSet;
  if ((has & kHasQuota) != 0) conditions.quota = in.number<std::uint64_t>();
  if (has == kArranges) conditions.operation = TableOperation::kArrange;
  if (has >= kArranges) conditions.layout = in.text();
}

bool is_known_format(unsigned first_byte) {
  return first_byte >= kFormat && first_byte <= (kFormatWithConditions | kHasRevision | kHasRoom);
}

// Gives the record's format, which is known.
unsigned decode_conditions(Decoder& in, Conditions& conditions) {
  const unsigned has = in.byte();
  const unsigned format = has & ~(kHasRevision | kHasRoom);
  if ((has & kHasRevision) != 0) conditions.revision = in.number<std::uint64_t>();
  if ((has & kHasRoom) != 0) conditions.room = in.number() * kRoomUnit;
  if (format >= kFormatWithSizes) {
    if ((has & kHasRoom) != 0) conditions.retired_reserve = in.number() * kRoomUnit;
    conditions.assumed_block = std::min(in.number(), kMaxRuleBytes / kBlockUnit) * kBlockUnit;
  }
  if (format >= kFormatWithDetails) {
    if (format >= kFormatWithCount) conditions.counted_beyond = in.number();
    in.speak(Vocabulary::kDetails);
    decode_table_and_author(in, conditions);
    if (format == kFormatWithConditions) decode_settings(in, conditions);
    require_format(!conditions.changes_tables() || in.done(), "a change of tables has edits");
  }
  return format;
}

}  // namespace

bool is_valid(const RuleEdit& edit) {
  static constexpr Match kAnyMatch;
  const std::uint32_t bytes = edit.bytes.value_or(kMinRuleBytes);
  return std::ranges::find(kOperations, edit.operation) != kOperations.end() && edit.number >= 1 &&
         edit.number <= kMaxRuleNumber &&
         (edit.match ? edit.match->valid() : edit.operation != Operation::kInsert) && edit.version != 0U &&
         edit.details.go_with(edit.match ? *edit.match : kAnyMatch) && bytes >= kMinRuleBytes &&
         bytes <= kMaxRuleBytes;
}

std::string encode_change(const Conditions& conditions, std::span<const RuleEdit> edits) {
  if (edits.size() > kMaxEditsInRecord || !std::ranges::all_of(edits, is_valid)) return std::string(1, '\0');
  std::string record;
  Encoder out(record);
  const bool has_conditions = settings_byte(conditions) != 0 || std::ranges::any_of(edits, is_conditional);
  const bool has_count = has_conditions || conditions.counted_beyond != 0;
  const bool has_details =
      has_count || table_byte(conditions) != 0 || std::ranges::any_of(edits, needs_details);
  const bool has_sizes = has_details || conditions.retired_reserve || conditions.assumed_block != 0;
  const bool has_room = has_sizes ? conditions.retired_reserve.has_value() : conditions.room != 0;
  out.byte((has_conditions ? kFormatWithConditions
            : has_count    ? kFormatWithCount
            : has_details  ? kFormatWithDetails
            : has_sizes    ? kFormatWithSizes
                           : kFormat) |
           (conditions.revision ? kHasRevision : 0) | (has_room ? kHasRoom : 0));
  if (conditions.revision) out.number(*conditions.revision);
  if (has_room) out.number(conditions.room / kRoomUnit);
  if (conditions.retired_reserve) out.number(*conditions.retired_reserve / kRoomUnit);
  if (has_sizes) out.number(conditions.assumed_block / kBlockUnit);
  if (has_count) out.number(conditions.counted_beyond);
  if (has_details) encode_table_and_author(out, conditions);
  if (has_conditions) encode_settings(out, conditions);
  for (const RuleEdit& edit : edits) encode_edit(out, edit);
  return record;
}

std::string encode_expiry(TableId table, std::span<const RuleKey> keys) {
  static_assert(std::has_unique_object_representations_v<Match> && sizeof(Match) == 24);
  std::string record =
      encode_change({.table = table, .operation = TableOperation::kExpire, .held_rule = HeldRule::kOrdinary});
  Encoder out(record);
  for (const RuleKey& key : keys) {
    out.number(key.number);
    out.text({reinterpret_cast<const char*>(&key.match), sizeof key.match});
  }
  return record;
}

std::optional<Conditions> decode_change(std::string_view record, std::vector<RuleEdit>& edits) {
  Conditions conditions;
  return decode_change(record, conditions, edits) ? std::optional(conditions) : std::nullopt;
}

// It follows decode_conditions() as far as the table, but keeps nothing.
[[gnu::flatten]] std::optional<TableId> table_of_edits(std::string_view record) try {
  if (record.empty()) return std::nullopt;
  Decoder in(record);
  const unsigned has = in.byte();
  const unsigned format = has & ~(kHasRevision | kHasRoom);
  if (format < kFormatWithDetails || format > kFormatWithConditions) return std::nullopt;
  unsigned numbers = (has & kHasRevision) + (has & kHasRoom) + (format >= kFormatWithCount ? 2 : 1);
  for (; numbers > 0; --numbers) in.number<std::uint64_t>();
  const unsigned of_table = in.byte();
  const auto operation = static_cast<TableOperation>(of_table & 3);
  if ((of_table & (kHasTable | kEndsSession)) != kHasTable ||
      (operation != TableOperation::kEdit && operation != TableOperation::kExpire))
    return std::nullopt;
  return in.number();
} catch (const FormatError&) {
  return std::nullopt;
}

[[gnu::flatten]] bool decode_change(std::string_view record, Conditions& conditions,
                                    std::vector<RuleEdit>& edits) {
  const std::size_t before = edits.size();
  try {
    Decoder in(record);
    if (!record.empty() && !is_known_format(static_cast<unsigned char>(record.front()))) return false;
    const unsigned format = decode_conditions(in, conditions);
    while (!in.done()) {
      require_format(edits.size() - before < kMaxEditsInRecord, "the record has too many edits");
      if (conditions.operation == TableOperation::kExpire) [[unlikely]] {
        decode_expired(in, edits.emplace_back());
      } else {
        decode_edit(in, format, edits.emplace_back(blank_edit()));
      }
    }
    return true;
  } catch (const FormatError&) {
    edits.resize(before);
    return false;
  }
}

}  // namespace gracetree::classifier
