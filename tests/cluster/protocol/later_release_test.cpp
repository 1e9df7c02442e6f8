// What a member makes of messages and entries from a later release, which are written here as it would.
#include "cluster/protocol/host/host.hpp"
#include "cluster/protocol/root_rig.hpp"

namespace gracetree::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string field(Tag tag, const std::string& bytes) {
  std::string out;
  protozero::pbf_writer(out).add_bytes(tag, bytes);
  return out;
}

std::string fields_of(const auto& value) {
  const std::string encoded = encode(value).substr(1);
  protozero::pbf_reader in(encoded);
  in.next();
  return in.get_bytes();
}

template <class Variant>
Tag tag_of(const Variant& value) {
  return static_cast<Tag>(value.index() + 1);
}

Frame frame_of(Tag kind, const std::string& fields) {
  return share(static_cast<char>(kFormatVersion) + field(kind, fields));
}

Frame with_more(const auto& message, const std::string& fields) {
  return frame_of(tag_of(Message(message)), fields_of(message) + fields);
}

constexpr Tag kControlsOfBatch = 5;
const std::string kNewField = field(100, "news");
const std::string kVitalField = field(kFirstVitalTag + 100, "news");

class ProtocolLaterRelease : public testing::Test, private HostDriver {
 protected:
  ProtocolLaterRelease() {
    host->poll({});
    host->receive(0, with_more(Welcome{.link = link_, .ledger = Blob{encode(Ledger{})}}, kNewField), {});
  }

  static BatchBody first_batch() {
    BatchBody body{.epoch = {1}};
    body.runs.emplace_back().append({.update = "rule"});
    return body;
  }

  std::vector<std::string> updates;
  const std::unique_ptr<Host> host = Host::create({}, {.identity = {"host", 3, {1}, {1}}}, *this, {});

 private:
  void send(const Address& /*to*/, Frame frame) override {
    const Message message = from_frame(*frame);
    if (const auto* attach = std::get_if<Attach>(&message)) link_ = attach->link;
  }
  void apply(Delivery batch) override {
    batch.for_each_record([&](const LoggedRecord& record) { updates.emplace_back(record.update); });
  }
  void reset(const Address& /*peer*/) override {}
  void state_changed(HostState /*state*/) override {}
  void accepted(Sequence /*first*/, std::uint32_t /*count*/, Position /*position*/) override {}
  void withdrawn() override {}
  void run_handler(const HandlerCall& /*call*/) override {}
  bool proves_gone(const Identity& /*earlier*/) override { return false; }
  void fetch_checkpoint(Position /*at_least*/) override {}
  void warn(std::string_view /*text*/) override {}

  Link link_;
};

TEST_F(ProtocolLaterRelease, NewFieldsOfABatchAndOfAnEntryAreSkipped) {
  const Begin begin{{7}};
  const std::string entry = field(tag_of(Control(begin)), fields_of(begin) + kNewField);
  EXPECT_TRUE(host->receive(0, with_more(first_batch(), field(kControlsOfBatch, entry) + kNewField), {}));
  EXPECT_THAT(updates, ElementsAre("rule"));
  EXPECT_EQ(host->ledger()->history(), begin.history);
}

TEST_F(ProtocolLaterRelease, AHostIgnoresANewKindOfMessage) {
  EXPECT_TRUE(host->receive(0, frame_of(100, kNewField), {}));
  EXPECT_EQ(host->status().problem, "");
  EXPECT_TRUE(host->status().rooted);
}

TEST_F(ProtocolLaterRelease, AHostStopsBeforeANewKindOfEntryAndSaysWhy) {
  host->receive(0, with_more(first_batch(), field(kControlsOfBatch, kNewField)), {});
  EXPECT_THAT(updates, ElementsAre());
  EXPECT_THAT(host->status().problem, HasSubstr("an entry that only a later release knows"));
}

TEST_F(ProtocolLaterRelease, AVitalFieldOrANewEnumeratorIsRefused) {
  host->receive(0, with_more(first_batch(), kVitalField), {});
  EXPECT_THAT(updates, ElementsAre());
  const auto asks_for_upgrade = ThrowsMessage<Unsupported>(HasSubstr("upgrade this member"));
  EXPECT_THAT([] { decode<Ledger>(*frame_of(1, kVitalField)); }, asks_for_upgrade);
  EXPECT_THAT([] { from_frame(*to_frame(Refuse{.reason = Reason{200}})); }, asks_for_upgrade);
}

using ProtocolLaterReleaseAtTheRoot = RootRig;

TEST_F(ProtocolLaterReleaseAtTheRoot, ANewKindOfMessageAndANewFieldAreIgnored) {
  start();
  EXPECT_TRUE(coordinator->receive(1, frame_of(100, kNewField), now));
  EXPECT_TRUE(coordinator->receive(1, with_more(Requests{.controls = {Join{host(1)}}}, kNewField), now));
  run_for(100ms);
  EXPECT_EQ(status().members.size(), 1U);
}

TEST_F(ProtocolLaterReleaseAtTheRoot, AHeadWithAVitalFieldIsLeftAsItIs) {
  const Frame head = share(with_checksum(*frame_of(1, kVitalField)));
  content[kHeadKey] = head;
  restart();
  run_for(2s);
  EXPECT_FALSE(status().is_root);
  EXPECT_THAT(status().problem, HasSubstr("only a later release knows"));
  EXPECT_EQ(content, (Content{{kHeadKey, head}}));
}

}  // namespace
}  // namespace gracetree::protocol
