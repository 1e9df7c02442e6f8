add_library(scenario_support STATIC support.cpp)
gracetree_configure(scenario_support)
target_include_directories(scenario_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(scenario_support PUBLIC gracetree GTest::gtest)

gracetree_add_test(scenario_threads_test SOURCES readers_test.cpp reclamation_test.cpp
                   LIBRARIES scenario_support PROCESSORS 4)
# ThreadSanitizer cannot follow a fork() with threads running, and holds signals back.
gracetree_add_test(scenario_faults_test SOURCES interrupts_test.cpp processes_test.cpp stalls_test.cpp
                   LIBRARIES scenario_support PROCESSORS 2 LABELS no-tsan)
gracetree_add_test(scenario_resources_test SOURCES resources_test.cpp LIBRARIES scenario_support LABELS no-tsan)
