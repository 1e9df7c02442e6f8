gracetree_add_test(host_heap_test SOURCES extents_test.cpp queues_test.cpp regions_test.cpp structures_test.cpp
                   LIBRARIES gracetree PROCESSORS 2)
gracetree_add_test(host_heap_crash_test SOURCES crash_test.cpp LIBRARIES gracetree_instrumented
                   PROCESSORS 2 LABELS no-tsan)
target_include_directories(host_heap_crash_test PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
gracetree_add_test(host_heap_sizes_test SOURCES heap_test.cpp LIBRARIES gracetree PROCESSORS 2)
