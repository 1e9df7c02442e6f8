#include "remote/apply.hpp"

#include <fmt/format.h>

#include <thread>

#include "classifier/text/lines.hpp"
#include "remote/convert.hpp"
#include "service/receipt_queue.hpp"

namespace gracetree::remote {
namespace {

using namespace classifier;

// An edit may be given as a line of a file, with its comment and its end.
std::optional<RuleEdit> parse_line(std::string_view text, bool may_be_blank) {
  const auto has = [&](char mark) { return text.find(mark) != std::string_view::npos; };
  if (text.find_first_not_of(" \t") != std::string_view::npos &&
      std::ranges::none_of(std::string_view("#\r\n\xEF"), has))
    return parse_edit(text);
  Records records(text);
  const std::optional<std::string_view> record = records.next();
  if (!record && may_be_blank) return std::nullopt;
  if (records.next()) throw InputError("an edit is one line; give each by itself");
  return parse_edit(record.value_or(""));
}

// Makes a receipt name the failed edit by its place in the client's list.
RuleClient::Done counting_blanks(RuleClient::Done done, std::vector<std::uint32_t> blanks) {
  return [give = std::move(done), skipped = std::move(blanks)](ChangeReceipt receipt) {
    for (const std::uint32_t blank : skipped) {
      if (receipt.rejection != Rejection::kNone && blank <= receipt.edit) ++receipt.edit;
    }
    give(receipt);
  };
}

void submit(service::Service& service, service::ReceiptQueue& queue, const v1::Change& change,
            std::vector<RuleEdit>& edits) {
  edits.clear();
  std::vector<std::uint32_t> blanks;  // their places among the change's edits
  const auto next_place = [&] { return static_cast<std::uint32_t>(edits.size() + blanks.size()); };
  try {
    if (std::cmp_greater(change.edits_size(), kMaxEditsInRecord))
      throw InputError(fmt::format("a change has at most {} edits", kMaxEditsInRecord));
    for (const std::string& text : change.edits()) {
      if (std::optional<RuleEdit> edit = parse_line(text, change.skip_blanks())) {
        edits.push_back(*std::move(edit));
      } else {
        blanks.push_back(next_place());
      }
    }
  } catch (const InputError& error) {
    return queue.fill(queue.add({}), {.effect = Effect::kRefused,
                                      .rejection = Rejection::kMalformed,
                                      .edit = next_place(),
                                      .reason = error.what()});
  }
  const std::uint64_t place = queue.add(edits);
  try {
    RuleClient::Done done = [&queue, place](const ChangeReceipt& receipt) { queue.fill(place, receipt); };
    if (!blanks.empty() && !edits.empty()) done = counting_blanks(std::move(done), std::move(blanks));
    service.submit(edits, std::move(done),
                   {.if_revision = if_revision_of(change), .emergency = change.emergency()});
  } catch (const std::bad_alloc&) {
    queue.fill(place, {.reason = "the server is short of memory"});
    throw;
  }
}

}  // namespace

void apply(ServedHost& host, Call& call, grpc::ServerReaderWriter<v1::Receipts, v1::Changes>& stream) {
  v1::Changes in;
  if (!stream.Read(&in)) return;
  const ServedHost::Service service = host.open(call, in.scope(), Need::kWrite);
  in.clear_scope();
  stream.SendInitialMetadata();
  service::ReceiptQueue queue;
  // This thread takes every receipt, also once the client has gone, so no callback outlasts the queue.
  std::jthread answerer([&](const std::stop_token& stop) {
    const std::stop_callback closing(stop, [&] { queue.close(); });
    v1::Receipts out;
    for (std::vector<ChangeReceipt> ready; !(ready = queue.take()).empty(); out.Clear()) {
      for (const ChangeReceipt& receipt : ready) fill(*out.add_receipts(), receipt);
      stream.Write(out);
    }
  });
  const std::stop_token stop = call.stop_token();
  do {
    call.require_wanted();
    if (in.has_scope()) throw InputError("only a stream's first message has a scope");
    const std::size_t bytes = in.ByteSizeLong();
    call.hold_memory(bytes);
    std::vector<RuleEdit> edits;
    for (const v1::Change& change : in.changes()) {
      if (stop.stop_requested()) call.require_wanted();
      submit(*service, queue, change, edits);
    }
    if (bytes > MemoryBudget::kFreeBytes) in = {};  // Read() would keep its buffers.
    call.hold_memory(0);
  } while (stream.Read(&in));
  call.require_wanted();
  answerer = {};
}

}  // namespace gracetree::remote
