gracetree_add_test(host_read_test SOURCES sharing_test.cpp LIBRARIES gracetree PROCESSORS 2)
