gracetree_add_test(host_test SOURCES api_test.cpp heap_test.cpp LIBRARIES gracetree PROCESSORS 2)
