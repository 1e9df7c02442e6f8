// Between the project's values and the API's messages.
#pragma once

#include <gracetree.pb.h>

#include "service/service.hpp"

namespace gracetree::remote {

inline constexpr int kMaxMessageBytes = 64 << 20;
inline constexpr std::size_t kPieceBytes = 1 << 20;
inline constexpr int kMaxPackets = 4096;
inline constexpr const char* kRejectionTrailer = "gracetree-rejection";
inline constexpr const char* kForgottenTrailer = "gracetree-forgotten";

void fill(v1::Receipt& out, const classifier::ChangeReceipt& receipt);
classifier::ChangeReceipt value_of(const v1::Receipt& receipt);

void fill(v1::Packet& out, const classifier::WidePacket& packet);
// Throws InputError.
classifier::WidePacket value_of(const v1::Packet& packet);

void fill(v1::Watched::Event& out, const service::PrintedChange& change);
service::PrintedChange value_of(const v1::Watched::Event& event);

void fill(v1::PastChanges::Change& out, const classifier::PastChange& change);
classifier::PastChange value_of(const v1::PastChanges::Change& change);

void fill(v1::Counters::Count& out, const classifier::RuleCount& count);
classifier::RuleCount value_of(const v1::Counters::Count& count);

void fill(v1::Undo& out, const classifier::Undo& undo);
classifier::Undo value_of(const v1::Undo& undo);

inline classifier::LogTime time_of(std::int64_t ms) {
  return classifier::LogTime(std::chrono::milliseconds(ms));
}

void fill(v1::Hosts& out, std::span<const cluster::ListedHost> hosts);
std::vector<cluster::ListedHost> value_of(const v1::Hosts& hosts);

void fill(v1::Upgrade& out, const cluster::UpgradeStatus& status);
cluster::UpgradeStatus value_of(const v1::Upgrade& upgrade);

template <typename Message>
std::optional<std::uint64_t> if_revision_of(const Message& message) {
  return message.has_if_revision() ? std::optional(message.if_revision()) : std::nullopt;
}

void fill(v1::Coordinators& out, const std::vector<cluster::CoordinatorInfo>& all);
std::vector<cluster::CoordinatorInfo> value_of(const v1::Coordinators& in);

}  // namespace gracetree::remote
