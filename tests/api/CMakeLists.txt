gracetree_add_test(rcu_lifetime_test SOURCES rcu_lifetime_test.cpp LIBRARIES scenario_support LABELS no-tsan)
gracetree_add_test(map_test SOURCES map_test.cpp LIBRARIES scenario_support PROCESSORS 3)
gracetree_add_test(map_crash_test SOURCES map_crash_test.cpp ${PROJECT_SOURCE_DIR}/src/api/map.cpp
                   LIBRARIES gracetree_instrumented PROCESSORS 3 LABELS no-tsan)
gracetree_add_test(compat_test SOURCES c_api_test.cpp c_blocks_test.cpp rcu_test.cpp LIBRARIES scenario_support PROCESSORS 2)
