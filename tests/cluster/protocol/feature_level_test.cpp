// How the root logs the feature level, and what a release that lacks it would find.
#include "cluster/protocol/coordinator/feature_gate.hpp"
#include "cluster/protocol/root_rig.hpp"

namespace gracetree::protocol {
namespace {

/// Whether an encoded message or stored value has a field that release 0.7.0 refuses.
bool has_vital_field(std::string_view encoded) {
  protozero::pbf_reader outer(encoded.data() + 1, encoded.size() - 1);
  outer.next();
  return outer.get_message().next(kFirstVitalTag);
}

class ProtocolFeatureLevel : public RootRig {
 protected:
  void start_as_earlier_release() {
    config.first_feature_level = FeatureLevel::k0_7;
    start();
    join(1);
    config.first_feature_level = kNewestFeatureLevel;
    start();
  }
  [[nodiscard]] Raise raise() const { return {FeatureLevel::k0_8, ledger.members_changed_at()}; }
  void propose(Control control) {
    coordinator->propose(std::move(control));
    run_for(100ms);
  }
  std::shared_ptr<const Batch> last_batch() {
    return open_batch(content.at(batch_key(ledger.point().batches)));
  }
  std::shared_ptr<const Batch> log_a_record() {
    submit(1, {.update = "rule"});
    run_for(100ms);
    return last_batch();
  }
  void expect_only_earlier_formats() {
    EXPECT_EQ(ledger.feature_level(), FeatureLevel::k0_7);
    for (const auto& [key, value] : content) {
      const bool is_batch = key.starts_with("log/");
      EXPECT_FALSE(has_vital_field(is_batch ? *value : without_checksum(*value))) << key;
      if (!is_batch) continue;
      const auto batch = open_batch(value);
      for (const Control& control : batch->controls) EXPECT_FALSE(std::holds_alternative<Raise>(control));
    }
  }
};

TEST_F(ProtocolFeatureLevel, ANewLogStartsAtTheNewest) {
  start();
  join(1);
  EXPECT_EQ(open_batch(content.at(batch_key(1)))->feature_level, kNewestFeatureLevel);
  EXPECT_EQ(ledger.feature_level(), kNewestFeatureLevel);
}

TEST_F(ProtocolFeatureLevel, AnEarlierReleasesLogKeepsItsFormats) {
  start_as_earlier_release();
  EXPECT_EQ(log_a_record()->feature_level, FeatureLevel::k0_7);
  expect_only_earlier_formats();
}

TEST_F(ProtocolFeatureLevel, OnceRaisedItIsInEachBatchAndStoredValueUnderEveryRoot) {
  start_as_earlier_release();
  propose(raise());
  EXPECT_EQ(last_batch()->feature_level, FeatureLevel::k0_8);
  start();
  EXPECT_TRUE(has_vital_field(without_checksum(*content.at(kHeadKey))));
  EXPECT_EQ(log_a_record()->feature_level, FeatureLevel::k0_8);
  EXPECT_TRUE(has_vital_field(*last_batch()->frame));
  EXPECT_TRUE(has_vital_field(without_checksum(*content.at(kLedgerKey))));
  EXPECT_EQ(decode<Ledger>(encode(ledger)).feature_level(), FeatureLevel::k0_8);
}

TEST_F(ProtocolFeatureLevel, IsNotRaisedAfterAHostHasRestartedSinceItsAnswer) {
  start_as_earlier_release();
  const Raise late = raise();
  Identity restarted = host(1);
  restarted.session = {2};
  request(Join{restarted, ledger.point().position, ""});
  propose(late);
  expect_only_earlier_formats();
}

TEST_F(ProtocolFeatureLevel, IsProposedOnlyIfEveryCoordinatorAndLoggedSessionHasAnswered) {
  start_as_earlier_release();
  const auto proposes = [&](const RollCall& roll) { return raise_after(roll, ledger, 1).has_value(); };
  EXPECT_TRUE(proposes({{0, {}}, {1, {{1}, {1}}}}));
  EXPECT_FALSE(proposes({{0, {}}}));
  EXPECT_FALSE(proposes({{1, {{1}, {1}}}}));
  EXPECT_FALSE(proposes({{0, {}}, {1, {{2}, {1}}}})) << "another incarnation of that host";
  EXPECT_FALSE(proposes({{0, {}}, {1, {{1}, {2}}}})) << "an agent that has yet to join";
}

TEST_F(ProtocolFeatureLevel, IsNotRaisedInTheBatchOfAJoin) {
  start_as_earlier_release();
  coordinator->propose(raise());
  join(2);
  EXPECT_EQ(ledger.members().size(), 2U);
  expect_only_earlier_formats();
}

TEST_F(ProtocolFeatureLevel, IsNotRaisedAtAHostsRequest) {
  start_as_earlier_release();
  request(raise());
  expect_only_earlier_formats();
}

TEST_F(ProtocolFeatureLevel, StaysAsItIsWhileAFileIsStaged) {
  start_as_earlier_release();
  request(Stage{.load = {5}, .origin = {1}, .session = {1}});
  propose(raise());
  ASSERT_TRUE(ledger.files().staged());
  expect_only_earlier_formats();
}

TEST_F(ProtocolFeatureLevel, AFileThatIsStagedBesideTheRaiseHasTheNewLevel) {
  start_as_earlier_release();
  coordinator->propose(Stage{.load = {5}, .origin = {1}, .session = {1}});
  propose(raise());
  EXPECT_EQ(ledger.feature_level(), FeatureLevel::k0_8);
  EXPECT_EQ(ledger.files().staged().value_or(Stage{}).feature_level, FeatureLevel::k0_8);
}

TEST(ProtocolVitalFields, FollowUnknownOrdinaryOnes) {
  std::string fields;
  protozero::pbf_writer writer(fields);
  writer.add_bytes(100, "news");
  writer.add_uint64(kFirstVitalTag, static_cast<std::uint64_t>(FeatureLevel::k0_8));
  std::string stored(1, static_cast<char>(kFormatVersion));
  protozero::pbf_writer(stored).add_bytes(1, fields);
  EXPECT_EQ(decode<Head>(stored).feature_level, FeatureLevel::k0_8);
  EXPECT_THROW(decode<Head>(encode(Head{.feature_level = FeatureLevel{9}})), Unsupported);
}

}  // namespace
}  // namespace gracetree::protocol
