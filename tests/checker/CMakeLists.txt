gracetree_add_test(checker_test SOURCES histories_test.cpp LIBRARIES gracetree_check_stream)
gracetree_add_test(checker_load_test SOURCES load_test.cpp LIBRARIES gracetree_check_stream LABELS no-tsan
                   PROCESSORS 4)
