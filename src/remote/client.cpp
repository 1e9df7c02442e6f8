#include <fmt/format.h>

#include <sstream>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/details/details.hpp"
#include "classifier/text/input.hpp"
#include "classifier/text/print_answers.hpp"
#include "cluster/client/settings.hpp"
#include "remote/backups.hpp"
#include "remote/change_stream.hpp"
#include "remote/rollouts.hpp"
#include "remote/sets.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;
using grpc::ClientContext;
using Stub = v1::Rules::Stub;

// `piece` comes with the options. `send` sends it, and gives false if the stream has ended.
void send_in_pieces(std::span<const RuleLine> lines, v1::LoadPiece& piece,
                    const std::function<bool()>& send) {
  for (auto next = lines.begin();; piece.Clear()) {
    while (next != lines.end() && piece.text().size() < kPieceBytes)
      append_rule_line(*piece.mutable_text(), *next++);
    piece.set_last(next == lines.end());
    if (!send() || piece.last()) break;
  }
}

// The API carries only UTF-8.
std::string as_text(std::string_view text) {
  if (!is_printable(text)) throw InputError("a name or a label has only letters, digits, '.', '_' and '-'");
  return std::string(text);
}

class GrpcClient final : public Client {
 public:
  GrpcClient(const Servers& target, std::chrono::milliseconds timeout, const RuleScope& scope)
      : link_(target, timeout, scope) {}

  void submit(std::span<const RuleEdit> edits, RuleClient::Done done, const ChangeOptions& options) override {
    stream_.submit(edits, std::move(done), options);
  }

  ChangeReceipt load(Lines lines, const LoadOptions& options, LoadPreview* preview) override {
    v1::Loaded out;
    v1::SwitchRequest staging;
    if (options.stage) staging.mutable_stage()->set_selector(as_text(*options.stage));
    ChangeReceipt receipt =
        switch_on_holder(link_.scope().table(), out, [&](const v1::Scope& scope, SwitchStream& stream) {
          v1::SwitchRequest request;
          v1::LoadPiece::Options& asked = *request.mutable_piece()->mutable_options();
          *asked.mutable_scope() = scope;
          if (options.if_revision) asked.set_if_revision(*options.if_revision);
          asked.set_rule_bytes(options.rule_bytes);
          asked.set_dry_run(preview != nullptr);
          asked.set_allow_empty(options.allow_empty.value_or(true));
          send_in_pieces(lines, *request.mutable_piece(), [&] {
            if (!staging.has_stage() || !request.piece().has_options()) return stream.Write(request);
            *staging.mutable_stage()->mutable_piece() = request.piece();
            return stream.Write(staging);
          });
        });
    if (preview != nullptr)
      *preview = {out.receipt().revision(), out.inserted(), out.deleted(), out.changed(),
                  out.renumbered(),         out.amended()};
    return receipt;
  }

  ChangeReceipt roll_back(const LoadOptions& options) override {
    v1::Loaded out;
    return switch_on_holder(link_.scope().table(), out, [&](const v1::Scope& scope, SwitchStream& stream) {
      v1::SwitchRequest request;
      *request.mutable_roll_back()->mutable_scope() = scope;
      if (options.if_revision) request.mutable_roll_back()->set_if_revision(*options.if_revision);
      request.mutable_roll_back()->set_allow_empty(options.allow_empty.value_or(false));
      stream.Write(request);
    });
  }

  service::Waited wait(cluster::Position position, service::Hosts hosts) override {
    auto request = scoped<v1::WaitRequest>();
    request.set_position(static_cast<std::uint64_t>(position));
    request.set_healthy(hosts.only_healthy);
    request.set_allowance_ms(static_cast<std::uint32_t>(hosts.allowance.count()));
    const v1::Waited out = ask(&Stub::Wait, request);
    return {out.reached(), cluster::Position{out.through()}, {out.left_out().begin(), out.left_out().end()}};
  }

