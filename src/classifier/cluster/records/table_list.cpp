#include "classifier/cluster/records/table_list.hpp"

#include <istream>
#include <ostream>

#include "classifier/cluster/records/wire.hpp"
#include "classifier/table/directory.hpp"

namespace gracetree::classifier {
namespace {

// These stand where an image has its own format.
constexpr int kFormatWithoutCounters = 64;
constexpr int kFormat = 65;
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

}  // namespace

void TableList::write(std::ostream& out) const {
  if (last_id == kMainTable && ended_sessions.by_owner.empty() && counters.empty() && old_tables.empty() &&
      old_blocks.empty())
    return;
  std::string body;
  Encoder encoder(body);
  encoder.number(last_id);
  encoder.number(peak);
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
  out.put(kFormat);
  for (int byte = 0; byte < kLengthBytes; ++byte) out.put(static_cast<char>(body.size() >> 8 * byte));
  out << body;
}

void TableList::skip(std::istream& in) {
  if (in.peek() == kFormat) read(in);
}

TableList TableList::read(std::istream& in) {
  const int format = in.peek();
  if (format != kFormat && format != kFormatWithoutCounters) return {};
  in.ignore();
  std::size_t length = 0;
  for (int byte = 0; byte < kLengthBytes; ++byte)
    length |= static_cast<std::size_t>(in.get() & 0xFF) << 8 * byte;
  std::string body(length, '\0');
  require_format(in.read(body.data(), std::ssize(body)).good(), "the list of tables ends early");
  Decoder decoder(body);
  TableList list{decoder.number(), decoder.number()};
  list.ended_sessions = decode_sessions(decoder);
  if (format == kFormat) {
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
    require_format(id != kMainTable && id <= list.last_id && TableName::is_valid(name),
                   "a table is not valid");
  }
  require_format(list.names.size() <= list.peak && list.peak <= kMaxNamedTables, "there are too many tables");
  return list;
}

}  // namespace gracetree::classifier
