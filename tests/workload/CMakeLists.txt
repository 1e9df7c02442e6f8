find_package(nlohmann_json REQUIRED)

gracetree_add_test(workload_unit_tests
  SOURCES workload_file_test.cpp measure_test.cpp report_test.cpp
  LIBRARIES gracetree_workload nlohmann_json::nlohmann_json)