  std::uint64_t revision() override {
    const std::vector<TableInfo> all = tables();
    const v1::Scope scope = link_.scope();
    const auto own = std::ranges::find(all, scope.table(), &TableInfo::name);
    if (own == all.end() || (scope.has_table_id() && own->id != scope.table_id()))
      refuse_table(scope.table());
    link_.bind(own->id);
    return own->revision;
  }

  std::uint64_t list(const Write& write, RuleForm form, std::optional<Side> side) override {
    return read_text(write, [&](Stub& stub, ClientContext& context) {
      v1::Scope scope = link_.scope();
      scope.set_in_words(form == RuleForm::kWords);
      scope.set_side(message_of(side));
      return stub.List(&context, scope);
    });
  }

  std::uint64_t diff(Lines lines, const Write& write) override {
    return read_text(write, [&](Stub& stub, ClientContext& context) {
      auto stream = stub.Diff(&context);
      v1::LoadPiece piece;
      *piece.mutable_options()->mutable_scope() = link_.scope();
      send_in_pieces(lines, piece, [&] { return stream->Write(piece); });
      stream->WritesDone();
      return stream;
    });
  }

  // Once a change has been given, another server's history could not follow it.
  void history(const HistoryQuery& query, const std::function<bool(const PastChange&)>& visit) override {
    std::uint64_t given_through = 0;
    link_.ask([&](Connection& connection, ClientContext& context) {
      connection.follow_heartbeat();
      auto request = scoped<v1::HistoryRequest>();
      if (query.number) request.set_number(*query.number);
      if (query.since) request.set_since_ms(query.since->time_since_epoch().count());
      const auto reader = connection.stub().History(&context, request);
      for (v1::PastChanges piece; reader->Read(&piece);) {
        link_.bind_to_table_of(piece);
        for (const auto& change : piece.changes()) {
          if (visit(value_of(change))) {
            given_through = change.revision();
            continue;
          }
          context.TryCancel();
          reader->Finish();
          return grpc::Status::OK;
        }
      }
      grpc::Status status = reader->Finish();
      if (given_through != 0 && !status.ok())
        fail({status.error_code(), "the history broke off: " + status.error_message()});
      return status;
    });
  }

  std::uint64_t list_at(std::string_view table, const Moment& moment, const Write& write,
                        RuleForm form) override {
    return read_text(write, [&](Stub& stub, ClientContext& context) {
      auto request = scoped<v1::ListAtRequest>();
      if (table != request.scope().table()) request.mutable_scope()->clear_table_id();
      request.mutable_scope()->set_table(std::string(table));
      request.mutable_scope()->set_in_words(form == RuleForm::kWords);
      request.mutable_scope()->set_side(message_of(moment.side));
      if (moment.revision) request.set_revision(*moment.revision);
      if (moment.time) request.set_time_ms(moment.time->time_since_epoch().count());
      return stub.ListAt(&context, request);
    });
  }

  std::vector<ClusterEvent> events(std::optional<LogTime> since) override {
    auto request = scoped<v1::HistoryRequest>();
    if (since) request.set_since_ms(since->time_since_epoch().count());
    const v1::ClusterEvents out = ask(&Stub::ListEvents, request);
    std::vector<ClusterEvent> all;
    for (const auto& event : out.events())
      all.push_back(
          {cluster::Position{event.position()}, time_of(event.time_ms()), event.author(), event.text()});
    return all;
  }

