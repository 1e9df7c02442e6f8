// Serves each call on a thread of its own, through the host's agent, as a local writer would make it.
#include "remote/server.hpp"

#include <fmt/format.h>
#include <gracetree.grpc.pb.h>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/cluster/client/layout_client.hpp"
#include "cluster/client/coordinators.hpp"
#include "cluster/client/hand_over.hpp"
#include "cluster/client/members.hpp"
#include "cluster/client/roster_client.hpp"
#include "cluster/client/settings.hpp"
#include "cluster/config/settings.hpp"
#include "host/os/clock.hpp"
#include "observe/json.hpp"
#include "observe/sampler.hpp"
#include "observe/text.hpp"
#include "remote/apply.hpp"
#include "remote/backups.hpp"
#include "remote/convert.hpp"
#include "remote/loads.hpp"
#include "remote/rollouts.hpp"
#include "remote/sets.hpp"
#include "service/new_hosts.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;
using namespace std::chrono_literals;
using grpc::ServerContext;
using grpc::StatusCode;

constexpr auto kWaitSlice = 200ms;
// Watches poll. Each makes their pause this much longer, so that together they take a part of a core.
constexpr auto kPauseForEachWatch = 200us;
constexpr auto kBeatPeriod = 250ms;

std::chrono::steady_clock::time_point deadline_of(const v1::Scope& scope) {
  return std::chrono::steady_clock::now() + timeout_of(scope);
}

// For the exception that is being handled.
std::pair<StatusCode, v1::Receipt::Rejection> classify_failure() try {
  throw;
} catch (const Failure& failure) {
  return {failure.code,
          failure.code == StatusCode::PERMISSION_DENIED ? v1::Receipt::MALFORMED : v1::Receipt::NOT_JUDGED};
} catch (const Stranger&) {
  return {StatusCode::UNAUTHENTICATED, v1::Receipt::MALFORMED};
} catch (const NoTable&) {
  return {StatusCode::INVALID_ARGUMENT, v1::Receipt::NO_TABLE};
} catch (const InputError&) {
  return {StatusCode::INVALID_ARGUMENT, v1::Receipt::MALFORMED};
} catch (const NotHeld&) {
  return {StatusCode::UNAVAILABLE, v1::Receipt::NOT_HELD};
} catch (const WatchEnded&) {
  return {StatusCode::OUT_OF_RANGE, v1::Receipt::NOT_JUDGED};
} catch (const std::exception&) {
  return {StatusCode::UNAVAILABLE, v1::Receipt::NOT_JUDGED};
}

using Work = std::function<void(Call&)>;

grpc::Status answer_among(Calls& calls, ServerContext& context, const Work& work) {
  std::optional<Call> call;
  try {
    work(call.emplace(calls, context));
    return grpc::Status::OK;
  } catch (const std::exception& error) {
    const auto [code, rejection] = classify_failure();
    if (!call || !call->has_begun_change())
      context.AddTrailingMetadata(kRejectionTrailer, v1::Receipt::Rejection_Name(rejection));
    return {code, error.what()};
  }
}

// A client keeps the id for good, so it gets none that a later table may have replaced unseen.
void name_table(auto& answer, service::HostService& service) {
  if (service.client().has_latest_table()) answer.set_table_id(service.table().id());
}

// Sends text in ListPieces.
service::Service::Write text_writer(Call& call, auto& stream) {
  return [&call, &stream](std::string_view text) {
    for (v1::ListPiece piece; !text.empty(); text.remove_prefix(piece.text().size())) {
      piece.set_text(std::string(text.substr(0, kPieceBytes)));
      call.require_wanted();
      if (!call.await_client([&] { return stream.Write(piece); })) call.lose_client();
    }
  };
}

// A replay builds every table of the cluster, in less memory than the host's own take.
ServedHost::Service with_room_for_replay(Call& call, const v1::Scope& scope, ServedHost::Service service) {
  constexpr std::uint64_t kBytesOfEmptyReplay = 64 << 20;
  std::uint64_t bytes = kBytesOfEmptyReplay;
  for (const TableInfo& table : service->tables_here()) bytes += table.size_bytes;
  for (const SetInfo& set : service->sets().list()) bytes += set.used_bytes + set.size_bytes();
  call.hold_memory(bytes, timeout_of(scope));
  return service;
}

class Server final : public v1::Rules::Service {
 public:
  Server(std::filesystem::path file, ServedHost& host, Calls& calls, Calls& heartbeats)
      : file_(std::move(file)), host_(host), calls_(calls), heartbeats_(heartbeats) {}

