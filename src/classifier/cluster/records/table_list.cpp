#include "classifier/cluster/records/table_list.hpp"

#include <istream>
#include <ostream>

#include "classifier/cluster/records/wire.hpp"
#include "classifier/table/directory.hpp"

namespace gracetree::classifier {
namespace {

constexpr int kFormat = 64;  // where an image has its own

}  // namespace

void TableList::write(std::ostream& out) const {
  if (last_id == kMainTable && ended_sessions.empty()) return;
  std::string body;
  Encoder encoder(body);
  encoder.number(last_id);
  encoder.number(peak);
  encoder.number(ended_sessions.size());
  for (const std::uint64_t session : ended_sessions) encoder.number(session);
  for (const auto& [id, name] : names) {
    encoder.number(id);
    encoder.text(name);
  }
  out.put(kFormat).put(static_cast<char>(body.size() & 0xFF)).put(static_cast<char>(body.size() >> 8))
      << body;
}

TableList TableList::read(std::istream& in) {
  if (in.peek() != kFormat) return {};
  const int low = in.ignore().get() & 0xFF;
  std::string body(static_cast<std::size_t>(low | (in.get() & 0xFF) << 8), '\0');
  require_format(in.read(body.data(), std::ssize(body)).good(), "the list of tables ends early");
  Decoder decoder(body);
  TableList list{decoder.number(), decoder.number()};
  for (std::uint32_t left = decoder.number(); left > 0; --left)
    list.ended_sessions.push_back(decoder.number<std::uint64_t>());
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
