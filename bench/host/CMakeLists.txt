find_package(benchmark REQUIRED)

add_executable(gracetree-bench-calls calls.cpp)
gracetree_configure(gracetree-bench-calls)
target_link_libraries(gracetree-bench-calls PRIVATE gracetree benchmark::benchmark_main)
