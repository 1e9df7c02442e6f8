#include "cluster/protocol/wire/messages.hpp"

#include "cluster/protocol/coordinator/coordinator.hpp"

namespace gracetree::protocol {
namespace {

constexpr std::uint8_t kFirstDownward = 6;
static_assert(std::is_same_v<std::variant_alternative_t<kFirstDownward, Message>, Welcome>);
constexpr std::uint8_t kRecall = 13;
static_assert(std::is_same_v<std::variant_alternative_t<kRecall, Message>, Recall>);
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
  strained += other.strained;
  applying_us = std::max(applying_us, other.applying_us);
  grace_us = std::max(grace_us, other.grace_us);
}

Frame to_frame(const Message& message) { return share(encode(message)); }

Message from_frame(std::string_view frame) {
  const std::uint8_t version = format_of(frame);
  if (version == kFormatVersion) return decode_tagged<Message>(frame.substr(1));
  // A batch travels in the bytes that were stored.
  require(frame.size() >= 2 && frame[1] == kBatch, "its format version is that of an earlier release");
  return decode_packed<BatchBody>(frame.substr(2), version);
}

bool is_of_unknown_kind(std::string_view frame) { return kind_of(frame) >= std::variant_size_v<Message>; }

bool is_for_coordinator(std::string_view frame) {
  const std::optional<std::size_t> kind = kind_of(frame);
  return kind && (*kind < kFirstDownward || *kind == kRecall);
}

std::shared_ptr<const Batch> encode_batch(BatchBody body) {
  Message message = std::move(body);
  Frame frame = to_frame(message);
  return std::make_shared<const Batch>(std::get<BatchBody>(std::move(message)), std::move(frame));
}

std::shared_ptr<const Batch> open_batch(const Frame& frame) {
  Message message = from_frame(*frame);
  require(std::holds_alternative<BatchBody>(message), "it is not a batch");
  return std::make_shared<const Batch>(std::get<BatchBody>(std::move(message)), frame);
}

}  // namespace gracetree::protocol
