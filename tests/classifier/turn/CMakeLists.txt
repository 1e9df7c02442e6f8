# It pauses threads in a handler of SIGSEGV, which ThreadSanitizer does not follow.
gracetree_add_test(classifier_turn_test SOURCES turn_test.cpp LIBRARIES gracetree_classifier LABELS no-tsan
  PROCESSORS 2)
