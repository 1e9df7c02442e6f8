#include "cluster/agent/loads/load_origin.hpp"

#include "cluster/agent/submit/unknown_verdict.hpp"
#include "cluster/files/detour.hpp"
#include "cluster/files/wire.hpp"
#include "cluster/protocol/flow/load_turns.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kRepeatAfter = 200ms;
/// Fewer than protocol::FileLedger::end_of() knows of.
constexpr std::uint64_t kEndsSurelyRemembered = 16;
constexpr const char* kLogIsLost = "the log has lost changes; `gracetree status` says who has them";

bool has_room_for_part(const LastLoads& loads, Part part, FeatureLevel level) {
  const auto has_load = [&](Part each) { return loads.of(each).position != protocol::Position{}; };
  return part == 0 || part == kNoPart || has_load(part) ||
         loads.size() + (has_load(0) ? 0 : 1) < (level < FeatureLevel::k0_8 ? kFewParts : kMaxParts);
}

}  // namespace

LoadOrigin::LoadOrigin(Context& context, const fs::path& folder, FileStore& store, const Applier& applier,
                       const ResumeState& resume)
    : context_(context),
      store_(store),
      applier_(applier),
      resume_(resume),
      server_(context, folder, store, [this](const std::shared_ptr<LoadRequest>& request) {
        loads_.push_back(std::make_shared<Load>(Load{request, request->file}));
        context_.poll_soon();
      }) {}

LoadRequest* LoadOrigin::waiting_for(protocol::LoadId load) const {
  const auto found = std::ranges::find_if(loads_, [&](const LoadPointer& each) {
    return each->sent && each->request->load == load && !each->request->is_over();
  });
  return found == loads_.end() ? nullptr : (*found)->request.get();
}

void LoadOrigin::poll() {
  std::erase_if(loads_, [](const LoadPointer& load) { return load->request->is_over(); });
  protocol::Host* host = context_.host ? context_.host() : nullptr;
  if (host != nullptr && host->ledger() == nullptr) host = nullptr;
  if (host != nullptr) abort_orphan(*host);
  if (loads_.empty()) return;

  const protocol::HostStatus status = host != nullptr ? host->status() : protocol::HostStatus{};
  const bool can_switch = status.rooted && !status.log_lost;
  bool is_next = true;
  for (const LoadPointer& load : loads_) {
    if (host == nullptr) {
      load->obstacle = "this host has not joined the cluster, or has left it";
    } else if (load->switched_at != protocol::Position{}) {
      await_verdict(*load, *host);
    } else {
      const protocol::Time before = load->advanced_at;
      advance(load, *host, is_next);
      if (!can_switch) {
        load->advanced_at = before;
        load->obstacle = status.rooted ? kLogIsLost : "no root can be reached";
      }
      is_next = is_next && !load->file;
    }
    if (now() - load->advanced_at <= std::max<protocol::Duration>(load->request->timeout, 2 * kRepeatAfter))
      continue;
    const Outcome cause = host == nullptr ? Outcome::kNotMember
                          : can_switch    ? Outcome::kBusy
                                          : Outcome::kNoQuorum;
    if (load->sent || load->request->kind == LoaderFrame::kResume) {
      load->request->finish({.reason = load->obstacle, .refusal = cause});
    } else {
      refuse(*load->request, load->obstacle, cause);
    }
  }
}

void LoadOrigin::refuse(LoadRequest& request, std::string reason, Outcome cause) {
  if (!request.is_over()) ++context_.refused;
  request.finish({.outcome = LoadOutcome::kRefused, .reason = std::move(reason), .refusal = cause});
}

std::string LoadOrigin::standstill(const protocol::Host& host) const {
  const Applier::Trouble trouble = applier_.trouble();
  if (!trouble.failure.empty()) return trouble.failure;
  // A replica finishes the batches that it has, however slowly, unless it needs what the readers hold.
  if (host.is_held(now()) && (!host.status().applying || trouble.short_of_heap))
    return "waits for a stalled reader of its own; `gracetree status` names it";
  return {};
}

