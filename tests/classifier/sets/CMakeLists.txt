find_package(fmt REQUIRED)

gracetree_add_test(sets_test SOURCES feed_test.cpp lookup_test.cpp replica_test.cpp
  LIBRARIES gracetree_classifier fmt::fmt PROCESSORS 2)
gracetree_add_test(sets_crash_test SOURCES crash_test.cpp LIBRARIES gracetree_classifier fmt::fmt LABELS no-tsan PROCESSORS 2)
