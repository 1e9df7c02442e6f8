#include "harness/fleet/supervisor.hpp"

#include <asio/signal_set.hpp>

#include "cli/stop_signals.hpp"
#include "cluster/io/files.hpp"
#include "harness/fleet/cluster_fault_injector.hpp"
#include "harness/fleet/director_link.hpp"

namespace gracetree::fleet {
namespace {

using namespace std::chrono_literals;
using workload::Clock;

constexpr auto kStartingPeriod = 10ms;
constexpr auto kDirectorLimit = 10min;

class Supervisor {
 public:
  Supervisor(const Launch& launch, const Fabric& fabric, MemberIndex member)
      : launch_(launch),
        fabric_(fabric),
        member_(member),
        tls_(tls_of(cluster::Config::load(launch.cluster_file), member)),
        uplink_(io_, launch, member, tls_.get(), [this](const Bulletin& bulletin) { hear(bulletin); }) {}
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

  ~Supervisor() {
    drill_.reset();
    life_.reset();
    if (!station_ || launch_.keep_files || bulletin_.stage != Stage::kOver) return;
    std::error_code shared;
    const std::filesystem::path disk = station_->config.directory_of(member_);
    for (const char* suffix : {"", ".older", ".launch", ".toml"}) {
      std::filesystem::remove_all(disk.string() + suffix, shared);
    }
    std::filesystem::remove(station_->config.state_directory, shared);
  }

  bool run() {
    asio::signal_set signals(io_);
    for (const int signal : cli::stop_signal_numbers()) signals.add(signal);
    signals.async_wait([this](std::error_code, int) { io_.stop(); });
    tick();
    io_.run();
    return bulletin_.ok;
  }

 private:
  void hear(const Bulletin& bulletin) {
    if (station_ && bulletin.run_id != station_->launch.run_id) {
      throw std::runtime_error("the director has started another run");
    }
    if (!station_ && bulletin.stage == Stage::kOver) return;  // the run before this one
    bulletin_ = bulletin;
    if (bulletin.stage == Stage::kOver) return io_.stop();
    if (!station_) open_station(bulletin.run_id);
    if (!life_) return;
    if (bulletin.stage >= Stage::kRunning && !start_) {
      start_ = uplink_.local_time(bulletin.start);
      life_->board().start = *start_;
    }
    life_->freed_elsewhere(bulletin.freed_through);
  }

  void open_station(std::uint64_t run_id) {
    Launch launch = launch_;
    launch.run_id = run_id;
    const workload::Workload workload = launch.workload();
    const cluster::Config config = launch.config();
    const std::filesystem::path file = config.state_directory / (config.members[member_].name + ".launch");
    cluster::make_directory(config.state_directory);
    launch.save(file);
    config.save(std::filesystem::path(file).replace_extension(".toml"));  // for an operator's commands
    station_.emplace(Station{io_, launch, file, workload, config, workload::TableSource(workload), fabric_,
                             member_, [this](Evidence evidence) {
                               urgent_ = urgent_ || std::holds_alternative<Finished>(evidence);
                               uplink_.add(std::move(evidence));
                             }});
    life_ = std::make_unique<MemberProcesses>(*station_);
    life_->may_start();
    drill_.emplace(*station_, life_);
  }

  void tend() {
    if (bulletin_.stage == Stage::kSettling) {
      life_->board().settle_through = bulletin_.settle_through;
      life_->board().settle = true;
    }
    if (start_) drill_->tend(*start_, bulletin_.roots);
    life_->tend();
  }

  void tick() {
    if (Clock::now() - uplink_.last_heard() > kDirectorLimit)
      throw std::runtime_error("the director is silent");
    try {
      if (life_) tend();
    } catch (const std::exception& error) {
      life_.reset();
      station_->tell(problem(error.what()));
      station_->tell(Finished{.failed = true});
    }

    Heartbeat state;
    if (life_) {
      const MemberState& board = life_->board();
      const bool frees_alone = station_->config.reclaim == cluster::Reclaim::kHost;
      state = {.ready = life_->in_service(),
               .root = board.root && !life_->paused() && !drill_->cut_off(),
               .freed_through = frees_alone ? board.in_force.load()
                                            : std::max(board.in_force.load(), board.frees.latest()),
               .last_update = board.last_update};
    }
    const bool changed = std::exchange(was_ready_, state.ready) != state.ready;
    uplink_.beat(state, std::exchange(urgent_, false) || changed);

    workload::Time next = Clock::now() + (state.ready ? kTickPeriod : kStartingPeriod);
    if (start_ && life_) next = std::min(next, drill_->next_due(*start_));
    timer_.expires_at(next);
    timer_.async_wait([this](std::error_code cancelled) {
      if (!cancelled) tick();
    });
  }

  const Launch& launch_;
  const Fabric& fabric_;
  MemberIndex member_;
  std::unique_ptr<cluster::TlsContext> tls_;
  asio::io_context io_{1};
  asio::steady_timer timer_{io_};
  DirectorLink uplink_;
  Bulletin bulletin_;
  std::optional<workload::Time> start_;
  std::optional<Station> station_;
  std::unique_ptr<MemberProcesses> life_;
  std::optional<ClusterFaultInjector> drill_;
  bool urgent_ = false;
  bool was_ready_ = false;
};

}  // namespace

std::unique_ptr<cluster::TlsContext> tls_of(const cluster::Config& config, MemberIndex member) {
  return std::make_unique<cluster::TlsContext>(config.credentials_of(member));
}

bool supervise(const Launch& launch, const Fabric& fabric, MemberIndex member) {
  return Supervisor(launch, fabric, member).run();
}

}  // namespace gracetree::fleet