void LoadOrigin::advance(const LoadPointer& load, protocol::Host& host, bool is_next) {
  const protocol::FileLedger& files = host.ledger()->files();
  LoadRequest& request = *load->request;
  if (const protocol::LoadEnd* end = files.end_of(request.load)) return conclude(load, host, *end);
  if (request.kind == LoaderFrame::kResume)
    return request.finish({.reason = "the agent restarted, and the log does not say how the load ended"});

  if (files.staged() && files.staged()->load == request.load) {
    const Stager::Status staging = applier_.staging();
    request.set_progress({LoadStep::kBuilding, staging.load == request.load ? staging.bytes_read : 0,
                          files.staged()->file.bytes});
    load->advanced_at = now();
    if (request.kind == LoaderFrame::kLoad) show_detour_if_cut_off(load);
    return;
  }
  if (load->sent && files.loads_ended() != load->sent->loads_before) {
    // Another load went first, unless so many have ended since that this one's end is forgotten.
    if (files.loads_ended() - load->sent->loads_before > kEndsSurelyRemembered)
      return request.finish({.reason = "the log no longer says how the load ended"});
    load->sent.reset();
  }
  if (!load->file) return find_image(load);
  // No other load can come between this moment and the Stage's end. So a rollback that is not overtaken now
  // never will be, and the coordinators still hold its image.
  const bool is_rollback = request.kind == LoaderFrame::kRollBack;
  const bool knows_last_load = applier_.marks().applied >= last_switch(*host.ledger());
  const bool must_learn = !knows_last_load && (is_rollback || request.part != 0);
  const LastLoads last_loads = applier_.last_loads();
  const protocol::Position last = last_loads.of(request.part).position;
  const std::string stopped = must_learn ? standstill(host) : std::string();
  if (files.staged() || !is_next || (must_learn && stopped.empty())) {
    load->advanced_at = now();
    if (is_next && now() - load->acted_at >= kRepeatAfter) keep_place(*load, host);
  } else if (must_learn) {
    load->obstacle = "this host " + stopped;
  } else if (is_rollback && last < load->rolls_back) {
    load->obstacle = "this host has yet to receive the last load";
  } else if (is_rollback && last > load->rolls_back) {
    request.finish({LoadOutcome::kRefused, {}, {Verdict::kOvertaken}, "another load took effect first"});
  } else if (!load->sent && !has_room_for_part(last_loads, request.part, resume_.feature_level)) {
    refuse(request, "too many parts of the data have had loads");
  } else if (!is_rollback && !load->sent && !has_room_for_load(*host.ledger())) {
    load->obstacle =
        "the files of earlier loads fill their share of log_limit_bytes, since a host is silent, stalled or "
        "behind; "
        "`gracetree status` names it";
  } else if (!host.status().log_lost && (!load->sent || now() - load->acted_at >= kRepeatAfter)) {
    stage(*load, host);
  }
}

// No other load can come between this answer and the Stage's end.
bool LoadOrigin::has_room_for_load(const protocol::Ledger& ledger) const {
  return ledger.files().has_room_for_load(ledger.reclaimed_through(), ledger.load().log,
                                          context_.logged.log_limit_bytes);
}

void LoadOrigin::keep_place(Load& load, protocol::Host& host) {
  load.acted_at = now();
  host.request(protocol::LoadTurns::place_for(load.request->load, {resume_.incarnation}, {resume_.session}));
}

void LoadOrigin::stage(Load& load, protocol::Host& host) {
  const LoadRequest& request = *load.request;
  load.sent = {.load = request.load,
               .origin = {resume_.incarnation},
               .session = {resume_.session},
               .loads_before = host.ledger()->files().loads_ended(),
               .file = *load.file,
               .header = {LoadHeader{load.rolls_back, request.header}.encode()},
               .part = request.part};
  load.acted_at = now();
  load.obstacle = "the root does not log the load; `gracetree status` says why";
  host.request(*load.sent);
  context_.poll_soon();
}

