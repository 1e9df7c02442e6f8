#include "classifier/lookup/vector.hpp"

namespace gracetree::classifier {

Vectors vectors_in_use = [] {
#ifdef GRACETREE_CLASSIFIER_X86
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") && __builtin_cpu_supports("bmi2")) {
    const bool wider = __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
                       __builtin_cpu_supports("avx512vl");
    return wider ? Vectors::kAvx512 : Vectors::kAvx2;
  }
#endif
  return Vectors::kBaseline;
}();

}  // namespace gracetree::classifier
