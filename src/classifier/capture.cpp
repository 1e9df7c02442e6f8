#include "classifier/capture.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <pcap/pcap.h>

#include <algorithm>
#include <array>

namespace gracetree::classifier {
namespace {

constexpr std::uint32_t kEtherTypeIpv4 = 0x0800;
constexpr std::uint32_t kLargest8023Length = 1500;
constexpr std::array<std::uint32_t, 3> kVlanEtherTypes = {0x8100, 0x88A8, 0x9100};

// Big-endian reads that give 0, and leave a mark, past the end of what was captured.
class Frame {
 public:
  explicit Frame(std::span<const std::uint8_t> bytes) : bytes_(bytes) {}

  std::uint32_t read(std::size_t offset, std::size_t length) {
    if (offset + length > bytes_.size()) {
      overrun_ = true;
      return 0;
    }
    std::uint32_t value = 0;
    for (const std::uint8_t byte : bytes_.subspan(offset, length)) value = value << 8 | byte;
    return value;
  }
  bool overrun() const { return overrun_; }

 private:
  std::span<const std::uint8_t> bytes_;
  bool overrun_ = false;
};

// Each of these finds where a frame's IPv4 header starts, if it has one.
using FindIpv4 = std::optional<std::size_t> (*)(Frame&);

template <std::size_t kTypeOffset, std::size_t kPayloadOffset>
std::optional<std::size_t> after_ether_type(Frame& frame) {
  std::uint32_t type = frame.read(kTypeOffset, 2);
  std::size_t payload = kPayloadOffset;
  while (std::find(kVlanEtherTypes.begin(), kVlanEtherTypes.end(), type) != kVlanEtherTypes.end()) {
    type = frame.read(payload + 2, 2);
    payload += 4;
  }
  const bool snap = type <= kLargest8023Length && frame.read(payload, 3) == 0xAAAA03;
  if (snap && frame.read(payload + 3, 3) == 0) {
    type = frame.read(payload + 6, 2);
    payload += 8;
  }
  return type == kEtherTypeIpv4 ? std::optional(payload) : std::nullopt;
}

std::optional<std::size_t> after_address_family(Frame& frame) {
  const std::uint32_t family = frame.read(0, 4);  // in the byte order of whoever captured it
  return family == AF_INET || family == AF_INET << 24 ? std::optional<std::size_t>(4) : std::nullopt;
}

std::optional<std::size_t> at_start(Frame& /*frame*/) { return 0; }

FindIpv4 decoder_for(int link_type) {
  switch (link_type) {
    case DLT_EN10MB:
      return after_ether_type<12, 14>;
    case DLT_LINUX_SLL:
      return after_ether_type<14, 16>;
    case DLT_LINUX_SLL2:
      return after_ether_type<0, 20>;
    case DLT_NULL:
    case DLT_LOOP:
      return after_address_family;
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6:
      return at_start;
    default:
      return nullptr;
  }
}

bool has_ports(std::uint8_t protocol) {
  return protocol == IPPROTO_TCP || protocol == IPPROTO_UDP || protocol == IPPROTO_SCTP ||
         protocol == IPPROTO_DCCP || protocol == IPPROTO_UDPLITE;
}

std::optional<Packet> decode(Frame& frame, FindIpv4 find_ipv4) {
  const auto start = find_ipv4(frame);
  if (!start) return std::nullopt;
  const std::uint32_t first_byte = frame.read(*start, 1);
  const std::size_t header_bytes = (first_byte & 15) * 4;
  if (first_byte >> 4 != 4 || header_bytes < 20) return std::nullopt;
  Packet packet;
  packet.protocol = static_cast<std::uint8_t>(frame.read(*start + 9, 1));
  packet.source = frame.read(*start + 12, 4);
  packet.destination = frame.read(*start + 16, 4);
  const bool first_fragment = (frame.read(*start + 6, 2) & 0x1FFF) == 0;
  if (first_fragment && has_ports(packet.protocol)) {
    packet.source_port = static_cast<std::uint16_t>(frame.read(*start + header_bytes, 2));
    packet.destination_port = static_cast<std::uint16_t>(frame.read(*start + header_bytes + 2, 2));
  }
  return frame.overrun() ? std::nullopt : std::optional(packet);
}

}  // namespace

bool is_capture_magic(std::string_view start) {
  const std::string reversed(start.rbegin(), start.rend());
  for (const std::string_view magic :
       {"\xA1\xB2\xC3\xD4", "\xA1\xB2\x3C\x4D", "\xA1\xB2\xCD\x34", "\n\r\r\n"}) {
    if (start == magic || reversed == magic) return true;
  }
  return false;
}

void for_each_captured_packet(File file, const std::string& name, const PacketVisitor& visit) {
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> capture(pcap_fopen_offline(file.get(), error.data()),
                                                               &pcap_close);
  if (!capture) throw InputError(fmt::format("{}: {}", name, error.data()));
  [[maybe_unused]] const auto* closed_by_libpcap = file.release();

  const int link_type = pcap_datalink(capture.get());
  const FindIpv4 find_ipv4 = decoder_for(link_type);
  if (find_ipv4 == nullptr) {
    throw InputError(
        fmt::format("{}: the link type is {}; only Ethernet, Linux cooked, loopback and raw IP are read",
                    name, pcap_datalink_val_to_description_or_dlt(link_type)));
  }
  for (std::uint64_t number = 1;; ++number) {
    pcap_pkthdr* header = nullptr;
    const std::uint8_t* bytes = nullptr;
    const int status = pcap_next_ex(capture.get(), &header, &bytes);
    if (status == PCAP_ERROR_BREAK) return;
    if (status != 1) {
      const std::string_view cause = pcap_geterr(capture.get());
      const bool mixed =
          cause.find("different from the type of the first interface") != std::string_view::npos;
      throw InputError(fmt::format("{}: packet {}: {}{}", name, number,
                                   mixed ? "libpcap cannot read a capture with mixed link types: " : "",
                                   cause));
    }
    Frame frame({bytes, header->caplen});
    const auto packet = decode(frame, find_ipv4);
    if (frame.overrun() && header->caplen < header->len) {
      throw InputError(
          fmt::format("{}: packet {}: only {} of its {} bytes were captured, which cuts its headers short",
                      name, number, header->caplen, header->len));
    }
    visit(packet);
  }
}

}  // namespace gracetree::classifier
