// ClassBench rule files, header traces and packet captures. docs/classifier.md gives the formats.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "classifier/rule.hpp"

namespace gracetree::classifier {

// From a file, what() reads "FILE:LINE: cause" or "FILE: cause".
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One line of a rule file, such as "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF".
Match parse_match(std::string_view text);
std::string format_match(const Match& match);

// One line of a trace, such as "10.1.2.3 167772161 40000 80 6".
Packet parse_packet(std::string_view text);

// A rule file's matches in order. The one at position i is rule number i + 1.
std::vector<Match> read_rules(const std::filesystem::path& file);

// Calls `visit` for each record of a trace, pcap or pcapng file, with nothing for one that is not IPv4.
using PacketVisitor = std::function<void(const std::optional<Packet>&)>;
void for_each_packet(const std::filesystem::path& file, const PacketVisitor& visit);

// The IPv4 packets of such a file.
std::vector<Packet> read_packets(const std::filesystem::path& file);

}  // namespace gracetree::classifier