  grpc::Status Begin(ServerContext* context, const v1::Scope* in, v1::Session* out) override {
    return answer(context, [&](Call& call) {
      v1::Scope scope = *in;
      scope.clear_session();
      const auto service =
          host_.open_main(call, scope, scope.table().empty() ? Need::kWriteAny : Need::kWrite);
      const ChangeReceipt receipt = service->client().begin_session(in->session());
      if (receipt.rejection == Rejection::kMalformed) throw InputError("there is no such session");
      if (!receipt) throw cluster::Error(receipt.reason);
      out->set_id(static_cast<std::uint64_t>(receipt.position));
      // A table that is on other hosts sends the client on to its next server.
      const std::optional<Table> table = Table::open(service->open_domain_here(), scope.table());
      if (scope.table().empty() || scope.has_table_id()) return;
      // The host has just applied a record, so it has caught up.
      if (table) out->set_table_id(table->id());
      out->set_no_table(!out->has_table_id());
    });
  }

  grpc::Status Apply(ServerContext* context,
                     grpc::ServerReaderWriter<v1::Receipts, v1::Changes>* stream) override {
    return answer(context, [&](Call& call) { remote::apply(host_, call, *stream); });
  }

  grpc::Status Switch(ServerContext* context,
                      grpc::ServerReaderWriter<v1::SwitchReply, v1::SwitchRequest>* stream) override {
    return answer(context, [&](Call& call) { switch_table(host_, call, *stream); });
  }

  grpc::Status Wait(ServerContext* context, const v1::WaitRequest* in, v1::Waited* out) override {
    return answer(context, [&](Call& call) {
      const service::Waited waited = wait_while_wanted(call, *in);
      out->set_reached(waited.reached);
      out->set_through(static_cast<std::uint64_t>(waited.through));
      out->mutable_left_out()->Add(waited.left_out.begin(), waited.left_out.end());
    });
  }

  grpc::Status List(ServerContext* context, const v1::Scope* scope,
                    grpc::ServerWriter<v1::ListPiece>* writer) override {
    return answer(context, [&](Call& call) {
      ServedHost::Service service = host_.open(call, *scope, Need::kRead);
      call.hold_memory(memory_of_listing(service->table()), timeout_of(*scope));
      const RuleClient::Listing listing = service->listing(value_of(scope->side()));
      call.hold_memory(std::min(call.memory(), service::memory_to_write(listing)));
      v1::ListPiece last;
      last.set_table_id(service->table().id());
      last.set_revision(listing.revision);
      service.reset();
      service::write_listing(listing, text_writer(call, *writer),
                             scope->in_words() ? RuleForm::kWords : RuleForm::kColumns);
      writer->Write(last);
    });
  }

  grpc::Status Diff(ServerContext* context,
                    grpc::ServerReaderWriter<v1::ListPiece, v1::LoadPiece>* stream) override {
    return answer(context, [&](Call& call) {
      v1::LoadPiece first;
      if (!stream->Read(&first)) throw InputError("the stream ended before its first piece");
      const v1::Scope& scope = first.options().scope();
      admit(call, scope, Need::kRead);
      const std::vector<RuleLine> lines = receive_rules_to_compare(
          host_, call, first, [&](v1::LoadPiece& piece) { return stream->Read(&piece); });
      const ServedHost::Service service = host_.open(call, scope, Need::kRead);
      // The edits take about as much as the lines and the listing do.
      call.hold_memory(2 * (call.memory() + memory_of_listing(service->table())), timeout_of(scope));
      v1::ListPiece last;
      last.set_table_id(service->table().id());
      last.set_revision(service->diff(lines, text_writer(call, *stream)));
      stream->Write(last);
    });
  }

  grpc::Status History(ServerContext* context, const v1::HistoryRequest* in,
                       grpc::ServerWriter<v1::PastChanges>* writer) override {
    return answer(context, [&](Call& call) {
      const auto service =
          with_room_for_replay(call, in->scope(), host_.open(call, in->scope(), Need::kRead));
      HistoryQuery query;
      if (in->has_number()) query.number = in->number();
      if (in->has_since_ms()) query.since = time_of(in->since_ms());
      v1::PastChanges piece;
      std::size_t bytes = 0;
      const auto send = [&] {
        piece.set_table_id(service->table().id());
        if (!call.await_client([&] { return writer->Write(piece); })) call.lose_client();
        piece.Clear();
        bytes = 0;
      };
      service->history(query, [&](const PastChange& change) {
        fill(*piece.add_changes(), change);
        bytes += piece.changes().rbegin()->ByteSizeLong();
        if (bytes >= kPieceBytes) send();
        return true;
      });
      send();
    });
  }

