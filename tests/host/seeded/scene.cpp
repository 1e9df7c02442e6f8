#include "scene.hpp"

namespace gracetree::seeded {
namespace {

constexpr std::uint64_t kPoison = 0;
using Serial = std::atomic<std::uint64_t>;

Options small() {
  return {.heap_bytes = 64 << 20, .retired_limit = 16 << 20, .max_processors = 32, .log_reports = false};
}

}  // namespace

Scene::Scene(long rest_us) {
  Domain::remove(name_);
  start([&] { write(rest_us); });
  expect_rise(board.frees, "the writer did not start");
}

Scene::~Scene() {
  end_all(children_);
  Domain::remove(name_);
}

// Only the writer keeps house, so every free poisons its block.
Domain Scene::open(Sharing sharing) const {
  Options options = small();
  options.housekeeping = false;
  options.sharing = sharing;
  return Domain::open(name_, options);
}

void Scene::write(long rest_us) const {
  Options options = small();
  options.on_free = [&](const Free& free) {
    *reinterpret_cast<Serial*>(free.bytes.data()) = kPoison;
    ++board.frees;
  };
  const Domain domain = Domain::open(name_, options);
  Processor self(domain, "writer", Admission::exempt);
  Slot& slot = domain.root(kSlot);
  for (std::uint64_t serial = 1;; ++serial) {
    const Status status = self.replace(slot, self.make<Serial>(serial));
    if (status != Status::ok && status != Status::over_limit) fail("a replacement was refused");
    for (const long begin = now_us(); self.collect() != 0 && now_us() - begin < 200;) continue;
    if (rest_us != 0) usleep(static_cast<useconds_t>(rest_us));
  }
}

void Scene::hold(const Processor& self, const Slot& slot, std::size_t reader, long length_us) const {
  const Serial& block = *self.read<Serial>(slot);
  const std::uint64_t serial = block;
  spin_us(length_us);
  if (serial == kPoison || block != serial) fail("a block was freed while a reader held it");
  ++board.sections[reader];
}

void Scene::fail(const char* fault) const {
  const char* none = nullptr;
  board.fault.compare_exchange_strong(none, fault);
}

void Scene::expect_rise(const std::atomic<long>& count, const char* fault) const {
  const long before = count;
  for (const long begin = now_us(); count == before && board.fault == nullptr; usleep(1000)) {
    if (now_us() - begin > kPatienceUs) fail(fault);
  }
}

void Scene::run_for(long length_us) const {
  for (const long begin = now_us(); now_us() - begin < length_us && board.fault == nullptr;) usleep(5000);
}

long Scene::sections() const {
  long total = 0;
  for (const std::atomic<long>& count : board.sections) total += count;
  return total;
}

}  // namespace gracetree::seeded
