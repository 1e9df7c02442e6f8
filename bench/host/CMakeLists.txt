find_package(benchmark REQUIRED)

add_executable(gracetree-bench-calls calls.cpp)
gracetree_configure(gracetree-bench-calls)
target_link_libraries(gracetree-bench-calls PRIVATE gracetree benchmark::benchmark_main)

add_executable(gracetree-bench-pins pins.cpp)
gracetree_configure(gracetree-bench-pins)
target_link_libraries(gracetree-bench-pins PRIVATE gracetree benchmark::benchmark_main)

add_executable(gracetree-scale-counts scale_counts.cpp)
gracetree_configure(gracetree-scale-counts)
target_include_directories(gracetree-scale-counts PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(gracetree-scale-counts PRIVATE gracetree_instrumented)
add_test(NAME Counts.NoThreadOrLineTakesEveryonesWork COMMAND gracetree-scale-counts 4096)
set_tests_properties(Counts.NoThreadOrLineTakesEveryonesWork PROPERTIES LABELS release-only)

add_executable(gracetree-pauses pauses.cpp)
gracetree_configure(gracetree-pauses)
target_link_libraries(gracetree-pauses PRIVATE gracetree_workload)

add_executable(gracetree-wide wide/calls.cpp wide/main.cpp wide/retirements.cpp)
gracetree_configure(gracetree-wide)
target_link_libraries(gracetree-wide PRIVATE gracetree_schemes)
