// Memory policies, on a machine that hwloc is told has two nodes. The kernel leaves out a node that it lacks.
#include <linux/mempolicy.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include "host/segment/attachment.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

class Placement : public testing::Test {
 protected:
  Placement() {
    setenv("HWLOC_SYNTHETIC", ("node:2 pu:" + std::to_string(get_nprocs_conf())).c_str(), 1);
    setenv("HWLOC_THISSYSTEM", "1", 1);
  }

  void SetUp() override {
    if (policy_at(this) < 0) GTEST_SKIP() << "this kernel or container has no memory policies";
  }

  static int policy_at(const void* address) {
    int policy = -1;
    syscall(SYS_get_mempolicy, &policy, nullptr, 0, address, MPOL_F_ADDR);
    return policy;
  }
};

TEST_F(Placement, TheHeapIsInterleavedAndAProcessorsRecordsPreferItsNodeForEveryOpener) {
  const ScratchName name;
  const Domain maker = Domain::open(name.get());
  for (const Domain& domain : {Domain::open(name.get()), Domain::anonymous()}) {
    const host::Segment& segment = host::Attachment::of(domain).tracker.segment;
    EXPECT_EQ(policy_at(&segment.heap.front()), MPOL_INTERLEAVE);
    EXPECT_EQ(policy_at(&segment.heap.back()), MPOL_INTERLEAVE);
    const int policy = policy_at(&segment.tracking.places[1024]);
    EXPECT_TRUE(policy == MPOL_PREFERRED || policy == MPOL_PREFERRED_MANY) << policy;
  }
}

TEST_F(Placement, TheCreatorsOwnPolicyIsKept) {
  const unsigned long first_node = 1;
  ASSERT_EQ(syscall(SYS_set_mempolicy, MPOL_BIND, &first_node, 2), 0);
  const Domain domain = Domain::anonymous();
  syscall(SYS_set_mempolicy, MPOL_DEFAULT, nullptr, 0);
  EXPECT_EQ(policy_at(host::Attachment::of(domain).tracker.segment.heap.data()), MPOL_DEFAULT);
}

}  // namespace
}  // namespace gracetree::test
