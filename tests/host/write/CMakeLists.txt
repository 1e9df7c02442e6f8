gracetree_add_test(host_write_test SOURCES writer_test.cpp LIBRARIES gracetree PROCESSORS 2)
