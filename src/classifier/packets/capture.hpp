// Packet captures, read through libpcap.
#pragma once

#include <cstdio>
#include <memory>
#include <string_view>

#include "classifier/text/input.hpp"

namespace gracetree::classifier {

struct CloseFile {
  void operator()(std::FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<std::FILE, CloseFile>;

// Whether a file that starts with these four bytes is for for_each_captured_packet(), which reads pcap and
// pcapng, and says how to convert the rest.
bool is_capture_magic(std::string_view start);

// `name` is for error messages.
void for_each_captured_packet(File file, const std::string& name, const PacketVisitor& visit, Family wanted);

}  // namespace gracetree::classifier
