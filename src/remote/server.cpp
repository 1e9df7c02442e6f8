// Serves each call on a thread of its own, through the host's agent, as a local writer would make it.
#include <fmt/format.h>
#include <gracetree.grpc.pb.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>
#include <sys/mman.h>

#include <thread>

#include "cluster/client/settings.hpp"
#include "cluster/config/certificates.hpp"
#include "cluster/config/settings.hpp"
#include "cluster/io/files.hpp"
#include "remote/callers.hpp"
#include "remote/convert.hpp"
#include "remote/remote.hpp"
#include "service/new_hosts.hpp"
#include "service/receipt_queue.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;
using namespace std::chrono_literals;
using grpc::ServerContext;
using grpc::StatusCode;

constexpr int kMostCalls = 1000;
constexpr auto kWaitSlice = 200ms;

struct Refusal : std::runtime_error {
  Refusal(StatusCode given, const std::string& why) : std::runtime_error(why), code(given) {}
  StatusCode code;
};

enum class Need : std::uint8_t { kRead, kWriteAny, kWrite, kAdminister };

std::string table_of(const v1::Scope& scope) {
  return scope.table().empty() ? std::string(kMainTableName) : scope.table();
}

std::chrono::milliseconds timeout_of(const v1::Scope& scope) {
  return scope.timeout_ms() != 0 ? std::chrono::milliseconds(scope.timeout_ms()) : 10s;
}

std::chrono::steady_clock::time_point deadline_of(const v1::Scope& scope) {
  return std::chrono::steady_clock::now() + timeout_of(scope);
}

grpc::Status answer(const std::function<void()>& work) try {
  work();
  return grpc::Status::OK;
} catch (const Refusal& refusal) {
  return {refusal.code, refusal.what()};
} catch (const Stranger& error) {
  return {StatusCode::UNAUTHENTICATED, error.what()};
} catch (const InputError& error) {
  return {StatusCode::INVALID_ARGUMENT, error.what()};
} catch (const std::exception& error) {
  return {StatusCode::UNAVAILABLE, error.what()};
}

void submit(service::Service& service, service::ReceiptQueue& queue, const v1::Change& change,
            std::vector<RuleEdit>& edits) {
  edits.clear();
  try {
    if (std::cmp_greater(change.edits_size(), kMaxEditsInRecord))
      throw InputError(fmt::format("a change has at most {} edits", kMaxEditsInRecord));
    for (const std::string& text : change.edits()) edits.push_back(parse_edit(text));
  } catch (const InputError& error) {
    return queue.fill(queue.add({}), {.effect = Effect::kRefused,
                                      .rejection = Rejection::kMalformed,
                                      .edit = static_cast<std::uint32_t>(edits.size()),
                                      .reason = error.what()});
  }
  service.submit(
      edits, [&queue, place = queue.add(edits)](const ChangeReceipt& receipt) { queue.fill(place, receipt); },
      {.if_revision = if_revision_of(change), .emergency = change.emergency()});
}

// `piece` is the first. The text goes through a file in memory, so that it is read as any rule file is.
std::vector<RuleLine> receive_rules(grpc::ServerReader<v1::LoadPiece>& reader, v1::LoadPiece piece,
                                    std::uint64_t most_bytes) {
  const std::uint32_t step = std::max(piece.options().step(), 1U);
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(fdopen(memfd_create("rules", MFD_CLOEXEC), "w"),
                                                             std::fclose);
  for (std::uint64_t bytes = 0;;) {
    const std::string& text = piece.text();
    if ((bytes += text.size()) > most_bytes) throw InputError("the rule file is larger than the host's heap");
    if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() ||
        std::fflush(file.get()) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot keep the rule file");
    if (piece.last()) break;
    if (!reader.Read(&piece)) throw InputError("the stream ended before its last piece");
    if (piece.has_options()) throw InputError("only a load's first piece has options");
  }
  if (reader.Read(&piece)) throw InputError("a piece follows the last");
  const std::string path = fmt::format("/proc/self/fd/{}", fileno(file.get()));
  try {
    return read_rule_file(path, step);
  } catch (const InputError& error) {
    const std::string why = error.what();
    throw InputError(why.starts_with(path) ? "rules" + why.substr(path.size()) : why);
  }
}

void require(const cluster::ClientRights& rights, Need need, const std::string& table) {
  const auto refuse = [&](std::string_view why) {
    throw Refusal(StatusCode::PERMISSION_DENIED, fmt::format("client {} {}", rights.name, why));
  };
  if (rights.administers) return;
  if (need == Need::kAdminister) refuse("is not an administrator");
  if (need == Need::kWriteAny && rights.tables.empty())
    refuse("is not an administrator, and may change no table");
  if (need == Need::kWrite && std::ranges::count(rights.tables, table) == 0)
    refuse(fmt::format("may not change the table {:?}", table.substr(0, kMaxTableNameBytes)));
}

