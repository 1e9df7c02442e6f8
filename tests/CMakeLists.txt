find_package(GTest REQUIRED GLOBAL)
include(GoogleTest)
gracetree_add_subdirectories()