  grpc::Status ListAt(ServerContext* context, const v1::ListAtRequest* in,
                      grpc::ServerWriter<v1::ListPiece>* writer) override {
    return answer(context, [&](Call& call) {
      const v1::Scope& scope = in->scope();
      Moment moment{.side = value_of(scope.side()).value_or(Side::kStable)};
      if (in->has_revision()) moment.revision = in->revision();
      if (in->has_time_ms()) moment.time = time_of(in->time_ms());
      const auto service = with_room_for_replay(
          call, scope,
          moment.time ? host_.open_main(call, scope, Need::kRead) : host_.open(call, scope, Need::kRead));
      v1::ListPiece last;
      if (!moment.time) last.set_table_id(service->table().id());
      last.set_revision(service->list_at(admit(call, scope, Need::kRead).table, moment,
                                         text_writer(call, *writer),
                                         scope.in_words() ? RuleForm::kWords : RuleForm::kColumns));
      writer->Write(last);
    });
  }

  grpc::Status ListEvents(ServerContext* context, const v1::HistoryRequest* in,
                          v1::ClusterEvents* out) override {
    return answer(context, [&](Call& call) {
      const auto service =
          with_room_for_replay(call, in->scope(), host_.open_main(call, in->scope(), Need::kRead));
      for (const ClusterEvent& event :
           service->events(in->has_since_ms() ? std::optional(time_of(in->since_ms())) : std::nullopt)) {
        v1::ClusterEvents::Event& added = *out->add_events();
        added.set_position(static_cast<std::uint64_t>(event.position));
        added.set_time_ms(event.time.time_since_epoch().count());
        added.set_author(event.author);
        added.set_text(event.text);
      }
    });
  }

  grpc::Status PlanUndo(ServerContext* context, const v1::UndoRequest* in, v1::Undo* out) override {
    return answer(context, [&](Call& call) {
      const auto service =
          with_room_for_replay(call, in->scope(), host_.open(call, in->scope(), Need::kRead));
      fill(*out, service->history_of(admit(call, in->scope(), Need::kRead).table).undo_of(in->revision()));
      out->set_table_id(service->table().id());
    });
  }

  grpc::Status LookUp(ServerContext* context, const v1::LookUpRequest* in, v1::Answers* out) override {
    return answer(context, [&](Call& call) {
      const auto service = host_.open_as_it_is(call, in->scope());
      if (in->packets_size() > kMaxPackets)
        throw InputError(fmt::format("a call looks up at most {} packets", kMaxPackets));
      std::vector<WidePacket> packets;
      for (const v1::Packet& packet : in->packets()) packets.push_back(value_of(packet));
      const std::lock_guard turn(lookup_turns_[lookups_++ % lookup_turns_.size()]);
      call.require_wanted();
      for (const RuleLine& line : service->look_up(packets)) {
        out->add_numbers(line.key.number);
        if (in->whole_rules()) out->add_rules(line.key.number != 0 ? format_rule_line(line) : "");
      }
      if (packets.empty()) out->set_only_ipv4(service->families() == Family::kIpv4);
      name_table(*out, *service);
    });
  }

  grpc::Status Watch(ServerContext* context, const v1::WatchRequest* in,
                     grpc::ServerWriter<v1::Watched>* writer) override {
    return answer(context, [&](Call& call) {
      v1::Scope scope = in->scope();
      if (in->has_table_id()) scope.set_table_id(in->table_id());
      try {
        watch(call, scope, *in, *writer);
      } catch (const ChangeForgotten&) {
        context->AddTrailingMetadata(kForgottenTrailer, "1");
        throw;
      } catch (const NoTable&) {
        if (scope.has_table_id()) throw WatchEnded("the table has been deleted");
        throw;
      }
    });
  }

  grpc::Status Heartbeat(ServerContext* context, const v1::Beat* /*in*/,
                         grpc::ServerWriter<v1::Beat>* writer) override {
    return answer_among(heartbeats_, *context, [&](Call& /*call*/) {
      while (writer->Write({})) gracetree::host::sleep_for(kBeatPeriod);
    });
  }

