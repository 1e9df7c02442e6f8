#include "cluster/protocol/wire/messages.hpp"

#include "cluster/protocol/coordinator/coordinator.hpp"

namespace gracetree::protocol {
namespace {

constexpr std::uint8_t kFirstDownward = 6;
static_assert(std::is_same_v<std::variant_alternative_t<kFirstDownward, Message>, Welcome>);
constexpr std::uint8_t kRecall = 13;
static_assert(std::is_same_v<std::variant_alternative_t<kRecall, Message>, Recall>);
constexpr std::uint8_t kTunnel = 14;
static_assert(std::is_same_v<std::variant_alternative_t<kTunnel, Message>, Tunnel>);
constexpr std::uint8_t kFarewell = 15;
static_assert(std::is_same_v<std::variant_alternative_t<kFarewell, Message>, Farewell>);
constexpr std::uint8_t kEcho = 19;
static_assert(std::is_same_v<std::variant_alternative_t<kEcho, Message>, Echo>);
constexpr std::uint8_t kBatch = 10;
static_assert(std::is_same_v<std::variant_alternative_t<kBatch, Message>, BatchBody>);

/// The frame's alternative of Message, unless it is of another format or malformed.
std::optional<std::size_t> kind_of(std::string_view frame) try {
  if (!frame.starts_with(static_cast<char>(kFormatVersion))) return std::nullopt;
  protozero::pbf_reader body(frame.data() + 1, frame.size() - 1);
  return body.next() ? std::optional(body.tag() - 1) : std::nullopt;
} catch (const protozero::exception&) {
  return std::nullopt;
}

/// Room for a message's runs and what usually goes with them, so that encoding moves no record twice.
std::size_t expected_bytes(const auto& message) {
  std::size_t bytes = 0;
  if constexpr (requires { message.runs; }) {
    constexpr std::size_t kAroundRuns = 256;
    constexpr std::size_t kAroundRecords = 32;
    bytes = kAroundRuns;
    for (const Run& run : message.runs) bytes += run.size() + kAroundRecords;
    for (const Control& control : message.controls) bytes += encode(control).size();
  }
  return bytes;
}

Message decode_message(std::string_view bytes, const Frame* frame) {
  const std::uint8_t version = format_of(bytes);
  if (version == kFormatVersion) return decode_tagged<Message>(bytes.substr(1), frame);
  // A batch travels in the bytes that were stored.
  require(bytes.size() >= 2 && bytes[1] == kBatch, "its format version is that of an earlier release");
  return decode_packed<BatchBody>(bytes.substr(2), version);
}

}  // namespace

void Claim::merge(const Claim& other) {
  if (other.cover.empty()) return;
  if (cover.empty() || other.passed < passed || (other.passed == passed && other.made_at > made_at)) {
    made_at = other.made_at;
    passed = other.passed;
    slowest = other.slowest;
  }
  cover.merge(other.cover);
}

void Progress::merge(const Progress& other) {
  if (other.applied && (!applied || *other.applied < *applied)) applied = other.applied;
  if (other.pace && (!pace || *other.pace < *pace)) {
    pace = other.pace;
    pacesetter = other.pacesetter;
  }
  lead = std::max(lead, other.lead);
  way_us = std::max(way_us, other.way_us);
  strained += other.strained;
  applying_us = std::max(applying_us, other.applying_us);
  grace_us = std::max(grace_us, other.grace_us);
}

Frame to_frame(const Message& message) {
  return share(encode(message, std::visit([](const auto& each) { return expected_bytes(each); }, message)));
}

Message from_frame(std::string_view frame) { return decode_message(frame, nullptr); }
Message from_frame(const Frame& frame) { return decode_message(*frame, &frame); }

bool is_of_unknown_kind(std::string_view frame) { return kind_of(frame) >= std::variant_size_v<Message>; }

bool is_for_coordinator(std::string_view frame) {
  const std::optional<std::size_t> kind = kind_of(frame);
  return kind && (*kind < kFirstDownward || *kind == kRecall || *kind == kTunnel || *kind == kFarewell ||
                  *kind == kEcho);
}

std::shared_ptr<const Batch> encode_batch(BatchBody body) {
  Message message = std::move(body);
  Frame frame = to_frame(message);
  return std::make_shared<const Batch>(std::get<BatchBody>(std::move(message)), std::move(frame));
}

std::shared_ptr<const Batch> open_batch(const Frame& frame) {
  Message message = from_frame(frame);
  require(std::holds_alternative<BatchBody>(message), "it is not a batch");
  return std::make_shared<const Batch>(std::get<BatchBody>(std::move(message)), frame);
}

}  // namespace gracetree::protocol
