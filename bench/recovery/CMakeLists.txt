find_package(CLI11 REQUIRED)
find_package(spdlog REQUIRED)

add_executable(gracetree-bench-recovery main.cpp member.cpp writer.cpp)
gracetree_configure(gracetree-bench-recovery)
target_link_libraries(gracetree-bench-recovery PRIVATE gracetree_cluster CLI11::CLI11 spdlog::spdlog)

add_executable(gracetree-bench-replacer replacer.cpp)
gracetree_configure(gracetree-bench-replacer)
target_link_libraries(gracetree-bench-replacer PRIVATE gracetree_classifier CLI11::CLI11 fmt::fmt)
