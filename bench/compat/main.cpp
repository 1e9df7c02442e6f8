// Times gracetree's three interfaces beside each of liburcu's flavours.
#include "cases.hpp"

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (benchmark::ReportUnrecognizedArguments(argc, argv)) return 2;
  gracetree::bench::add_gracetree_cases();
  for (const auto add : gracetree::bench::adders()) add();
  benchmark::RunSpecifiedBenchmarks();
  return 0;
}
