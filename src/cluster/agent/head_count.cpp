#include "cluster/agent/head_count.hpp"

#include <algorithm>

#include "cluster/io/bytes.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::size_t kGroups = 8;
constexpr std::chrono::milliseconds kTimeoutPerLevel{400};

std::size_t group_size(std::size_t hosts) { return (hosts + kGroups - 1) / kGroups; }

std::chrono::milliseconds timeout_for(std::size_t hosts) {
  return hosts == 1 ? kTimeoutPerLevel : kTimeoutPerLevel + timeout_for(group_size(hosts - 1));
}

ProcessorCounts own_counts(const Domain& domain) {
  const auto processors = domain.snapshot().processors;
  const auto in = [&](Mode mode) {
    return static_cast<std::uint64_t>(std::ranges::count(processors, mode, &ProcessorInfo::mode));
  };
  return {1, in(Mode::busy), in(Mode::idle), in(Mode::offline)};
}

}  // namespace

HeadCount::HeadCount(Context& context, const Domain& domain) : context_(context) {
  context.requests.serve(Service::kHeadCount, [this, domain](std::string_view in, Requests::Respond respond) {
    std::vector<MemberIndex> rest;
    while (!in.empty()) rest.push_back(take<MemberIndex>(in));
    count(rest, own_counts(domain), [respond = std::move(respond)](const ProcessorCounts& sum) {
      respond(pack(sum.hosts, sum.busy, sum.idle, sum.offline));
    });
  });
}

void HeadCount::count(std::span<const MemberIndex> hosts, const ProcessorCounts& start, Done done) {
  if (hosts.empty()) return done(start);
  const std::size_t size = group_size(hosts.size());
  const auto sum = std::make_shared<ProcessorCounts>(start);
  const auto awaited = std::make_shared<std::size_t>((hosts.size() + size - 1) / size);
  const auto add = [sum, awaited, done = std::move(done)](const Requests::Reply& reply) {
    if (reply && reply->size() == sizeof(ProcessorCounts)) {
      std::string_view in = *reply;
      for (auto* field : {&sum->hosts, &sum->busy, &sum->idle, &sum->offline})
        *field += take<std::uint64_t>(in);
    }
    if (--*awaited == 0) done(*sum);
  };
  for (std::size_t first = 0; first < hosts.size(); first += size) {
    const auto group = hosts.subspan(first, std::min(size, hosts.size() - first));
    std::string rest;
    for (const MemberIndex host : group.subspan(1)) rest += pack(host);
    context_.requests.call(group.front(), Service::kHeadCount, rest, timeout_for(group.size()), add);
  }
}

}  // namespace gracetree::cluster
