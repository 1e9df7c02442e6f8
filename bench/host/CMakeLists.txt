find_package(benchmark REQUIRED)

add_executable(gracetree-bench-calls calls.cpp)
gracetree_configure(gracetree-bench-calls)
target_link_libraries(gracetree-bench-calls PRIVATE gracetree benchmark::benchmark_main)

add_executable(gracetree-scale-counts scale_counts.cpp)
gracetree_configure(gracetree-scale-counts)
target_include_directories(gracetree-scale-counts PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(gracetree-scale-counts PRIVATE gracetree_instrumented)
target_link_options(gracetree-scale-counts PRIVATE LINKER:--wrap=_ZNSt6chrono3_V212steady_clock3nowEv)

add_executable(gracetree-pauses pauses.cpp)
gracetree_configure(gracetree-pauses)
target_link_libraries(gracetree-pauses PRIVATE gracetree_workload)
