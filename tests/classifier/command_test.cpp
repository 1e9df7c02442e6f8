#include <algorithm>

#include "support.hpp"

namespace gracetree::classifier {
namespace {

using testing::HasSubstr;

constexpr std::string_view kRules =
    "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF\n@10.0.0.0/8 0.0.0.0/0 0 : 65535 0 : 65535 0/0\n";

TEST(Classify, PrintsALineForEachPacket) {
  const Folder folder;
  const Ran ran =
      run_gracetree(folder, "classify " + folder.write("r", kRules) + " " +
                                folder.write("t", "10.1.1.1 1 1 80 6\n10.1.1.1 1 1 80 17\n1 1 1 80 6\n"));
  EXPECT_EQ(ran.code, 0);
  EXPECT_EQ(ran.out, "1\n2\n0\n");
}

TEST(Classify, StopsAtABadLineWithExit2) {
  const Folder folder;
  const Ran ran = run_gracetree(folder, "classify " + folder.write("r", kRules) + " " +
                                            folder.write("t", "10.1.1.1 1 1 80 6\n1 1 1 99999 6\n"));
  EXPECT_EQ(ran.code, 2);
  EXPECT_EQ(ran.out, "1\n");
  EXPECT_THAT(ran.err, HasSubstr("/t:2: the destination port"));
}

class PublicData : public testing::Test {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(data_)) GTEST_SKIP() << "no ../shared/data";
  }

  const std::string data_ = GRACETREE_SOURCE_DIR "/../shared/data/";
  const Folder folder_;
};

TEST_F(PublicData, EveryPairGivesItsExpectedAnswers) {
  for (const char* name : {"acl1_1k", "acl1_crlf", "dpdk_acl1v4_5", "dts_acl1v4_10k", "fw1_10k", "fw1_1k",
                           "ipc1_10k", "ipc1_1k"}) {
    const std::string stem = data_ + name;
    const Ran ran =
        run_gracetree(folder_, ("classify " + stem).append(".rules ").append(stem).append(".trace"));
    EXPECT_EQ(ran.code, 0) << ran.err;
    EXPECT_TRUE(ran.out == read_file(stem + ".expected")) << name;
  }
}

TEST_F(PublicData, CapturesHoldWhatTheirDescriptionsSay) {
  const std::string any = "@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 ";
  const std::string command =
      "classify " + folder_.write("r", any + "6/255\n" + any + "17/255\n" + any + "1/255\n") + " " + data_;
  const auto other_tcp_udp_icmp = [&](const std::string& name) {
    const Ran ran = run_gracetree(folder_, command + name);
    EXPECT_EQ(ran.code, 0) << ran.err;
    std::vector<long> counts;
    for (const char answer : {'0', '1', '2', '3'})
      counts.push_back(std::count(ran.out.begin(), ran.out.end(), answer));
    return counts;
  };
  EXPECT_THAT(other_tcp_udp_icmp("ldp-common-session.pcap"), testing::ElementsAre(0, 13, 9, 0));
  EXPECT_THAT(other_tcp_udp_icmp("VlanPackets.pcap"), testing::ElementsAre(6, 0, 0, 20));
  EXPECT_THAT(other_tcp_udp_icmp("DnsPackets.pcap"), testing::ElementsAre(15, 0, 449, 0));
  const Ran mixed = run_gracetree(folder_, command + "many_interfaces-1.pcapng");
  EXPECT_EQ(mixed.code, 2);
  EXPECT_THAT(mixed.err, HasSubstr("mixed link types"));
}

}  // namespace
}  // namespace gracetree::classifier
