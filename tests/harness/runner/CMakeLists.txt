find_package(nlohmann_json REQUIRED)

gracetree_add_test(workload_unit_tests
  SOURCES workload_file_test.cpp measure_test.cpp report_test.cpp
  LIBRARIES gracetree_workload nlohmann_json::nlohmann_json)

gracetree_add_test(workload_run_tests
  SOURCES run_test.cpp fault_test.cpp idle_audit_test.cpp
  LIBRARIES gracetree_workload nlohmann_json::nlohmann_json
  LABELS no-tsan PROCESSORS 4)
add_dependencies(workload_run_tests gracetree_cli)
if(TARGET gracetree_bench)
  target_sources(workload_run_tests PRIVATE bench_test.cpp)
  add_dependencies(workload_run_tests gracetree_bench)
endif()