class Server final : public v1::Rules::Service {
 public:
  Server(std::filesystem::path file, const cluster::Config& config, cluster::MemberIndex host,
         Callers& callers)
      : file_(std::move(file)), config_(config), host_(host), callers_(callers) {}

  grpc::Status Begin(ServerContext* call, const v1::Scope* scope, v1::Session* out) override {
    return answer([&] {
      const Need need = scope->table().empty() ? Need::kWriteAny : Need::kWrite;
      RuleClient client(config_, host_, {.timeout = timeout_of(*scope), .wait_for_room = true},
                        {.author = admit(*call, *scope, need).author});
      const ChangeReceipt receipt = client.begin_session(scope->session());
      if (receipt.rejection == Rejection::kMalformed) throw InputError("there is no such session");
      if (!receipt) throw cluster::Error(receipt.reason);
      out->set_id(static_cast<std::uint64_t>(receipt.position));
    });
  }

  grpc::Status Apply(ServerContext* call,
                     grpc::ServerReaderWriter<v1::Receipts, v1::Changes>* stream) override {
    return answer([&] {
      v1::Changes in;
      if (!stream->Read(&in)) return;
      const auto service = open(*call, in.scope(), Need::kWrite);
      in.clear_scope();
      stream->SendInitialMetadata();
      service::ReceiptQueue queue;
      // This thread takes every receipt, also once the client has gone, so no callback outlasts the queue.
      const std::jthread answerer([&](const std::stop_token& stop) {
        const std::stop_callback closing(stop, [&] { queue.close(); });
        v1::Receipts out;
        for (std::vector<ChangeReceipt> ready; !(ready = queue.take()).empty(); out.Clear()) {
          for (const ChangeReceipt& receipt : ready) fill(*out.add_receipts(), receipt);
          stream->Write(out);
        }
      });
      std::vector<RuleEdit> edits;
      do {
        rights_of(*call);
        if (in.has_scope()) throw InputError("only a stream's first message has a scope");
        for (const v1::Change& change : in.changes()) submit(*service, queue, change, edits);
      } while (stream->Read(&in));
    });
  }

  grpc::Status Load(ServerContext* call, grpc::ServerReader<v1::LoadPiece>* reader,
                    v1::Loaded* out) override {
    return answer([&] {
      v1::LoadPiece first;
      reader->Read(&first);
      const v1::LoadPiece::Options& options = first.options();
      admit(*call, options.scope(), Need::kWrite);
      const std::vector<RuleLine> lines = receive_rules(*reader, first, config_.heap_bytes);
      if (lines.empty() && !options.allow_empty())
        throw InputError(
            "the file has no rules, and loading it would delete them all; if you mean that, set allow_empty");
      LoadPreview preview;
      const std::uint32_t bytes = options.rule_bytes() != 0 ? options.rule_bytes() : kMinRuleBytes;
      ChangeReceipt receipt =
          open(*call, options.scope(), Need::kWrite)
              ->load(lines, {if_revision_of(options), bytes}, options.dry_run() ? &preview : nullptr);
      if (receipt && options.dry_run()) receipt.revision = preview.revision;
      fill(*out->mutable_receipt(), receipt);
      out->set_inserted(preview.inserted);
      out->set_deleted(preview.deleted);
      out->set_changed(preview.changed);
      out->set_renumbered(preview.renumbered);
    });
  }

  grpc::Status RollBack(ServerContext* call, const v1::RollBackRequest* in, v1::Receipt* out) override {
    return answer(
        [&] { fill(*out, open(*call, in->scope(), Need::kWrite)->roll_back({if_revision_of(*in)})); });
  }

  grpc::Status Wait(ServerContext* call, const v1::WaitRequest* in, v1::Waited* out) override {
    return answer([&] {
      const service::Waited waited = wait_while_wanted(*call, *in);
      out->set_reached(waited.reached);
      out->set_through(static_cast<std::uint64_t>(waited.through));
      out->mutable_left_out()->Add(waited.left_out.begin(), waited.left_out.end());
    });
  }

  grpc::Status List(ServerContext* call, const v1::Scope* scope,
                    grpc::ServerWriter<v1::ListPiece>* writer) override {
    return answer([&] {
      v1::ListPiece last;
      last.set_revision(open(*call, *scope, Need::kRead)->list([&](std::string_view text) {
        for (v1::ListPiece piece; !text.empty(); text.remove_prefix(piece.text().size())) {
          piece.set_text(std::string(text.substr(0, kPieceBytes)));
          if (!writer->Write(piece)) throw Refusal(StatusCode::CANCELLED, "the client has gone");
        }
      }));
      writer->Write(last);
    });
  }