void LoadOrigin::conclude(const LoadPointer& load, const protocol::Host& host, const protocol::LoadEnd& end) {
  if (end.switched_at == protocol::Position{}) {
    if (!host.status().log_lost) return refuse(*load->request, end.cause);
    return load->request->finish({.reason = kLogIsLost, .refusal = Outcome::kNoQuorum});
  }
  load->switched_at = end.switched_at;
  load->advanced_at = now();
  await_verdict(*load, host);
}

void LoadOrigin::await_verdict(Load& load, const protocol::Host& host) {
  const Position position = to_public(load.switched_at);
  if (applier_.marks().applied < load.switched_at) {
    const std::string stopped = standstill(host);
    load.obstacle = "the switch is in the log, but this host " + stopped;
    if (stopped.empty()) load.advanced_at = now();
  } else if (const auto verdict = context_.verdicts.find(load.switched_at)) {
    if (verdict->cause == kUnknownCause)
      return load.request->finish(
          {.position = position, .reason = "only the hosts that hold its table know the verdict"});
    load.request->finish(
        {verdict->took_effect() ? LoadOutcome::kSwitched : LoadOutcome::kRejected, position, *verdict});
  } else {
    load.request->finish({.position = position, .reason = "the switch's verdict is forgotten"});
  }
}

void LoadOrigin::find_image(const LoadPointer& load) {
  if (load->questions > 0 || now() - load->acted_at < kRepeatAfter) return;
  const protocol::Position last = applier_.last_loads().of(load->request->part).position;
  if (last == protocol::Position{})
    return load->request->finish(
        {.outcome = LoadOutcome::kRefused, .reason = std::string(kNoLoadToRollBack)});
  load->acted_at = now();
  load->obstacle = "no coordinator that answers has the state from before the last load";
  const auto coordinators = context_.coordinators();
  load->questions = coordinators.all().size();
  const auto answered = [this, load, last](const Requests::Reply& reply) {
    --load->questions;
    const auto state = CheckpointerState::from(reply);
    if (!state || !state->news.follows || load->file) return;
    // A coordinator stores the image as it applies the switch, which can take a while.
    if (state->applied < last && !state->failing) load->advanced_at = now();
    const LastLoad theirs = state->last_loads.of(load->request->part);
    if (theirs.position < last || !theirs.image) return;
    load->file = store_.pin(*theirs.image);
    load->rolls_back = theirs.position;
    load->advanced_at = now();
    context_.poll_soon();
  };
  const std::string question = CheckpointerState::question({}, {&load->request->part, 1});
  for (const MemberId checkpointer : coordinators.all()) {
    context_.requests.call(checkpointer, Service::kFiles, question, kFileQuestionTimeout,
                           [this, checkpointer, question, answered](const Requests::Reply& reply) {
                             if (reply || !follows_a_host(context_)) return answered(reply);
                             ask_by_detour(context_, checkpointer, question, answered);
                           });
  }
}

void LoadOrigin::show_detour_if_cut_off(const LoadPointer& load) {
  if (load->questions > 0 || now() - load->acted_at < kRepeatAfter || !follows_a_host(context_)) return;
  load->acted_at = now();
  const auto coordinators = context_.coordinators();
  load->questions = coordinators.all().size();
  const auto answered = [this, load, reached = std::make_shared<bool>()](const Requests::Reply& reply) {
    *reached = *reached || reply;
    --load->questions;
    if (load->questions == 0 && !*reached) show_detour(context_, *load->file);
  };
  for (const MemberId coordinator : coordinators.all())
    context_.requests.call(coordinator, Service::kFiles, CheckpointerState::question(), kFileQuestionTimeout,
                           answered);
}

void LoadOrigin::abort_orphan(protocol::Host& host) {
  const auto& staged = host.ledger()->files().staged();
  if (!staged || staged->origin.value != resume_.incarnation || waiting_for(staged->load) != nullptr) return;
  if (now() - aborted_at_ < kRepeatAfter) return;
  aborted_at_ = now();
  host.request(protocol::Abort{staged->load, "its loader has gone"});
  context_.poll_soon();
}

}  // namespace gracetree::cluster
