#include "cluster/agent/survey.hpp"

#include <algorithm>

#include "cluster/io/bytes.hpp"
#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::size_t kGroups = 8;

std::size_t group_size(std::size_t hosts) { return (hosts + kGroups - 1) / kGroups; }

std::chrono::milliseconds timeout_for(std::uint64_t subject, std::size_t hosts) {
  const std::chrono::milliseconds level{subject == Survey::kProcessors ? 400 : 1000};
  return hosts == 1 ? level : level + timeout_for(subject, group_size(hosts - 1));
}

std::string encode(const Survey& survey) {
  std::string out;
  for (const auto* hosts : {&survey.answered, &survey.silent}) {
    put(out, static_cast<std::uint32_t>(hosts->size()));
    for (const MemberId host : *hosts) put(out, host);
  }
  for (const auto& [key, amounts] : survey.sums) put(out, key[0], key[1], amounts[0], amounts[1]);
  return out;
}

Survey decode(const Requests::Reply& reply, MemberId from) try {
  std::string_view in = reply ? *reply : std::string_view();
  Survey survey;
  for (auto* hosts : {&survey.answered, &survey.silent}) {
    for (auto left = take<std::uint32_t>(in); left > 0; --left) hosts->push_back(take<MemberId>(in));
  }
  const auto word = [&] { return take<std::uint64_t>(in); };
  while (!in.empty()) survey.sums.push_back({{word(), word()}, {word(), word()}});
  return survey;
} catch (const Malformed&) {
  return {.silent = {from}};
}

const protocol::Ledger& current_ledger(const Context& context) {
  const protocol::Ledger* const ledger = context.current_ledger();
  if (ledger == nullptr)
    throw Error(context.member().name + " has not caught up with the log, so it does not know the hosts");
  return *ledger;
}

}  // namespace

Surveyor::Surveyor(Context& context, Domain domain, const Replica& replica)
    : context_(context), domain_(std::move(domain)), replica_(replica) {
  context.requests.serve(Service::kSurvey, std::bind_front(&Surveyor::answer, this));
  context.verbs["hosts-to-survey"] = [this](const nlohmann::json& /*request*/, const GiveResult& give) {
    const protocol::Ledger& ledger = current_ledger(context_);
    std::map<MemberId, std::string> names;
    // A host that has left keeps its counts. A log that was put back may list a name under an older id too.
    std::map<std::string_view, MemberId> left;
    for (const auto& [id, host] : ledger.roster().hosts()) {
      if (host.has_joined) left[host.name] = id;
    }
    for (const protocol::Member& host : ledger.members()) left.erase(host.identity.name);
    for (const auto& [name, id] : left) names[id] = name;
    for (const protocol::Member& host : ledger.members()) names[host.identity.address] = host.identity.name;
    give(names);
  };
  context.verbs["known-hosts"] = [this](const nlohmann::json& /*request*/, const GiveResult& give) {
    const protocol::Roster::Hosts& listed = current_ledger(context_).roster().hosts();
    auto hosts = nlohmann::json::array();
    for (const Member& host : context_.directory().hosts()) {
      hosts.push_back({{"id", host.id},
                       {"name", host.name},
                       {"address", host.address},
                       {"port", host.port},
                       {"site", host.site},
                       {"has_joined", listed.contains(host.id) && listed.at(host.id).has_joined}});
    }
    give(hosts);
  };
  context.verbs["survey"] = [this](const nlohmann::json& request, const GiveResult& give) {
    ask(request.at("subject"), request.at("hosts").get<std::vector<MemberId>>(), {}, give);
  };
}

void Surveyor::answer(std::string_view request, Requests::Respond respond) {
  const auto subject = take<std::uint64_t>(request);
  std::vector<MemberId> rest;
  while (!request.empty()) rest.push_back(take<MemberId>(request));
  const auto work = [this, subject, rest = std::move(rest), respond = std::move(respond)] {
    try {
      asio::post(context_.io, [=, this, own = Survey{own_tallies(subject), {context_.id()}}]() mutable {
        ask(subject, rest, std::move(own), [respond](const Survey& all) { respond(encode(all)); });
      });
    } catch (const std::exception&) {
      respond(std::nullopt);
    }
  };
  if (subject >= Survey::kProcessors) return work();
  try {
    (worker_ ? *worker_ : worker_.emplace("gt-survey", 1)).post(work);
  } catch (const std::system_error&) {
    work();
  }
}

std::vector<Tally> Surveyor::own_tallies(std::uint64_t subject) const {
  if (subject < Survey::kProcessors) return replica_.tallies(static_cast<std::uint32_t>(subject));
  if (subject == Survey::kMembers) return describe_self();
  if (subject != Survey::kProcessors) return {};
  const auto processors = domain_.snapshot().processors;
  const auto in = [&](Mode mode) {
    return static_cast<std::uint64_t>(std::ranges::count(processors, mode, &ProcessorInfo::mode));
  };
  return {{{0}, {in(Mode::busy), in(Mode::idle)}}, {{1}, {in(Mode::offline)}}};
}

void Surveyor::ask(std::uint64_t subject, std::span<const MemberId> hosts, Survey start, Done done) {
  if (hosts.empty()) return done(start);
  struct Round {
    Survey sum;
    std::size_t awaited;
    Done done;
  };
  const std::size_t size = group_size(hosts.size());
  const auto round =
      std::make_shared<Round>(Round{std::move(start), (hosts.size() + size - 1) / size, std::move(done)});
  for (std::size_t first = 0; first < hosts.size(); first += size) {
    const auto group = hosts.subspan(first, std::min(size, hosts.size() - first));
    std::string request = pack(subject);
    for (const MemberId host : group.subspan(1)) put(request, host);
    context_.requests.call(group.front(), Service::kSurvey, request, timeout_for(subject, group.size()),
                           [round, asked = group.front()](const Requests::Reply& reply) {
                             round->sum.add(decode(reply, asked));
                             if (--round->awaited == 0) round->done(round->sum);
                           });
  }
}

}  // namespace gracetree::cluster
