gracetree_add_test(protocol_cache_test SOURCES cache_test.cpp LIBRARIES protocol_sim LABELS no-tsan)
