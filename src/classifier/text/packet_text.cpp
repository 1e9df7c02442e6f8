// A packet as text: a record of a trace, or what an operator types.
#include "classifier/text/grammar.hpp"
#include "classifier/text/input.hpp"

namespace gracetree::classifier {
namespace {

constexpr int kPacketColumns = 5;

WidePacket read_packet_columns(Fields& fields) {
  const IpAddress source = fields.address_or_number("source address");
  const IpAddress destination = fields.address_or_number("destination address");
  if (destination.family != source.family) throw InputError("one address is IPv4, and the other IPv6");
  WidePacket packet = packet_between(source, destination);
  packet.basic.source_port = fields.port("source port");
  packet.basic.destination_port = fields.port("destination port");
  packet.basic.protocol = fields.byte("protocol");
  return packet;
}

// An empty cell would make each later column stand for the one before it.
void refuse_empty_cells(std::string_view record) {
  for (int column = 1; column <= kPacketColumns; ++column) {
    const std::size_t tab = record.find('\t');
    if (tab == std::string_view::npos) return;
    if (record.find_first_not_of(' ') == tab) {
      throw InputError(
          fmt::format("column {} is empty; give its value, or put one tab between columns", column));
    }
    record.remove_prefix(tab + 1);
  }
}

}  // namespace

Packet parse_packet(std::string_view text) {
  const WidePacket packet = TraceParser().parse(text);
  if (packet != WidePacket{packet.basic})
    throw InputError("the packet is IPv6, or says more than a Packet holds; use parse_wide_packet()");
  return packet.basic;
}

WidePacket parse_wide_packet(std::string_view text) {
  Fields fields(text);
  if (!fields.done() && !fields.at_columns()) return read_packet_words(fields, std::nullopt);
  refuse_empty_cells(text);
  const WidePacket packet = read_packet_columns(fields);
  if (fields.at_digit()) {
    throw InputError(
        fmt::format("{} after the protocol would be ignored; give flags as in `tcp-flags syn,ack` or "
                    "`tcp-flags 0x12`, or as in "
                    "`icmp-type 3 icmp-code 4`",
                    quoted(fields.rest())));
  }
  return read_packet_words(fields, packet);
}

// Between spaces, an empty cell shows only as a wider gap in a record with fewer columns than its neighbour.
WidePacket TraceParser::parse(std::string_view record) {
  Fields fields(record);
  if (!fields.done() && !fields.at_columns()) return read_packet_words(fields, std::nullopt);
  refuse_empty_cells(record);
  const WidePacket packet = read_packet_columns(fields);
  if (!fields.done() && !fields.at_digit() && !fields.rest().starts_with('-'))
    return read_packet_words(fields, packet);
  int columns = kPacketColumns;
  for (; columns < kPacketColumns + 2 && !fields.done(); ++columns) {
    fields.skip('-');  // some tools write -1 for "no rule"
    fields.number("flags or rule column", UINT32_MAX);
  }
  fields.expect_end();
  const bool has_gap = record.starts_with(' ') ||
                       record.substr(0, record.find_last_not_of(" \t")).find("  ") != std::string_view::npos;
  if ((columns < columns_ && has_gap) || (columns > columns_ && has_gap_)) {
    throw InputError(fmt::format(
        "this record has {} columns and the one before it {}, so a cell may be empty", columns, columns_));
  }
  columns_ = columns;
  has_gap_ = has_gap;
  return packet;
}

}  // namespace gracetree::classifier
