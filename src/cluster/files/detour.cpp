#include "cluster/files/detour.hpp"

#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {
namespace {

/// A request for Service::kDetour is the hops that it has left (8 bits), one of these, and its fields.
enum class Errand : std::uint8_t {
  kAsk,   ///< Coordinator (32), and a FileQuestion.
  kShow,  ///< File, and the member that sends this (32).
};

/// Parents can form a ring for a moment.
constexpr std::uint8_t kMostHops = 16;

std::optional<MemberId> parent_host(const Context& context) {
  const protocol::Host* host = context.host ? context.host() : nullptr;
  const auto parent = host != nullptr ? host->status().parent : std::nullopt;
  return parent && !context.coordinators().is_one(*parent) ? parent : std::nullopt;
}

void ask(Context& context, std::uint8_t hops, MemberIndex coordinator, std::string_view question,
         Requests::Respond respond) {
  const auto parent = parent_host(context);
  if (!parent || hops == 0)
    return context.requests.call(coordinator, Service::kFiles, question, kFileQuestionTimeout,
                                 std::move(respond));
  context.requests.call(*parent, Service::kDetour, pack(--hops, Errand::kAsk, coordinator).append(question),
                        kFileQuestionTimeout, std::move(respond));
}

void show(Context& context, std::uint8_t hops, const FileId& file) {
  if (hops == 0 || context.is_coordinator()) return;
  const std::string request = pack(--hops, Errand::kShow) + pack_id(file) + pack(context.id());
  const auto tell = [&](MemberId member) {
    context.requests.call(member, Service::kDetour, request, kFileQuestionTimeout,
                          [](const Requests::Reply&) {});
  };
  if (const auto parent = parent_host(context)) return tell(*parent);
  for (const auto coordinators = context.coordinators(); const MemberId coordinator : coordinators.all())
    tell(coordinator);
}

}  // namespace

bool follows_a_host(const Context& context) { return parent_host(context).has_value(); }

void ask_by_detour(Context& context, MemberIndex coordinator, std::string_view question,
                   Requests::Respond respond) {
  ask(context, kMostHops, coordinator, question, std::move(respond));
}

void show_detour(Context& context, const FileId& file) { show(context, kMostHops, file); }

void serve_detours(Context& context, FileFetcher& fetcher) {
  context.requests.serve(Service::kDetour, [&](std::string_view request, Requests::Respond respond) {
    const auto hops = take<std::uint8_t>(request);
    if (take<Errand>(request) == Errand::kAsk) {
      const auto coordinator = take<MemberIndex>(request);
      if (!context.coordinators().is_one(coordinator)) throw Malformed("no such coordinator");
      return ask(context, hops, coordinator, request, std::move(respond));
    }
    const FileId file = take_id(request);
    fetcher.note_detour(file, take<MemberId>(request));
    show(context, hops, file);
    respond(std::nullopt);
  });
}

}  // namespace gracetree::cluster
