#include "remote/sets.hpp"

#include <fmt/format.h>

#include "classifier/details/details.hpp"
#include "remote/convert.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;
using grpc::ClientContext;
using Kind = service::SetChange::Kind;

static_assert(static_cast<int>(Kind::kDelete) == v1::SetChange::DELETE &&
              static_cast<int>(PastSetChange::Kind::kDeletion) == v1::PastSetChanges::Change::DELETION &&
              static_cast<int>(Rejection::kTooManySets) == v1::Receipt::TOO_MANY_SETS);

constexpr int kPrefixesInMessage = 1 << 15;
// A prefix as it is read, as it is compared, and as the set has it, with the vectors' spare room.
constexpr std::uint64_t kBytesOfPrefix = 4 * sizeof(IpPrefix);

void fill(v1::Sets::Set& out, const SetInfo& set) {
  out.set_name(set.name);
  out.set_id(set.id);
  out.set_revision(set.revision);
  out.set_ipv4_prefixes(set.ipv4_prefixes);
  out.set_ipv6_prefixes(set.ipv6_prefixes);
  out.set_used_bytes(set.used_bytes);
  out.set_size_bytes(set.size_bytes());
  if (set.quota_bytes) out.set_quota_bytes(*set.quota_bytes);
}

SetInfo info_of(const v1::Sets::Set& set) {
  return {set.name(),
          set.id(),
          set.revision(),
          set.ipv4_prefixes(),
          set.ipv6_prefixes(),
          set.used_bytes(),
          set.has_quota_bytes() ? std::optional(set.quota_bytes()) : std::nullopt};
}

template <typename Texts>
void parse_entries(const Texts& entries, Prefixes& prefixes) {
  for (const std::string& entry : entries) parse_set_entry(entry, prefixes);
}

std::uint64_t prefixes_in(service::HostService& service, std::string_view name) {
  for (const SetInfo& set : service.sets().list()) {
    if (set.name == name) return set.prefixes();
  }
  return 0;
}

template <typename Message>
void send(Call& call, grpc::ServerWriter<Message>& writer, Message& message) {
  call.require_wanted();
  if (!call.await_client([&] { return writer.Write(message); })) call.lose_client();
  message.Clear();
}

class ServerSets final : public service::SetService {
 public:
  ServerSets(Link& link, RunSwitch run_switch) : link_(link), run_switch_(std::move(run_switch)) {}

  SyncReceipt change(service::SetChange change) override {
    if (!is_set_name(change.name)) throw InputError(kSetNameRule);
    v1::SwitchRequest request;
    v1::SetChange& asked = *request.mutable_change_set();
    asked.set_kind(static_cast<v1::SetChange::Kind>(change.kind));
    asked.set_name(change.name);
    asked.set_quota_bytes(change.quota_bytes);
    asked.set_allow_empty(change.sync.allow_empty);
    asked.set_emergency(change.edit.emergency);
    if (change.edit.if_revision) asked.set_if_revision(*change.edit.if_revision);
    if (change.kind == Kind::kEdit) {
      for (const IpPrefix& prefix : change.edit.add) asked.add_add(format_prefix(prefix));
      for (const IpPrefix& prefix : change.edit.remove) asked.add_remove(format_prefix(prefix));
    }
    v1::Loaded out;
    const ChangeReceipt receipt =
        run_switch_(link_.route_for(""), out, [&](const v1::Scope& scope, SwitchStream& stream) {
          *asked.mutable_scope() = scope;
          bool is_open = stream.Write(request);
          if (change.kind != Kind::kSync) return;
          v1::SwitchRequest next;
          service::write_prefixes(change.edit.add, [&](std::string_view text) {
            next.mutable_piece()->set_text(std::string(text));
            is_open = is_open && stream.Write(next);
          });
          next.mutable_piece()->clear_text();
          next.mutable_piece()->set_last(true);
          if (is_open) stream.Write(next);
        });
    return {receipt, out.inserted(), out.deleted()};
  }