  ChangeReceipt revert(std::uint64_t revision) override {
    auto request = scoped<v1::UndoRequest>();
    request.set_revision(revision);
    v1::Undo plan;
    link_.ask([&](Connection& connection, ClientContext& context) {
      connection.follow_heartbeat();
      return connection.stub().PlanUndo(&context, request, &plan);
    });
    link_.bind_to_table_of(plan);
    const Undo undo = value_of(plan);
    if (!undo.conflict.empty()) return undo.refusal();
    if (!undo.revision_to_load) return change(undo.edits);
    std::string text;
    list_at(
        link_.scope().table(), {.revision = undo.revision_to_load},
        [&](std::string_view piece) { text += piece; }, RuleForm::kColumns);
    std::vector<RuleLine> lines;
    std::istringstream listed(std::move(text));
    for (std::string line; std::getline(listed, line);) {
      if (!line.starts_with('#')) lines.push_back(parse_rule_line(line));
    }
    std::ranges::sort(lines, {}, &RuleLine::key);
    return load(lines, {.if_revision = revision, .rule_bytes = undo.rule_bytes}, nullptr);
  }

  std::vector<TableInfo> tables() override {
    const v1::Tables out = ask(&Stub::ListTables, link_.scope());
    std::vector<TableInfo> all;
    for (const auto& table : out.tables()) {
      all.push_back({table.name(), table.id(), table.revision(), table.rules(), table.used_bytes(),
                     table.size_bytes()});
      all.back().unfinished_restore = table.unfinished_restore();
      if (table.has_quota_bytes()) all.back().quota_bytes = table.quota_bytes();
      all.back().staged_on = {table.staged_on().begin(), table.staged_on().end()};
      all.back().placed_on = {table.placed_on().begin(), table.placed_on().end()};
      all.back().is_held = !table.is_elsewhere();
    }
    return all;
  }

  std::vector<RuleLine> look_up(std::span<const WidePacket> packets) override {
    const v1::Answers out = answers_for(packets, true);
    std::vector<RuleLine> lines;
    for (const std::string& rule : out.rules())
      lines.push_back(rule.empty() ? RuleLine{} : parse_rule_line(rule));
    return lines;
  }

  void print_answers(const std::filesystem::path& packets) override {
    classifier::print_answers(
        [this](std::span<const WidePacket> batch, std::vector<std::uint32_t>& numbers) {
          const v1::Answers out = answers_for(batch, false);
          numbers.assign(out.numbers().begin(), out.numbers().end());
        },
        answers_for({}, false).only_ipv4() ? Family::kIpv4 : Family::kAny, packets, stdout);
  }

  void watch(std::optional<std::uint64_t> after, const Watcher& watcher) override {
    auto request = scoped<v1::WatchRequest>();
    if (after) request.set_after_revision(*after);
    for (bool wanted = true; wanted;) {
      link_.ask([&](Connection& connection, ClientContext& context) {
        const auto reader = connection.stub().Watch(&context, request);
        std::uint64_t messages = 0;  // The first comes before the server has looked for changes.
        for (v1::Watched in; wanted && reader->Read(&in); ++messages) {
          std::vector<service::PrintedChange> changes;
          for (const auto& event : in.events()) changes.push_back(value_of(event));
          request.set_after_revision(in.revision());
          request.set_after_time_ms(in.time_ms());
          request.set_table_id(in.table_id());
          link_.bind(in.table_id());
          wanted = watcher(in.revision(), changes);
        }
        if (!wanted) context.TryCancel();
        grpc::Status status = reader->Finish();
        if (!wanted) return grpc::Status::OK;
        if (messages < 2 || ends_watch(status, context)) return status;
        // A stream that has worked earns a whole new timeout. If the cause lasts, the next call meets it too.
        link_.move();
        return grpc::Status::OK;
      });
    }
  }

  RuleCounts counters() override {
    v1::Scope scope = link_.scope();
    const v1::Counters out = ask_current(&Stub::ReadCounters, scope, scope);
    RuleCounts counts{{}, {out.missing_hosts().begin(), out.missing_hosts().end()}};
    for (const auto& rule : out.rules()) counts.rules.push_back(value_of(rule));
    return counts;
  }

