# tests/packaging runs the scripts here. This build only keeps their program under the warnings and clang-tidy.
add_library(swapper OBJECT swapper.cpp)
gracetree_configure(swapper)
target_link_libraries(swapper PRIVATE gracetree::urcu)
