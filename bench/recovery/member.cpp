#include "member.hpp"

#include <array>
#include <istream>
#include <ostream>

#include "gracetree/cluster.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::bench {
namespace {

class HashReplica final : public cluster::Replica {
 public:
  HashReplica(const Domain& domain, std::uint64_t snapshot_bytes)
      : hash_(*reinterpret_cast<std::uint64_t*>(domain.region("hash", sizeof hash_).data())),
        blocks_(snapshot_bytes / sizeof(Block)) {}

  void apply(const cluster::Record& record) override {
    hash_ = hash_ * 31 + std::hash<std::string_view>{}(record.update);
  }

  void release(cluster::Position) override {}

  void snapshot(std::ostream& out) override {
    out << hash_ << '\n';
    for (std::uint64_t number = 0; number < blocks_; ++number) {
      const auto block = expected(number);
      out.write(reinterpret_cast<const char*>(block.data()), sizeof block);
    }
  }

  void restore(std::istream& in) override {
    (in >> hash_).ignore();
    Block block{};
    for (std::uint64_t number = 0; number < blocks_; ++number) {
      in.read(reinterpret_cast<char*>(block.data()), sizeof block);
      if (!in || block != expected(number)) throw cluster::Error("the snapshot is wrong");
    }
  }

 private:
  using Block = std::array<std::uint64_t, 4096>;

  [[nodiscard]] Block expected(std::uint64_t number) const {
    Block block{};
    for (std::size_t i = 0; i < block.size(); ++i) block[i] = hash_ + number * block.size() + i;
    return block;
  }

  std::uint64_t& hash_;
  std::uint64_t blocks_;
};

}  // namespace

void run_member(const cluster::Config& config, cluster::MemberIndex member, std::uint64_t snapshot_bytes) {
  auto domain = Domain::open(config.members[member].domain, {.heap_bytes = 64 << 20});
  HashReplica replica(domain, snapshot_bytes);
  cluster::Agent(config, member, domain, replica).run();
}

}  // namespace gracetree::bench
