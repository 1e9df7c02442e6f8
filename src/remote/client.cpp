#include <fmt/format.h>

#include "classifier/cluster/client/host_tables.hpp"
#include "classifier/text/input.hpp"
#include "classifier/text/print_answers.hpp"
#include "remote/change_stream.hpp"
#include "remote/convert.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;
using grpc::ClientContext;
using Stub = Link::Stub;

class GrpcClient final : public Client {
 public:
  GrpcClient(const Servers& target, std::chrono::milliseconds timeout, const RuleScope& scope)
      : link_(target, timeout, scope) {}

  void submit(std::span<const RuleEdit> edits, RuleClient::Done done, const ChangeOptions& options) override {
    stream_.submit(edits, std::move(done), options);
  }

  ChangeReceipt load(Lines lines, const LoadOptions& options, LoadPreview* preview) override {
    const Link::Route route = link_.route();
    v1::LoadPiece piece;
    v1::LoadPiece::Options& asked = *piece.mutable_options();
    *asked.mutable_scope() = route.scope;
    if (options.if_revision) asked.set_if_revision(*options.if_revision);
    asked.set_rule_bytes(options.rule_bytes);
    asked.set_dry_run(preview != nullptr);
    asked.set_allow_empty(true);
    ClientContext context;
    v1::Loaded out;
    const auto writer = route.stub.Load(&context, &out);
    for (auto next = lines.begin();; piece.Clear()) {
      while (next != lines.end() && piece.text().size() < kPieceBytes)
        append_rule_line(*piece.mutable_text(), *next++);
      piece.set_last(next == lines.end());
      if (!writer->Write(piece) || piece.last()) break;
    }
    writer->WritesDone();
    if (const grpc::Status status = writer->Finish(); !status.ok()) return link_.lose(status);
    if (preview != nullptr)
      *preview = {out.receipt().revision(), out.inserted(), out.deleted(), out.changed(), out.renumbered()};
    return link_.receive(out.receipt());
  }

  ChangeReceipt roll_back(const LoadOptions& options) override {
    const Link::Route route = link_.route();
    v1::RollBackRequest request;
    *request.mutable_scope() = route.scope;
    if (options.if_revision) request.set_if_revision(*options.if_revision);
    return send_once(route.stub, &Stub::RollBack, request);
  }

  service::Waited wait(cluster::Position position, service::Hosts hosts) override {
    auto request = scoped<v1::WaitRequest>();
    request.set_position(static_cast<std::uint64_t>(position));
    request.set_healthy(hosts == service::Hosts::kHealthy);
    const v1::Waited out = ask(&Stub::Wait, request);
    return {out.reached(), cluster::Position{out.through()}, {out.left_out().begin(), out.left_out().end()}};
  }

  std::uint64_t revision() override {
    const std::vector<TableInfo> all = tables();
    const auto own = std::ranges::find(all, link_.scope().table(), &TableInfo::name);
    if (own == all.end()) refuse_table(link_.scope().table());
    return own->revision;
  }

  // Once a part has been written, another server's list could not follow it.
  std::uint64_t list(const Write& write) override {
    v1::ListPiece piece;
    link_.ask([&](Stub& stub, ClientContext& context) {
      const auto reader = stub.List(&context, link_.scope());
      bool begun = false;
      for (; reader->Read(&piece); begun = true) write(piece.text());
      grpc::Status status = reader->Finish();
      if (begun && !status.ok()) fail(status);
      return status;
    });
    return piece.revision();
  }

  std::vector<TableInfo> tables() override {
    const v1::Tables out = ask(&Stub::ListTables, link_.scope());
    std::vector<TableInfo> all;
    for (const auto& table : out.tables())
      all.push_back({table.name(), table.id(), table.revision(), table.rules(), table.used_bytes()});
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
        Family::kAny, packets, stdout);
  }

  void watch(std::optional<std::uint64_t> after, const Watcher& watcher) override {
    auto request = scoped<v1::WatchRequest>();
    if (after) request.set_after_revision(*after);
    for (bool wanted = true; wanted;) {
      link_.ask([&](Stub& stub, ClientContext& context) {
        const auto reader = stub.Watch(&context, request);
        bool begun = false;
        for (v1::Watched in; wanted && reader->Read(&in); begun = true) {
          std::vector<service::PrintedChange> changes;
          for (const auto& event : in.events()) changes.push_back(value_of(event));
          request.set_after_revision(in.revision());
          request.set_table_id(in.table_id());
          wanted = watcher(in.revision(), changes);
        }
        if (!wanted) context.TryCancel();
        grpc::Status status = reader->Finish();
        // A stream that has worked earns a whole new timeout.
        return !wanted || (begun && status.error_code() == grpc::StatusCode::UNAVAILABLE) ? grpc::Status::OK
                                                                                          : status;
      });
    }
  }

  RuleCounts counters() override {
    const v1::Counters out = ask(&Stub::ReadCounters, link_.scope());
    RuleCounts counts{{}, {out.missing_hosts().begin(), out.missing_hosts().end()}};
    for (const auto& rule : out.rules())
      counts.rules.push_back({{rule.number()}, rule.packets(), rule.bytes()});
    return counts;
  }

  ChangeReceipt create_table(std::string_view name) override {
    return change_tables(&Stub::CreateTable, name);
  }
  ChangeReceipt delete_table(std::string_view name) override {
    return change_tables(&Stub::DeleteTable, name);
  }

  Texts settings() override {
    const v1::Settings out = ask(&Stub::GetSettings, link_.scope());
    return {out.values().begin(), out.values().end()};
  }

  void set_setting(std::string_view key, std::string_view value) override {
    auto request = scoped<v1::SettingRequest>();
    request.set_key(std::string(key));
    request.set_value(std::string(value));
    link_.ask([&](Stub& stub, ClientContext& context) {
      ClientContext reading;
      v1::Settings out;
      if (grpc::Status status = stub.GetSettings(&reading, link_.scope(), &out); !status.ok()) return status;
      request.set_version(out.version());
      return stub.SetSetting(&context, request, &out);
    });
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
    const v1::Files out = ask(&Stub::AddHosts, request);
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
    link_.ask([&](Stub& stub, ClientContext& context) { return (stub.*method)(&context, in, &out); });
    return out;
  }

  template <typename In>
  ChangeReceipt send_once(Stub& stub, Method<In, v1::Receipt> method, const In& in) {
    ClientContext context;
    v1::Receipt out;
    const grpc::Status status = (stub.*method)(&context, in, &out);
    return status.ok() ? link_.receive(out) : link_.lose(status);
  }

  ChangeReceipt change_tables(Method<v1::Scope, v1::Receipt> method, std::string_view name) {
    Link::Route route = link_.route_for("");
    route.scope.set_table(std::string(name));
    return send_once(route.stub, method, route.scope);
  }

  v1::Answers answers_for(std::span<const WidePacket> packets, bool whole_rules) {
    auto request = scoped<v1::LookUpRequest>();
    request.set_whole_rules(whole_rules);
    for (const WidePacket& packet : packets) fill(*request.add_packets(), packet);
    return ask(&Stub::LookUp, request);
  }

  Link link_;
  ChangeStream stream_{link_};
};

}  // namespace

std::unique_ptr<Client> connect(const Servers& target, std::chrono::milliseconds timeout,
                                const RuleScope& scope) {
  if (scope.table.empty()) refuse_table(scope.table);  // The API would take it for `main`.
  return std::make_unique<GrpcClient>(target, timeout, scope);
}

}  // namespace gracetree::remote
