gracetree_add_test(checker_test SOURCES histories_test.cpp LIBRARIES gracetree_check_stream)
gracetree_add_test(checker_load_test SOURCES load_test.cpp LIBRARIES gracetree_check_stream LABELS no-tsan
                   PROCESSORS 4)
if(TARGET gracetree_peers)
  gracetree_add_test(peers_test SOURCES peers_test.cpp LIBRARIES gracetree_workload LABELS release-only PROCESSORS 4)
  add_dependencies(peers_test gracetree_bench)
endif()
