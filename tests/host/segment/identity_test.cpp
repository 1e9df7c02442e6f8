// A domain's id and owner, and copies of its file.
#include <gmock/gmock.h>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class Identity : public DomainTest {
 protected:
  Domain open_small(const char* name) const {
    return Domain::open(name, {.heap_bytes = 4 << 20,
                               .retired_limit = 1 << 20,
                               .max_processors = 4,
                               .directory = directory_,
                               .log_reports = false});
  }
  void copy() const {
    const std::string command =
        "cd " + directory_.string() + " && cp --sparse=always -p gracetree.original gracetree.copy";
    ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  }
};

TEST_F(Identity, LastsAsLongAsTheFile) {
  const DomainId first = open_small("original").id();
  EXPECT_NE(first, DomainId{});
  EXPECT_EQ(to_string(first).size(), 32);
  EXPECT_EQ(open_small("original").id(), first);
  std::filesystem::rename(directory_ / "gracetree.original", directory_ / "gracetree.renamed");
  EXPECT_EQ(open_small("renamed").id(), first);
  EXPECT_NE(open_small("original").id(), first);
}

TEST_F(Identity, TheOwnerChangesOnlyFromWhatWasExpected) {
  const Domain domain = open_small("original");
  EXPECT_EQ(domain.owner(), std::nullopt);
  ASSERT_TRUE(domain.set_owner(std::nullopt, {"cluster", "", "history", "host0"}));
  EXPECT_FALSE(domain.set_owner(std::nullopt, {"other"}));
  const Owner first{"cluster", "", "history", "host0", domain.id()};
  EXPECT_EQ(open_small("original").owner(), first);
  EXPECT_THROW(domain.set_owner(first, {std::string(64, 'x')}), Error);
  for (int i = 0; i < 10'000; ++i) ASSERT_TRUE(domain.set_owner(first, first));
  EXPECT_TRUE(domain.set_owner(first, {"next"}));
  EXPECT_FALSE(domain.set_owner(first, {"last"}));
}

TEST_F(Identity, ACopyAtRestKeepsItsDataAndIsToldFromTheOriginal) {
  DomainId original;
  {
    const Domain domain = open_small("original");
    original = domain.id();
    domain.set_owner(std::nullopt, {"cluster"});
    Processor self(domain, "self");
    ASSERT_EQ(self.replace(domain.root("slot"), self.make<int>(7)), Status::ok);
  }
  copy();
  const Domain domain = open_small("copy");
  EXPECT_NE(domain.id(), original);
  EXPECT_EQ(open_small("copy").id(), domain.id());
  EXPECT_EQ(domain.owner().value_or(Owner{}).domain, original);
  EXPECT_EQ(*domain.get<int>(domain.root("slot").load()), 7);
  EXPECT_EQ(domain.synchronize(kPatience), Status::ok);
}

TEST_F(Identity, ACopyOfADomainInUseIsRefused) {
  const Domain domain = open_small("original");
  Actor reader(domain, "reader");
  reader.lock();
  copy();
  reader.unlock();
  EXPECT_THAT([&] { open_small("copy"); }, ThrowsMessage<Error>(HasSubstr("is a copy")));
  EXPECT_TRUE(Domain::remove_if_abandoned("copy", directory_));
}

}  // namespace
}  // namespace gracetree::scenario
