#include "cluster/agent/deputy.hpp"

#include "cluster/io/bytes.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::chrono::seconds kAnswerTimeout{1};
constexpr std::size_t kHeadBytes = sizeof(Proposal::retired_bytes) + sizeof(Proposal::steps);

std::string encode(const std::optional<Proposal>& proposal) {
  return proposal ? pack(proposal->retired_bytes, proposal->steps) + proposal->update : "";
}

std::optional<Proposal> decode(std::string_view reply) {
  if (reply.size() <= kHeadBytes || reply.size() > kHeadBytes + kMaxRecordBytes) return std::nullopt;
  const auto retired_bytes = take<std::uint32_t>(reply);
  const auto steps = take<std::uint16_t>(reply);
  return Proposal{std::string(reply), retired_bytes, steps};
}

}  // namespace

Deputy::Deputy(Context& context, Applier& applier) : applier_(applier) {
  context.requests.serve(Service::kProposal, std::bind_front(&Deputy::answer, this));
}

void Deputy::answer(std::string_view request, const Requests::Respond& respond) {
  const protocol::Position at_least{take<std::uint64_t>(request)};
  const LogTime time{LogTime::duration(take<std::int64_t>(request))};
  if (is_asking_applier_ || applier_.marks().applied < at_least) return respond(std::nullopt);
  is_asking_applier_ = true;
  applier_.propose(time, [this, respond](const std::optional<Proposal>& proposal) {
    is_asking_applier_ = false;
    respond(encode(proposal));
  });
}

void Deputies::ask(const protocol::Ledger& ledger, protocol::Position at_least, LogTime now,
                   Finished finished) {
  const std::vector<MemberId> voters = context_.coordinators().voters();
  const std::size_t all = voters.size() + ledger.members().size();
  if (all == 1) return finished(std::nullopt);
  chosen_ %= all;
  if (chosen_ < voters.size() && voters[chosen_] == context_.id()) chosen_ = (chosen_ + 1) % all;
  const MemberId member =
      chosen_ < voters.size() ? voters[chosen_] : ledger.members()[chosen_ - voters.size()].identity.address;
  context_.requests.call(member, Service::kProposal,
                         pack(at_least.value, std::int64_t{now.time_since_epoch().count()}), kAnswerTimeout,
                         [this, finished = std::move(finished)](const Requests::Reply& reply) {
                           if (!reply) ++chosen_;
                           finished(reply ? decode(*reply) : std::nullopt);
                         });
}

}  // namespace gracetree::cluster
