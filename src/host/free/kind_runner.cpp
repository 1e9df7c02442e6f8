#include "host/free/kind_runner.hpp"

#include "host/os/exit_gate.hpp"
#include "host/os/try_allocating.hpp"
#include "host/read/sections.hpp"
#include "host/recovery/rescue.hpp"

namespace gracetree::host {

Kind KindRunner::add(std::string_view name, KindHandler handler) {
  if (!handler.run) throw Error("kind '" + std::string(name) + "' needs a `run` function");
  const Kind kind = tracker_.directory.kind(name);
  const auto index = static_cast<std::size_t>(kind);
  const std::lock_guard lock(mutex_);
  if (handlers_[index].load() != nullptr)
    throw Error("kind '" + std::string(name) + "' is already registered in this process");
  if (!pool_) {
    watch_exit();
    pool_.emplace("gracetree-kind", tracker_.segment.service_cores(), tracker_.header.handler_call,
                  [this](const auto& work) { thread_body(work); });
  }
  handlers_[index].store(&storage_.emplace_back(std::move(handler)));
  set_bit(registered_[index / 64], index);
  pool_->call();
  return kind;
}

void KindRunner::thread_body(const std::function<void(const WorkerPool::Step&)>& work) {
  Sections::begin_running_frees(tracker_);
  const Name name = to_name("handler", "a name");
  std::optional<Place> place;
  std::vector<Queue*> round;  // the queues that may have due frees; each gives one in turn
  std::size_t served = 0;
  const auto step = [&] {
    if (!place && !(place = join_or_rescue(tracker_, Role::service, name))) return WorkerPool::kWhenCalled;
    advertise(tracker_.roster.actor(place->id));
    Freer freer(tracker_, place->id);
    for (bool fresh = false;;) {
      while (served < round.size()) {
        if (run_front(*round[served++], freer)) return WorkerPool::kNow;
      }
      if (std::exchange(fresh, true)) return WorkerPool::kWhenCalled;
      round.clear();
      served = 0;
      bool ran = false;
      tracker_.queues.for_each_pending([&](Queue& queue) {
        if (!try_allocating([&] { round.push_back(&queue); })) ran = ran || run_front(queue, freer);
      });
      if (ran) return WorkerPool::kNow;
    }
  };
  work(std::cref(step));  // which allocates nothing
  if (place) tracker_.roster.leave(*place);
}

bool KindRunner::run_front(Queue& queue, Freer& freer) noexcept {
  const std::uint64_t position = queue.head.load();
  const std::optional<Entry> entry = Queues::peek(queue, position);
  if (!entry || !freer.due(*entry, tracker_.tree.completed())) return false;
  const KindHandler* handler = handlers_[static_cast<std::size_t>(entry->free_kind())].load();
  if (handler == nullptr) return false;
  const ExitPass pass;
  if (!tracker_.segment.may_run_handlers(pass)) {
    explain_slow_exit();
    return false;
  }
  return freer.run(queue, position, *entry, *handler);
}

void KindRunner::advertise(Actor& actor) const noexcept {
  for (std::size_t i = 0; i < registered_.size(); ++i) actor.kinds[i].store(registered_[i].load(), kRelaxed);
}

}  // namespace gracetree::host
