#include "cluster/protocol/fuzz_targets.hpp"

#include <sstream>

#include "cluster/protocol/coordinator/coverage.hpp"
#include "cluster/protocol/log/checkpoint.hpp"

namespace gracetree::fuzz {
namespace {

using namespace protocol;

constexpr std::uint64_t kCluster = 77;

void insist(bool condition) {
  if (!condition) throw std::logic_error("a decoded value is inconsistent");
}

Identity identity(std::uint64_t id) {
  return {"host", static_cast<Address>(id), {id}, {1}, "boot", {1, 2}, id == 3};
}

BatchBody sample_batch(const LogPoint& previous) {
  Run run;
  run.origin = {1};
  run.append({.update = "rule", .retired_bytes = 256, .client = 4, .client_sequence = 1});
  run.append({.handler_kind = 1, .handler_payload = "file", .client = 4, .client_sequence = 2});
  run.append({});
  return {previous,
          {1},
          {},
          {run},
          {Join{identity(1)}, Join{identity(2)}, Join{identity(3), {}, "app"}, Remove{{2}}, Handled{{{1}}},
           Trim{}, Begin{{7}}, Stage{{4}, {1}, {1}, 0, {{1, 2}, 3}, {"header"}}, Publish{},
           Breach{{2}, "host"}, Abort{{4}, "cause"}, Routes{{{"near", ""}, {"far", "near"}}}}};
}

void exercise(Ledger ledger, const Batch& batch) {
  ledger.apply(batch);
  for (const Member& member : ledger.members()) {
    insist(ledger.find(member.identity.incarnation) == &member);
    insist(ledger.ancestors(member, {.fanout = 2}).size() < 13);
  }
  insist(complete_through(ledger, {}, {}) <= ledger.point().position);
  ClientSearch search{4, 2};
  ledger.clients().search("host", {}, search);
  static_cast<void>(ledger.files().pins());
}

}  // namespace

bool try_frame(std::string_view bytes) {
  Message message;
  try {
    message = from_frame(bytes);
  } catch (const Malformed&) {
    return false;
  }
  const Frame again = to_frame(message);
  insist(*to_frame(from_frame(*again)) == *again);
  if (std::holds_alternative<BatchBody>(message))
    exercise(decode<Ledger>(sample_ledger()), *open_batch(again));
  return true;
}

bool try_ledger(std::string_view bytes) {
  Ledger ledger;
  try {
    ledger = decode<Ledger>(bytes);
  } catch (const Malformed&) {
    return false;
  }
  exercise(ledger, *encode_batch(sample_batch(ledger.point())));
  return true;
}

bool try_checkpoint(std::string_view bytes) {
  std::istringstream in{std::string(bytes)};
  try {
    CheckpointReader reader(in, kCluster);
    std::size_t total = 0;
    while (const auto block = reader.next()) total += block->size();
    insist(total < bytes.size());
    return true;
  } catch (const CheckpointError&) {
    return false;
  }
}

std::string sample_ledger() {
  Ledger ledger;
  ledger.apply(*encode_batch(sample_batch({})));
  ledger.apply(*encode_batch(sample_batch(ledger.point())));
  return encode(ledger);
}

std::vector<std::string> sample_frames() {
  const LogPoint point{3, {40}, 0xfeedfacecafe, 900};
  const BatchBody batch = sample_batch(point);
  Claim claim{{40}};
  for (const MemberBit slot : {0, 1, 63, 64, 999}) claim.cover.insert(slot);
  const std::vector<Message> messages{Attach{kCluster, {5}, "host", {1}, point, true, false},
                                      ProgressAck{{5},
                                                  3,
                                                  900,
                                                  9000,
                                                  true,
                                                  claim,
                                                  {1, 2, LoaderState::kLate, "short"},
                                                  {{{{1}, 2}}, {{point, {{3}, 4}}}}},
                                      Findings{{{{1}, {"stall", "reader", "sleeping", 2}}}},
                                      Requests{batch.runs, batch.controls, {{{1}, {1}, {3}, 1}}, true},
                                      Detach{{5}},
                                      Lead{{2}},
                                      Welcome{{5}, 1, {40}, Blob{sample_ledger()}},
                                      Refuse{{5}, Reason::kRedirect, {40}, 7, point, {identity(2)}},
                                      Heartbeat{{5}, 2, 3, {40}},
                                      Dismiss{{5}},
                                      batch,
                                      Invite{},
                                      Grant{{2}, {1}, {1}, {3}, point, 4096, true, Probed{1, Sequence{2}}},
                                      Recall{RecallQuestion{1, 2}, RecallAnswer{{3, 4}, {{{1}, 5}}}},
                                      Tunnel{0, 3, {*to_frame(Heartbeat{{5}, 0, 3, {40}})}},
                                      Farewell{{1}, {1}},
                                      HeadRequest{6, 3},
                                      HeadNews{point, true},
                                      Sounding{0, {4, 5}},
                                      Echo{3, 1}};
  insist(messages.size() == std::variant_size_v<Message>);
  std::vector<std::string> frames;
  frames.reserve(messages.size());
  for (const Message& message : messages) frames.push_back(*to_frame(message));
  return frames;
}

std::string sample_checkpoint() {
  std::ostringstream out;
  CheckpointWriter writer(out, kCluster, {3, {40}, 0xfeedfacecafe, 900});
  for (const char* block : {"first", "", "third"}) writer.write(block);
  writer.finish();
  return out.str();
}

}  // namespace gracetree::fuzz
