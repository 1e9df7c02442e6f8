#include "harness/fleet/run.hpp"

#include <fmt/format.h>

#include <charconv>
#include <csignal>
#include <fstream>

#include "cluster/io/address.hpp"
#include "cluster/io/child.hpp"
#include "cluster/io/files.hpp"
#include "harness/fleet/director.hpp"
#include "harness/fleet/member_processes.hpp"
#include "harness/fleet/part.hpp"
#include "harness/fleet/supervisor.hpp"
#include "harness/runner/machine_limits.hpp"
#include "harness/runner/run.hpp"
#include "harness/runner/units.hpp"

namespace gracetree::fleet {
namespace {

namespace fs = std::filesystem;
using workload::BadWorkload;

constexpr std::uint16_t kDirectorsPortOffset = 100;

MemberIndex directors_member(const cluster::Config& config) { return config.coordinator_count() - 1; }

const Fabric* find_fabric(const std::vector<const Fabric*>& fabrics, const std::string& name) {
  if (name == gracetree_fabric().name()) return &gracetree_fabric();
  const auto found = std::ranges::find(fabrics, name, &Fabric::name);
  return found == fabrics.end() ? nullptr : *found;
}

Address parse_address(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  Address address{text.substr(0, colon)};
  const char* end = text.data() + text.size();
  if (colon == std::string::npos || std::from_chars(text.data() + colon + 1, end, address.port).ptr != end ||
      address.port == 0) {
    throw BadWorkload("--director: expected HOST:PORT");
  }
  return address;
}

// The checker must hear of each edit before it is made, and only code in the agent can drop chosen peers'
// frames.
bool needs_wrapper(const workload::Workload& workload, workload::CheckLevel check) {
  return check == workload::CheckLevel::kEveryRead ||
         std::ranges::count(workload.faults, workload::FaultKind::kPartition, &workload::Fault::kind) != 0;
}

void require_room(const workload::Workload& workload, std::uint64_t members_here) {
  constexpr std::uint64_t kBytesPerMember = 32 << 20;
  const std::uint64_t table = workload::TableSource(workload).table_bytes();
  const std::uint64_t needed = members_here * (table + table / 8 + kBytesPerMember);
  if (const std::uint64_t room = workload::available_shared_memory(); needed > room) {
    throw BadWorkload(
        fmt::format("table.size: {} replicas on this machine need {} of memory, and it has {} free",
                    members_here, workload::format_size(needed), workload::format_size(room)));
  }
}

// A private folder, removed at the end unless the user named it.
class Folder {
 public:
  explicit Folder(const std::string& chosen)
      : keep_(!chosen.empty()),
        path_(keep_
                  ? fs::absolute(chosen)
                  : fs::temp_directory_path() / fmt::format("gracetree-{:08x}", cluster::random_id() >> 32)) {
    cluster::make_directory(path_);
  }
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder() {
    std::error_code ignored;
    if (!keep_) fs::remove_all(path_, ignored);
  }
  [[nodiscard]] const fs::path& path() const { return path_; }

 private:
  bool keep_;
  fs::path path_;
};

// The supervisors that the director's own process starts.
class LocalMembers {
 public:
  LocalMembers(const fs::path& launch_file, cluster::Config config, const std::vector<MemberIndex>& members)
      : config_(std::move(config)) {
    for (const MemberIndex member : members) {
      supervisors_.try_emplace(member,
                               std::vector<std::string>{workload::this_program(), kPartCommand, launch_file,
                                                        std::to_string(member)},
                               workload::ChildProcess::Options{});
    }
  }
  LocalMembers(const LocalMembers&) = delete;
  LocalMembers& operator=(const LocalMembers&) = delete;

  ~LocalMembers() {
    const workload::Time deadline = workload::Clock::now() + std::chrono::seconds(20);
    for (auto& [member, supervisor] : supervisors_) supervisor.signal(SIGTERM);
    for (auto& [member, supervisor] : supervisors_) {
      supervisor.wait_until(deadline);
      Domain::remove(config_.members[member].domain);
    }
  }

  void require_alive() {
    for (auto& [member, supervisor] : supervisors_) {
      if (const std::optional<int> status = supervisor.poll()) {
        throw std::runtime_error(fmt::format("{}'s supervisor {}", config_.members[member].name,
                                             workload::describe_status(*status)));
      }
    }
  }