  // A server that does not know a setting must refuse the request, so one with settings is of another kind.
  ChangeReceipt create_table(std::string_view name, const TableSettings& settings) override {
    if (settings.quota_bytes || settings.placed_on) return send_settings(name, settings, true);
    return change_tables(&v1::SwitchRequest::mutable_create_table, name);
  }
  ChangeReceipt set_table(std::string_view name, const TableSettings& settings) override {
    return send_settings(name, settings, false);
  }
  ChangeReceipt delete_table(std::string_view name) override {
    return change_tables(&v1::SwitchRequest::mutable_delete_table, name);
  }

  std::string status(bool json) override {
    auto request = scoped<v1::StatusRequest>();
    request.set_json(json);
    return ask_current(&Stub::GetStatus, request, *request.mutable_scope()).text();
  }
  ChangeReceipt label_host(std::string_view host, const std::vector<std::string>& changes) override {
    v1::HostLabelling asked;
    asked.set_host(as_text(host));
    for (const std::string& change : changes) asked.add_changes(as_text(change));
    const auto step = [&](v1::SwitchRequest& request) {
      return (*request.mutable_label_host() = asked).mutable_scope();
    };
    return change_tables(step, kMainTableName);
  }
  ChangeReceipt step_rollout(const service::RolloutStep& step) override {
    v1::SwitchRequest request;
    fill(*request.mutable_step_rollout(), {step.kind, as_text(step.selector), step.if_revision});
    v1::Loaded out;
    return switch_on_holder(link_.scope().table(), out, [&](const v1::Scope& scope, SwitchStream& stream) {
      *request.mutable_step_rollout()->mutable_scope() = scope;
      stream.Write(request);
    });
  }
  RolloutStatus rollout_status() override {
    const v1::Rollout out = ask(&Stub::GetRollout, link_.scope());
    link_.bind_to_table_of(out);
    return value_of(out);
  }
  service::SetService& sets() override { return *sets_; }

  std::vector<cluster::ListedHost> list_hosts() override {
    return value_of(ask(&Stub::ListHosts, link_.scope()));
  }
  void set_host_address(std::string_view host, std::string_view address) override {
    auto request = scoped<v1::HostAddress>();
    request.set_name(std::string(host));
    request.set_address(std::string(address));
    ask(&Stub::SetHostAddress, request);
  }
  cluster::UpgradeStatus upgrade_status() override { return value_of(ask(&Stub::GetUpgrade, link_.scope())); }
  cluster::UpgradeStatus finish_upgrade() override {
    return value_of(ask(&Stub::FinishUpgrade, link_.scope()));
  }

  Texts settings() override {
    const v1::Settings out = ask(&Stub::GetSettings, link_.scope());
    return {out.values().begin(), out.values().end()};
  }

  // A request that may have been logged is only ever sent again with the same version, so it is logged once.
  void set_setting(std::string_view key, std::string_view value) override {
    auto request = scoped<v1::SettingRequest>();
    request.set_key(std::string(key));
    request.set_value(std::string(value));
    bool may_be_logged = false;
    bool is_replaced = false;
    const auto attempt = [&](Connection& connection, ClientContext& context) {
      v1::Settings out;
      if (!may_be_logged) {
        if (grpc::Status status = read_settings(connection, out); !status.ok()) return status;
        request.set_version(out.version());
      }
      const grpc::Status status = connection.stub().SetSetting(&context, request, &out);
      const bool aborted = status.error_code() == grpc::StatusCode::ABORTED;
      is_replaced = aborted && may_be_logged;
      if (!aborted && !rejection_of(status, context)) may_be_logged = true;
      return is_replaced ? grpc::Status::OK : status;
    };
    try {
      link_.ask(attempt);
    } catch (const std::runtime_error& error) {
      if (!may_be_logged) throw;
      throw cluster::Error(fmt::format("the setting may have been made: {}", error.what()));
    }
    if (is_replaced) throw cluster::Error(cluster::kSettingIsUnknown);
  }