  grpc::Status LookUp(ServerContext* call, const v1::LookUpRequest* in, v1::Answers* out) override {
    return answer([&] {
      const auto service = open(*call, in->scope(), Need::kRead);
      if (in->packets_size() > kMaxPackets)
        throw InputError(fmt::format("a call looks up at most {} packets", kMaxPackets));
      std::vector<WidePacket> packets;
      for (const v1::Packet& packet : in->packets()) packets.push_back(value_of(packet));
      for (const RuleLine& line : service->look_up(packets)) {
        out->add_numbers(line.key.number);
        if (in->whole_rules()) out->add_rules(line.key.number != 0 ? format_rule_line(line) : "");
      }
    });
  }

  grpc::Status Watch(ServerContext* call, const v1::WatchRequest* in,
                     grpc::ServerWriter<v1::Watched>* writer) override {
    return answer([&] {
      const auto service = open(*call, in->scope(), Need::kRead);
      if (in->has_table_id() && in->table_id() != service->table().id())
        throw Refusal(StatusCode::OUT_OF_RANGE, "the table has been deleted");
      bool begun = false;
      const auto send = [&](std::uint64_t revision, std::span<const service::PrintedChange> changes) {
        rights_of(*call);
        begun = true;
        v1::Watched out;
        out.set_revision(revision);
        out.set_table_id(service->table().id());
        for (const service::PrintedChange& change : changes) fill(*out.add_events(), change);
        return writer->Write(out);
      };
      try {
        service->watch(in->has_after_revision() ? std::optional(in->after_revision()) : std::nullopt, send);
      } catch (const cluster::Error& error) {
        throw Refusal(begun ? StatusCode::OUT_OF_RANGE : StatusCode::UNAVAILABLE, error.what());
      }
    });
  }

  grpc::Status ReadCounters(ServerContext* call, const v1::Scope* scope, v1::Counters* out) override {
    return answer([&] {
      const RuleCounts counts = open(*call, *scope, Need::kRead)->counters();
      for (const auto& [key, packets, bytes] : counts.rules) {
        v1::Counters::Count& count = *out->add_rules();
        count.set_number(key.number);
        count.set_packets(packets);
        count.set_bytes(bytes);
      }
      out->mutable_missing_hosts()->Add(counts.missing_hosts.begin(), counts.missing_hosts.end());
    });
  }

  grpc::Status ListTables(ServerContext* call, const v1::Scope* scope, v1::Tables* out) override {
    return answer([&] {
      for (const TableInfo& info : open_main(*call, *scope, Need::kRead)->tables()) {
        v1::Tables::Table& table = *out->add_tables();
        table.set_name(info.name);
        table.set_id(info.id);
        table.set_revision(info.revision);
        table.set_rules(info.rules);
        table.set_used_bytes(info.used_bytes);
      }
    });
  }

  grpc::Status CreateTable(ServerContext* call, const v1::Scope* scope, v1::Receipt* out) override {
    return answer(
        [&] { fill(*out, open_main(*call, *scope, Need::kAdminister)->create_table(scope->table())); });
  }

  grpc::Status DeleteTable(ServerContext* call, const v1::Scope* scope, v1::Receipt* out) override {
    return answer(
        [&] { fill(*out, open_main(*call, *scope, Need::kAdminister)->delete_table(scope->table())); });
  }

  grpc::Status GetSettings(ServerContext* call, const v1::Scope* scope, v1::Settings* out) override {
    return answer([&] {
      admit(*call, *scope, Need::kRead);
      cluster::Session agent(config_, host_, {.timeout = timeout_of(*scope)});
      const auto root = cluster::confirmed_status(agent, deadline_of(*scope));
      out->mutable_values()->insert(root.settings.begin(), root.settings.end());
      out->set_version(root.settings_version);
    });
  }

  grpc::Status SetSetting(ServerContext* call, const v1::SettingRequest* in, v1::Settings* out) override {
    return answer([&] {
      admit(*call, in->scope(), Need::kAdminister);
      try {
        cluster::require_setting(in->key());
        (*out->mutable_values())[in->key()] =
            cluster::spell_setting(in->key(), cluster::parse_setting(in->key(), in->value()));
      } catch (const cluster::Error& error) {
        throw InputError(error.what());
      }
      cluster::Session agent(config_, host_, {.timeout = timeout_of(in->scope())});
      if (!cluster::set_at_version(agent, in->key(), in->value(), in->version(), deadline_of(in->scope())))
        throw Refusal(StatusCode::ABORTED, "the settings are at another version; read them again");
    });
  }

