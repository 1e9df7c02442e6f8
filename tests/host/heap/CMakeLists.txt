gracetree_add_test(host_heap_test SOURCES extents_test.cpp queues_test.cpp structures_test.cpp
                   LIBRARIES gracetree PROCESSORS 2)
