// One thread with thousands of processors. No ThreadSanitizer: it stops at 64 held mutexes in a thread.
#include <deque>

#include "host/tree/guards.hpp"

namespace gracetree::test {
namespace {

TEST(Guards, ThousandsThatHaveStoppedAreEvictedByAWaiterOrAWriterAlone) {
  const Domain domain = Domain::anonymous(unattended(2048));
  std::deque<Processor> all;
  for (int i = 0; i < 2000; ++i) all.emplace_back(domain, "sleeper");
  for (Processor& self : all) guard_until_it_stays(self);
  EXPECT_EQ(domain.synchronize(kPatience), Status::ok);
  EXPECT_FALSE(in_tree(domain));

  for (Processor& self : all) guard_until_it_stays(self);
  Processor writer(domain, "writer");
  ASSERT_EQ(writer.retire(writer.keep(writer.make<int>())), Status::ok);
  EXPECT_TRUE(eventually([&] { return writer.collect() == 0; }));
}

}  // namespace
}  // namespace gracetree::test