  grpc::Status AddHosts(ServerContext* call, const v1::AddHostsRequest* in, v1::Files* out) override {
    return answer([&] {
      admit(*call, in->scope(), Need::kAdminister);
      std::vector<cluster::Member> hosts;
      for (const auto& host : in->hosts()) {
        if (host.port() > UINT16_MAX) throw InputError("a port is at most 65535");
        hosts.push_back({.name = host.name(),
                         .address = host.address(),
                         .port = static_cast<std::uint16_t>(host.port()),
                         .site = host.site()});
      }
      const std::lock_guard lock(adding_hosts_);
      const auto files = service::add_hosts_for_another(file_, hosts, timeout_of(in->scope()));
      out->mutable_contents()->insert(files.begin(), files.end());
    });
  }

 private:
  // A stream asks again as it goes, so that a revocation ends it.
  cluster::ClientRights rights_of(const ServerContext& call) {
    const auto pems = call.auth_context()->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
    return callers_.rights_of(pems.empty() ? "" : std::string_view(pems[0].data(), pems[0].size()));
  }

  RuleScope admit(const ServerContext& call, const v1::Scope& scope, Need need) {
    const cluster::ClientRights rights = rights_of(call);
    const std::string table = table_of(scope);
    if (need == Need::kRead) return {table};
    require(rights, need, table);
    return {table, scope.author().empty() ? rights.name : rights.name + '/' + scope.author(),
            scope.session()};
  }

  std::shared_ptr<service::HostService> open(const ServerContext& call, const v1::Scope& scope, Need need) {
    auto service = callers_.connect(admit(call, scope, need), timeout_of(scope));
    rights_of(call);
    return service;
  }
  // For a call that does not need the scope's table to exist.
  std::shared_ptr<service::HostService> open_main(const ServerContext& call, v1::Scope scope, Need need) {
    scope.clear_table();
    return open(call, scope, need);
  }

  service::Waited wait_while_wanted(const ServerContext& call, const v1::WaitRequest& request) {
    const auto service = open_main(call, request.scope(), Need::kRead);
    const auto hosts = request.healthy() ? service::Hosts::kHealthy : service::Hosts::kAll;
    for (auto left = timeout_of(request.scope());; left -= kWaitSlice) {
      const auto slice_end = std::chrono::steady_clock::now() + kWaitSlice;
      service::Waited waited =
          service->wait_for(cluster::Position{request.position()}, hosts, std::min(left, kWaitSlice));
      const bool gave_up = std::chrono::steady_clock::now() < slice_end;
      if (waited.reached || gave_up || left <= kWaitSlice) return waited;
      if (call.IsCancelled()) throw Refusal(StatusCode::CANCELLED, "the client has gone");
      rights_of(call);
    }
  }

  const std::filesystem::path file_;
  const cluster::Config& config_;
  const cluster::MemberIndex host_;
  Callers& callers_;
  std::mutex adding_hosts_;
};

// The files are read again when they change, as the agent's are.
std::shared_ptr<grpc::ServerCredentials> credentials_of(const cluster::Config& config,
                                                        cluster::MemberIndex host) {
  const cluster::Credentials files = config.credentials_of(host);
  const auto chain = cluster::x509::read_certificates(files.certificate);
  const auto key = cluster::x509::read_key(files.key);
  if (chain.empty() || !key || !cluster::x509::names_address(*chain.front(), cluster::hosts_name(config))) {
    throw InputError(fmt::format(
        "{} or its key is missing, or is of an earlier release; run `gracetree certificates renew {}`",
        files.certificate.string(), config.members[host].name));
  }
  namespace tls = grpc::experimental;
  tls::TlsServerCredentialsOptions options(std::make_shared<tls::FileWatcherCertificateProvider>(
      files.key, files.certificate, files.authority, 1));
  options.watch_identity_key_cert_pairs();
  options.watch_root_certs();
  options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  return tls::TlsServerCredentials(options);
}

}  // namespace

void serve(const Serving& serving) {
  const cluster::Config config = cluster::Config::load(serving.cluster_file);
  const cluster::MemberIndex host = config.index_of(serving.host);
  if (config.members[host].role != cluster::Role::kHost)
    throw InputError(serving.host + " is a coordinator; the API is served on a host");
  Callers callers(config, host);
  Server handlers(serving.cluster_file, config, host, callers);
  int port = 0;
  const std::unique_ptr<grpc::Server> server =
      grpc::ServerBuilder()
          .AddListeningPort(serving.listen, credentials_of(config, host), &port)
          .AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0)
          .AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, 10 * kPingMilliseconds)
          .AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 30 * kPingMilliseconds)
          .AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0)
          .SetMaxReceiveMessageSize(kMaxMessageBytes)
          .SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(kMostCalls))
          .RegisterService(&handlers)
          .BuildAndStart();
  if (!server)
    throw InputError("cannot listen on " + serving.listen +
                     ": the port is taken, or the address is not this machine's");
  while (serving.goes_on(port)) callers.forget();
  server->Shutdown(std::chrono::system_clock::now() + 1s);
}

}  // namespace gracetree::remote
