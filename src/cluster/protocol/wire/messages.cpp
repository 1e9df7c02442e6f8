#include "cluster/protocol/wire/messages.hpp"

#include "cluster/protocol/coordinator/coordinator.hpp"

namespace gracetree::protocol {
namespace {

constexpr std::uint8_t kFirstDownward = 6;
static_assert(std::is_same_v<std::variant_alternative_t<kFirstDownward, Message>, Welcome>);
constexpr std::uint8_t kRecall = 13;
static_assert(std::is_same_v<std::variant_alternative_t<kRecall, Message>, Recall>);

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
  applying_us = std::max(applying_us, other.applying_us);
  grace_us = std::max(grace_us, other.grace_us);
}

Frame to_frame(const Message& message) { return share(encode(message)); }

Message from_frame(std::string_view frame) {
  Message message = decode<Message>(frame);
  // A batch travels in the bytes that were stored.
  require(frame.front() == kFormatVersion || std::holds_alternative<BatchBody>(message),
          "its format version is that of an earlier release");
  return message;
}

bool is_for_coordinator(std::string_view frame) {
  return frame.size() >= 2 && (static_cast<std::uint8_t>(frame[1]) < kFirstDownward || frame[1] == kRecall);
}

std::shared_ptr<const Batch> seal_batch(BatchBody body) {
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
