# It replaces operator new, which ThreadSanitizer's runtime does not allow, and pauses threads in a signal handler.
if(NOT GRACETREE_SANITIZE MATCHES "thread")
  gracetree_add_test(classifier_writer_lock_test SOURCES writer_lock_test.cpp LIBRARIES gracetree_classifier PROCESSORS 2)
endif()
