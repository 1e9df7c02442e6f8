#include "gracetree/rcu.hpp"

#include "api/default_domain.hpp"

namespace gracetree {

void compat::open_region() noexcept { default_domain().open_region(); }
void compat::close_region() noexcept { default_domain().close_region(); }

void compat::schedule(std::function<void()> deleter, std::size_t bytes, const void* object) {
  const DefaultDomain& domain = default_domain();
  if (&domain != &gracetree_own_default_domain) return domain.schedule(std::move(deleter), bytes);
  schedule_own(std::move(deleter), bytes, object);
}

void rcu_synchronize(rcu_domain& /*dom*/) noexcept { compat::default_domain().synchronize(); }
void rcu_barrier(rcu_domain& /*dom*/) noexcept { compat::default_domain().barrier(); }

}  // namespace gracetree
