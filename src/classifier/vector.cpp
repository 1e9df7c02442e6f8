#include "classifier/vector.hpp"

namespace gracetree::classifier {

bool use_avx512 = [] {
#ifdef GRACETREE_CLASSIFIER_X86
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
         __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512cd") &&
         __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("bmi2");
#else
  return false;
#endif
}();

}  // namespace gracetree::classifier
