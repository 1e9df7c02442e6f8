find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

add_executable(gracetree-bench-replacer replacer.cpp)
gracetree_configure(gracetree-bench-replacer)
target_link_libraries(gracetree-bench-replacer PRIVATE gracetree_classifier CLI11::CLI11 fmt::fmt)