  std::vector<SetInfo> list() override {
    v1::Sets out;
    link_.ask([&](Connection& connection, ClientContext& context) {
      return connection.stub().ListSets(&context, link_.scope(), &out);
    });
    std::vector<SetInfo> all;
    for (const v1::Sets::Set& set : out.sets()) all.push_back(info_of(set));
    return all;
  }

  SetListing read(std::string_view name, const Moment& moment) override {
    v1::SetRequest request = request_for(name, moment.time);
    if (moment.revision) request.set_revision(*moment.revision);
    SetListing listing;
    link_.ask([&](Connection& connection, ClientContext& context) {
      connection.follow_heartbeat();
      listing = {};
      const auto reader = connection.stub().ShowSet(&context, request);
      for (v1::SetPiece piece; reader->Read(&piece);) {
        parse_entries(piece.entries(), listing.prefixes);
        listing.set = info_of(piece.set());
      }
      return reader->Finish();
    });
    return listing;
  }

  // Once a change has been given, another server's history could not follow it.
  void history(std::string_view name, std::optional<LogTime> since,
               const std::function<bool(const PastSetChange&)>& visit) override {
    const v1::SetRequest request = request_for(name, since);
    link_.ask([&](Connection& connection, ClientContext& context) {
      connection.follow_heartbeat();
      const auto reader = connection.stub().SetHistory(&context, request);
      bool has_given = false, is_wanted = true;
      PastSetChange whole;
      for (v1::PastSetChanges piece; is_wanted && reader->Read(&piece);) {
        for (const auto& part : piece.changes()) {
          whole = {part.revision(),          static_cast<PastSetChange::Kind>(part.kind()),
                   time_of(part.time_ms()),  part.author(),
                   std::move(whole.removed), std::move(whole.added)};
          parse_entries(part.removed(), whole.removed);
          parse_entries(part.added(), whole.added);
          if (part.goes_on()) continue;
          has_given = true;
          is_wanted = is_wanted && visit(std::exchange(whole, {}));
        }
      }
      if (!is_wanted) context.TryCancel();
      grpc::Status status = reader->Finish();
      if (!is_wanted) return grpc::Status::OK;
      if (has_given && !status.ok())
        fail({status.error_code(), "the history broke off: " + status.error_message()});
      return status;
    });
  }

 private:
  v1::SetRequest request_for(std::string_view name, std::optional<LogTime> time) const {
    if (!is_set_name(name)) throw NoSet(name);
    v1::SetRequest request;
    *request.mutable_scope() = link_.scope();
    request.set_name(std::string(name));
    if (time) request.set_time_ms(time->time_since_epoch().count());
    return request;
  }

  Link& link_;
  const RunSwitch run_switch_;
};

}  // namespace

v1::Loaded change_set(ServedHost& host, Call& call, const v1::SetChange& change, const ReadPiece& read,
                      const std::function<void()>& confirm) {
  if (!v1::SetChange::Kind_IsValid(change.kind())) throw InputError("that is no change of a set");
  service::SetChange own{static_cast<Kind>(change.kind()),
                         change.name(),
                         {.if_revision = if_revision_of(change), .emergency = change.emergency()},
                         change.has_quota_bytes() ? change.quota_bytes() : kNoQuota};
  if (own.kind != Kind::kEdit && (change.add_size() + change.remove_size() != 0 || change.has_if_revision()))
    throw InputError("only an edit of a set has entries or a revision");
  v1::Scope scope = change.scope();
  scope.set_table('@' + change.name());
  const Need need = own.kind <= Kind::kSync ? Need::kWrite : Need::kAdminister;
  admit(call, scope, need);
  const auto note_prefixes = [&](std::uint64_t count) {
    call.hold_memory(std::max(call.memory(), count * kBytesOfPrefix), timeout_of(scope));
  };
  for (const auto& [entries, prefixes] :
       {std::pair(&change.add(), &own.edit.add), std::pair(&change.remove(), &own.edit.remove)}) {
    for (const std::string& entry : *entries) {
      parse_set_entry(entry, *prefixes);
      note_prefixes(own.edit.add.size() + own.edit.remove.size());
    }
  }
  if (own.kind == Kind::kSync) {
    v1::LoadPiece first;
    if (!call.await_client([&] { return read(first); }))
      throw InputError("the stream ended before its last piece");
    *first.mutable_options()->mutable_scope() = scope;
    receive_file(host, call, first, read, "feed",
                 [&](const std::string& path) { own.edit.add = read_feed(path, note_prefixes); });
  }
  const ServedHost::Service service = host.open_main(call, scope, need);
  if (own.kind == Kind::kSync) {
    if (own.edit.add.empty() && !change.allow_empty())
      throw InputError("the feed has no address; to empty the set, set allow_empty");
    note_prefixes(own.edit.add.size() + prefixes_in(*service, own.name));
  }
  confirm();
  v1::Loaded out;
  fill(*out.mutable_receipt(),
       while_wanted(call, {}, confirm, [&](const LoadOptions& guarded) -> ChangeReceipt {
         own.sync = {change.allow_empty(), guarded.confirm};
         const SyncReceipt receipt = service->sets().change(std::move(own));
         out.set_inserted(receipt.added);
         out.set_deleted(receipt.removed);
         return static_cast<const ChangeReceipt&>(receipt);
       }));
  return out;
}

