#include "classifier/cluster/records/table_list.hpp"

#include <algorithm>
#include <istream>
#include <ostream>

#include "classifier/cluster/records/wire.hpp"
#include "classifier/table/directory.hpp"

namespace gracetree::classifier {
namespace {

// These stand where an image has its own format.
constexpr int kFormatWithoutCounters = 64;
constexpr int kFormat = 65;
constexpr int kFormatWithExtras = 66;
constexpr int kLayoutFirst = 67;  // One of the others may follow the layout.
constexpr int kLengthBytes = 3;

void encode(Encoder& out, const SessionList& list) {
  out.number(list.ended_through);
  out.number(list.by_owner.size());
  for (const auto& [owner, sessions] : list.by_owner) {
    out.text(owner);
    out.number(sessions.size());
    for (const std::uint64_t session : sessions) out.number(session);
  }
}

SessionList decode_sessions(Decoder& in) {
  SessionList list{in.number<std::uint64_t>()};
  for (std::uint32_t owners = in.number(); owners > 0; --owners) {
    const std::string owner(in.text());
    std::set<std::uint64_t>& sessions = list.by_owner[owner];
    for (std::uint32_t left = in.number(); left > 0; --left) sessions.insert(in.number<std::uint64_t>());
    require_format(list.by_owner.size() <= SessionList::kMostOwners &&
                       owner.size() <= SessionList::kMostOwnerBytes &&
                       sessions.size() <= SessionList::kMostOfOwner,
                   "the ended sessions pass a limit");
  }
  return list;
}

FirstRevisions decode_counters(Decoder& in) {
  FirstRevisions counters;
  for (std::uint32_t left = in.number(); left > 0; --left) {
    const auto hash = in.number<std::uint64_t>();
    counters.emplace_hint(counters.end(), hash, in.number<std::uint64_t>());
  }
  return counters;
}

void encode(Encoder& out, std::span<const HeldSpans> held) {
  out.number(held.size());
  for (const auto& [until, spans, block_bytes] : held) {
    out.number(static_cast<std::uint64_t>(until));
    out.number(spans);
    out.number(block_bytes);
  }
}

std::vector<HeldSpans> decode_held(Decoder& in, std::size_t most) {
  const std::uint32_t count = in.number();
  require_format(count <= most, "too many spans are held");
  std::vector<HeldSpans> held(count);
  for (HeldSpans& each : held)
    each = {cluster::Position{in.number<std::uint64_t>()}, in.number(), in.number()};
  return held;
}

// In order of number, so that all the replicas write the same bytes.
void encode(Encoder& out, const EditedRules& edited) {
  out.number(edited.horizon);
  out.number(edited.pages.size());
  for (EditedRules::Page page : edited.pages) {
    std::ranges::sort(page.entries, {}, &EditedRules::Entry::number);
    out.number(page.base);
    out.number(page.last - page.base);
    out.number(page.entries.size());
    for (std::uint32_t before = 0; const auto [number, offset] : page.entries) {
      out.number(number - std::exchange(before, number));
      out.number(offset);
    }
  }
}

EditedRules decode_edited(Decoder& in) {
  EditedRules edited{in.number<std::uint64_t>()};
  const std::uint32_t pages = in.number();
  require_format(pages <= EditedRules::kMostPages, "too many edits are remembered");
  for (std::uint64_t before = edited.horizon; edited.pages.size() < pages;) {
    EditedRules::Page& page = edited.pages.emplace_back(EditedRules::Page{in.number<std::uint64_t>()});
    page.last = page.base + in.number();
    const std::uint32_t count = in.number();
    require_format(page.base >= std::exchange(before, page.last) && page.last > page.base &&
                       count <= EditedRules::kNumbersInPage,
                   "a page of edits is not valid");
    for (std::uint32_t number = 0; page.entries.size() < count;) {
      const std::uint32_t rise = in.number(), offset = in.number();
      require_format(
          rise != 0 && rise <= kMaxRuleNumber - number && offset != 0 && offset <= page.last - page.base,
          "a remembered edit is not valid");
      page.entries.push_back({number += rise, offset});
    }
  }
  return edited;
}

void write_part(std::ostream& out, std::string_view bytes) {
  for (int byte = 0; byte < kLengthBytes; ++byte) out.put(static_cast<char>(bytes.size() >> 8 * byte));
  out << bytes;
}

std::string read_part(std::istream& in) {
  std::size_t length = 0;
  for (int byte = 0; byte < kLengthBytes; ++byte)
    length |= static_cast<std::size_t>(in.get() & 0xFF) << 8 * byte;
  std::string bytes(length, '\0');
  require_format(in.read(bytes.data(), std::ssize(bytes)).good(), "the list of tables ends early");
  return bytes;
}

// Each table's extras are a part of their own, and an empty part ends them.
void write_extras(std::ostream& out, const std::map<TableId, TableExtras>& all) {
  constexpr std::size_t kLongestEntry = 10, kLongestRest = 1000;
  static_assert(EditedRules::kMostPages * EditedRules::kNumbersInPage * kLongestEntry + kLongestRest <
                1 << 8 * kLengthBytes);
  for (const auto& [id, extras] : all) {
    std::string part;
    Encoder encoder(part);
    encoder.number(id);
    for (const auto& limit :
         {extras.quota, extras.within_room, extras.last_rollout, extras.last_abort, extras.rollout_steps})
      encoder.number(limit ? *limit + 1 : 0);
    encode(encoder, extras.edited);
    write_part(out, part);
  }
  write_part(out, {});
}

void read_extras(std::istream& in, TableList& list) {
  for (std::string part; !(part = read_part(in)).empty();) {
    Decoder decoder(part);
    const TableId id = decoder.number();
    TableExtras& extras = list.extras[id];
    for (auto* limit : {&extras.quota, &extras.within_room, &extras.last_rollout, &extras.last_abort,
                        &extras.rollout_steps}) {
      if (const auto one_more = decoder.number<std::uint64_t>(); one_more != 0) *limit = one_more - 1;
    }
    extras.edited = decode_edited(decoder);
    require_format(decoder.done() && (id == kMainTable || list.names.contains(id)),
                   "a table's extras are not valid");
  }
}

}  // namespace

void TableList::trade_sides(TableId shown, TableId hidden) {
  std::swap(old_blocks[shown], old_blocks[hidden]);
  std::swap(extras[shown].within_room, extras[hidden].within_room);
  std::erase_if(old_blocks, [](const auto& each) { return each.second.empty(); });
  std::erase_if(extras, [](const auto& each) { return each.second.empty(); });
  traded.insert(hidden);
}

void TableList::write(std::ostream& out) const {
  if (layout) write_part(out.put(kLayoutFirst), layout->encode());
  if (last_id == kMainTable && ended_sessions.by_owner.empty() && counters.empty() && old_tables.empty() &&
      old_blocks.empty() && extras.empty())
    return;
  std::string body;
  Encoder encoder(body);
  encoder.number(last_id);
  encoder.number(peak);
  const bool has_extras = !extras.empty() || first_small_id != kMainTable;
  if (has_extras) encoder.number(first_small_id);
  encode(encoder, ended_sessions);
  encoder.number(counters.size());
  for (const auto& [hash, revision] : counters) {
    encoder.number(hash);
    encoder.number(revision);
  }
  encode(encoder, old_tables);
  encoder.number(old_blocks.size());
  for (const auto& [id, held] : old_blocks) {
    encoder.number(id);
    encode(encoder, held);
  }
  for (const auto& [id, name] : names) {
    encoder.number(id);
    encoder.text(name);
  }
  out.put(static_cast<char>(has_extras ? kFormatWithExtras : kFormat));
  write_part(out, body);
  if (has_extras) write_extras(out, extras);
}

void TableList::skip(std::istream& in) {
  if (in.peek() == kFormat || in.peek() == kFormatWithExtras) read(in);
}

TableList TableList::read(std::istream& in) {
  if (in.peek() != kLayoutFirst) return read_tables(in);
  Layout layout = Layout::decode(read_part(in.ignore()));
  TableList list = read_tables(in);
  for (const auto& [id, rollout] : layout.rollouts) {
    require_format((id == kMainTable || list.names.contains(id)) && rollout.second > id &&
                       list.names[rollout.second] == TableName::of_hidden_side(id),
                   "a rollout is not valid");
  }
  list.layout = std::move(layout);
  return list;
}

TableList TableList::read_tables(std::istream& in) {
  const int format = in.peek();
  if (format < kFormatWithoutCounters || format > kFormatWithExtras) return {};
  in.ignore();
  const std::string body = read_part(in);
  Decoder decoder(body);
  TableList list{decoder.number(), decoder.number()};
  if (format == kFormatWithExtras) list.first_small_id = decoder.number();
  list.ended_sessions = decode_sessions(decoder);
  if (format >= kFormat) {
    list.counters = decode_counters(decoder);
    list.old_tables = decode_held(decoder, kMostOldTables);
    for (std::uint32_t left = decoder.number(); left > 0; --left) {
      const TableId id = decoder.number();
      list.old_blocks[id] = decode_held(decoder, BlockSizes::kMost);
    }
  }
  while (!decoder.done()) {
    const TableId id = decoder.number();
    const std::string& name = list.names[id] = decoder.text();
    require_format(
        id != kMainTable && id <= list.last_id && (TableName::is_valid(name) || TableName::shown_as(name)),
        "a table is not valid");
  }
  const auto has_full_slot = [&](const auto& table) {
    return (list.first_small_id == kMainTable || table.first < list.first_small_id) &&
           !TableName::shown_as(table.second);
  };
  require_format(
      list.names.size() <= list.peak && list.peak <= kMaxNamedTables &&
          std::cmp_less_equal(std::ranges::count_if(list.names, has_full_slot), kMaxFullSlotTables),
      "there are too many tables");
  if (format == kFormatWithExtras) read_extras(in, list);
  return list;
}

}  // namespace gracetree::classifier