 private:
  cluster::Config config_;
  std::map<MemberIndex, workload::ChildProcess> supervisors_;
};

workload::RunReport direct(Launch launch, const Fabric& fabric, const Arguments& arguments,
                           const Folder& folder, const std::vector<MemberIndex>& members_here) {
  std::ofstream timeline;
  if (!arguments.timeline_file.empty()) timeline.open(arguments.timeline_file);
  if (timeline.fail()) throw BadWorkload("--timeline: cannot write " + arguments.timeline_file);

  launch.run_id = cluster::random_id();
  const cluster::Config config = launch.config();
  const bool leaves_hosts_out = config.reclaim == cluster::Reclaim::kHost;
  if (leaves_hosts_out && !launch.shipped_agent)
    throw BadWorkload("reclaim: \"host\" needs --check inline, and no partition fault");
  const auto tls = tls_of(config, directors_member(config));
  Director director(launch, config, tls.get(),
                    {launch.check, fabric.applies_updates(), arguments.outside_faults, launch.shipped_agent,
                     leaves_hosts_out});
  launch.director.port = director.port();
  launch.save(folder.path() / "launch");
  LocalMembers members(folder.path() / "launch", config, members_here);

  workload::RunReport report = director.run([&members] { members.require_alive(); });
  report.tracker = fabric.name();
  report.extra["starting_table_built_locally"] = launch.local_table ? 1 : 0;
  report.extra["shipped_agent"] = launch.shipped_agent ? 1 : 0;
  if (timeline.is_open()) director.timeline().write_csv(timeline, director.start_unix_s());
  return report;
}

int run_here(Launch launch, const Fabric& fabric, const workload::RunArguments& common,
             const Arguments& arguments) {
  const workload::Workload workload = launch.workload();
  std::vector<MemberIndex> members(workload.machine.member_of_host(workload.machine.hosts));
  std::iota(members.begin(), members.end(), 0);
  require_room(workload, members.size());
  if (workload.machine.processors > workload::available_threads()) {
    throw BadWorkload("machine.processors: the system has no room for so many threads");
  }

  const Folder folder(arguments.directory);
  cluster::Config config =
      cluster::Config::loopback(workload.machine.hosts, folder.path(), workload.machine.coordinators);
  if (arguments.reclaim == "host") config.reclaim = cluster::Reclaim::kHost;
  if (workload.machine.coordinators > 1) cluster::find_program(config.etcd_program);
  launch.cluster_file = folder.path() / "cluster.toml";
  config.save(launch.cluster_file);
  config.issue_certificates();
  launch.director = {"127.0.0.1", 0};
  launch.shares_machine = true;
  return print_report(direct(launch, fabric, arguments, folder, members), common);
}

int run_on_machines(Launch launch, const Fabric& fabric, const workload::RunArguments& common,
                    const Arguments& arguments) {
  launch.cluster_file = fs::absolute(arguments.cluster_file);
  const cluster::Config config = cluster::Config::load(launch.cluster_file);
  const workload::Workload workload = launch.workload();
  if (config.coordinator_count() != workload.machine.coordinators ||
      config.members.size() != workload.machine.member_of_host(workload.machine.hosts)) {
    throw BadWorkload(fmt::format("machine.hosts: {} must list {} coordinators and {} hosts",
                                  arguments.cluster_file, workload.machine.coordinators,
                                  workload.machine.hosts));
  }
  const cluster::Member& usual = config.members[directors_member(config)];
  launch.director =
      arguments.director.empty()
          ? Address{usual.address, static_cast<std::uint16_t>(usual.port + kDirectorsPortOffset)}
          : parse_address(arguments.director);
  if (config.tls_directory.empty() && !cluster::loopback_address(launch.director.host)) {
    throw BadWorkload("--director: off loopback, the cluster file must have certificates");
  }
  if (config.tls_directory.empty()) config.issue_certificates();
  launch.shares_machine = std::ranges::all_of(config.members, [](const cluster::Member& member) {
    return cluster::loopback_address(member.address).has_value();
  });

  std::vector<MemberIndex> members;
  if (!arguments.member.empty()) {
    members.push_back(config.index_of(arguments.member));
    require_room(workload, 1);
    if (members[0] != directors_member(config) || !arguments.director.empty())
      return supervise(launch, fabric, members[0]) ? 0 : 1;
  } else if (launch.shares_machine && arguments.director.empty()) {
    members.resize(config.members.size());
    std::iota(members.begin(), members.end(), 0);
    require_room(workload, members.size());
    launch.director.port = 0;
  } else if (arguments.director.empty()) {
    throw BadWorkload("--member: say which member of the cluster file this machine is");
  }
  return print_report(direct(launch, fabric, arguments, Folder(arguments.directory), members), common);
}

}  // namespace

void add_arguments(CLI::App& program, CLI::App& command, Arguments& arguments,
                   const std::vector<const Fabric*>& fabrics) {
  workload::RemoteWrites::open = open_reader_writes;
  CLI::Option_group* group = command.add_option_group("Several hosts");
  CLI::Option* file = group->add_option("--cluster", arguments.cluster_file,
                                        "Run on this cluster file's machines, from `gracetree init`");
  group->add_option("--member", arguments.member, "The member that this machine is")->needs(file);
  group
      ->add_option(
          "--director", arguments.director,
          "HOST:PORT of the machine that gathers the report, which runs with no --member; by default "
          "the third coordinator does it")
      ->needs(file);
  group->add_flag(
      "--outside-faults", arguments.outside_faults,
      "Expect faults that the file does not list: list reports and refusals, but do not judge them");
  group->add_option("--timeline", arguments.timeline_file,
                    "Write the run's course, in tenths of a second, as CSV");
  group->add_flag("--local-table", arguments.local_table,
                  "Have each member build the starting table, in place of a load");
  group->add_option("--reclaim", arguments.reclaim, "That setting, where there is no cluster file")
      ->check(CLI::IsMember({"cluster", "host"}))
      ->excludes(file);
  group->add_option("--keep", arguments.directory,
                    "Keep the members' logs and disks; local members', in this folder");

  struct PartArguments {
    std::string launch;
    MemberIndex member = 0;
    std::string board;
    std::optional<std::uint32_t> writer;
  };
  const auto given = std::make_shared<PartArguments>();
  CLI::App* hidden = program.add_subcommand(kPartCommand)->group("");
  hidden->add_option("LAUNCH", given->launch)->required();
  hidden->add_option("MEMBER", given->member)->required();
  hidden->add_option("--board", given->board);
  hidden->add_option("--writer", given->writer);
  hidden->callback([given, fabrics] {
    const Launch launch = Launch::load(given->launch);
    const Fabric* fabric = find_fabric(fabrics, launch.fabric);
    if (fabric == nullptr) throw BadWorkload("this program has no tracker " + launch.fabric);
    if (given->board.empty()) throw CLI::RuntimeError(supervise(launch, *fabric, given->member) ? 0 : 1);
    const Part part(launch, *fabric, given->member, given->board);
    if (given->writer) run_writer(part, *given->writer);
    launch.shipped_agent ? run_observer(part) : run_agent(part);
  });
}

int run(const workload::Workload& workload, const workload::RunArguments& common, const Arguments& arguments,
        const std::vector<const Fabric*>& fabrics) {
  const std::string& tracker = common.options.tracker;
  const Fabric* fabric = find_fabric(fabrics, tracker);
  if (workload.machine.coordinators == 0) {
    const bool asks_for_hosts = !arguments.cluster_file.empty() || !arguments.timeline_file.empty() ||
                                !arguments.directory.empty() || arguments.outside_faults;
    if (asks_for_hosts || (fabric != nullptr && fabric != &gracetree_fabric())) {
      throw BadWorkload("machine.hosts: these options need more than one");
    }
    return print_report(run_on_one_host(workload, common.options), common);
  }
  if (fabric == nullptr) throw BadWorkload("machine.hosts: the tracker " + tracker + " runs on one host");
  if (common.options.paired) throw BadWorkload("machine.hosts: --paired runs on one host");
  if (fabric != &gracetree_fabric() && workload.machine.coordinators != workload::kEtcdCoordinators)
    throw BadWorkload("machine.coordinators: the tracker " + tracker + " needs three");
  check_runnable(workload);
  fabric->check(workload);
  cluster::raise_open_file_limit();

  const Launch launch{
      .workload_text = workload.text,
      .workload_origin = fs::absolute(common.file),
      .seed = workload.seed,
      .fabric = tracker,
      .check = common.options.check,
      .heap_bytes = workload::TableSource(workload).heap_bytes(),
      .local_table = arguments.local_table || fabric != &gracetree_fabric(),
      .shipped_agent = fabric == &gracetree_fabric() && !needs_wrapper(workload, common.options.check),
      .keep_files = !arguments.directory.empty()};
  return (arguments.cluster_file.empty() ? run_here : run_on_machines)(launch, *fabric, common, arguments);
}

}  // namespace gracetree::fleet
