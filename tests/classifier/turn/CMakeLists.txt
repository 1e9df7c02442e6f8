# It replaces operator new, which ThreadSanitizer's runtime does not allow, and pauses threads in a signal handler.
if(NOT GRACETREE_SANITIZE MATCHES "thread")
  gracetree_add_test(classifier_turn_test SOURCES turn_test.cpp LIBRARIES gracetree_classifier PROCESSORS 2)
endif()
