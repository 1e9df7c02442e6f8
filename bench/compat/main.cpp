// Times <gracetree/rcu.hpp> and <gracetree/gracetree.h> beside the liburcu flavours that they replace.
#include "cases.hpp"

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (benchmark::ReportUnrecognizedArguments(argc, argv)) return 2;
  gracetree::bench::add_gracetree_cases();
  gracetree::bench::add_urcu_qsbr_cases();
  gracetree::bench::add_urcu_mb_cases();
  gracetree::bench::add_urcu_memb_cases();
  gracetree::bench::add_urcu_bp_cases();
  benchmark::RunSpecifiedBenchmarks();
  return 0;
}
