// Cluster-wide deletion of shared files. Readers on every host open the current version of a file; a writer
// publishes new versions, and each old one is deleted once no reader on any host can still want it.
//
// So that it runs anywhere, this starts the whole cluster in one process. In use, each machine runs one Node.
#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <gracetree/cluster.hpp>
#include <gracetree/gracetree.hpp>
#include <iostream>
#include <list>
#include <thread>

namespace cluster = gracetree::cluster;
namespace fs = std::filesystem;

constexpr cluster::HandlerKind kDeleteFile{1};
constexpr int kVersions = 20;

// The replicated data: a block in the domain's heap that names the current version.
class CurrentVersion final : public cluster::Replica {
 public:
  explicit CurrentVersion(const gracetree::Domain& domain) : domain_(domain), slot_(domain.root("version")) {}

  // The caller is in a section.
  int get(const gracetree::Processor& reader) const {
    const int* const number = reader.read<int>(slot_);
    return number != nullptr ? *number : 0;
  }

  bool has_data() const override { return static_cast<bool>(slot_.load()); }
  // The old block waits behind the record's gate, which release() opens once no host's readers can hold it.
  void apply(const cluster::Record& record) override {
    int number = 0;
    if (std::from_chars(record.update.begin(), record.update.end(), number).ec == std::errc{})
      set(number, {.gate = static_cast<std::uint64_t>(record.gate())});
  }
  void release(cluster::Position through) override { domain_.open_gate(static_cast<std::uint64_t>(through)); }
  void snapshot(std::ostream& out) override {
    gracetree::Processor self(domain_, "replica");
    const gracetree::Guard guard(self);
    out << get(self);
  }
  void restore(std::istream& in) override {
    int number = 0;
    in >> number;
    set(number, {});  // No processor is reading, so the old block needs no gate.
  }

 private:
  // A busier replica would keep one processor for the agent's thread. If this throws, the agent tries again.
  void set(int number, const gracetree::Disposal& disposal) {
    gracetree::Processor self(domain_, "replica");
    gracetree::Change change;
    change.disposal = disposal;
    const gracetree::Status status = self.replace(slot_, self.make<int>(number), change);
    if (status != gracetree::Status::ok) throw std::runtime_error(std::string(to_string(status)));
  }

  gracetree::Domain domain_;
  gracetree::Slot& slot_;
};

// A ticket comes again if its host was lost while running it, and by then the name may be a new file's. So
// one atomic rename both removes the file and records the ticket, and a repeat fails on that record.
void delete_once(const fs::path& store, cluster::HandlerTicket ticket, std::string_view name) {
  const fs::path file = store / fs::path(name).filename();
  const fs::path record = store / "deleted" / to_string(ticket);
  if (renameat2(AT_FDCWD, file.c_str(), AT_FDCWD, record.c_str(), RENAME_NOREPLACE) != 0 &&
      !fs::exists(record)) {
    throw std::runtime_error("cannot delete " + file.string());  // it is tried again later
  }
  fs::resize_file(record, 0);
}

cluster::AgentOptions with_delete_handler(const fs::path& store) {
  cluster::AgentOptions options;
  options.handlers[kDeleteFile] = [store](auto ticket, auto name) { delete_once(store, ticket, name); };
  return options;
}

// One member of the cluster.
struct Node {
  Node(const cluster::Config& config, cluster::MemberIndex member, const fs::path& store)
      : agent(config, member, domain, version, with_delete_handler(store)) {}
  ~Node() { agent.stop(); }

  gracetree::Domain domain = gracetree::Domain::anonymous();
  CurrentVersion version{domain};
  cluster::Agent agent;
  std::jthread serving{[this] { agent.run(); }};
};

// Returns how many times the current file was gone.
int read_files(const Node& node, const fs::path& store) {
  gracetree::Processor self(node.domain, "reader");
  int missing = 0;
  for (int version = 0; version < kVersions;) {
    const gracetree::Guard guard(self);
    version = node.version.get(self);
    std::this_thread::sleep_for(std::chrono::milliseconds(5));  // however slow, the file is still there
    missing += std::ifstream(store / std::to_string(version)).is_open() ? 0 : 1;
  }
  return missing;
}

void write_files(cluster::Client& client, const fs::path& store) {
  for (int version = 1; version <= kVersions; ++version) {
    const std::string name = std::to_string(version);
    const std::string old_name = std::to_string(version - 1);
    std::ofstream(store / name) << "contents\n";
    const auto receipt =
        client.submit({.update = name, .retired_bytes = 64, .handler = kDeleteFile, .payload = old_name});
    if (!receipt) throw std::runtime_error(std::string(describe(receipt.outcome)));
  }
}

int run(const fs::path& directory) {
  const fs::path store = directory / "store";
  fs::create_directories(store / "deleted");
  std::ofstream(store / "0") << "contents\n";

  const auto config = cluster::Config::loopback(3, directory);
  std::list<Node> nodes;
  for (cluster::MemberIndex member = 0; member < config.members.size(); ++member)
    nodes.emplace_back(config, member, store);

  std::atomic<int> missing{0};
  std::vector<std::jthread> readers;
  cluster::MemberIndex member = 0;
  for (const Node& node : nodes) {
    if (config.members[member].role == cluster::Role::kHost) {
      readers.emplace_back([&, member] {
        if (cluster::Client(config, member).wait_until_joined()) missing += read_files(node, store);
      });
    }
    ++member;
  }
  cluster::Client writer(config, config.index_of("host0"));
  if (writer.wait_until_joined()) write_files(writer, store);
  readers.clear();

  while (std::distance(fs::directory_iterator(store / "deleted"), {}) < kVersions) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  for (const Node& node : nodes) {
    if (node.domain.barrier() != gracetree::Status::ok) return 1;  // Each old block has been freed.
  }
  std::cout << kVersions << " old versions deleted; a reader's file was missing " << missing << " times\n";
  return missing == 0 ? 0 : 1;
}

int main() {
  const fs::path directory = fs::temp_directory_path() / ("shared-files-" + std::to_string(getpid()));
  const int result = run(directory);
  fs::remove_all(directory);
  return result;
}