  std::string hand_over(std::string_view successor) override {
    auto request = scoped<v1::HandOverRequest>();
    request.set_successor(std::string(successor));
    return ask(&Stub::HandOver, request).root();
  }

  BackupEnd back_up(const std::filesystem::path& folder) override { return receive_backup(link_, folder); }
  std::vector<cluster::CoordinatorInfo> list_coordinators() override {
    return value_of(ask(&Stub::ListCoordinators, link_.scope()));
  }
  Texts add_coordinator(const cluster::Member& newcomer) override {
    auto request = scoped<v1::AddCoordinatorRequest>();
    request.set_name(newcomer.name);
    request.set_address(newcomer.address);
    request.set_port(newcomer.port);
    request.set_site(newcomer.site);
    const v1::Files out = ask(&Stub::AddCoordinator, request);
    return {out.contents().begin(), out.contents().end()};
  }
  void remove_coordinators(const std::vector<std::string>& names) override {
    auto request = scoped<v1::CoordinatorNames>();
    request.mutable_names()->Add(names.begin(), names.end());
    ask(&Stub::RemoveCoordinators, request);
  }

  Texts add_hosts(std::span<const cluster::Member> hosts) override {
    auto request = scoped<v1::AddHostsRequest>();
    for (const cluster::Member& host : hosts) {
      v1::AddHostsRequest::Host& added = *request.add_hosts();
      added.set_name(host.name);
      added.set_address(host.address);
      added.set_port(host.port);
      added.set_site(host.site);
    }
    v1::Files out;
    // A request that may have been logged is not sent again, since it could undo a later removal. So a read
    // finds a server that answers first.
    link_.ask([&](Connection& connection, ClientContext& context) {
      v1::Settings unused;
      if (grpc::Status status = read_settings(connection, unused); !status.ok()) return status;
      grpc::Status status = connection.stub().AddHosts(&context, request, &out);
      if (status.ok() || rejection_of(status, context)) return status;
      throw cluster::Error("the hosts may have been added; run the command again for their files: " +
                           status.error_message());
    });
    return {out.contents().begin(), out.contents().end()};
  }

 private:
  template <typename In, typename Out>
  using Method = grpc::Status (Stub::*)(ClientContext*, const In&, Out*);

  template <typename Request>
  Request scoped() const {
    Request request;
    *request.mutable_scope() = link_.scope();
    return request;
  }

  template <typename In, typename Out>
  Out ask(Method<In, Out> method, const In& in) {
    Out out;
    link_.ask([&](Connection& connection, ClientContext& context) {
      return (connection.stub().*method)(&context, in, &out);
    });
    return out;
  }

  // `open` begins a call that answers with ListPieces, of which the last has the revision. Once a part has
  // been written, another server's text could not follow it.
  template <typename Open>
  std::uint64_t read_text(const Write& write, Open open) {
    v1::ListPiece piece;
    link_.ask([&](Connection& connection, ClientContext& context) {
      connection.follow_heartbeat();
      const auto reader = open(connection.stub(), context);
      bool begun = false;
      for (; reader->Read(&piece); begun = true) write(piece.text());
      grpc::Status status = reader->Finish();
      if (begun && !status.ok()) fail({status.error_code(), "the list broke off: " + status.error_message()});
      return status;
    });
    link_.bind_to_table_of(piece);
    return piece.revision();
  }

  grpc::Status read_settings(Connection& connection, v1::Settings& out) const {
    ClientContext context;
    return connection.stub().GetSettings(&context, link_.scope(), &out);
  }

  // Has `send` begin a change, and then shows the server that this process lives.
  ChangeReceipt switch_table(const Link::Route& route, v1::Loaded& out,
                             const std::function<void(const v1::Scope&, SwitchStream&)>& send) {
    route.connection->follow_heartbeat();
    ClientContext context;
    const auto stream = route.connection->stub().Switch(&context);
    send(route.scope, *stream);
    v1::SwitchRequest answer;
    for (v1::SwitchReply reply; stream->Read(&reply);) {
      if (reply.has_loaded()) {
        out = reply.loaded();
      } else {
        answer.set_answer(reply.question());
        stream->Write(answer);
      }
    }
    const grpc::Status status = stream->Finish();
    return out.has_receipt() ? link_.receive(out.receipt()) : link_.lose(status, context);
  }

