find_package(nlohmann_json REQUIRED)

gracetree_add_test(fleet_unit_tests
  SOURCES evidence_test.cpp findings_test.cpp
  LIBRARIES gracetree_fleet)

gracetree_add_test(fleet_run_tests
  SOURCES run_test.cpp
  LIBRARIES gracetree_workload gracetree_cluster nlohmann_json::nlohmann_json
  LABELS no-tsan PROCESSORS 4)
add_dependencies(fleet_run_tests gracetree_cli)
if(TARGET gracetree_bench)
  target_compile_definitions(fleet_run_tests PRIVATE GRACETREE_HAS_BENCH)
  add_dependencies(fleet_run_tests gracetree_bench)
endif()