  grpc::Status ReadCounters(ServerContext* context, const v1::Scope* scope, v1::Counters* out) override {
    return answer(context, [&](Call& call) {
      const auto service = host_.open_as_it_is(call, *scope);
      const RuleCounts counts = service->counters();
      name_table(*out, *service);
      for (const RuleCount& count : counts.rules) fill(*out->add_rules(), count);
      out->mutable_missing_hosts()->Add(counts.missing_hosts.begin(), counts.missing_hosts.end());
    });
  }

  grpc::Status GetRollout(ServerContext* context, const v1::Scope* scope, v1::Rollout* out) override {
    return answer(context, [&](Call& call) {
      const auto service = host_.open(call, *scope, Need::kRead);
      fill(*out, service->rollout_status());
      out->set_table_id(service->table().id());
    });
  }

  grpc::Status ListTables(ServerContext* context, const v1::Scope* scope, v1::Tables* out) override {
    return answer(context, [&](Call& call) {
      for (const TableInfo& info : host_.open_main(call, *scope, Need::kRead)->tables()) {
        v1::Tables::Table& table = *out->add_tables();
        table.set_name(info.name);
        table.set_id(info.id);
        table.set_revision(info.revision);
        table.set_rules(info.rules);
        table.set_used_bytes(info.used_bytes);
        table.set_size_bytes(info.size_bytes);
        table.set_unfinished_restore(info.unfinished_restore);
        if (info.quota_bytes) table.set_quota_bytes(*info.quota_bytes);
        table.mutable_staged_on()->Add(info.staged_on.begin(), info.staged_on.end());
        table.mutable_placed_on()->Add(info.placed_on.begin(), info.placed_on.end());
        table.set_is_elsewhere(!info.is_held);
      }
    });
  }

  grpc::Status ListSets(ServerContext* context, const v1::Scope* scope, v1::Sets* out) override {
    return answer(context, [&](Call& call) { list_sets(host_, call, *scope, *out); });
  }

  grpc::Status ShowSet(ServerContext* context, const v1::SetRequest* in,
                       grpc::ServerWriter<v1::SetPiece>* writer) override {
    return answer(context, [&](Call& call) { show_set(host_, call, *in, replaying(call), *writer); });
  }

  grpc::Status SetHistory(ServerContext* context, const v1::SetRequest* in,
                          grpc::ServerWriter<v1::PastSetChanges>* writer) override {
    return answer(context, [&](Call& call) { send_set_history(call, *in, replaying(call), *writer); });
  }

  grpc::Status GetSettings(ServerContext* context, const v1::Scope* scope, v1::Settings* out) override {
    return answer(context, [&](Call& call) {
      cluster::Session agent = host_.open_agent(call, *scope, Need::kRead);
      const auto root = cluster::confirmed_status(agent, deadline_of(*scope));
      out->mutable_values()->insert(root.settings.begin(), root.settings.end());
      out->set_version(root.settings_version);
    });
  }

  grpc::Status SetSetting(ServerContext* context, const v1::SettingRequest* in, v1::Settings* out) override {
    return answer(context, [&](Call& call) {
      cluster::Session agent = host_.open_agent(call, in->scope(), Need::kAdminister);
      try {
        cluster::require_setting(in->key());
        (*out->mutable_values())[in->key()] =
            cluster::spell_setting(in->key(), cluster::parse_setting(in->key(), in->value()));
      } catch (const cluster::Error& error) {
        throw InputError(error.what());
      }
      call.begin_change();
      const cluster::SetOutcome outcome =
          cluster::set_at_version(agent, in->key(), in->value(), in->version(), deadline_of(in->scope()));
      if (outcome == cluster::SetOutcome::kUnknown) throw cluster::Error(cluster::kSettingIsUnknown);
      if (outcome == cluster::SetOutcome::kOtherVersion)
        throw Failure(StatusCode::ABORTED, "the settings are at another version; read them again");
    });
  }

  grpc::Status GetStatus(ServerContext* context, const v1::StatusRequest* in, v1::Status* out) override {
    return answer(context, [&](Call& call) {
      admit(call, in->scope(), Need::kRead);
      if (in->scope().only_if_current()) host_.require_current();
      const cluster::Config& config = host_.config();
      const observe::Sampler sampler;
      observe::Sample sample;
      if (sampler.add_cluster(sample, config, host_.index()))
        sampler.add_domain(sample, config.members[host_.index()].domain);
      if (!in->json()) observe::add_coordinators(sample, config);
      out->set_text(in->json() ? observe::json_text(sample) + '\n' : observe::readable_text(sample));
    });
  }