void list_sets(ServedHost& host, Call& call, const v1::Scope& scope, v1::Sets& out) {
  for (const SetInfo& set : host.open_main(call, scope, Need::kRead)->sets().list())
    fill(*out.add_sets(), set);
}

void show_set(ServedHost& host, Call& call, const v1::SetRequest& request, const OpenForReplay& replaying,
              grpc::ServerWriter<v1::SetPiece>& writer) {
  Moment moment;
  if (request.has_revision()) moment.revision = request.revision();
  if (request.has_time_ms()) moment.time = time_of(request.time_ms());
  ServedHost::Service service = moment.revision || moment.time
                                    ? replaying(request.scope())
                                    : host.open_main(call, request.scope(), Need::kRead);
  call.hold_memory(call.memory() + prefixes_in(*service, request.name()) * sizeof(IpPrefix),
                   timeout_of(request.scope()));
  const SetListing listing = std::exchange(service, nullptr)->sets().read(request.name(), moment);
  v1::SetPiece piece;
  for (const IpPrefix& prefix : listing.prefixes) {
    piece.add_entries(format_prefix(prefix));
    if (piece.entries_size() == kPrefixesInMessage) send(call, writer, piece);
  }
  fill(*piece.mutable_set(), listing.set);
  send(call, writer, piece);
}

void send_set_history(Call& call, const v1::SetRequest& request, const OpenForReplay& replaying,
                      grpc::ServerWriter<v1::PastSetChanges>& writer) {
  v1::PastSetChanges piece;
  int held = 0;
  const auto add = [&](const PastSetChange& change) {
    v1::PastSetChanges::Change* part = nullptr;
    const auto begin_part = [&] {
      if (held >= kPrefixesInMessage) {
        send(call, writer, piece);
        held = 0;
      }
      part = piece.add_changes();
      part->set_revision(change.revision);
      part->set_kind(static_cast<v1::PastSetChanges::Change::Kind>(change.kind));
      part->set_time_ms(change.time.time_since_epoch().count());
      part->set_author(change.author);
      ++held;
    };
    begin_part();
    for (const Prefixes* list : {&change.removed, &change.added}) {
      for (const IpPrefix& prefix : *list) {
        if (++held > kPrefixesInMessage) {
          part->set_goes_on(true);
          begin_part();
        }
        *(list == &change.added ? part->add_added() : part->add_removed()) = format_prefix(prefix);
      }
    }
    return true;
  };
  replaying(request.scope())
      ->sets()
      .history(request.name(),
               request.has_time_ms() ? std::optional(time_of(request.time_ms())) : std::nullopt, add);
  send(call, writer, piece);
}

std::unique_ptr<service::SetService> sets_of_servers(Link& link, RunSwitch run_switch) {
  return std::make_unique<ServerSets>(link, std::move(run_switch));
}

}  // namespace gracetree::remote