  // The same, on one server after another while they lack the table. `table` is as for Link::route_for().
  ChangeReceipt switch_on_holder(const std::string& table, v1::Loaded& out,
                                 const std::function<void(const v1::Scope&, SwitchStream&)>& send) {
    for (std::size_t tries = 1;; ++tries, out.Clear()) {
      ChangeReceipt receipt = switch_table(link_.route_for(table), out, send);
      if (!link_.may_do_better(receipt) || tries == link_.servers()) return receipt;
    }
  }

  ChangeReceipt send_settings(std::string_view name, const TableSettings& settings, bool creates) {
    if (settings.placed_on && !is_printable(*settings.placed_on))
      throw InputError("a selector is plain text");
    const auto step = [&](v1::SwitchRequest& request) {
      v1::TableSettings& asked = *request.mutable_set_table();
      asked.set_create(creates);
      if (settings.placed_on) asked.set_placed_on(*settings.placed_on);
      if (settings.quota_bytes) asked.set_quota_bytes(*settings.quota_bytes);
      return asked.mutable_scope();
    };
    return change_tables(step, name);
  }

  // `step` fills in the request, and gives the place for its scope.
  ChangeReceipt change_tables(const std::function<v1::Scope*(v1::SwitchRequest&)>& step,
                              std::string_view name) {
    if (!is_printable(name)) throw InputError("a table's name has only letters, digits, '.', '_' and '-'");
    v1::Loaded out;
    return switch_on_holder("", out, [&](v1::Scope scope, SwitchStream& stream) {
      scope.set_table(std::string(name));
      scope.clear_table_id();
      v1::SwitchRequest request;
      *step(request) = scope;
      stream.Write(request);
    });
  }

  // A host that gets no changes answers only if no other server's host does better. `scope` is that of `in`.
  template <typename In, typename Out>
  Out ask_current(Method<In, Out> method, const In& in, v1::Scope& scope) {
    const bool is_long = in.ByteSizeLong() > Connection::kShortUploadBytes;
    Out out;
    std::size_t tries = 0;
    link_.ask(
        [&](Connection& connection, ClientContext& context) {
          ++tries;
          scope.set_only_if_current(link_.servers() > 1 && tries <= link_.servers());
          if (is_long) connection.follow_heartbeat();
          return (connection.stub().*method)(&context, in, &out);
        },
        link_.servers() > 1 ? 2 : 1);
    if constexpr (requires { out.table_id(); }) link_.bind_to_table_of(out);
    return out;
  }

  v1::Answers answers_for(std::span<const WidePacket> packets, bool whole_rules) {
    auto request = scoped<v1::LookUpRequest>();
    request.set_whole_rules(whole_rules);
    for (const WidePacket& packet : packets) fill(*request.add_packets(), packet);
    return ask_current(&Stub::LookUp, request, *request.mutable_scope());
  }

  Link link_;
  ChangeStream stream_{link_};
  const std::unique_ptr<service::SetService> sets_ =
      sets_of_servers(link_, std::bind_front(&GrpcClient::switch_table, this));
};

}  // namespace

std::unique_ptr<Client> connect(const Servers& target, std::chrono::milliseconds timeout,
                                const RuleScope& scope) {
  // The API would take an empty name for `main`, and carries only UTF-8.
  if (scope.table.empty() || !is_printable(scope.table)) refuse_table(scope.table);
  require_author(scope.author);
  return std::make_unique<GrpcClient>(target, timeout, scope);
}

}  // namespace gracetree::remote