  grpc::Status ListHosts(ServerContext* context, const v1::Scope* scope, v1::Hosts* out) override {
    return answer(context, [&](Call& call) {
      cluster::Session agent = host_.open_agent(call, *scope, Need::kRead);
      std::vector<cluster::ListedHost> hosts = cluster::list_hosts(agent);
      add_labels(hosts, host_.open_domain());
      fill(*out, hosts);
    });
  }

  grpc::Status SetHostAddress(ServerContext* context, const v1::HostAddress* in,
                              v1::HostAddress* out) override {
    return answer(context, [&](Call& call) {
      cluster::Session agent = host_.open_agent(call, in->scope(), Need::kAdminister);
      call.begin_change();
      try {
        cluster::RosterClient(agent).set_address(in->name(), in->address());
      } catch (const cluster::Unconfirmed&) {
        throw;
      } catch (const cluster::Error& refusal) {
        throw InputError(refusal.what());
      }
      out->set_name(in->name());
      out->set_address(in->address());
    });
  }

  grpc::Status GetUpgrade(ServerContext* context, const v1::Scope* scope, v1::Upgrade* out) override {
    return answer(context, [&](Call& call) {
      cluster::Session agent = host_.open_agent(call, *scope, Need::kRead);
      fill(*out, cluster::upgrade_status(agent));
    });
  }

  grpc::Status FinishUpgrade(ServerContext* context, const v1::Scope* scope, v1::Upgrade* out) override {
    return answer(context, [&](Call& call) {
      cluster::Session agent = host_.open_agent(call, *scope, Need::kAdminister);
      call.begin_change();
      fill(*out, cluster::finish_upgrade(agent));
    });
  }

  grpc::Status Backup(ServerContext* context, const v1::Scope* scope,
                      grpc::ServerWriter<v1::BackupPiece>* writer) override {
    return answer(context, [&](Call& call) { send_backup(host_, call, *scope, *writer); });
  }

  grpc::Status HandOver(ServerContext* context, const v1::HandOverRequest* in, v1::HandedOver* out) override {
    return answer(context, [&](Call& call) {
      cluster::Session agent = host_.open_agent(call, in->scope(), Need::kAdminister);
      try {
        cluster::find_successor(agent.coordinators(), in->successor());
      } catch (const cluster::Error& error) {
        throw InputError(error.what());
      }
      call.begin_change();
      out->set_root(cluster::hand_over(agent, in->successor(), deadline_of(in->scope())));
    });
  }

  grpc::Status ListCoordinators(ServerContext* context, const v1::Scope* scope,
                                v1::Coordinators* out) override {
    return answer(context, [&](Call& call) {
      cluster::Session agent = host_.open_agent(call, *scope, Need::kRead);
      fill(*out, cluster::list_coordinators(agent));
    });
  }

  grpc::Status AddCoordinator(ServerContext* context, const v1::AddCoordinatorRequest* in,
                              v1::Files* out) override {
    return answer(context, [&](Call& call) {
      admit(call, in->scope(), Need::kAdminister);
      if (in->port() > UINT16_MAX) throw InputError("a port is at most 65535");
      cluster::Member newcomer{.name = in->name(),
                               .role = cluster::Role::kCoordinator,
                               .address = in->address(),
                               .port = static_cast<std::uint16_t>(in->port()),
                               .site = in->site()};
      const std::lock_guard lock(adding_hosts_);
      const auto files = service::add_hosts_for_another(
          file_, std::span(&newcomer, 1), timeout_of(in->scope()), [&] { call.begin_change(); });
      out->mutable_contents()->insert(files.begin(), files.end());
    });
  }

  grpc::Status RemoveCoordinators(ServerContext* context, const v1::CoordinatorNames* in,
                                  v1::CoordinatorNames* out) override {
    return answer(context, [&](Call& call) {
      cluster::Session agent = host_.open_agent(call, in->scope(), Need::kAdminister);
      call.begin_change();
      try {
        cluster::RosterClient(agent).remove_coordinators(std::vector(in->names().begin(), in->names().end()));
      } catch (const cluster::Unconfirmed&) {
        throw;
      } catch (const cluster::Error& error) {
        throw InputError(error.what());
      }
      *out->mutable_names() = in->names();
    });
  }

