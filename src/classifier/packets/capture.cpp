#include "classifier/packets/capture.hpp"

#include <fmt/format.h>
#include <pcap/pcap.h>

#include <algorithm>
#include <array>

#include "classifier/packets/frame.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::string_view_literals;

constexpr std::array kLibpcapMagics = {"\xA1\xB2\xC3\xD4"sv, "\xA1\xB2\x3C\x4D"sv, "\xA1\xB2\xCD\x34"sv,
                                       "\n\r\r\n"sv};
constexpr std::string_view kConvert = "editcap -F pcap FILE new.pcap";

// Files that hold packets and that libpcap cannot read.
struct ForeignFormat {
  std::string_view magic;
  std::string_view name;
  std::string_view command;
};
constexpr std::array<ForeignFormat, 7> kForeignFormats = {{
    {"\x1F\x8B", "compressed with gzip", "zcat FILE > unpacked"},
    {"\x28\xB5\x2F\xFD", "compressed with zstd", "zstdcat FILE > unpacked"},
    {"\xFD\x37\x7A\x58", "compressed with xz", "xzcat FILE > unpacked"},
    {"snoo", "a snoop capture", kConvert},
    {"GMBU", "a Network Monitor capture", kConvert},
    {"XCP\0"sv, "a NetXRay capture", kConvert},
    {"TRSN", "a Sniffer capture", kConvert},
}};

const ForeignFormat* foreign_format(std::string_view start) {
  const auto* found = std::ranges::find_if(
      kForeignFormats, [&](const ForeignFormat& format) { return start.starts_with(format.magic); });
  return found == kForeignFormats.end() ? nullptr : found;
}

std::string explain_read_error(std::string_view cause) {
  if (cause.find("different from the type of the first interface") != std::string_view::npos) {
    return fmt::format(
        "libpcap cannot read a capture with mixed link types ({}); take each interface by itself, "
        "with `tshark -r FILE -Y 'frame.interface_id == 0' -w one.pcapng` and then `{}`",
        cause, kConvert);
  }
  return fmt::format("{}; `{}` may mend it", cause, kConvert);
}

std::optional<Link> link_of(int link_type) {
  switch (link_type) {
    case DLT_EN10MB:
      return Link::kEthernet;
    case DLT_LINUX_SLL:
      return Link::kLinuxCooked;
    case DLT_LINUX_SLL2:
      return Link::kLinuxCooked2;
    case DLT_NULL:
    case DLT_LOOP:
      return Link::kLoopback;
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6:
      return Link::kRawIp;
    default:
      return std::nullopt;
  }
}

}  // namespace

bool is_capture_magic(std::string_view start) {
  const std::string reversed(start.rbegin(), start.rend());
  return std::ranges::count(kLibpcapMagics, start) + std::ranges::count(kLibpcapMagics, reversed) != 0 ||
         foreign_format(start) != nullptr;
}

void for_each_captured_packet(File file, const std::string& name, const PacketVisitor& visit, Family wanted) {
  // A pipe cannot be rewound, so the bytes are put back.
  std::string start(4, '\0');
  start.resize(std::fread(start.data(), 1, start.size(), file.get()));
  for (auto byte = start.rbegin(); byte != start.rend(); ++byte)
    std::ungetc(static_cast<unsigned char>(*byte), file.get());
  if (const ForeignFormat* format = foreign_format(start)) {
    throw InputError(fmt::format("{}: the file is {}; run `{}` first", name, format->name, format->command));
  }
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> capture(pcap_fopen_offline(file.get(), error.data()),
                                                               &pcap_close);
  if (!capture) throw InputError(fmt::format("{}: {}", name, explain_read_error(error.data())));
  [[maybe_unused]] const auto* closed_by_libpcap = file.release();

  const int link_type = pcap_datalink(capture.get());
  const std::optional<Link> link = link_of(link_type);
  if (!link) {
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
      throw InputError(
          fmt::format("{}: packet {}: {}", name, number, explain_read_error(pcap_geterr(capture.get()))));
    }
    const std::span frame(bytes, header->caplen);
    const std::optional<WidePacket> packet = parse_frame(frame, *link, header->len);
    if (!packet && header->caplen < header->len && ends_in_headers(frame, *link, header->len, wanted)) {
      throw InputError(
          fmt::format("{}: packet {}: only {} of its {} bytes were captured, which cuts its headers short",
                      name, number, header->caplen, header->len));
    }
    visit(packet);
  }
}

}  // namespace gracetree::classifier
