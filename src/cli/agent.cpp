// gracetree agent: runs one member of a cluster, with the classifier's rule table as its replica.
#include <fmt/format.h>
#include <malloc.h>

#include <thread>

#include "classifier/table/layout.hpp"
#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cli/inherited_settings.hpp"
#include "cli/readiness.hpp"
#include "cli/stop_signals.hpp"
#include "cluster/agent/identity/ownership.hpp"
#include "cluster/config/relative_paths.hpp"
#include "cluster/io/files.hpp"
#include "cluster/io/names.hpp"
#include "cluster/local/first_start.hpp"
#include "cluster/store/growing_store.hpp"
#include "gracetree/classifier/cluster.hpp"
#include "gracetree/classifier/table.hpp"
#include "gracetree/domain.hpp"
#include "host/os/errors.hpp"

namespace gracetree::cli {
namespace {

cluster::MemberIndex find_self(const cluster::Config& config) {
  for (const auto& member : config.members) cluster::addresses_of(member.address);  // The lookups overlap.
  std::vector<std::string> names;
  for (const auto& member : config.members) {
    if (cluster::is_of_this_machine(member.address)) names.push_back(member.name);
  }
  if (names.size() == 1) return config.index_of(names.front());
  throw cluster::Error(fmt::format(
      "{} members of the cluster file have this machine's address; choose one with --name", names.size()));
}

/// The agent makes these checks as well, but only after a table has been made for it in the domain.
Domain open_own_domain(const cluster::Config& config, cluster::MemberIndex self) {
  if (const auto folder = cluster::FolderIdentity::read_own(config, self))
    folder->check_application("classifier", config.directory_of(self));
  if (const auto holder = cluster::Folder::holder(config, self)) {
    throw cluster::Error(
        fmt::format("{} is already running, as process {}", config.members[self].name, *holder));
  }
  // Run by the wrong user, it stops here, and leaves no domain that would keep the right one out.
  if (config.tls_directory.empty() && std::filesystem::exists(config.certificate_directory()))
    cluster::make_private_directory(config.certificate_directory());
  cluster::make_private_directory(config.directory_of(self));
  auto domain = config.open_domain(self);
  const bool has_table = !domain.find_region("classifier.compact").empty() ||
                         !domain.find_region("classifier.table").empty() ||
                         !domain.find_region("classifier.header").empty();
  const bool is_new = cluster::ResumeState::find(domain) == nullptr;
  const auto table = is_new ? classifier::TableAccess::open(domain) : std::nullopt;
  cluster::check_domain(domain, config, self, "classifier", table && table->totals() != classifier::Totals{});
  // A domain of release 0.3.0 does not name its application.
  if (!is_new && !has_table) {
    throw cluster::Error(
        fmt::format("domain {} holds the data of another application; start that application's own agent",
                    config.members[self].domain));
  }
  return domain;
}

/// A first start has only now made the data that they lead to.
void leave_signposts(const std::string& file) {
  try {
    cluster::load_config(file, cluster::Signposts::kLeave);
  } catch (const cluster::Error&) {  // NOLINT(bugprone-empty-catch): the file is being edited
  }
}

/// glibc grows a thread's arena page by page, each time under the kernel's lock on the address space. A load
/// holds that lock for long, and the applier must not wait for it. See journal/bulk-work-yields.md.
void grow_arenas_in_large_steps() {
  // NOLINTBEGIN(concurrency-mt-unsafe): mallopt() locks the allocator
  ::mallopt(M_TOP_PAD, 48 << 20);
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);  // A mapping takes that lock too.
  // NOLINTEND(concurrency-mt-unsafe)
}

void run_member(const cluster::Config& config, const std::string& file, cluster::MemberIndex self) {
  cluster::raise_open_file_limit();  // A root may hold a connection to every host while they join.
  const StopSignals stop;
  const bool is_coordinator = config.members[self].role == cluster::Role::kCoordinator;
  // open_etcd_store() sets the allocator otherwise.
  const bool uses_etcd = is_coordinator && config.coordinator_count() > 1;
  if (!uses_etcd) grow_arenas_in_large_steps();

  cluster::refuse_first_start_as_root(config, file, self);
  auto domain = open_own_domain(config, self);
  const auto replica = classifier::make_replica(domain, {.compact = is_coordinator});
  cluster::Agent agent(config, self, domain, *replica, {.gracetree_program = "/proc/self/exe"});
  if (!uses_etcd) grow_arenas_in_large_steps();  // The agent has lowered the threshold.
  leave_signposts(file);
  const std::jthread stopper([&](const std::stop_token& finished) {
    // SIGHUP comes from a closed terminal or a log rotator, and neither asks for the member to stop.
    const std::stop_callback wake(finished, [thread = ::pthread_self()] { ::pthread_kill(thread, SIGINT); });
    for (int signal = 0; !finished.stop_requested() && (signal == 0 || signal == SIGHUP);)
      signal = stop.wait_for(std::chrono::hours(1));
    agent.stop();
  });
  announce_readiness();
  agent.run();
}

/// The runtime's own handler would wait for room in standard error before it aborts.
[[noreturn]] void die_of_exception() noexcept {
  try {
    if (const auto thrown = std::current_exception()) std::rethrow_exception(thrown);
  } catch (const std::exception& error) {
    host::die(error.what());
  } catch (...) {  // NOLINT(bugprone-empty-catch): it has no text
  }
  host::die("std::terminate was called");
}

/// Only a wrong file or name is bad input, after which systemd does not try again.
void run_agent(const std::string& file, const std::string& name) {
  become_service();
  std::set_terminate(die_of_exception);
  int failure = kExitBadInput;
  try {
    const auto config = cluster::load_config(file, cluster::Signposts::kLeave);
    const auto self = name.empty() ? find_self(config) : config.index_of(name);
    cluster::refuse_shared_disk(config, file, self);
    failure = kExitBroken;
    for (;;) {
      try {
        return run_member(config, file, self);
      } catch (const cluster::OutgrownReplica&) {
        Domain::remove(config.members[self].domain);
      }
    }
  } catch (const std::exception& error) {
    host::write_last_words(error.what());
    throw CLI::RuntimeError(failure);
  }
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* command = app.add_subcommand("agent", "Run this machine's member of a cluster, in the foreground");
  const auto file = std::make_shared<std::string>();
  const auto name = std::make_shared<std::string>();
  add_cluster_file(*command, *file);
  command->add_option("--name", *name, "The member to run; by default the one with this machine's address");
  command->callback([file, name] { run_agent(*file, *name); });
});

}  // namespace
}  // namespace gracetree::cli