  grpc::Status AddHosts(ServerContext* context, const v1::AddHostsRequest* in, v1::Files* out) override {
    return answer(context, [&](Call& call) {
      admit(call, in->scope(), Need::kAdminister);
      std::vector<cluster::Member> hosts;
      for (const auto& host : in->hosts()) {
        if (host.port() > UINT16_MAX) throw InputError("a port is at most 65535");
        hosts.push_back({.name = host.name(),
                         .address = host.address(),
                         .port = static_cast<std::uint16_t>(host.port()),
                         .site = host.site()});
      }
      const std::lock_guard lock(adding_hosts_);
      const auto files =
          service::add_hosts_for_another(file_, hosts, timeout_of(in->scope()), [&] { call.begin_change(); });
      out->mutable_contents()->insert(files.begin(), files.end());
    });
  }

 private:
  grpc::Status answer(ServerContext* context, const Work& work) {
    return answer_among(calls_, *context, work);
  }

  OpenForReplay replaying(Call& call) {
    return [this, &call](const v1::Scope& scope) {
      return with_room_for_replay(call, scope, host_.open_main(call, scope, Need::kRead));
    };
  }

  // Only a host that gets the changes can say that a position is not reached.
  service::Waited wait_while_wanted(Call& call, const v1::WaitRequest& request) {
    const auto service = host_.open_main(call, request.scope(), Need::kRead);
    service::Hosts hosts{request.healthy(), std::chrono::milliseconds(request.allowance_ms())};
    for (auto left = timeout_of(request.scope());; left -= kWaitSlice) {
      const auto slice_end = std::chrono::steady_clock::now() + kWaitSlice;
      service::Waited waited =
          service->wait_for(cluster::Position{request.position()}, hosts, std::min(left, kWaitSlice));
      if (waited.reached) return waited;
      const bool gave_up = std::chrono::steady_clock::now() < slice_end;
      call.require_wanted();
      host_.require_current();
      if (gave_up || left <= kWaitSlice) return waited;
      hosts.allowance -= std::min<std::chrono::milliseconds>(hosts.allowance, kWaitSlice);
    }
  }

  // Likewise, only such a host can say that a table is quiet. Any host gives the changes that it has.
  void watch(Call& call, const v1::Scope& scope, const v1::WatchRequest& request,
             grpc::ServerWriter<v1::Watched>& writer) {
    ServedHost::Service service = host_.open(call, scope, Need::kRead);
    const auto after = request.has_after_revision() ? std::optional(request.after_revision()) : std::nullopt;
    if (!after || *after >= service->table().revision()) host_.require_current();
    const service::OpenWatch changes = service->open_watch(after);
    const std::int64_t remembered_ms = changes.time.time_since_epoch().count();
    std::int64_t time_ms = request.after_time_ms() != 0 ? request.after_time_ms() : remembered_ms;
    if (remembered_ms != 0 && remembered_ms != time_ms) refuse_lost_revision(changes.after);
    const TableId id = service->table().id();
    service.reset();
    bool begun = false;
    const auto send = [&](std::uint64_t revision, std::span<const service::PrintedChange> printed) {
      call.require_wanted();
      // A client takes a second message as a sign that this server has the next change.
      if (begun && printed.empty() && changes.changes->is_reading_history()) return true;
      if (begun && printed.empty()) host_.require_current();
      begun = true;
      v1::Watched out;
      out.set_revision(revision);
      out.set_table_id(id);
      for (const service::PrintedChange& change : printed) fill(*out.add_events(), change);
      if (!printed.empty()) time_ms = printed.back().time.time_since_epoch().count();
      out.set_time_ms(time_ms);
      return writer.Write(out);
    };
    changes.follow(send, [counted = watches_] { return counted.use_count() * kPauseForEachWatch; });
  }

  const std::filesystem::path file_;
  ServedHost& host_;
  Calls& calls_;
  Calls& heartbeats_;
  // Each lookup takes one of the domain's processors, which the host's own readers need.
  std::array<std::mutex, 16> lookup_turns_;
  std::atomic<std::size_t> lookups_ = 0;
  const std::shared_ptr<void> watches_ = std::make_shared<char>();  // Each watch holds a copy.
  std::mutex adding_hosts_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_handlers(std::filesystem::path cluster_file, ServedHost& host,
                                             Calls& calls, Calls& heartbeats) {
  return std::make_unique<Server>(std::move(cluster_file), host, calls, heartbeats);
}

}  // namespace gracetree::remote
